package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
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

func appendSpanEntry(page []byte, fingerprint uint32, distance uint64) []byte {
	return append(binary.BigEndian.AppendUint32(page, fingerprint), byte(distance>>16), byte(distance>>8), byte(distance))
}

func decodeDistance(entry []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(entry[pageEntrySize-4:]) % (1 << distanceBitCount))
}

func decodeSpanPage(page []byte, endSeq uint64) (startSeq uint64, entries []byte, _ error) {
	eventCount, headerSize := binary.Uvarint(page)
	if headerSize <= 0 || eventCount > endSeq || (len(page)-headerSize)%pageEntrySize != 0 {
		return 0, nil, fmt.Errorf("conflict index page that ends at seq %d is malformed: %w", endSeq, eventlog.ErrCorrupt)
	}
	return endSeq - eventCount, page[headerSize:], nil
}

// visitWrites passes the hash of each conflict key of the records of block to visit.
func visitWrites(block eventlog.Block, visit func(hash, seq uint64)) error {
	return visitRecords(block, func(record eventlog.Record) { visitKeyHashes(record, visit) })
}

func visitKeyHashes(record eventlog.Record, visit func(hash, seq uint64)) {
	keys := record.ConflictKeys
	if keys.IsWholeStore() {
		keys = wholeStoreScope
	}
	for _, key := range keys {
		visit(hashConflictKey(key), record.Seq)
	}
}

// spanEntrySize estimates the memory of a key in openSpan.lastSeqs, in bytes.
const spanEntrySize = 40

// openSpan holds the keys of the sealed blocks from start to end. Only maintenance uses it.
type openSpan struct {
	start, end spanProgress
	lastSeqs   map[uint64]uint64
	// filters has the entries of the topic index for those blocks.
	filters []byte
}

func (o *openSpan) isFull(options *Options) bool {
	return o.end.logSize >= o.start.logSize+uint64(options.SpanSize)
}

// addBlocks adds consecutive parts of one sealed block, which share a filter.
func (o *openSpan) addBlocks(segments ...segment) error {
	var filter filterBuilder
	end := o.end
	for index := 0; index < len(segments) && segments[index].Start.Seq == end.seq; index++ {
		block := segments[index].Block
		if err := visitRecords(block, func(record eventlog.Record) {
			visitKeyHashes(record, func(hash, seq uint64) { o.lastSeqs[hash] = seq })
			filter.addEvent(&record.Event)
		}); err != nil {
			return err
		}
		end = spanProgress{block.End.Seq, end.logSize + uint64(block.GetSize())}
	}
	if end != o.end {
		o.filters, o.end = filter.appendEntry(o.filters, int(end.seq-o.end.seq)), end
	}
	return nil
}

// getOpenSpan returns the span that follows the index.
func (s *activeStore) getOpenSpan() *openSpan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openSpan == nil || s.openSpan.start != s.spans {
		s.openSpan = &openSpan{start: s.spans, end: s.spans, lastSeqs: map[uint64]uint64{}}
	}
	return s.openSpan
}

// collectKeys takes the keys of segments that are being sealed. Reading them again would cost six times as much.
func (db *DB) collectKeys(store *activeStore, segments []segment) error {
	// Sealing has priority over releasing stores, so it must not grow their memory without bound.
	if !db.active.hasRoomForCaches(&db.options) {
		return nil
	}
	span := store.getOpenSpan()
	if span.isFull(&db.options) {
		return nil
	}
	if err := span.addBlocks(segments...); err != nil {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.openSpanSize = int64(len(span.lastSeqs)*spanEntrySize + cap(span.filters))
	return nil
}

// isSpanDue requires s.mutex.
func (s *activeStore) isSpanDue(options *Options) bool {
	return s.head.LogSize-s.head.tailSize >= s.spans.logSize+uint64(options.SpanSize)
}

func (db *DB) indexDueSpan(store *activeStore) (isIndexed bool, err error) {
	store.mutex.Lock()
	isDue := store.isLoaded && !store.isRemoved.Load() && store.isSpanDue(&db.options)
	store.mutex.Unlock()
	if isDue {
		db.mergedSize += db.options.SpanSize
		err = db.indexSpan(store, store.getOpenSpan(), math.MaxUint64)
	}
	return isDue && err == nil, ignoreRemoval(err)
}

// indexSpan completes span from the log, at most up to maxSeq and without holding a lock, and adds it to the conflict index.
func (db *DB) indexSpan(store *activeStore, span *openSpan, maxSeq uint64) error {
	blocks := blockReader{db: db, group: store.space.group, storeID: store.id}
	for !span.isFull(&db.options) && span.end.seq < maxSeq {
		block, err := blocks.readBlock(span.end.seq)
		if err == nil && block.Start.Seq < span.end.seq {
			block, err = block.SliceAfter(span.end.seq)
		}
		if err == nil {
			err = span.addBlocks(segment{Block: block})
		}
		if err != nil {
			return err
		}
	}
	end, pages := span.end, encodeSpanPages(span.start.seq, span.end.seq, span.lastSeqs)
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.changeStore(store, func(batch *batch) error {
		if !store.head.IsDeleted {
			store.writeFilters(batch, span.start.seq, end.seq, span.filters)
			store.writeSpan(batch, end, pages)
		}
		return nil
	})
}

// encodeSpanPages returns the page of each shard, or nil for one without keys.
func encodeSpanPages(startSeq, endSeq uint64, lastSeqs map[uint64]uint64) [][]byte {
	pages := make([][]byte, 1<<shardBitCount)
	for _, hash := range slices.Sorted(maps.Keys(lastSeqs)) {
		page := &pages[hash>>fingerprintBitCount]
		if *page == nil {
			*page = appendUints(nil, endSeq-startSeq)
		}
		*page = appendSpanEntry(*page, uint32(hash), endSeq-lastSeqs[hash])
	}
	return pages
}

// writeSpan requires s.mutex.
func (s *activeStore) writeSpan(batch *batch, end spanProgress, pages [][]byte) {
	for shard, page := range pages {
		if page != nil {
			batch.set(s.space.buildShardKey(s.id, uint64(shard), end.seq), page)
		}
	}
	batch.set(s.space.buildKey(tableConflict, s.id), appendUints(nil, end.seq, end.logSize))
	s.spans, s.openSpan, s.openSpanSize = end, nil, 0
}
