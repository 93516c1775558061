package client

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/device/eventstream"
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
	// ResolvedIDs lists the dropped, refused or discarded events that another snapshot may still have.
	// It must not add them again.
	ResolvedIDs []string `json:"resolved_ids,omitempty"`
}

// recoverySource is the part of a RecoverySnapshot that is known at Open.
type recoverySource struct {
	initialView    []keyvalue.Entry
	randomClientID string
	recoveredIDs   eventstream.IDList
}

// newRecoverySource takes the view before the first event from where a rebuild would.
func newRecoverySource(state, initial *storedState, start *Snapshot) recoverySource {
	source := recoverySource{initialView: state.initialView, recoveredIDs: state.recoveredIDs}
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
	addEvent := func(event LogEvent, groupID string) {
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
	knownIDs := s.recoveredIDs.ListIDs()
	for _, drop := range s.drops {
		knownIDs = append(knownIDs, drop.EventID)
	}
	for _, id := range knownIDs {
		if !isListed[id] {
			isListed[id] = true
			snapshot.Recovery.ResolvedIDs = append(snapshot.Recovery.ResolvedIDs, id)
		}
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

// addLateEvents saves the events of a recovery snapshot that neither state nor one of its
// predecessors has had. initial is the state that start, the current snapshot, describes.
func addLateEvents(database *sqliteDatabase, state, initial *storedState, start *Snapshot) error {
	if state == initial || initial.Recovery == nil {
		return nil
	}
	change := storageChange{}
	if state.Recovery == nil {
		// checkRecoveryTarget admits only a storage of an earlier release, whose recovery begins now.
		state.Recovery, change.recovery = initial.Recovery, initial.Recovery
	}
	lateEvents := findLateEvents(state, initial.Pending, start.Recovery.ConfirmedCount, change.recovery != nil)
	isRecovered := newIDSet(state.recoveredIDs)
	for _, id := range initial.recoveredIDs.ListIDs() {
		if !isRecovered[id] {
			state.recoveredIDs.Append(id)
			change.recoveredIDs = state.recoveredIDs
		}
	}
	if state.recoveredIDs == nil {
		change.recoveredIDs = initial.recoveredIDs
	}
	if change.recoveredIDs == nil {
		return nil
	}
	for _, pending := range lateEvents {
		state.Pending = append(state.Pending, pending)
		change.commits = append(change.commits, &Receipt{record: eventlog.NewRecord(&pending.Event), metadata: pending.Metadata})
	}
	return database.save(&change)
}

// findLateEvents returns those of a snapshot's events that state must add. The first confirmedCount were confirmed.
func findLateEvents(state *storedState, events []syncstate.Pending, confirmedCount int, isNewRecovery bool) []syncstate.Pending {
	knownIDs := newIDSet(state.recoveredIDs)
	for _, own := range state.own.events {
		record, _ := eventlog.DecodeRecord(own.Record) // It was decoded before.
		knownIDs[record.ID] = true
	}
	for _, pending := range state.Pending {
		knownIDs[pending.Event.ID] = true
	}
	isKnown := func(pending syncstate.Pending) bool { return knownIDs[pending.Event.ID] }
	startIndex := 0
	if state.recoveredIDs == nil {
		for index, pending := range events {
			if isKnown(pending) {
				startIndex = index + 1
			}
		}
		if !isNewRecovery && state.own.discarded.EventCount > 0 {
			// Any event that the old storage has not confirmed may be late. The server recognizes the others as duplicates.
			startIndex = max(startIndex, min(confirmedCount, len(events)))
		}
	} else if state.Recovery.Discarded.LastSeq > 0 {
		// An earlier snapshot begins with events that are counted as discarded. They must not follow their successors.
		startIndex = max(min(slices.IndexFunc(events, isKnown), confirmedCount), 0)
	}
	for _, drop := range state.drops {
		knownIDs[drop.EventID] = true
	}
	return slices.DeleteFunc(slices.Clone(events[startIndex:]), isKnown)
}

func newIDSet(list eventstream.IDList) map[string]bool {
	set := map[string]bool{}
	for _, id := range list.ListIDs() {
		set[id] = true
	}
	return set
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
