package syncstate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// backfill collects what a switch lacks, up to the device's cursor. It outlasts connections, and is not stored.
type backfill struct {
	// subscription has the added values, and cursor is masked for it.
	subscription *eventlog.Subscription
	cursor       eventlog.Cursor
	endSeq       uint64
	records      []eventlog.Record
	// view replaces records if subscription is nil.
	view *keyvalue.Table
}

func (m *Machine) newBackfill(added *eventlog.Subscription) *backfill {
	return &backfill{subscription: added, cursor: m.getStartCursor(added), endSeq: m.cursor.Seq}
}

func (m *Machine) needsBackfill() bool {
	m.updateTarget()
	return m.topics.backfill != nil && m.topics.backfill.cursor.Seq < m.cursor.Seq
}

// IsBackfilling reports whether the next connection is a backfill.
func (m *Machine) IsBackfilling() bool {
	return m.topics != nil && m.needsBackfill() && m.topics.target != nil
}

// isConnectionOutdated reports whether the connection must end, for a backfill or a switch.
func (m *Machine) isConnectionOutdated() bool {
	t, e := m.topics, &m.connection.excerpts
	switch {
	case t == nil:
		return false
	case e.backfill != nil:
		return !m.needsBackfill() || e.backfill != t.backfill
	}
	return !m.IsAtTarget() || !e.subscription.Equal(t.active)
}

// GetWholeStoreBackfill reports whether the caller must pass the log from start up to the cursor to AddWholeStoreRecords.
func (m *Machine) GetWholeStoreBackfill() (start eventlog.Cursor, isNeeded bool) {
	if m.topics == nil || !m.needsBackfill() || m.topics.target != nil {
		return eventlog.Cursor{}, false
	}
	return m.topics.backfill.cursor, true
}

// AddWholeStoreRecords takes the verified records from start to end. It changes nothing after an error.
func (m *Machine) AddWholeStoreRecords(start eventlog.Cursor, records []eventlog.Record, end eventlog.Cursor) error {
	if expected, isNeeded := m.GetWholeStoreBackfill(); !isNeeded || start != expected || end.Seq > m.cursor.Seq {
		return ErrSubscriptionChanged
	}
	b := m.topics.backfill
	if b.view == nil {
		b.view = m.newInitialView()
	}
	if _, err := m.ReduceInto(b.view, records); err != nil {
		return err
	}
	return m.advanceBackfill(end)
}

// advanceBackfill checks, at the end, that the backfill has read the device's history.
func (m *Machine) advanceBackfill(end eventlog.Cursor) error {
	t := m.topics
	if t.backfill.cursor = end; end.Seq < m.cursor.Seq {
		return nil
	}
	actual, expected := end, m.cursor
	if added := t.backfill.subscription; added == nil {
		actual = t.active.MaskCursor(end)
	} else {
		expected = added.RebindCursor(m.cursor, t.active)
	}
	if actual != expected {
		*t.backfill = *m.newBackfill(t.backfill.subscription)
		return fmt.Errorf("the backfill ends with hash %016x at seq %d, expected %016x at seq %d: %w",
			actual.Hash, actual.Seq, expected.Hash, expected.Seq, eventlog.ErrHistoryMismatch)
	}
	return nil
}

func (m *Machine) newInitialView() *keyvalue.Table { return keyvalue.NewTable(m.config.InitialView) }

// IsAtTarget reports whether the active subscription is the target.
func (m *Machine) IsAtTarget() bool {
	return m.topics == nil || (!m.needsBackfill() && !m.IsSwitchReady())
}

// IsSwitchReady reports whether the target differs from the active subscription, and needs no more events.
func (m *Machine) IsSwitchReady() bool {
	return m.topics != nil && !m.needsBackfill() && !m.topics.target.Equal(m.topics.active)
}

// SwitchSubscription makes the target active, and rebuilds the view. The next checkpoint has the change. It requires
// IsSwitchReady, and a Machine that is disconnected and flushed. A *ReducerError leaves that unchanged.
func (m *Machine) SwitchSubscription() error {
	t, b := m.topics, cmp.Or(m.topics.backfill, m.newBackfill(nil))
	view, cursor := cmp.Or(b.view, m.newInitialView()), b.cursor
	var records []eventlog.Record
	if t.target != nil {
		records, cursor = slices.Concat(t.held.Records, b.records), t.target.RebindCursor(m.cursor, t.active)
		if planted.IsActive(planted.SwitchWithoutBackfill) {
			records = slices.Clone(t.held.Records)
		}
		slices.SortStableFunc(records, func(a, b eventlog.Record) int { return cmp.Compare(a.Seq, b.Seq) })
		records = slices.CompactFunc(records, func(a, b eventlog.Record) bool { return a.Seq == b.Seq })
		records = slices.DeleteFunc(records, func(record eventlog.Record) bool { return !t.target.Selects(&record.Event) })
		if _, err := m.ReduceInto(view, records); err != nil {
			return err
		}
	}
	m.confirmed.writeDifference(view)
	held := newHeldLog(m.getStartCursor(t.target), records)
	t.heldChanges = held.appendChangesSince(t.heldChanges, &t.held)
	t.active, t.held, t.backfill, t.hasSwitched = t.target, held, nil, true
	m.cursor, m.failedCursor, m.local = cursor, eventlog.Cursor{}, newLocalView(m.confirmed)
	return nil
}

// writeDifference makes a bottom layer without writes equal to view. A switch thus stores only what it changes.
func (l *layer) writeDifference(view *keyvalue.Table) {
	for _, entry := range l.stored.Entries() {
		if _, isFound := view.Get(entry.Key); !isFound {
			l.Delete(entry.Key)
		}
	}
	for _, entry := range view.Entries() {
		if previous, _ := l.stored.Get(entry.Key); !areValuesEqual(previous, entry.Value) {
			l.Set(entry.Key, entry.Value)
		}
	}
}
