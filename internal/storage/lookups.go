package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// errStoreRemoved means that a store was deleted, or its replica replaced, during a series of reads.
var errStoreRemoved = errors.New("the store was removed from this node")

func ignoreRemoval(err error) error {
	if errors.Is(err, errStoreRemoved) {
		return nil
	}
	return err
}

// RunLookup stores the results in batch. They may include the commits of an Apply that is in
// progress. It also loads what Apply needs for the events, and delays no Apply while it reads.
func (db *DB) RunLookup(group uint64, storeID string, batch *lookup.Batch) (err error) {
	if len(batch.Events) > 0 {
		if err = db.findOutcomes(group, storeID, batch.Events); err == nil {
			err = db.hashRecords(group, storeID, batch.Events)
		}
	}
	if err == nil && len(batch.Conflicts) > 0 {
		err = db.findConflicts(group, storeID, batch.Conflicts)
	}
	if err != nil {
		return wrapGroupError(group, fmt.Errorf("look up %d event IDs and %d scopes in store %q: %w", len(batch.Events), len(batch.Conflicts), storeID, err))
	}
	return nil
}

// storedQuery is a query whose answer may be under key.
type storedQuery struct {
	key   []byte
	query *lookup.EventQuery
}

func (db *DB) findOutcomes(group uint64, storeID string, queries []lookup.EventQuery) error {
	events := make([]indexedEvent, len(queries))
	for index := range queries {
		events[index] = newIndexedEvent(queries[index].Key, 0)
	}
	db.generationMutex.RLock()
	defer db.generationMutex.RUnlock()
	store, err := db.lockLoadedStore(db.getSpace(group), storeID, events)
	if err != nil {
		return err
	}
	for index := range events {
		if event, query := &events[index], &queries[index]; event.hasCounter {
			source := store.index.sources[event.sourceKey]
			query.CounterLimit = max(source.storedLimit, source.pendingLimit)
			if position, isFound := source.findPending(event.counter); isFound {
				query.IsFound, query.Outcome.Seq = true, source.pending[position].seq
			}
		}
	}
	store.mutex.Unlock()
	// An outcome leaves the memory only once it is in the engine.
	keys := memoryIndex{reader: stateReader{space: store.space}, storeID: storeID}
	var stored []storedQuery
	for index := range events {
		event, query := &events[index], &queries[index]
		if query.IsFound || event.hasCounter && event.counter >= query.CounterLimit {
			continue
		}
		if stored = append(stored, storedQuery{keys.buildOutcomeKey(query.Key), query}); event.hasCounter {
			stored = append(stored, storedQuery{keys.buildPageKey(event.sourceKey, event.counter), query})
		}
	}
	if err := db.readOutcomes(stored); err != nil {
		return err
	}
	return db.findRefusals(&keys, queries)
}

func (db *DB) readOutcomes(stored []storedQuery) error {
	if len(stored) == 0 {
		return nil
	}
	slices.SortFunc(stored, func(a, b storedQuery) int { return bytes.Compare(a.key, b.key) })
	keys := make([][]byte, len(stored))
	for index := range stored {
		keys[index] = stored[index].key
	}
	return db.engine.GetSorted(keys, func(index int, value []byte) error {
		value, err := verifyValue(keys[index], value)
		if err != nil {
			return err
		}
		query, seq, isFound := stored[index].query, uint64(0), true
		if keys[index][spacePrefixSize] == tablePage {
			_, counter, _ := lookup.ParseEventKey(query.Key)
			seq, isFound, err = scanPage(value, int(byte(counter)))
		} else {
			seq, err = decodeNumber(value)
		}
		if isFound {
			query.IsFound, query.Outcome.Seq = true, seq
		}
		return err
	})
}

// hashRecords reads each block that has a duplicate once.
func (db *DB) hashRecords(group uint64, storeID string, queries []lookup.EventQuery) error {
	var rest []*lookup.EventQuery
	for index := range queries {
		if query := &queries[index]; query.NeedsRecordHash && query.Outcome.Seq > 0 {
			rest = append(rest, query)
		}
	}
	slices.SortFunc(rest, func(a, b *lookup.EventQuery) int { return cmp.Compare(a.Outcome.Seq, b.Outcome.Seq) })
	for len(rest) > 0 {
		block, err := db.readBlock(group, storeID, rest[0].Outcome.Seq-1)
		if err != nil {
			return err
		}
		err = visitRecords(block, func(record *eventlog.Record) {
			for ; len(rest) > 0 && rest[0].Outcome.Seq == record.Seq; rest = rest[1:] {
				rest[0].RecordHash = xxh3.Hash128(record.Bytes)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readBlock returns the block with event afterSeq+1, which must have been applied.
func (db *DB) readBlock(group uint64, storeID string, afterSeq uint64) (eventlog.Block, error) {
	blocks, err := db.ReadBlocks(group, storeID, afterSeq, 1)
	if err != nil {
		return eventlog.Block{}, err
	} else if len(blocks) > 0 {
		return blocks[0], nil
	}
	head, err := db.ReadHead(group, storeID)
	if head.Seq > afterSeq {
		err = wrapGroupError(group, newMissingEventsError(storeID, afterSeq, head.Seq))
	}
	return eventlog.Block{}, cmp.Or(err, errStoreRemoved)
}
