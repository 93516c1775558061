package storage

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// maxSearchStateCount exceeds the events of several pushes.
const maxSearchStateCount = 1 << 15

// searchKey names the search for one event. The counts of its group change with the store's history.
type searchKey struct {
	storeKey
	replacementCount, deletionCount uint64
	event                           eventlog.EventKey
	afterSeq                        uint64
}

// searchState lets a repeated lookup continue, because the blocks that it searches may not fit into memory together.
type searchState struct {
	// The event is the one at seq if isFound, and otherwise after it.
	seq        uint64
	isFound    bool
	recordHash xxh3.Uint128
}

// evictedQuery is a query whose event may be in an interval of evicted events.
type evictedQuery struct {
	seqInterval
	query *lookup.EventQuery
	key   searchKey
}

func (e evictedQuery) setAnswer(found searchState) {
	e.query.IsFound, e.query.Outcome.Seq, e.query.RecordHash = true, found.seq, found.recordHash
}

// resumeSearches answers or narrows queries with the progress of earlier lookups, and returns the open ones.
func (db *DB) resumeSearches(group uint64, storeID string, queries []evictedQuery) (open []evictedQuery) {
	db.stateMutex.Lock()
	key := searchKey{storeKey: storeKey{group, strings.Clone(storeID)}, replacementCount: db.replacementCounts[group], deletionCount: db.deletionCounts[group]}
	db.stateMutex.Unlock()
	for _, current := range queries {
		current.key = key
		current.key.event, current.key.afterSeq = eventlog.EventKey{ClientID: strings.Clone(current.query.Key.ClientID), ID: strings.Clone(current.query.Key.ID)}, current.afterSeq
		if state, _ := db.searchStates.Get(current.key); state.isFound {
			current.setAnswer(state)
		} else {
			// The last event is always searched, so that a search ends with a result.
			current.afterSeq = max(current.afterSeq, min(state.seq, current.untilSeq-1))
			open = append(open, current)
		}
	}
	return open
}

// searchEvictedEvents answers queries from the archive. A failure of that becomes the Err of the queries that it concerns.
func (db *DB) searchEvictedEvents(group uint64, storeID string, queries []evictedQuery, mayWait bool) error {
	if len(queries) == 0 {
		return nil
	}
	queries = db.resumeSearches(group, storeID, queries)
	slices.SortFunc(queries, func(a, b evictedQuery) int { return cmp.Compare(a.afterSeq, b.afterSeq) })
	for len(queries) > 0 {
		interval, byKey := queries[0].seqInterval, map[eventlog.EventKey][]evictedQuery{}
		for ; len(queries) > 0 && queries[0].afterSeq <= interval.untilSeq && queries[0].afterSeq < interval.afterSeq+maxRunSpan; queries = queries[1:] {
			key := queries[0].query.Key
			interval.untilSeq, byKey[key] = max(interval.untilSeq, queries[0].untilSeq), append(byKey[key], queries[0])
		}
		searchedSeq := interval.afterSeq
		err := db.visitEvictedRecords(group, storeID, interval, mayWait, func(record eventlog.Record) (shouldContinue bool) {
			for _, found := range byKey[record.Key()] {
				state := searchState{record.Seq, true, xxh3.Hash128(record.Bytes)}
				found.setAnswer(state)
				db.searchStates.Add(found.key, state)
			}
			searchedSeq = record.Seq
			delete(byKey, record.Key())
			return len(byKey) > 0
		})
		if err != nil && !errors.Is(err, ErrArchiveUnavailable) {
			return err
		}
		for key, unanswered := range byKey {
			// Only the hash of an ID without a counter may belong to another event.
			if _, _, hasCounter := lookup.ParseEventKey(key); hasCounter && err == nil {
				return newMissingIndexedEventError(key, interval)
			}
			for _, pending := range unanswered {
				pending.query.Err = cmp.Or(pending.query.Err, err)
				db.searchStates.Add(pending.key, searchState{seq: max(searchedSeq, pending.afterSeq)})
			}
		}
	}
	return nil
}

// evictedReadSize is the stored size of the blocks that a lookup requests from the archive at once.
const evictedReadSize = 2 << 20

// visitEvictedRecords visits the blocks that overlap interval, until visit has returned false.
func (db *DB) visitEvictedRecords(group uint64, storeID string, interval seqInterval, mayWait bool, visit func(eventlog.Record) (shouldContinue bool)) error {
	for afterSeq, shouldContinue := interval.afterSeq, true; afterSeq < interval.untilSeq && shouldContinue; {
		blocks, err := db.ReadStoredBlocks(group, storeID, afterSeq, evictedReadSize)
		if err != nil || len(blocks) == 0 {
			return cmp.Or(err, errStoreRemoved)
		}
		// A snapshot may bring runs for blocks that this replica has kept.
		if blocks = slices.DeleteFunc(blocks, func(block eventlog.Block) bool { return block.Start.Seq >= interval.untilSeq }); IsEvicted(blocks[0]) {
			if blocks, err = db.readArchive(group, storeID, blocks, mayWait); err != nil {
				return err
			}
		}
		for index := 0; index < len(blocks) && shouldContinue; index++ {
			if err := visitRecords(blocks[index], func(record eventlog.Record) { shouldContinue = shouldContinue && visit(record) }); err != nil {
				return err
			}
			afterSeq = blocks[index].End.Seq
		}
	}
	return nil
}
