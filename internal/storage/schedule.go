package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Apply and WriteRaft take a checkpoint when they must, and write the commits as they are.
// Maintain schedules the others, and has time to compress first. So most events of a busy
// store reach the engine only once, in their block. journal/cost-per-event.md has the measurements.
const (
	checkpointPhaseCount = 20
	// maxBatchStoreCount bounds the small groups in one write, for which Apply waits.
	maxBatchStoreCount = 32
	// A checkpoint compresses an open tail from Options.BlockSize divided by plainTailDivisor,
	// or by bufferedTailDivisor if that much is still in memory.
	plainTailDivisor    = 4
	bufferedTailDivisor = 16
	// typicalSegmentCount bounds the commits of a block for which memory is reserved at once.
	typicalSegmentCount = 512
)

// chooseCheckpointTime returns the group's next phase of interval. The phases spread the
// checkpoints of groups that became busy together, which would delay a sync.
func chooseCheckpointTime(now time.Time, group uint64, interval time.Duration) time.Time {
	phase := interval / checkpointPhaseCount * time.Duration(group%checkpointPhaseCount)
	return now.Add(interval - now.Add(phase).Sub(now.Add(phase).Truncate(interval)))
}

// listDueGroups includes the largest buffers while the others exceed half of Options.MaxBufferSize.
func (db *DB) listDueGroups(now time.Time) (groups []uint64) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	excessSize := db.bufferSize - db.options.MaxBufferSize/2
	var others []*groupBuffer
	for group, buffer := range db.buffers {
		if !now.Before(buffer.dueTime) || buffer.size >= maxGroupBufferSize/2 {
			groups, excessSize = append(groups, group), excessSize-buffer.size
		} else if excessSize > 0 {
			others = append(others, buffer)
		}
	}
	slices.SortFunc(others, func(a, b *groupBuffer) int { return cmp.Or(b.size-a.size, cmp.Compare(a.space.group, b.space.group)) })
	for ; excessSize > 0; others = others[1:] {
		groups, excessSize = append(groups, others[0].space.group), excessSize-others[0].size
	}
	slices.Sort(groups)
	return groups
}

// runScheduledCheckpoints requires maintenanceMutex.
func (db *DB) runScheduledCheckpoints(now time.Time) (hasMore bool, err error) {
	if len(db.dueGroups) == 0 {
		db.dueGroups = db.listDueGroups(now)
	}
	for db.mergedSize = 0; len(db.dueGroups) > 0 && db.mergedSize < db.options.BlockSize && err == nil; {
		var groups []uint64
		var rewrites []tailRewrite
		for storeCount := 0; len(db.dueGroups) > 0 && storeCount < maxBatchStoreCount && db.mergedSize < db.options.BlockSize; db.dueGroups = db.dueGroups[1:] {
			stores := db.listBufferedStores(db.dueGroups[0])
			groups, storeCount = append(groups, db.dueGroups[0]), storeCount+len(stores)
			for index := 0; index < len(stores) && db.mergedSize < maxGroupBufferSize; index++ {
				if rewrite, storeErr := db.prepareRewrite(stores[index]); storeErr != nil {
					err = wrapMaintenanceError(stores[index], storeErr)
				} else if len(rewrite.runs) > 0 {
					rewrites = append(rewrites, rewrite)
				}
			}
		}
		err = cmp.Or(db.checkpointWithRewrites(groups, rewrites), err)
	}
	return len(db.dueGroups) > 0, err
}

func (db *DB) listBufferedStores(group uint64) []*activeStore {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if buffer := db.buffers[group]; buffer != nil {
		return buffer.stores
	}
	return nil
}

// tailRewrite replaces the last segments of a store in the engine, and its first buffered commits.
type tailRewrite struct {
	store *activeStore
	// bufferStart is the start of the buffered commits. The rewrite is obsolete after another checkpoint.
	bufferStart eventlog.Cursor
	runs        []mergedRun
	// compressedLogSize is Head.LogSize after the last run.
	compressedLogSize uint64
}

type mergedRun struct {
	segments []segment
	merged   segment
}

// prepareRewrite compresses what is due in a buffered store, without holding a lock. It leaves
// imported blocks, and those that are mostly compressed or complete in the engine, to rewriteTail.
func (db *DB) prepareRewrite(store *activeStore) (rewrite tailRewrite, err error) {
	store.mutex.Lock()
	head, tail, commits, restSize := store.head, store.tail, store.buffered, store.bufferedSize
	plainSize, isCompressed := store.getPlainTailSize(), store.isTailCompressed()
	store.mutex.Unlock()
	blockSize, afterSeq := uint64(db.options.BlockSize), head.sealedSeq
	switch hasStoredBlock := head.tailSize >= blockSize+restSize; {
	case len(commits) == 0 || commits[0].isSealed || hasStoredBlock && !isCompressed:
		return rewrite, nil
	case head.tailSize >= blockSize && !isCompressed:
	case plainSize < blockSize/plainTailDivisor && restSize < blockSize/bufferedTailDivisor:
		return rewrite, nil
	case hasStoredBlock:
		afterSeq = commits[0].Start.Seq
	default:
		afterSeq = max(afterSeq, tail.compressedSeq)
	}
	rewrite = tailRewrite{store: store, bufferStart: commits[0].Start}
	var open run
	if afterSeq < rewrite.bufferStart.Seq {
		if open, err = db.readRun(store, afterSeq, nil); err != nil || open.isComplete || len(open.segments) == 0 || open.getEnd() != rewrite.bufferStart {
			return rewrite, err
		}
	}
	for len(commits) > 0 && !commits[0].isSealed {
		open.segments = slices.Grow(open.segments, min(len(commits), typicalSegmentCount))
		for len(commits) > 0 && !open.isComplete && open.addSegment(&commits[0].segment, db.options.BlockSize) {
			commits, restSize = commits[1:], restSize-uint64(commits[0].GetSize())
			// A run that starts within its block cannot find the boundary by its size.
			open.isComplete = open.isComplete || len(commits) > 0 && !commits[0].continuesBlock
		}
		if !open.isComplete && uint64(open.size) < blockSize/bufferedTailDivisor {
			break
		}
		merged, _, err := db.mergeSegments(open.segments, open.isComplete && afterSeq == head.sealedSeq)
		if err != nil {
			return rewrite, err
		}
		rewrite.runs, rewrite.compressedLogSize = append(rewrite.runs, mergedRun{open.segments, merged}), head.LogSize-restSize
		open = run{}
	}
	return rewrite, nil
}

// writeRuns reports whether r is current. If so, batch must become a checkpoint of the store. It requires stateMutex.
func (r *tailRewrite) writeRuns(batch *batch) (isCurrent bool) {
	store := r.store
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isRemoved.Load() || len(store.buffered) == 0 || store.buffered[0].Start != r.bufferStart {
		return false
	}
	for index := range r.runs {
		current, storedCount := &r.runs[index], 0
		for storedCount < len(current.segments) && current.segments[storedCount].Start.Seq < r.bufferStart.Seq {
			storedCount++
		}
		store.replaceSegments(batch, current.segments[:storedCount], &current.merged)
		store.rewrittenCount += len(current.segments) - storedCount
		store.tail.compressedSeq, store.tail.compressedLogSize = current.merged.End.Seq, r.compressedLogSize
	}
	return true
}

func (db *DB) checkpointWithRewrites(groups []uint64, rewrites []tailRewrite) error {
	batch := acquireBatch()
	defer batch.release()
	db.stateMutex.Lock()
	for index := range rewrites {
		if rewrite := &rewrites[index]; !rewrite.writeRuns(batch) {
			rewrite.runs = nil
		}
	}
	err := db.writeCheckpoints(batch, slices.DeleteFunc(groups, func(group uint64) bool { return db.buffers[group] == nil }))
	db.stateMutex.Unlock()
	for index := 0; index < len(rewrites) && err == nil; index++ {
		if err = db.indexRewrite(&rewrites[index]); err != nil {
			err = wrapMaintenanceError(rewrites[index].store, err)
		}
	}
	return err
}

// indexRewrite runs right after the store's checkpoint, so that it rarely needs another.
func (db *DB) indexRewrite(rewrite *tailRewrite) error {
	for index := 0; index < len(rewrite.runs) && rewrite.runs[index].merged.isSealed; index++ {
		if err := db.collectKeys(rewrite.store, rewrite.runs[index].segments); err != nil {
			return err
		}
		if _, err := db.indexDueSpan(rewrite.store); err != nil {
			return err
		}
	}
	if len(rewrite.runs) == 0 {
		return nil
	}
	return db.flushDueIndexes(rewrite.store)
}
