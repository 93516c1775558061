package syncstate

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// CanSkipEvents is false while each confirmed event must be seen, so that a snapshot must not replace any.
func (m *Machine) CanSkipEvents() bool {
	if t := m.topics; t != nil && (t.active != nil || t.requested != nil) {
		return false
	}
	if slices.ContainsFunc(m.pending.events, func(pending *pendingEvent) bool { return pending.isCopyable }) {
		return false
	}
	return m.recovery == nil || m.recovery.HasReachedHead
}

// PauseCatchUp leaves the link to the download of a snapshot, until the connection ends. The
// node gets no Progress, so its blocks stop once its window is full. Pushes continue.
func (m *Machine) PauseCatchUp() { m.connection.isPaused = true }

// CopyConfirmedEntries returns the view of the last checkpoint. The values must not be modified.
func (m *Machine) CopyConfirmedEntries() []keyvalue.Entry {
	return slices.Clone(m.confirmed.stored.Entries())
}

// ListUnsettledIDs returns the IDs of the pending events that have no outcome, and those of the unresolved ones.
func (m *Machine) ListUnsettledIDs() (ids []string) {
	for _, pending := range m.pending.events {
		if pending.outcome == nil {
			ids = append(ids, pending.original.ID)
		}
	}
	for _, event := range m.ListRecovered() {
		if m.pending.byID[event.Event.ID] == nil {
			ids = append(ids, event.Event.ID)
		}
	}
	return ids
}

// InstallSnapshot skips to cursor, and takes ownership of view as the state there. The
// Machine must be disconnected and flushed. After an error it is unchanged.
//
// logged holds the log's events up to cursor, in order, for the result of a call of ListUnsettledIDs
// that followed the snapshot's publication. Later commits cannot precede cursor.
//
// The checkpoint must be stored atomically with view. The next Flush reports its deferred outcomes.
func (m *Machine) InstallSnapshot(view *keyvalue.Table, cursor eventlog.Cursor, logged []eventlog.Event) (*Checkpoint, error) {
	if cursor.Seq <= m.cursor.Seq || !m.CanSkipEvents() {
		return nil, fmt.Errorf("the device cannot skip from seq %d to seq %d: %w", m.cursor.Seq, cursor.Seq, eventlog.ErrInvalid)
	}
	if len(logged) > 0 && m.hasSuccessor(&logged[len(logged)-1]) {
		return nil, fmt.Errorf("the snapshot at seq %d ends inside an atomic commit: %w", cursor.Seq, eventlog.ErrInvalid)
	}
	for index := range logged {
		if !planted.IsActive(planted.IgnoreSkippedOutcomes) {
			m.confirmListedEvent(&logged[index])
		}
	}
	m.ReplaceView(view)
	m.cursor, m.checkpointCursor, m.headSeq = cursor, cursor, max(m.headSeq, cursor.Seq)
	checkpoint := &Checkpoint{Cursor: cursor, ViewSize: view.Size(), OwnEvents: m.ownEvents}
	checkpoint.Recovery, checkpoint.RecoveredChanges = m.takeRecoveryChanges()
	for _, resolved := range m.pending.newlyResolved {
		checkpoint.DeferredOutcomes = append(checkpoint.DeferredOutcomes, *resolved.outcome)
	}
	m.ownEvents, m.pending.newlyResolved = nil, nil
	return checkpoint, nil
}
