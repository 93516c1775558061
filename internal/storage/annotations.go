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
