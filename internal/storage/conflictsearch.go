package storage

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// seqInterval is the events from afterSeq+1 to untilSeq.
type seqInterval struct{ afterSeq, untilSeq uint64 }

// conflictSearch answers many queries with one pass over the index and the log.
type conflictSearch struct {
	db      *DB
	group   uint64
	storeID string
	// seqInterval covers all queries.
	seqInterval
	queries map[uint64][]*lookup.ConflictQuery // by hash
	// unresolvedSpans maps the end to the start of each span in which a query excludes a key's last event.
	unresolvedSpans map[uint64]uint64
	evictedSeq      uint64
}

// newSeqInterval returns the interval of one event, which is empty if seq is 0.
func newSeqInterval(seq uint64) seqInterval { return seqInterval{max(seq, 1) - 1, seq} }

// findConflicts never reads the archive.
func (db *DB) findConflicts(group uint64, storeID string, queries []lookup.ConflictQuery) error {
	err := db.searchConflicts(group, storeID, queries)
	if errors.Is(err, errBlockEvicted) {
		// An eviction has overtaken the search, so the index has those events now.
		err = db.searchConflicts(group, storeID, queries)
	}
	return err
}

func (db *DB) searchConflicts(group uint64, storeID string, queries []lookup.ConflictQuery) error {
	search := conflictSearch{db, group, storeID, seqInterval{afterSeq: math.MaxUint64}, map[uint64][]*lookup.ConflictQuery{}, map[uint64]uint64{}, 0}
	for index := range queries {
		query := &queries[index]
		search.afterSeq, search.untilSeq = min(search.afterSeq, query.AfterSeq), max(search.untilSeq, query.UntilSeq)
		for _, key := range slices.Concat(query.Keys, wholeStoreScope) {
			hash := hashConflictKey(key)
			search.queries[hash] = append(search.queries[hash], query)
		}
	}
	indexedSeq, err := readStateOnce(db, group, search.searchIndex)
	if err != nil {
		return err
	}
	for _, endSeq := range slices.Sorted(maps.Keys(search.unresolvedSpans)) {
		if err := search.searchLog(seqInterval{search.unresolvedSpans[endSeq], endSeq}); err != nil {
			return err
		}
	}
	if planted.IsActive(planted.IgnoreUnindexedLog) {
		return nil
	}
	return search.searchLog(seqInterval{indexedSeq, search.untilSeq})
}

func (c *conflictSearch) searchIndex(reader stateReader) (indexedSeq uint64, err error) {
	progress, err := reader.readSpanProgress(c.storeID)
	if err != nil || progress.seq <= c.afterSeq {
		return progress.seq, err
	}
	eviction, err := reader.readEviction(c.storeID)
	c.evictedSeq = eviction.seq
	for hashes := slices.Sorted(maps.Keys(c.queries)); len(hashes) > 0 && err == nil; {
		shard := hashes[0] >> fingerprintBitCount
		count, _ := slices.BinarySearch(hashes, (shard+1)<<fingerprintBitCount)
		start, end := reader.space.buildShardKey(c.storeID, shard, c.afterSeq+1), reader.space.buildShardKey(c.storeID, shard, progress.seq+1)
		err = scanValues(reader, start, end, func(key, page []byte) (bool, error) {
			endSeq := binary.BigEndian.Uint64(key[len(key)-8:])
			return endSeq < c.untilSeq, c.searchPage(page, endSeq, hashes[:count])
		})
		hashes = hashes[count:]
	}
	return progress.seq, err
}

func (c *conflictSearch) searchPage(page []byte, endSeq uint64, hashes []uint64) error {
	startSeq, entries, err := decodeSpanPage(page, endSeq)
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		offset := pageEntrySize * sort.Search(len(entries)/pageEntrySize, func(index int) bool {
			return binary.BigEndian.Uint32(entries[index*pageEntrySize:]) >= uint32(hash)
		})
		if offset == len(entries) || binary.BigEndian.Uint32(entries[offset:]) != uint32(hash) {
			continue
		}
		seq := endSeq - decodeDistance(entries[offset:])
		for _, query := range c.queries[hash] {
			if query.Covers(seq) {
				query.ConflictSeq = max(query.ConflictSeq, seq)
			} else if seq > query.AfterSeq && startSeq < query.UntilSeq {
				// The excluded event hides earlier ones with its key. Any evicted one counts as a conflict, so that no push waits for the archive.
				if hiddenSeq := query.Excluded.FindAbsent(min(seq, query.UntilSeq, c.evictedSeq)); hiddenSeq > max(startSeq, query.AfterSeq) {
					query.ConflictSeq = max(query.ConflictSeq, hiddenSeq)
				}
				// A merge gives the pages of a span different starts.
				if knownSeq, isKnown := c.unresolvedSpans[endSeq]; seq > c.evictedSeq && (!isKnown || startSeq < knownSeq) {
					c.unresolvedSpans[endSeq] = max(startSeq, c.evictedSeq)
				}
			}
		}
	}
	return nil
}

func (c *conflictSearch) searchLog(interval seqInterval) error {
	writes, blocks := map[uint64][]uint64{}, blockReader{db: c.db, group: c.group, storeID: c.storeID}
	store := c.db.active.find(c.group, c.storeID)
	for afterSeq := max(interval.afterSeq, c.afterSeq); afterSeq < min(interval.untilSeq, c.untilSeq); clear(writes) {
		block, err := c.db.readBlockWrites(store, &blocks, afterSeq)
		if err != nil {
			return err
		}
		for _, write := range block.writes {
			if c.queries[write.hash] != nil {
				writes[write.hash] = append(writes[write.hash], write.seq)
			}
		}
		for hash, seqs := range writes {
			slices.Reverse(seqs)
			for _, query := range c.queries[hash] {
				if query.AfterSeq >= seqs[0] {
					continue
				}
				if index := slices.IndexFunc(seqs, query.Covers); index >= 0 {
					query.ConflictSeq = max(query.ConflictSeq, seqs[index])
				}
			}
		}
		afterSeq = block.endSeq
	}
	return nil
}
