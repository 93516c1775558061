package storage

import (
	"errors"
	"fmt"
	"time"
)

const (
	// One Maintain rewrites about a block's size for checkpoints, one block for a queued store,
	// and as much for up to maxExpiryCount expired stores. So it takes a few milliseconds.
	maxExpiryCount = 16
	// releasesPerLoad exceeds 1, because a step may only seal a block, or renew a store that is being written.
	releasesPerLoad = 4
	// A release is overdue after a further Options.ActivePeriod divided by overdueDivisor.
	overdueDivisor = 4
	// A store that is still being written gets maxRenewalCount further active periods. After
	// indexRenewalCount, a rewrite of its tail writes its index too and restarts the count.
	maxRenewalCount   = 19
	indexRenewalCount = 4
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
	if err, db.releaseErr = db.releaseErr, nil; err != nil {
		return true, err
	}
	// Checkpoints free memory, so they precede the work that can wait.
	if hasMore, err = db.runScheduledCheckpoints(now); err != nil || hasMore && !db.active.isOverdue(&db.options) {
		return hasMore, err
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
			return hasMore, db.scheduleEvictedStores()
		}
		if err := db.expireStore(expired); err != nil {
			return true, wrapMaintenanceError(expired, err)
		}
	}
	return true, nil
}

// IsMaintenanceOverdue reports whether the next Maintain should follow without a pause: a
// store has a second block to seal, the release of memory is late, or Apply is about to take costly checkpoints.
func (db *DB) IsMaintenanceOverdue() bool {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	return db.bufferSize > db.options.MaxBufferSize/8*5 || db.active.isOverdue(&db.options)
}

// releaseOldestStores makes the caller pay for the store that it is about to load. Lookups and a
// follower's commits would otherwise load stores faster than the one caller of Maintain releases them.
func (db *DB) releaseOldestStores() {
	db.maintenanceMutex.Lock()
	defer db.maintenanceMutex.Unlock()
	for stepCount := 0; stepCount < releasesPerLoad && db.releaseErr == nil && db.IsReleaseBehind(); stepCount++ {
		if oldest := db.active.findExpired(&db.options); oldest != nil {
			if err := db.expireStore(oldest); err != nil {
				db.releaseErr = wrapMaintenanceError(oldest, err)
			}
		}
	}
}

// IsReleaseBehind reports that the active stores exceed Options.MaxActiveSize by a quarter.
func (db *DB) IsReleaseBehind() bool {
	return db.active.exceedsSize(db.options.MaxActiveSize + db.options.MaxActiveSize/overdueDivisor)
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
	return db.flushDueIndexes(store)
}

// flushDueIndexes writes both parts of the deduplication index of a store that stays active.
func (db *DB) flushDueIndexes(store *activeStore) error {
	db.stateMutex.Lock()
	store.mutex.Lock()
	isDue := store.isIndexDue(&db.options)
	if store.renewalCount >= indexRenewalCount && store.renewalCount < maxRenewalCount {
		isDue, store.renewalCount = true, 0
		store.discardIdleSources()
	}
	store.mutex.Unlock()
	db.stateMutex.Unlock()
	if !isDue {
		return nil
	}
	return db.flushIndexes(store)
}

// flushIndexes requires maintenanceMutex.
func (db *DB) flushIndexes(store *activeStore) error {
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
	db.discardWriteCache(store)
	db.stateMutex.Lock()
	// Releasing and loading a store reads and writes about twenty keys, whatever it received meanwhile.
	if store.renewalCount < maxRenewalCount && db.active.isInUse(store.writeTime, &db.options) {
		store.renewalCount++
		db.stateMutex.Unlock()
		db.active.renewOldest(store)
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
		store.tail = tailProgress{compactedSeq, compactedSeq, store.head.LogSize}
		return store.flushIndex(batch, pages, !isClean)
	}))
	switch isReleasable := (isClean && !db.active.shouldRetain(store.writeTime, &db.options) || err != nil) && !store.isBuffered; {
	case isReleasable && store.isPinned && err == nil:
		db.active.detachOldest(store)
	case isReleasable:
		// The mutex waits for lookups, which could otherwise read a half-applied deletion.
		store.mutex.Lock()
		db.active.remove(store)
		store.mutex.Unlock()
	default:
		if store.renewalCount == maxRenewalCount {
			store.mutex.Lock()
			store.discardIdleSources()
			db.active.update(store, &db.options)
			store.mutex.Unlock()
		}
		store.renewalCount = 0
		db.active.renewOldest(store)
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
