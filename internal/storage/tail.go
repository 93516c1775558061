package storage

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// minCompressedSize is the size below which compression saves too little for an open tail.
	minCompressedSize = 512
	// Each separate segment costs about 600 B, so one of up to maxSmallSegmentSize plain
	// bytes is merged with smallMergeRatio times fewer newer bytes.
	maxSmallSegmentSize = 32 << 10
	smallMergeRatio     = 4
)

// tailProgress says which part of a store's tail is worth compressing. It is only in memory.
type tailProgress struct {
	// expiredSeq is the head at the end of the last active period.
	expiredSeq uint64
	// The events after compressedSeq, at which Head.LogSize was compressedLogSize, may be plain.
	compressedSeq, compressedLogSize uint64
}

// getPlainTailSize returns the size of the events after the last compression of the tail.
func (s *storeState) getPlainTailSize() uint64 {
	return min(s.head.LogSize-s.tail.compressedLogSize, s.head.tailSize)
}

// isTailCompressed means that sealing would save so little that it can wait.
func (s *storeState) isTailCompressed() bool { return s.getPlainTailSize() < s.head.tailSize/2 }

// isSealingDue reports whether rewriteTail should seal a block. The next checkpoint seals those that end in the
// buffer. Stores that grow alike fill their blocks together, so one whose tail is compressed
// waits for its own part of a further block. It requires s.mutex.
func (s *activeStore) isSealingDue(options *Options) bool {
	dueSize := uint64(options.BlockSize)
	if s.getPlainTailSize() < s.bufferedSize+dueSize/(2*plainTailDivisor) {
		dueSize += xxh3.HashString(s.id) % dueSize
	}
	return s.head.tailSize >= s.bufferedSize+dueSize
}

// run is consecutive segments of one block.
type run struct {
	segments   []segment
	size       int
	isComplete bool
}

// addSegment finds the block boundaries that activeStore.appendBlock preserved. It reports whether added belongs to r.
func (r *run) addSegment(added *segment, blockSize int) (isAdded bool) {
	size := r.size + added.GetSize()
	if isAdded = len(r.segments) == 0 || !added.isSealed && size <= 2*blockSize; isAdded {
		r.segments, r.size = append(r.segments, *added), size
	}
	r.isComplete = added.isSealed || size >= blockSize
	return isAdded
}

func (r *run) getEnd() eventlog.Cursor { return r.segments[len(r.segments)-1].End }

// readRun returns the engine's segments from event afterSeq+1 to the end of its block.
// Their Data uses the memory of buffer as far as that suffices.
func (db *DB) readRun(store *activeStore, afterSeq uint64, buffer []byte) (result run, err error) {
	err = stateReader{db.engine, store.space}.scanSegments(store.id, afterSeq, func(current *segment) (bool, error) {
		if result.addSegment(current, db.options.BlockSize) {
			added, usedSize := &result.segments[len(result.segments)-1], min(len(current.Data), len(buffer))
			added.Data, added.Metadata = append(buffer[:0:usedSize], current.Data...), bytes.Clone(current.Metadata)
			buffer = buffer[usedSize:]
		}
		return !result.isComplete, nil
	})
	if store.isRemoved.Load() {
		return run{}, nil
	}
	return result, err
}

// rewriteTail seals the first block of a store's tail in the engine if it is complete. Otherwise, if
// shouldCompact, it merges the newest segments and returns the last sequence number
// that needs no more work. It requires maintenanceMutex, and compresses without another lock.
func (db *DB) rewriteTail(store *activeStore, shouldCompact bool) (compactedSeq uint64, isSealed bool, err error) {
	if err := db.loadForMaintenance(store); err != nil {
		return 0, false, err
	}
	store.mutex.Lock()
	head, expiredSeq, isLoaded := store.head, store.tail.expiredSeq, store.isLoaded
	store.mutex.Unlock()
	if !isLoaded || !head.isDirty || head.sealedSeq == head.Seq {
		return max(head.sealedSeq, expiredSeq), false, nil
	}
	if db.runBuffer == nil {
		db.runBuffer = make([]byte, 2*db.options.BlockSize)
	}
	run, err := db.readRun(store, head.sealedSeq, db.runBuffer)
	if err != nil || len(run.segments) == 0 {
		return head.sealedSeq, false, err
	}
	segments, endSeq := run.segments, run.getEnd().Seq
	if !run.isComplete {
		if segments = selectCompaction(segments, expiredSeq); !shouldCompact || len(segments) == 0 {
			return endSeq, false, nil
		}
	}
	merged, content, err := db.mergeSegments(segments, run.isComplete)
	if err == nil && run.isComplete {
		err = db.collectKeys(store, []segment{{Block: content}})
	}
	if err != nil {
		return 0, false, err
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return endSeq, run.isComplete, db.changeStore(store, func(batch *batch) error {
		if store.head.IsDeleted {
			return nil
		}
		if store.replaceSegments(batch, segments, &merged); run.isComplete {
			store.writeHead(batch, true)
		}
		return nil
	})
}

// selectCompaction returns the suffix of an incomplete run that is worth merging. A segment that was
// compressed up to expiredSeq is merged again only with a proportional number of newer bytes,
// so each event is compressed a logarithmic number of times however slowly the store grows.
func selectCompaction(segments []segment, expiredSeq uint64) []segment {
	startIndex, size := len(segments), 0
	for ; startIndex > 0; startIndex-- {
		older := &segments[startIndex-1]
		if older.IsCompressed && older.Start.Seq < expiredSeq && older.PlainSize > max(size, min(smallMergeRatio*size, maxSmallSegmentSize)) {
			break
		}
		size += older.PlainSize
	}
	if len(segments)-startIndex == 1 && (size < minCompressedSize || segments[startIndex].IsCompressed) {
		return nil
	}
	return segments[startIndex:]
}

// mergeSegments also returns the events in their cheapest form, which is valid until the next call. It requires maintenanceMutex.
func (db *DB) mergeSegments(segments []segment, isSealed bool) (merged segment, content eventlog.Block, err error) {
	if segments[0].isSealed {
		db.mergedSize += segments[0].PlainSize
		return segments[0], segments[0].Block, nil
	}
	if content, err = joinSegments(db.mergeBuffer, segments); err != nil {
		return merged, content, err
	}
	records := content.Data
	if db.mergedSize += len(records); len(records) <= 2*db.options.BlockSize {
		db.mergeBuffer = records
	}
	if isSealed || len(records) >= minCompressedSize {
		return segment{Block: content.Compress(), isSealed: isSealed}, content, nil
	}
	merged.Block, merged.Data = content, bytes.Clone(records)
	return merged, content, nil
}

// joinSegments returns one uncompressed block, in the memory of buffer if that is large enough.
func joinSegments(buffer []byte, segments []segment) (eventlog.Block, error) {
	return eventlog.JoinBlocks(buffer, func(yield func(eventlog.Block) bool) {
		for index := 0; index < len(segments) && yield(segments[index].Block); index++ {
		}
	})
}

// replaceSegments writes merged, and deletes the segments of the engine that it covers. It requires s.mutex.
func (s *activeStore) replaceSegments(batch *batch, stored []segment, merged *segment) {
	if merged.isSealed {
		s.head.sealedSeq, s.head.tailSize = merged.End.Seq, s.head.tailSize-uint64(merged.GetSize())
	}
	if len(stored) > 0 && stored[0].isSealed {
		return
	}
	if len(stored) > maxPointDeleteCount {
		batch.DeleteRange(s.space.buildSegmentKey(s.id, stored[0].End.Seq), s.space.buildSegmentKey(s.id, merged.End.Seq))
	} else {
		for index := 0; index < len(stored) && stored[index].End != merged.End; index++ {
			batch.Delete(s.space.buildSegmentKey(s.id, stored[index].End.Seq))
		}
	}
	writeSegment(batch, s.space, s.id, merged)
}
