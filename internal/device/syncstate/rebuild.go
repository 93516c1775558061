package syncstate

import (
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ReduceInto applies confirmed records to a view that is built beside the Machine's
// own, and returns the changes. A *ReducerError leaves view unchanged.
func (m *Machine) ReduceInto(view *keyvalue.Table, records []eventlog.Record) ([]keyvalue.Entry, error) {
	target := &layer{stored: view, mergedCount: len(records)}
	for index := range records {
		if err := m.reduceForeign(target, &records[index].Event, records[index].Seq); err != nil {
			return nil, &ReducerError{Seq: records[index].Seq, Err: err}
		}
	}
	return target.mergeIntoStored(), nil
}

// ReplaceView makes view the state at the cursor, and takes ownership of it. The
// Machine must be disconnected and flushed.
func (m *Machine) ReplaceView(view *keyvalue.Table) {
	m.confirmed.stored, m.local = view, newLocalView(m.confirmed)
}
