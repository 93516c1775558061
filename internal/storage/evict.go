package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A release finishes a store's maintenance, for which it reads the disk. An eviction reads nothing and
// leaves the store as a restart would. Its next load then replays the unindexed events, and that cost
// would grow with each round of a lasting overload. So loads evict only while a release is stalled.

// maxDirtyScanCount bounds the keys of tableDirty that one Maintain reads.
const maxDirtyScanCount = 1024

// releaseRunner runs one release at a time, and lets its callers stop waiting for a stalled one.
type releaseRunner struct {
	semaphore chan struct{}
	// stalled is closed once the running release has exceeded its timeout, and replaced when that ends.
	stalled atomic.Pointer[chan struct{}]
}

func newReleaseRunner() *releaseRunner {
	runner := &releaseRunner{semaphore: make(chan struct{}, 1)}
	runner.stalled.Store(new(make(chan struct{})))
	return runner
}

// runRelease returns false once release, or one that precedes it, has run for timeout. 0 disables the timeout.
func (r *releaseRunner) runRelease(release func(), timeout time.Duration) (isDone bool) {
	if timeout == 0 {
		release()
		return true
	}
	select {
	case r.semaphore <- struct{}{}:
	case <-*r.stalled.Load():
		return false
	}
	done, stalled := make(chan struct{}), *r.stalled.Load()
	go func() {
		timer := time.AfterFunc(timeout, func() { close(stalled) })
		if release(); !timer.Stop() {
			r.stalled.Store(new(make(chan struct{})))
		}
		close(done)
		<-r.semaphore
	}()
	select {
	case <-done:
		return true
	case <-stalled:
		return false
	}
}

func (r *releaseRunner) waitUntilIdle() {
	r.semaphore <- struct{}{}
	<-r.semaphore
}

// evictions records where Maintain has to look for evicted stores.
type evictions struct {
	// mutex guards groups, and is held during evictStores.
	mutex  sync.Mutex
	groups map[uint64]struct{}

	// DB.maintenanceMutex guards the position of the running scan. nextKey is nil without one.
	scannedSpace space
	nextKey      []byte
}

// freeActiveMemory precedes the load of a store while IsReleaseBehind.
func (db *DB) freeActiveMemory() error {
	if db.releases.runRelease(db.releaseOldestStores, db.options.ReleaseTimeout) {
		return nil
	}
	return db.evictStores()
}

// evictStores evicts the least recently used stores down to Options.MaxActiveSize, if IsReleaseBehind.
func (db *DB) evictStores() error {
	db.evictions.mutex.Lock()
	defer db.evictions.mutex.Unlock()
	if !db.IsReleaseBehind() {
		return nil
	}
	defer db.active.compactQueues()
	for _, store := range db.active.listByLastUse() {
		if !db.active.exceedsSize(db.options.MaxActiveSize) {
			break
		}
		if err := db.evictStore(store); err != nil {
			return fmt.Errorf("evict store %q: %w", store.id, err)
		}
	}
	return nil
}

// evictStore requires evictions.mutex. Maintenance that is working on store then writes nothing.
func (db *DB) evictStore(store *activeStore) error {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if err := db.checkpointStore(store); err != nil {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	// A slow load would have to start again after each eviction.
	if store.unlockedReadCount == 0 && !store.isPinned {
		db.active.remove(store)
		db.evictions.groups[store.space.group] = struct{}{}
	}
	return nil
}

func (a *activeStores) listByLastUse() []*activeStore {
	type entry struct {
		store   *activeStore
		lastUse uint64
	}
	a.mutex.Lock()
	entries := make([]entry, 0, len(a.stores))
	for _, store := range a.stores {
		entries = append(entries, entry{store, store.lastUse})
	}
	a.mutex.Unlock() // Apply must not wait for the sort.
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.lastUse, b.lastUse) })
	stores := make([]*activeStore, len(entries))
	for index := range entries {
		stores[index] = entries[index].store
	}
	return stores
}

// compactQueues frees the removed stores, which the queues would retain while Maintain is stalled.
func (a *activeStores) compactQueues() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, queue := range []*[]*activeStore{&a.byAge, &a.workQueue, &a.overdueQueue} {
		*queue = slices.DeleteFunc(*queue, func(store *activeStore) bool { return store.isRemoved.Load() })
	}
}

func (e *evictions) popGroup() (group uint64, isFound bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.groups) == 0 {
		return 0, false
	}
	group = slices.Min(slices.Collect(maps.Keys(e.groups)))
	delete(e.groups, group)
	return group, true
}

// scheduleEvictedStores activates the next evicted stores whose maintenance is unfinished, as far as
// there is spare memory. It requires maintenanceMutex.
func (db *DB) scheduleEvictedStores() error {
	if !db.active.hasRoomForCaches(&db.options) {
		return nil
	}
	scan := &db.evictions
	if scan.nextKey == nil {
		group, isFound := scan.popGroup()
		if !isFound {
			return nil
		}
		scan.scannedSpace, _ = db.getCurrentSpace(group)
		scan.nextKey = scan.scannedSpace.buildKey(tableDirty)
	}
	group, startKey, keyCount := scan.scannedSpace.group, scan.nextKey, 0
	scan.nextKey = nil
	return wrapGroupError(group, scanDirtyStores(db.engine, scan.scannedSpace, startKey, func(key []byte, storeID string) bool {
		if keyCount++; keyCount > maxDirtyScanCount || !db.active.hasRoomForCaches(&db.options) {
			scan.nextKey = bytes.Clone(key)
			return false
		}
		// The replica may have been replaced during the scan.
		db.generationMutex.RLock()
		defer db.generationMutex.RUnlock()
		db.active.activate(db.getSpace(group), storeID)
		return true
	}))
}
