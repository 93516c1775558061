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
func (db *DB) RunLookup(group uint64, storeID string, batch *lookup.Batch) error {
	err := db.runLookup(group, storeID, batch, true)
	for index := 0; index < len(batch.Events) && err == nil; index++ {
		err = batch.Events[index].Err
	}
	return err
}

// RunLookupWithoutWait is RunLookup that never waits for the archive. A query that would has an Err, and the others are answered.
func (db *DB) RunLookupWithoutWait(group uint64, storeID string, batch *lookup.Batch) error {
	return db.runLookup(group, storeID, batch, false)
}

// logSearch holds the queries that the log must answer.
type logSearch struct {
	candidates []loggedQuery
	evicted    []evictedQuery
	// hasRemovals reports that the store has an annotation of eventlog.NewRemovalKey.
	hasRemovals bool
}

func (db *DB) runLookup(group uint64, storeID string, batch *lookup.Batch, mayWait bool) (err error) {
	if len(batch.Events) > 0 {
		var search logSearch
		for err = errStoreRemoved; errors.Is(err, errStoreRemoved); {
			for index, query := range batch.Events {
				batch.Events[index] = lookup.EventQuery{Key: query.Key, NeedsRecordHash: query.NeedsRecordHash}
			}
			search, err = readStateOnce(db, group, func(stateReader) (logSearch, error) { return db.findOutcomes(group, storeID, batch.Events) })
		}
		if err == nil {
			err = db.readRecords(group, storeID, batch.Events, &search)
		}
		if err == nil {
			err = db.searchEvictedEvents(group, storeID, search.evicted, mayWait)
		}
		if err == nil {
			err = db.resolveAliases(group, storeID, batch.Events, mayWait)
		}
		if err == nil && search.hasRemovals {
			err = db.findRemovals(group, storeID, batch.Events)
		}
	}
	if err == nil && len(batch.Conflicts) > 0 {
		err = db.findConflicts(group, storeID, batch.Conflicts)
	}
	if err != nil {
		// A deletion between two reads looks like damage.
		if head, _ := db.ReadHead(group, storeID); head.IsDeleted {
			err = errStoreRemoved
		}
		return wrapGroupError(group, fmt.Errorf("look up %d event IDs and %d scopes in store %q: %w", len(batch.Events), len(batch.Conflicts), storeID, err))
	}
	return nil
}

// queriesPerSeek is the number of absent keys that cost as much as finding that their table is empty.
const queriesPerSeek = 256

// storedQuery is a query whose answer may be under key.
type storedQuery struct {
	key   []byte
	query *lookup.EventQuery
}

// findOutcomes leaves the IDs that are indexed by their hashes to readRecords.
func (db *DB) findOutcomes(group uint64, storeID string, queries []lookup.EventQuery) (rest logSearch, _ error) {
	events := make([]indexedEvent, len(queries))
	for index := range queries {
		events[index] = newIndexedEvent(queries[index].Key, 0)
	}
	store, err := db.lockLoadedStore(group, storeID, events)
	if err != nil {
		return rest, err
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
	search, hasTombstones := store.ids.startSearch(events, queries, &db.options), store.head.TombstoneCount > 0
	store.mutex.Unlock()
	// An outcome leaves the memory only once it is in the engine.
	keys := memoryIndex{reader: stateReader{space: store.space}, storeID: storeID}
	hasOutcomeKeys := true
	if prefix := store.space.buildKey(tableOutcome, storeID); len(queries) >= queriesPerSeek {
		lastKey, _, err := db.engine.GetLast(prefix, prefixEnd(prefix))
		hasOutcomeKeys = lastKey != nil || err != nil
	}
	var stored []storedQuery
	for index := range events {
		event, query := &events[index], &queries[index]
		if query.IsFound || event.hasCounter && event.counter >= query.CounterLimit || !event.hasCounter && !hasOutcomeKeys {
			continue
		}
		if stored = append(stored, storedQuery{keys.buildOutcomeKey(query.Key), query}); event.hasCounter {
			stored = append(stored, storedQuery{keys.buildPageKey(event.sourceKey, event.counter), query})
		}
	}
	if rest.evicted, err = db.readOutcomes(stored); err != nil {
		return rest, err
	}
	if err := db.findRefusals(&keys, queries); err != nil {
		return rest, err
	}
	if hasTombstones {
		if rest.hasRemovals, err = db.hasRemovals(store.space, storeID); err != nil {
			return rest, err
		}
	}
	rest.candidates, err = db.finishSearch(store, search)
	return rest, err
}

// readOutcomes returns the queries whose events are somewhere in a run.
func (db *DB) readOutcomes(stored []storedQuery) (evicted []evictedQuery, err error) {
	if len(stored) == 0 {
		return nil, nil
	}
	slices.SortFunc(stored, func(a, b storedQuery) int { return bytes.Compare(a.key, b.key) })
	keys := make([][]byte, len(stored))
	for index := range stored {
		keys[index] = stored[index].key
	}
	err = db.engine.GetSorted(keys, func(index int, value []byte) error {
		value, err := verifyValue(keys[index], value)
		if err != nil {
			return err
		}
		query, seq, isFound := stored[index].query, uint64(0), true
		if keys[index][spacePrefixSize] == tablePage {
			_, counter, _ := lookup.ParseEventKey(query.Key)
			var interval seqInterval
			interval, isFound, err = scanPage(value, int(byte(counter)))
			if seq = interval.untilSeq; isFound && interval.afterSeq+1 < seq {
				evicted, isFound = append(evicted, evictedQuery{seqInterval: interval, query: query}), false
			}
		} else {
			seq, err = decodeNumber(value)
		}
		if isFound {
			query.IsFound, query.Outcome.Seq = true, seq
		}
		return err
	})
	return evicted, err
}

// readRecords answers the queries of search.candidates whose event has their key, and sets the record hashes
// of all queries. It adds those whose block is evicted to search.evicted.
func (db *DB) readRecords(group uint64, storeID string, queries []lookup.EventQuery, search *logSearch) error {
	rest, blocks := search.candidates, blockReader{db: db, group: group, storeID: storeID}
	for index := range queries {
		if query := &queries[index]; query.NeedsRecordHash && query.Outcome.Seq > 0 {
			rest = append(rest, loggedQuery{query.Outcome.Seq, query})
		}
	}
	slices.SortFunc(rest, func(a, b loggedQuery) int { return cmp.Compare(a.seq, b.seq) })
	for len(rest) > 0 {
		block, err := blocks.readBlock(rest[0].seq - 1)
		if errors.Is(err, errBlockEvicted) {
			search.evicted, rest = append(search.evicted, evictedQuery{seqInterval: newSeqInterval(rest[0].seq), query: rest[0].query}), rest[1:]
			continue
		} else if err != nil {
			return err
		}
		err = visitRecords(block, func(record eventlog.Record) {
			for ; len(rest) > 0 && rest[0].seq == record.Seq; rest = rest[1:] {
				if query := rest[0].query; query.Key == record.Key() {
					query.IsFound, query.Outcome.Seq, query.RecordHash = true, record.Seq, xxh3.Hash128(record.Bytes)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// blockReader reads blocks in ascending order. It reads ahead while they are consecutive, because
// a seek costs more than a block.
type blockReader struct {
	db       *DB
	group    uint64
	storeID  string
	blocks   []eventlog.Block
	readSize int
}

const maxReadAheadSize = 512 << 10

// readBlock returns the block with event afterSeq+1, which must have been applied. It does not read the archive.
func (r *blockReader) readBlock(afterSeq uint64) (eventlog.Block, error) {
	block, err := r.readStoredBlock(afterSeq)
	if IsEvicted(block) {
		return eventlog.Block{}, errBlockEvicted
	}
	return block, err
}

func (r *blockReader) readStoredBlock(afterSeq uint64) (_ eventlog.Block, err error) {
	for len(r.blocks) > 1 && r.blocks[0].End.Seq <= afterSeq {
		r.blocks = r.blocks[1:]
	}
	switch {
	case len(r.blocks) == 0 || r.blocks[0].End.Seq < afterSeq:
		r.readSize = 1
	case r.blocks[0].End.Seq == afterSeq:
		r.readSize = min(4*(r.readSize+len(r.blocks[0].Data)), maxReadAheadSize)
	default:
		return r.blocks[0], nil
	}
	if r.blocks, err = r.db.ReadStoredBlocks(r.group, r.storeID, afterSeq, r.readSize); err != nil {
		return eventlog.Block{}, err
	} else if len(r.blocks) > 0 {
		return r.blocks[0], nil
	}
	head, err := r.db.ReadHead(r.group, r.storeID)
	if head.Seq > afterSeq {
		err = wrapGroupError(r.group, newMissingEventsError(r.storeID, afterSeq, head.Seq))
	}
	return eventlog.Block{}, cmp.Or(err, errStoreRemoved)
}
