package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// The conflict index divides a log into spans of about Options.SpanSize bytes. For each span it
// has the last event with each conflict key, in one page for each shard of the keys' hashes. A
// shard's pages are adjacent, so one scan answers for any base. Maintain derives the index from
// the log, and queries read the log where it is missing. journal/conflict-index.md compares designs.
const (
	// A hash is a shard number and a fingerprint.
	shardBitCount, fingerprintBitCount = 6, 32
	// A page is the span's event count, and then entries in ascending order: a fingerprint,
	// and the distance of its event from the span's end.
	distanceBitCount = 24
	pageEntrySize    = (fingerprintBitCount + distanceBitCount) / 8
)

// wholeStoreScope is how the index sees the scope of the whole store. No valid key is empty.
var wholeStoreScope = eventlog.Scope{""}

func hashConflictKey(key string) uint64 {
	return xxh3.HashString(key) >> (64 - shardBitCount - fingerprintBitCount)
}

// spanProgress is the end of the last indexed span, as a seq and as a Head.LogSize.
type spanProgress struct{ seq, logSize uint64 }

func (r stateReader) readSpanProgress(storeID string) (spanProgress, error) {
	value, err := readValue(r, r.space.buildKey(tableConflict, storeID))
	if value == nil {
		return spanProgress{}, err
	}
	decoder := decoder{data: value}
	progress := spanProgress{decoder.readUint(), decoder.readUint()}
	return progress, decoder.finish("progress of the conflict index")
}

func (s space) buildShardKey(storeID string, shard, endSeq uint64) []byte {
	return binary.BigEndian.AppendUint64(append(s.buildKey(tableConflict, storeID), byte(shard)), endSeq)
}

// visitWrites passes the hash of each conflict key of the records of block to visit.
func visitWrites(block eventlog.Block, visit func(hash, seq uint64)) error {
	return visitRecords(block, func(record *eventlog.Record) {
		keys := record.ConflictKeys
		if keys.IsWholeStore() {
			keys = wholeStoreScope
		}
		for _, key := range keys {
			visit(hashConflictKey(key), record.Seq)
		}
	})
}

// isSpanDue requires s.mutex.
func (s *activeStore) isSpanDue(options *Options) bool {
	return s.head.LogSize >= s.spans.logSize+uint64(options.SpanSize)
}

func (db *DB) indexDueSpan(store *activeStore) (isIndexed bool, err error) {
	store.mutex.Lock()
	isDue, start := store.isLoaded && !store.isRemoved.Load() && store.isSpanDue(&db.options), store.spans
	store.mutex.Unlock()
	if isDue {
		db.mergedSize += db.options.SpanSize
		err = db.indexSpan(store, start)
	}
	return isDue && err == nil, ignoreRemoval(err)
}

// indexSpan adds the span after start to the conflict index. It reads without holding a lock.
func (db *DB) indexSpan(store *activeStore, start spanProgress) error {
	end, lastSeqs, blocks := start, map[uint64]uint64{}, blockReader{db: db, group: store.space.group, storeID: store.id}
	for end.logSize < start.logSize+uint64(db.options.SpanSize) {
		block, err := blocks.readBlock(end.seq)
		if err == nil && block.Start.Seq < end.seq {
			block, err = block.SliceAfter(end.seq)
		}
		if err == nil {
			err = visitWrites(block, func(hash, seq uint64) { lastSeqs[hash] = seq })
		}
		if err != nil {
			return err
		}
		end = spanProgress{block.End.Seq, end.logSize + uint64(block.PlainSize)}
	}
	var pages [1 << shardBitCount][]byte
	for _, hash := range slices.Sorted(maps.Keys(lastSeqs)) {
		page := &pages[hash>>fingerprintBitCount]
		if *page == nil {
			*page = appendUints(nil, end.seq-start.seq)
		}
		distance := end.seq - lastSeqs[hash]
		*page = append(binary.BigEndian.AppendUint32(*page, uint32(hash)), byte(distance>>16), byte(distance>>8), byte(distance))
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.changeStore(store, func(batch *batch) error {
		if store.head.IsDeleted {
			return nil
		}
		for shard, page := range pages {
			if page != nil {
				batch.set(store.space.buildShardKey(store.id, uint64(shard), end.seq), page)
			}
		}
		batch.set(store.space.buildKey(tableConflict, store.id), appendUints(nil, end.seq, end.logSize))
		store.spans = end
		return nil
	})
}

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
	indexedSeq, err := readState(db, group, search.searchIndex)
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
	for afterSeq := max(interval.afterSeq, c.afterSeq); afterSeq < min(interval.untilSeq, c.untilSeq); clear(writes) {
		block, err := blocks.readBlock(afterSeq)
		if err != nil {
			return err
		}
		err = visitWrites(block, func(hash, seq uint64) {
			if c.queries[hash] != nil {
				writes[hash] = append(writes[hash], seq)
			}
		})
		if err != nil {
			return err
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
		afterSeq = block.End.Seq
	}
	return nil
}
