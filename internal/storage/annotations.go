package storage

import (
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// findRefusals completes the queries that have found a tombstone.
func (db *DB) findRefusals(keys *memoryIndex, queries []lookup.EventQuery) error {
	for index := range queries {
		if query := &queries[index]; query.IsFound && query.Outcome.IsDropped() {
			value, err := readValue(db.engine, keys.buildOutcomeKey(eventlog.NewRefusalKey(query.Key)))
			if err != nil {
				return err
			}
			query.Outcome.IsRefused = value != nil
			if value, err = readValue(db.engine, keys.buildOutcomeKey(eventlog.NewFailureKey(query.Key))); err != nil {
				return err
			}
			query.Outcome.IsFailure = value != nil
		}
	}
	return nil
}

func (db *DB) hasRemovals(space space, storeID string) (bool, error) {
	prefix := append(space.buildKey(tableOutcome, storeID), eventlog.RemovalPrefix...)
	lastKey, _, err := db.engine.GetLast(prefix, prefixEnd(prefix))
	return lastKey != nil, err
}

// findRemovals sets IsRemoved, and extends CounterLimit to the removed events.
func (db *DB) findRemovals(group uint64, storeID string, queries []lookup.EventQuery) error {
	removals := make([]lookup.EventQuery, len(queries))
	for index := range queries {
		removals[index].Key = eventlog.NewRemovalKey(queries[index].Key)
	}
	_, err := readStateOnce(db, group, func(stateReader) (logSearch, error) { return db.findOutcomes(group, storeID, removals) })
	for index, removal := range removals {
		queries[index].IsRemoved, queries[index].CounterLimit = removal.IsFound, max(queries[index].CounterLimit, removal.CounterLimit)
	}
	return err
}

// ListMarks returns the sequence numbers of the marked events of a store, in ascending order.
func (db *DB) ListMarks(group uint64, storeID string) ([]uint64, error) {
	return readState(db, group, func(reader stateReader) (seqs []uint64, err error) {
		if err := db.checkPostponed(group, storeID); err != nil {
			return nil, err
		}
		prefix := reader.space.buildKey(tableOutcome, storeID, eventlog.MarkClientID)
		err = scanValues(reader, prefix, prefixEnd(prefix), func(key, _ []byte) (bool, error) {
			seq, err := eventlog.ParseMarkID(string(key[len(prefix) : len(key)-1]))
			seqs = append(seqs, seq)
			return true, err
		})
		slices.Sort(seqs)
		return seqs, err
	})
}
