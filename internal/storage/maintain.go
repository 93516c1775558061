package storage

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// One Maintain seals one block, and then expires stores until it has reached maxExpiryCount
	// or rewritten a block's size. So it takes a few milliseconds.
	maxExpiryCount = 16
	// A release is overdue after a further Options.ActivePeriod divided by overdueDivisor.
	overdueDivisor = 4
	// minCompressedSize is the size below which compression saves too little for an open tail.
	minCompressedSize = 512
	// Each separate segment costs about 600 B, so one of up to maxSmallSegmentSize plain
	// bytes is merged with smallMergeRatio times fewer newer bytes.
	maxSmallSegmentSize = 32 << 10
	smallMergeRatio     = 4
	// maxRenewalCount is the number of further active periods for a store that is still being written.
	maxRenewalCount = 3
)

// Maintain does a bounded amount of background work: it takes checkpoints, seals full
// blocks, indexes conflict keys and, once a store's Options.ActivePeriod has ended, compacts its tail,
// writes its index and releases its memory. It changes no result of any read except
// block boundaries.
//
// The caller must call it periodically, away from latency-critical work, and again
// while hasMore. An error concerns one store; later calls continue with the others.
func (db *DB) Maintain(now time.Time) (hasMore bool, err error) {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	db.active.setTime(now)
	if err := db.checkpointMatching(func(buffer *groupBuffer) bool { return buffer.isDue(now, db.options.CheckpointInterval) }); err != nil {
		return false, err
	}
	if queued := db.active.popQueued(); queued != nil {
		if err := db.maintainStore(queued); err != nil {
			return true, wrapMaintenanceError(queued, err)
		}
		hasMore = true
	}
	db.mergedSize = 0
	for stepCount := 0; stepCount < maxExpiryCount && db.mergedSize < db.options.BlockSize; stepCount++ {
		expired := db.active.findExpired(&db.options)
		if expired == nil {
			return hasMore, nil
		}
		if err := db.expireStore(expired); err != nil {
			return true, wrapMaintenanceError(expired, err)
		}
	}
	return true, nil
}

// IsMaintenanceOverdue reports whether the next Maintain should follow without a pause: a
// store has a second block to seal, or the release of memory is late.
func (db *DB) IsMaintenanceOverdue() bool { return db.active.isOverdue(&db.options) }

// IsReleaseBehind reports that the active stores exceed Options.MaxActiveSize by a quarter.
// Apply does not wait for Maintain, so bulk writers should.
func (db *DB) IsReleaseBehind() bool {
	db.active.mutex.Lock()
	defer db.active.mutex.Unlock()
	return db.active.size > db.options.MaxActiveSize+db.options.MaxActiveSize/overdueDivisor
}

func wrapMaintenanceError(store *activeStore, err error) error {
	return wrapGroupError(store.space.group, fmt.Errorf("maintain store %q: %w", store.id, err))
}

func (db *DB) maintainStore(store *activeStore) error {
	if _, _, err := db.rewriteTail(store, false); err != nil {
		return err
	}
	if _, err := db.indexDueSpan(store); err != nil {
		return err
	}
	store.mutex.Lock()
	isDue := store.isIndexDue(&db.options)
	store.mutex.Unlock()
	if !isDue {
		return nil
	}
	if err := db.flushIDs(store); err != nil {
		return err
	}
	pages := store.prefetchPages()
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.changeStore(store, func(batch *batch) error { return store.flushIndex(batch, pages, true) })
}

// flushIndex requires s.mutex.
func (s *activeStore) flushIndex(batch *batch, pages map[string][]byte, isDirty bool) error {
	s.head.indexedSeq = s.head.Seq
	s.writeHead(batch, isDirty)
	return s.index.writePending(batch, pages)
}

// expireStore renews a store that is in use, or seals a block or indexes a span if it can.
// Otherwise it releases the store, or renews it if it was written recently.
func (db *DB) expireStore(store *activeStore) error {
	db.stateMutex.Lock()
	// Releasing and loading a store reads and writes about twenty keys, whatever it received meanwhile.
	if store.renewalCount < maxRenewalCount && db.active.isInUse(store.writeTime, &db.options) {
		store.renewalCount++
		db.stateMutex.Unlock()
		db.active.renewOldest()
		return nil
	}
	err := db.checkpointStore(store)
	db.stateMutex.Unlock()
	if err != nil {
		return err
	}
	compactedSeq, isSealed, err := db.rewriteTail(store, true)
	isIndexed := false
	if !isSealed && err == nil {
		isIndexed, err = db.indexDueSpan(store)
	}
	if (isSealed || isIndexed) && err == nil {
		return nil
	}
	if err == nil {
		err = db.flushIDs(store)
	}
	pages := store.prefetchPages()
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	isClean := true
	// The checkpoint in changeStore must precede the removal, even after an error.
	err = errors.Join(err, db.changeStore(store, func(batch *batch) error {
		if err != nil || !store.head.isDirty {
			return nil
		}
		isClean = store.head.Seq == compactedSeq
		return store.flushIndex(batch, pages, !isClean)
	}))
	if (isClean && !db.active.shouldRetain(store.writeTime, &db.options) || err != nil) && !store.isBuffered {
		// The mutex waits for lookups, which could otherwise read a half-applied deletion.
		store.mutex.Lock()
		db.active.remove(store)
		store.mutex.Unlock()
	} else {
		store.renewalCount = 0
		db.active.renewOldest()
	}
	return err
}

// changeStore takes a checkpoint, calls change with the loaded and locked store and
// writes the result, unless the store was removed. It requires stateMutex.
func (db *DB) changeStore(store *activeStore, change func(*batch) error) error {
	if store.isRemoved.Load() {
		return nil
	}
	if err := db.checkpointStore(store); err != nil {
		return err
	}
	batch := acquireBatch()
	defer batch.release()
	store.mutex.Lock()
	err := store.load(db)
	if err == nil {
		err = change(batch)
	}
	store.mutex.Unlock()
	if err == nil && !batch.IsEmpty() {
		err = db.engine.Write(&batch.Batch, false)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if err != nil {
		store.resetCount++
		store.isLoaded = false // The next use undoes the change by loading the store again.
		return err
	}
	if store.head.indexedSeq == store.head.Seq {
		if store.index.clearPending(); store.index.sources == nil {
			store.resetCount++
		}
	}
	db.active.update(store, &db.options)
	return nil
}

// rewriteTail seals the first block of a store's tail if it is complete. Otherwise, if
// shouldCompact, it merges the newest segments and returns the last sequence number
// that needs no more work. It compresses without holding a lock.
func (db *DB) rewriteTail(store *activeStore, shouldCompact bool) (compactedSeq uint64, isSealed bool, err error) {
	if err := db.loadForMaintenance(store); err != nil {
		return 0, false, err
	}
	run, err := db.readRun(store)
	if err != nil || len(run.segments) == 0 {
		return run.startSeq, false, err
	}
	segments, endSeq := run.segments, run.segments[len(run.segments)-1].End.Seq
	if !run.isComplete {
		if segments = selectCompaction(segments); !shouldCompact || len(segments) == 0 {
			return endSeq, false, nil
		}
	}
	merged, err := mergeSegments(segments, run.isComplete)
	// Sealing has priority over releasing stores, so it must not grow their memory without bound.
	if err == nil && run.isComplete && db.active.hasRoomForCaches(&db.options) {
		err = store.collectKeys(segments, &db.options)
	}
	if err != nil {
		return 0, false, err
	}
	db.mergedSize += merged.PlainSize
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return endSeq, run.isComplete, db.changeStore(store, func(batch *batch) error {
		if store.head.IsDeleted {
			return nil
		}
		if !segments[0].isSealed {
			replaceSegments(batch, store, segments, &merged)
		}
		if run.isComplete {
			store.head.sealedSeq, store.head.tailSize = endSeq, store.head.tailSize-uint64(merged.PlainSize)
			store.writeHead(batch, true)
		}
		return nil
	})
}

// run is the start of a store's tail: the segments of its next block.
type run struct {
	startSeq   uint64
	segments   []segment
	isComplete bool
}

// readRun finds the block boundaries that activeStore.appendBlock preserved.
func (db *DB) readRun(store *activeStore) (result run, err error) {
	db.generationMutex.RLock()
	defer db.generationMutex.RUnlock()
	if store.isRemoved.Load() {
		return result, nil
	}
	reader := stateReader{db.engine, store.space}
	head, err := reader.readHead(store.id)
	if result.startSeq = head.Seq; err != nil || !head.isDirty || head.sealedSeq == head.Seq {
		return result, err
	}
	size := 0
	err = reader.scanSegments(store.id, head.sealedSeq, func(current *segment) (bool, error) {
		size += current.PlainSize
		if len(result.segments) == 0 || !current.isSealed && size <= 2*db.options.BlockSize {
			current.Data = bytes.Clone(current.Data)
			result.segments = append(result.segments, *current)
		}
		result.isComplete = current.isSealed || size >= db.options.BlockSize
		return !result.isComplete, nil
	})
	return result, err
}

// selectCompaction returns the suffix of an incomplete run that is worth merging.
// A compressed segment is merged again only with a proportional number of newer bytes,
// so each event is compressed a logarithmic number of times however slowly the store grows.
func selectCompaction(segments []segment) []segment {
	startIndex, size := len(segments), 0
	for startIndex > 0 && (!segments[startIndex-1].IsCompressed || segments[startIndex-1].PlainSize <= max(size, min(smallMergeRatio*size, maxSmallSegmentSize))) {
		startIndex--
		size += segments[startIndex].PlainSize
	}
	if len(segments)-startIndex == 1 && size < minCompressedSize {
		return nil
	}
	return segments[startIndex:]
}

func mergeSegments(segments []segment, isSealed bool) (segment, error) {
	if segments[0].isSealed {
		return segments[0], nil
	}
	merged := segment{Block: eventlog.Block{Start: segments[0].Start, End: segments[len(segments)-1].End}, isSealed: isSealed}
	for index := range segments {
		merged.PlainSize += segments[index].PlainSize
	}
	merged.Data = make([]byte, 0, merged.PlainSize)
	for index := range segments {
		plain, err := segments[index].Decompress()
		if err != nil {
			return segment{}, err
		}
		merged.Data = append(merged.Data, plain.Data...)
	}
	if isSealed || merged.PlainSize >= minCompressedSize {
		merged.Block = merged.Compress()
	}
	return merged, nil
}

// replaceSegments overwrites the last of segments with merged and deletes the others.
func replaceSegments(batch *batch, store *activeStore, segments []segment, merged *segment) {
	if deleted := segments[:len(segments)-1]; len(deleted) > maxPointDeleteCount {
		batch.DeleteRange(store.space.buildSegmentKey(store.id, deleted[0].End.Seq), store.space.buildSegmentKey(store.id, merged.End.Seq))
	} else {
		for index := range deleted {
			batch.Delete(store.space.buildSegmentKey(store.id, deleted[index].End.Seq))
		}
	}
	writeSegment(batch, store.space, store.id, merged)
}
