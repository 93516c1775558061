package syncstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// After the server has lost the device's history, Recover moves the own confirmed events to State.Recovered
// and returns to the start of the log. An event leaves that list only when the log shows it or the app discards it.
//
// An entry without a Reason is also in the pending list, and is pushed like a commit, but has no Outcome. No replay
// changes or withdraws an event of a lost history, because what it depends on may still return from another device.
// One that does not apply as it is becomes unresolved: it leaves the pending list, and returns once it applies.
// It then goes before the later events that are not sent yet, and no lost event is sent while a retry is due.
// journal/recovery-in-place.md gives the reasons.

const (
	// Two retries of the unresolved events are minRetryInterval apart, plus 1 ms for each repeatsPerMillisecond events to replay
	// unless a push waits for the second.
	minRetryInterval = 100 * time.Millisecond
	reasonReplaced   = "the rebase function would replace the event"
	reasonIgnored    = "the reducer would ignore the event"
	reasonDropped    = "the event was dropped"
)

var errChainWithdrawn = errors.New("a pushed event of the lost history no longer applies")

// Recovery describes the histories that the server has lost. It is stored as JSON.
type Recovery struct {
	// Count is the number of calls of Recover. It is 0 in a storage of format version 3 that began with a recovery.
	Count int `json:"count"`
	// Discarded counts the own events that the device has not retained and the new history has not shown yet.
	Discarded eventlog.EventRange `json:"discarded"`
	// HasGaps reports that some of those followed a retained event.
	HasGaps bool `json:"has_gaps,omitempty"`
	// HasReachedHead reports that the device has read the new history to its end.
	HasReachedHead bool `json:"has_reached_head,omitempty"`
}

// RecoveredEvent is an own event of a lost history that the log has not shown.
type RecoveredEvent struct {
	Event eventlog.Event
	// GroupID is the same for the events of an atomic commit, and else empty.
	GroupID string
	// Reason says why the event is unresolved. It is empty while the event is pending.
	Reason string
	// IsRefused marks an event of a filtered device with the outcome Refused. It is only kept for the app, and never retried.
	IsRefused bool
}

// RecoveredChange appends Event to State.Recovered, or replaces the entry with its ID, or removes that.
type RecoveredChange struct {
	RecoveredEvent
	IsRemoved bool
}

type recoveredEntry struct {
	RecoveredEvent
	index int
	// hasTombstone reports that the server has dropped the event, so that a retry is futile.
	hasTombstone bool
	// wasReplayed reports that the event did not apply although the target had its keys. It is not stored.
	wasReplayed bool
}

// needsKeys reports whether an unresolved event waits for a replay with its keys.
func (e *recoveredEntry) needsKeys() bool { return !e.IsRefused && !e.hasTombstone && !e.wasReplayed }

// recoveryProgress is nil in a Machine that has never recovered.
type recoveryProgress struct {
	Recovery
	entryByID                  map[string]*recoveredEntry
	nextIndex, unresolvedCount int
	retryTime, minRetryTime    time.Time
	// reported and changes belong to the next checkpoint.
	reported Recovery
	changes  []RecoveredChange
}

// loadRecovery precedes the stored pending events, which may depend on the recovered ones.
func (m *Machine) loadRecovery(state *State) {
	if state.Recovery == nil {
		return
	}
	m.recovery = &recoveryProgress{Recovery: *state.Recovery, reported: *state.Recovery, entryByID: map[string]*recoveredEntry{}}
	for _, event := range state.Recovered {
		if m.recovery.setEntry(event); event.Reason == "" {
			m.addRecovered(event)
		}
	}
	m.recovery.changes = nil
}

func (m *Machine) addRecovered(event RecoveredEvent) {
	if added := m.addPending(Pending{Event: event.Event, Metadata: Metadata{GroupID: event.GroupID}}); added != nil {
		added.isRecovered = true
	}
}

// isFromLostHistory reports whether an event was committed before the last recovery.
func (r *recoveryProgress) isFromLostHistory(metadata Metadata) bool {
	return r != nil && (metadata.BaseSeq == nil || metadata.RecoveryCount < r.Count)
}

func (r *recoveryProgress) setEntry(event RecoveredEvent) *recoveredEntry {
	entry := r.entryByID[event.Event.ID]
	if entry == nil {
		entry = &recoveredEntry{index: r.nextIndex}
		r.entryByID[event.Event.ID], r.nextIndex = entry, r.nextIndex+1
	} else if entry.Reason != "" {
		r.unresolvedCount--
	}
	if entry.RecoveredEvent, entry.wasReplayed = event, false; event.Reason != "" {
		r.unresolvedCount++
	}
	r.changes = append(r.changes, RecoveredChange{RecoveredEvent: event})
	return entry
}

// removeEntry returns nil if the list lacks id.
func (r *recoveryProgress) removeEntry(id string) *recoveredEntry {
	if r == nil || r.entryByID[id] == nil {
		return nil
	}
	entry := r.entryByID[id]
	if delete(r.entryByID, id); entry.Reason != "" {
		r.unresolvedCount--
	}
	r.changes = append(r.changes, RecoveredChange{entry.RecoveredEvent, true})
	return entry
}

// ListRecovered returns the current State.Recovered. The events must not be modified.
func (m *Machine) ListRecovered() (events []RecoveredEvent) {
	if m.recovery == nil {
		return nil
	}
	for _, entry := range slices.SortedFunc(maps.Values(m.recovery.entryByID), func(a, b *recoveredEntry) int { return a.index - b.index }) {
		events = append(events, entry.RecoveredEvent)
	}
	return events
}

// Recover returns to the start of the log, with view as the state there, and takes ownership of view.
// The Machine must be disconnected and flushed, and own must have the OwnEvents of all its checkpoints.
//
// The result must be stored atomically with view, and with the deletion of own, State.Held and the earlier State.Recovered.
func (m *Machine) Recover(view *keyvalue.Table, own *OwnLog) *Checkpoint {
	state := State{View: view, Recovery: &Recovery{Count: 1, Discarded: own.Discarded}}
	r := state.Recovery
	if own.Unread != nil {
		r.Discarded, r.HasGaps = r.Discarded.Merge(*own.Unread), own.CountEvents(own.Unread.LastSeq) > 0
	}
	if previous := m.recovery; previous != nil {
		r.Count, r.Discarded = previous.Count+1, previous.Discarded.Merge(r.Discarded)
	}
	if t := m.topics; t != nil {
		state.Subscription, state.RequestedSubscription = t.active, t.requested
	}
	for _, event := range own.Events {
		record, _ := eventlog.DecodeStoredEvent(event.Record) // It was decoded before.
		if m.pending.byID[record.ID] == nil {
			state.Recovered = append(state.Recovered, RecoveredEvent{Event: record.Event, GroupID: event.GroupID})
		}
	}
	state.Recovered = append(state.Recovered, m.ListRecovered()...)
	for _, pending := range m.pending.events {
		if !pending.isRecovered {
			state.Pending = append(state.Pending, Pending{pending.original.Event, pending.metadata, pending.outcome})
		}
	}
	*m = *New(m.config, state)
	checkpoint := &Checkpoint{Cursor: m.cursor, ViewSize: view.Size(), Recovery: state.Recovery}
	for _, event := range state.Recovered {
		checkpoint.RecoveredChanges = append(checkpoint.RecoveredChanges, RecoveredChange{RecoveredEvent: event})
	}
	return checkpoint
}

// DiscardUnresolved removes the events with ids, and the others of their atomic commits. It returns the IDs of all.
// The next checkpoint has the change. After an error, nothing has changed.
func (m *Machine) DiscardUnresolved(ids []string) (discardedIDs []string, err error) {
	isSelected := map[string]bool{}
	for _, id := range ids {
		if m.recovery == nil || m.recovery.entryByID[id] == nil || m.recovery.entryByID[id].Reason == "" {
			return nil, fmt.Errorf("event %.256q is not unresolved: %w", id, eventlog.ErrInvalid)
		}
		isSelected[cmp.Or(m.recovery.entryByID[id].GroupID, id)] = true
	}
	for _, event := range m.ListRecovered() {
		if event.Reason != "" && isSelected[cmp.Or(event.GroupID, event.Event.ID)] {
			m.recovery.removeEntry(event.Event.ID)
			discardedIDs = append(discardedIDs, event.Event.ID)
		}
	}
	return discardedIDs, nil
}

// IsOwnClient reports whether this device has committed under clientID.
func (m *Machine) IsOwnClient(clientID string) bool {
	return clientID == m.config.ClientID || clientID == m.config.FormerClientID
}

// confirmListedEvent reports whether logged is a pending or an unresolved event, which it then ends. logged must have its topics.
func (m *Machine) confirmListedEvent(logged *eventlog.Event) bool {
	if own := m.findPending(logged.ClientID, logged.ID); own != nil {
		m.resolveConfirmed(own, logged)
		return true
	}
	if m.recovery == nil || (!m.IsOwnClient(logged.ClientID) && !m.isCopyable(logged.ID)) {
		return false
	}
	entry := m.recovery.removeEntry(logged.ID)
	if entry != nil {
		record := eventlog.NewRecord(logged)
		m.ownEvents = append(m.ownEvents, OwnEvent{Seq: logged.Seq, Record: record.EncodeWithTopics(), GroupID: entry.GroupID})
	}
	return entry != nil
}

// observeConfirmed receives each confirmed event.
func (m *Machine) observeConfirmed(record *eventlog.Record) {
	record = m.restoreTopics(record)
	isListed, r := m.confirmListedEvent(&record.Event), m.recovery
	if !m.IsOwnClient(record.ClientID) {
		return
	}
	if !isListed {
		m.ownEvents = append(m.ownEvents, OwnEvent{Seq: record.Seq, Record: bytes.Clone(record.EncodeWithTopics()), IsFromOtherStorage: true})
	}
	switch {
	case r == nil || r.Discarded.LastSeq < record.Seq || (isListed && r.HasGaps && !r.HasReachedHead):
	case isListed:
		// The discarded events preceded this one, so later own events are another storage's.
		r.Discarded.LastSeq = record.Seq
	case r.Discarded.EventCount > 0 && r.Discarded.FirstSeq <= record.Seq:
		r.Discarded.FirstSeq, r.Discarded.EventCount = record.Seq+1, r.Discarded.EventCount-1
	}
}

// recordResolution updates the entry of an event that has just got its outcome.
func (r *recoveryProgress) recordResolution(resolved *pendingEvent) {
	switch outcome := resolved.outcome; {
	case outcome.Kind == Confirmed:
		r.removeEntry(resolved.original.ID)
	case outcome.Kind == Unresolved || resolved.isRecovered:
		event := RecoveredEvent{Event: resolved.original.Event, GroupID: resolved.metadata.GroupID, Reason: cmp.Or(outcome.Reason, reasonDropped)}
		r.setEntry(event).hasTombstone = outcome.Kind != Unresolved
	}
}

// findObstacle returns why an event of a lost history must not be pushed as result, or "".
func findObstacle(original *eventlog.Record, result *version) string {
	switch {
	case result.dropKind != "":
		return cmp.Or(result.dropReason, reasonDropped)
	case !result.hasSameContent(original):
		return reasonReplaced
	case result.isIgnored:
		return reasonIgnored
	}
	return ""
}

func (m *Machine) markUnresolved(pending *pendingEvent, reason string) {
	m.resolve(pending, Outcome{Kind: Unresolved, Event: pending.original.Event, Reason: reason}, 0)
}

// withdrawChain ends the connection if a sent event has become unresolved. Nothing else
// takes a chain out of the rebase queue without deciding its events.
func (m *Machine) withdrawChain(now time.Time) (isWithdrawn bool) {
	if m.recovery == nil {
		return false
	}
	for _, pending := range m.pending.events[:m.findUnsentIndex()] {
		if pending.sent != nil && pending.sent.dropKind == Unresolved {
			m.markUnresolved(pending, pending.sent.dropReason)
			isWithdrawn = true
		}
	}
	if isWithdrawn {
		m.failChain(now, maxRetryDelay)
		m.effects.Err = errChainWithdrawn
	}
	return isWithdrawn
}

// retryUnresolved makes the unresolved events that apply pending again, once for each connection and position.
func (m *Machine) retryUnresolved(now time.Time) {
	r, c := m.recovery, &m.connection
	if r == nil || !c.isLive() || c.retriedCursor == m.cursor {
		return
	}
	if r.unresolvedCount > 0 && now.Before(r.retryTime) {
		m.setDeadline(r.retryTime)
		return
	}
	if c.retriedCursor = m.cursor; r.unresolvedCount == 0 {
		return
	}
	replayCount, returnedIDs := r.unresolvedCount, map[string]bool{}
	events := slices.DeleteFunc(m.ListRecovered(), func(event RecoveredEvent) bool {
		return event.Reason == "" || event.IsRefused || r.entryByID[event.Event.ID].hasTombstone || m.pending.byID[event.Event.ID] != nil
	})
	for target, seq := (&layer{base: m.confirmed}), m.cursor.Seq+1; len(events) > 0; {
		var members group
		for _, event := range events {
			if len(members) > 0 && (event.GroupID == "" || event.GroupID != events[0].GroupID) {
				break
			}
			event.Event.ClientID = m.config.ClientID
			members = append(members, &pendingEvent{original: eventlog.NewRecord(&event.Event), isFromLostHistory: true})
		}
		if m.replayGroupAt(target, members, seq)[0].dropKind == "" {
			seq += uint64(len(members))
			for _, event := range events[:len(members)] {
				event.Reason = ""
				r.setEntry(event)
				returnedIDs[event.Event.ID] = true
			}
		}
		events = events[len(members):]
	}
	if len(returnedIDs) > 0 {
		replayCount += m.insertRecovered(returnedIDs)
	}
	r.minRetryTime = now.Add(minRetryInterval)
	r.retryTime = r.minRetryTime.Add(time.Duration(replayCount/repeatsPerMillisecond) * time.Millisecond)
}

// insertRecovered puts the entries with ids among the unsent events, in commit order. It returns the number of those.
func (m *Machine) insertRecovered(ids map[string]bool) int {
	list := &m.pending
	// Outcomes are reported in the order of the list, so no event passes one that waits for its report.
	startIndex := len(list.events)
	for startIndex > 0 && list.events[startIndex-1].sent == nil && list.events[startIndex-1].outcome == nil {
		startIndex--
	}
	unsent := slices.Clone(list.events[startIndex:])
	list.events = list.events[:startIndex]
	moveEvent := func(pending *pendingEvent) {
		moved := *pending
		moved.position, moved.localStep, moved.localRecord = list.nextPosition, nil, nil
		list.events, list.byID[moved.original.ID], list.nextPosition = append(list.events, &moved), &moved, list.nextPosition+1
		// The local view forgets an event once it has an outcome.
		pending.outcome = &Outcome{}
		m.local.invalidateEvent(pending)
	}
	for _, event := range m.ListRecovered() {
		if pending := list.byID[event.Event.ID]; ids[event.Event.ID] {
			m.addRecovered(event)
		} else if pending != nil && pending.isRecovered && len(unsent) > 0 && pending.position >= unsent[0].position {
			moveEvent(pending)
		}
	}
	for _, pending := range unsent {
		if pending.outcome == nil {
			moveEvent(pending)
		}
	}
	return len(unsent)
}

// requestRetry reports whether the log has changed since the last replay of the unresolved events.
// A push then waits for the next one, so that gets its earliest time.
func (m *Machine) requestRetry() (isDue bool) {
	r := m.recovery
	isDue = r.unresolvedCount > 0 && m.connection.retriedCursor != m.cursor
	if isDue && r.retryTime.After(r.minRetryTime) {
		r.retryTime = r.minRetryTime
		m.setDeadline(r.retryTime)
	}
	return isDue
}

// takeRecoveryChanges returns the changes since the last call.
func (m *Machine) takeRecoveryChanges() (recovery *Recovery, changes []RecoveredChange) {
	r := m.recovery
	if r == nil {
		return nil, nil
	}
	if r.HasReachedHead = r.HasReachedHead || m.hasBeenLive; r.Recovery != r.reported {
		r.reported, recovery = r.Recovery, new(r.Recovery)
	}
	if changes, r.changes = r.changes, nil; len(changes) > 0 && m.topics != nil {
		m.topics.isTargetStale = true
	}
	return recovery, changes
}

// describe adds the progress of the recovery to status.
func (r *recoveryProgress) describe(status *Status) {
	if r == nil {
		return
	}
	status.RecoveryCount, status.RecoveringCount, status.UnresolvedCount = r.Count, len(r.entryByID)-r.unresolvedCount, r.unresolvedCount
	if r.HasReachedHead {
		status.UnrecoverableCount = r.Discarded.EventCount
	}
}
