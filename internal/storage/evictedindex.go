package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// The indexes of evicted events shrink to what a new event needs. A page still says which counters exist, but only roughly where,
// and the log in the archive has the rest. The conflict index keeps one entry for each key. Neither needs objects of its own.
const (
	// maxRunSpan bounds the events that a lookup reads from the archive for one counter.
	maxRunSpan = 1 << 14
	// minRunLength is the number of entries from which a run is smaller.
	minRunLength = 4
	// A step of a compaction reads about compactionStepSize bytes. maxMergedPageSize bounds the read of a page.
	compactionStepSize, maxMergedPageSize = 256 << 10, 128 << 10
)

// compactPages turns the entries of evicted events into runs.
func (e *Eviction) compactPages(pause func(size int)) error {
	prefix := e.space.buildKey(tablePage, e.storeID)
	for start := prefix; start != nil; {
		readSize, err := 0, error(nil)
		if start, readSize, err = e.compactNextPages(start, prefixEnd(prefix)); err != nil {
			return err
		}
		pause(readSize)
	}
	return nil
}

func (e *Eviction) compactNextPages(start, end []byte) (nextKey []byte, readSize int, _ error) {
	// Only maintenance changes pages.
	e.db.maintenanceMutex.Lock()
	defer e.db.maintenanceMutex.Unlock()
	var batch batch
	err := scanValues(e.db.engine, start, end, func(key, page []byte) (bool, error) {
		if readSize += len(key) + len(page); readSize > compactionStepSize {
			nextKey = bytes.Clone(key)
			return false, nil
		}
		compacted, err := compactPage(page, e.record.seq)
		if err == nil && len(compacted) < len(page) {
			batch.set(key, compacted)
		}
		return true, err
	})
	if err != nil {
		return nil, 0, err
	}
	return nextKey, readSize, e.writeBatch(&batch)
}

func compactPage(page []byte, evictedSeq uint64) (compacted []byte, _ error) {
	var runs []pageRun
	if err := visitPage(page, func(run pageRun) bool {
		runs = append(runs, run)
		return true
	}); err != nil {
		return nil, err
	}
	slices.SortStableFunc(runs, func(a, b pageRun) int { return cmp.Compare(a.firstByte, b.firstByte) })
	for previousSeq := uint64(0); len(runs) > 0; {
		joined, count := runs[0], 1
		for ; count < len(runs); count++ {
			next := runs[count]
			if !joined.canJoin(next) || next.lastSeq > evictedSeq {
				break
			}
			joined.lastByte, joined.lastSeq = next.lastByte, next.lastSeq
		}
		if joined.lastByte-joined.firstByte+1 < minRunLength {
			joined, count = runs[0], 1
		}
		compacted, previousSeq, runs = appendPageRun(compacted, previousSeq, joined), joined.lastSeq, runs[count:]
	}
	return compacted, nil
}

// spanPage is a page of the conflict index.
type spanPage struct {
	key              []byte
	startSeq, endSeq uint64
	entries          []byte
}

// mergeSpans joins the consecutive pages of each shard that have only evicted events. Nothing else writes those.
func (e *Eviction) mergeSpans(pause func(size int)) error {
	var batch batch
	readSize := 0
	for shard := range uint64(1 << shardBitCount) {
		for afterSeq := uint64(0); afterSeq < e.record.seq; {
			pages, size, err := e.readMergeablePages(shard, afterSeq)
			if err != nil {
				return err
			} else if len(pages) == 0 {
				break
			}
			last := pages[len(pages)-1]
			if afterSeq = last.endSeq; len(pages) > 1 {
				for _, page := range pages[:len(pages)-1] {
					batch.Delete(page.key)
				}
				batch.set(last.key, mergePages(pages))
			}
			if readSize += size; readSize >= compactionStepSize {
				if err := e.writeBatch(&batch); err != nil {
					return err
				}
				batch.Reset()
				pause(readSize)
				readSize = 0
			}
		}
	}
	return e.writeBatch(&batch)
}

// readMergeablePages returns the first pages after afterSeq whose events fit into one. size counts their entries before the merge.
func (e *Eviction) readMergeablePages(shard, afterSeq uint64) (pages []spanPage, size int, err error) {
	start, end := e.space.buildShardKey(e.storeID, shard, afterSeq+1), e.space.buildShardKey(e.storeID, shard, e.record.seq+1)
	err = scanValues(e.db.engine, start, end, func(key, value []byte) (bool, error) {
		endSeq := binary.BigEndian.Uint64(key[len(key)-8:])
		startSeq, entries, err := decodeSpanPage(value, endSeq)
		if err != nil || len(pages) > 0 && (size+len(entries) > maxMergedPageSize || endSeq-pages[0].startSeq >= 1<<distanceBitCount) {
			return false, err
		}
		pages, size = append(pages, spanPage{bytes.Clone(key), startSeq, endSeq, bytes.Clone(entries)}), size+len(entries)
		return true, nil
	})
	return pages, size, err
}

func mergePages(pages []spanPage) []byte {
	lastSeqs, endSeq := map[uint32]uint64{}, pages[len(pages)-1].endSeq
	for _, page := range pages {
		for entry := range slices.Chunk(page.entries, pageEntrySize) {
			lastSeqs[binary.BigEndian.Uint32(entry)] = page.endSeq - decodeDistance(entry)
		}
	}
	merged := appendUints(nil, endSeq-pages[0].startSeq)
	for _, fingerprint := range slices.Sorted(maps.Keys(lastSeqs)) {
		merged = appendSpanEntry(merged, fingerprint, endSeq-lastSeqs[fingerprint])
	}
	return merged
}
