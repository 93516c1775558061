package client

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Recovery is the part of a RecoverySnapshot that describes the lost history. Apps
// pass it on unchanged. It can be encoded as JSON.
type Recovery struct {
	History syncstate.Recovery `json:"history"`
	// GroupIDs maps the ID of each event of an atomic commit to that of its first event.
	GroupIDs map[string]string `json:"group_ids,omitempty"`
	// FormerClientID is the random ID that the storage had before Options.ClientID replaced it.
	FormerClientID string `json:"former_client_id,omitempty"`
	// RandomClientID is the client ID unless the app has chosen that. It stays replaceable.
	RandomClientID string `json:"random_client_id,omitempty"`
	// ConfirmedCount is the number of leading pending events that the old storage has confirmed.
	ConfirmedCount int `json:"confirmed_count,omitempty"`
}

// recoverySource is the part of a RecoverySnapshot that is known at Open.
type recoverySource struct {
	initialView    []keyvalue.Entry
	randomClientID string
}

// newRecoverySource takes the view before the first event from where a rebuild would.
func newRecoverySource(state, initial *storedState, start *Snapshot) recoverySource {
	source := recoverySource{initialView: state.initialView}
	if start.canStartRebuild(initial.reducerVersion, Cursor{}) {
		source.initialView = initial.initialView
	}
	if !state.origin.IsChosen {
		source.randomClientID = state.clientID
	}
	return source
}

// RecoverySnapshot returns the Start for a new storage, with the same ClientID,
// after sync has stopped with ErrHistoryMismatch. It begins at the start of the log,
// with the view that Options.Start gave the storage there.
// Its pending events are this client's confirmed events (see Options.RecoverySize)
// and then its pending ones, with their IDs. Those that the server still has are
// confirmed where they are. The others are rebased and committed again (see
// Options.RecoveryTimeout). The new Store's Status.UnrecoverableCount reports the rest.
//
// After a mismatch, the call marks this storage so that it stays stopped at every later Open.
func (s *Store) RecoverySnapshot() *Snapshot {
	s.abandonStorage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := s.machineStatus.Cursor
	if len(s.retained.batches) > 0 {
		start = s.retained.batches[0].start
	}
	snapshot := &Snapshot{Recovery: &Recovery{
		GroupIDs: map[string]string{}, FormerClientID: s.formerClientID, RandomClientID: s.randomClientID,
	}}
	snapshot.View = make(map[string][]byte, len(s.initialView))
	for _, entry := range s.initialView {
		snapshot.View[entry.Key] = bytes.Clone(entry.Value)
	}
	isListed := map[string]bool{}
	addEvent := func(event Event, groupID string) {
		if !isListed[event.ID] {
			isListed[event.ID], event.ClientID = true, s.options.ClientID
			snapshot.Pending = append(snapshot.Pending, cloneEvent(event))
		}
		if groupID != "" {
			snapshot.Recovery.GroupIDs[event.ID] = groupID
		}
	}
	var lastOwnID string
	for _, own := range s.own.events {
		record, _ := eventlog.DecodeRecord(own.Record) // It was decoded before.
		addEvent(record.Event, own.GroupID)
		lastOwnID = record.ID
	}
	snapshot.Recovery.History = s.machine.DescribeHistory(start, s.retained.decodeAll(), lastOwnID, s.own.discarded)
	snapshot.Recovery.ConfirmedCount = len(snapshot.Pending)
	for _, receipt := range s.pending {
		addEvent(receipt.record.Event, receipt.metadata.GroupID)
	}
	return snapshot
}

// checkRecoveryTarget fails if the existing state would ignore the recovery snapshot that initial describes.
func checkRecoveryTarget(state, initial *storedState) error {
	// Without recoveredIDs, the storage may have begun with a recovery of release 0.1.0.
	if initial.Recovery != nil && state.Recovery == nil && state.recoveredIDs != nil {
		return fmt.Errorf("the option Start is a recovery snapshot, but the storage exists and did not begin with one: %w", ErrInvalid)
	}
	return nil
}

// addLateEvents saves the events that the old storage received after the recovery snapshot
// from which state was created. initial is the state that start, the current snapshot, describes.
func addLateEvents(database *sqliteDatabase, state, initial *storedState, start *Snapshot) error {
	if state == initial || initial.Recovery == nil {
		return nil
	}
	change := storageChange{recoveredIDs: state.recoveredIDs}
	if state.Recovery == nil {
		// checkRecoveryTarget admits only a storage of an earlier release, whose recovery begins now.
		state.Recovery, change.recovery = initial.Recovery, initial.Recovery
	}
	isStored, isDropped := map[string]bool{}, map[string]bool{}
	for _, own := range state.own.events {
		record, _ := eventlog.DecodeRecord(own.Record) // It was decoded before.
		isStored[record.ID] = true
	}
	for _, pending := range state.Pending {
		isStored[pending.Event.ID] = true
	}
	for _, drop := range state.drops {
		isDropped[drop.EventID] = true
	}
	startIndex := 0
	for index, pending := range slices.Backward(initial.Pending) {
		if isStored[pending.Event.ID] || state.recoveredIDs.Contains(pending.Event.ID) {
			startIndex = index + 1
			break
		}
	}
	if state.recoveredIDs == nil && change.recovery == nil && state.own.discarded.EventCount > 0 {
		// Any event that the old storage has not confirmed may be late. The server recognizes the others as duplicates.
		startIndex = max(startIndex, min(start.Recovery.ConfirmedCount, len(initial.Pending)))
	}
	if startIndex == len(initial.Pending) && state.recoveredIDs != nil {
		return nil
	}
	if state.recoveredIDs == nil {
		change.recoveredIDs = initial.recoveredIDs
	}
	for _, pending := range initial.Pending[startIndex:] {
		if state.recoveredIDs != nil {
			change.recoveredIDs.Append(pending.Event.ID)
		}
		if !isDropped[pending.Event.ID] {
			state.Pending = append(state.Pending, pending)
			change.commits = append(change.commits, &Receipt{record: eventlog.NewRecord(&pending.Event), metadata: pending.Metadata})
		}
	}
	return database.save(&change)
}

// loadOwnEvents also takes the retained events, which in a file of schema version 2 are the only copy.
func (s *Store) loadOwnEvents(stored ownLog, snapshotSeq uint64) {
	var events []syncstate.OwnEvent
	for _, record := range s.retained.decodeAll() {
		if record.Seq > max(stored.getLastSeq(), snapshotSeq) && s.machine.IsOwnClient(record.ClientID) {
			events = append(events, syncstate.OwnEvent{Seq: record.Seq, Record: bytes.Clone(record.Bytes)})
		}
	}
	s.own = stored
	s.own.add(events, s.options.RecoverySize)
}
