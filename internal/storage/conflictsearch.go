package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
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
}

func (db *DB) findConflicts(group uint64, storeID string, queries []lookup.ConflictQuery) error {
	search := conflictSearch{db, group, storeID, seqInterval{afterSeq: math.MaxUint64}, map[uint64][]*lookup.ConflictQuery{}, map[uint64]uint64{}}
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
	eventCount, headerSize := binary.Uvarint(page)
	if headerSize <= 0 || eventCount > endSeq || (len(page)-headerSize)%pageEntrySize != 0 {
		return fmt.Errorf("conflict index page that ends at seq %d is malformed: %w", endSeq, eventlog.ErrCorrupt)
	}
	entries, startSeq := page[headerSize:], endSeq-eventCount
	for _, hash := range hashes {
		offset := pageEntrySize * sort.Search(len(entries)/pageEntrySize, func(index int) bool {
			return binary.BigEndian.Uint32(entries[index*pageEntrySize:]) >= uint32(hash)
		})
		if offset == len(entries) || binary.BigEndian.Uint32(entries[offset:]) != uint32(hash) {
			continue
		}
		seq := endSeq - uint64(binary.BigEndian.Uint32(entries[offset+pageEntrySize-4:])%(1<<distanceBitCount))
		for _, query := range c.queries[hash] {
			if query.Covers(seq) {
				query.ConflictSeq = max(query.ConflictSeq, seq)
			} else if seq > query.AfterSeq && startSeq < query.UntilSeq {
				c.unresolvedSpans[endSeq] = startSeq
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
