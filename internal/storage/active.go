package storage

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/storage/kv"
)

// Estimated memory use in bytes, for Options.MaxActiveSize.
const (
	activeStoreSize  = 512
	sourceSize       = 192
	pendingEntrySize = 24
)

type storeKey struct {
	group   uint64
	storeID string
}

// storeState is what loading a store reads.
type storeState struct {
	head  headRecord
	index memoryIndex
	ids   idIndex
	spans spanProgress
	tail  tailProgress
}

// activeStore is the memory of a store that was used recently. It may be
// discarded after a checkpoint of its group.
type activeStore struct {
	id    string
	space space

	// mutex guards the following fields. Changes after loading also require DB.stateMutex.
	mutex    sync.Mutex
	isLoaded bool
	storeState
	openSpan     *openSpan
	openSpanSize int64
	writeCache   writeCache
	// resetCount counts the times that a part of storeState may have left the memory.
	resetCount        int
	unlockedReadCount int
	// buffered holds the commits that follow the segments in the engine. Its elements are immutable.
	buffered     []bufferedCommit
	bufferedSize uint64
	// rewrittenCount is the number of those that the running checkpoint has written in compressed form.
	rewrittenCount int

	// DB.stateMutex guards the following fields. writeTime is that of the DB.Maintain before the last change.
	isBuffered   bool
	writeTime    time.Time
	renewalCount int
	// isPinned keeps the store in memory for a deferred ApplyRequest, whose repetition must not read.
	isPinned bool

	// activeStores.mutex guards the following fields.
	activationTime time.Time
	isQueued       bool
	accountedSize  int64
	isOverdue      bool
	// lastUse is the activeStores.useCount of the store's latest activate.
	lastUse uint64
	// isDetached says that the store is neither in activeStores.byAge nor in its size.
	isDetached bool

	isRemoved atomic.Bool
}

// activeStores holds the active stores and the queues of their maintenance.
// The queues may contain removed stores.
type activeStores struct {
	mutex  sync.Mutex
	stores map[storeKey]*activeStore
	// byAge is ordered by activationTime.
	byAge     []*activeStore
	workQueue []*activeStore
	// overdueQueue holds the stores whose tail fills two blocks. They stay in workQueue too.
	overdueQueue []*activeStore
	size         int64
	useCount     uint64
	// now is the time of the latest DB.Maintain.
	now time.Time
}

// activate returns the store's state, which may not be loaded yet. It requires
// DB.stateMutex or DB.generationMutex, so that space is current.
func (a *activeStores) activate(space space, storeID string) *activeStore {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	store := a.stores[storeKey{space.group, storeID}]
	if store == nil {
		store = &activeStore{id: strings.Clone(storeID), space: space, accountedSize: activeStoreSize, isDetached: true}
		a.stores[storeKey{space.group, store.id}] = store
	}
	if store.isDetached {
		store.isDetached, store.activationTime = false, a.now
		a.byAge = append(a.byAge, store)
		a.size += store.accountedSize
	}
	a.useCount++
	store.lastUse = a.useCount
	return store
}

func (a *activeStores) find(group uint64, storeID string) *activeStore {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.stores[storeKey{group, storeID}]
}

func (a *activeStores) getTime() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.now
}

// update accounts for a change to store, whose mutex must be held.
func (a *activeStores) update(store *activeStore, options *Options) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if store.isRemoved.Load() || store.isDetached {
		return
	}
	size := activeStoreSize + store.index.estimateSize() + store.ids.estimateSize() + store.openSpanSize + store.writeCache.size
	a.size, store.accountedSize = a.size+size-store.accountedSize, size
	if (store.isSealingDue(options) || store.isIndexDue(options) || store.isSpanDue(options)) && !store.isQueued {
		store.isQueued = true
		a.workQueue = append(a.workQueue, store)
	}
	if store.head.tailSize >= store.bufferedSize+2*uint64(options.BlockSize) && !store.isOverdue {
		store.isOverdue = true
		a.overdueQueue = append(a.overdueQueue, store)
	}
}

// remove requires DB.stateMutex.
func (a *activeStores) remove(store *activeStore) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.removeLocked(store)
}

func (a *activeStores) removeLocked(store *activeStore) {
	if !store.isRemoved.Swap(true) {
		delete(a.stores, storeKey{store.space.group, store.id})
		if !store.isDetached {
			a.size -= store.accountedSize
		}
	}
}

// removeGroup requires DB.stateMutex.
func (a *activeStores) removeGroup(group uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key, store := range a.stores {
		if key.group == group {
			a.removeLocked(store)
		}
	}
}

// setTime also dates the stores that were activated before the first call.
func (a *activeStores) setTime(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.now.IsZero() {
		for _, store := range a.byAge {
			store.activationTime = now
		}
	}
	a.now = now
}

// popQueued returns a store whose tail fills a block or whose index is due, or nil.
func (a *activeStores) popQueued() *activeStore {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.overdueQueue) > 0 {
		store := popFront(&a.overdueQueue)
		store.isOverdue = false
		return store
	}
	if len(a.workQueue) == 0 {
		return nil
	}
	store := popFront(&a.workQueue)
	store.isQueued = false
	return store
}

func (a *activeStores) isOverdue(options *Options) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.overdueQueue) > 0 || a.size > options.MaxActiveSize ||
		len(a.byAge) > 0 && a.now.Sub(a.byAge[0].activationTime) >= options.ActivePeriod+options.ActivePeriod/overdueDivisor
}

func (a *activeStores) exceedsSize(maxSize int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.size > maxSize
}

// hasRoomForCaches reports whether a store may take memory that only speeds up lookups.
func (a *activeStores) hasRoomForCaches(options *Options) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.size < options.MaxActiveSize/2
}

// findExpired returns the oldest store if it is due for release, or nil.
func (a *activeStores) findExpired(options *Options) *activeStore {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.byAge) > 0 && a.byAge[0].isRemoved.Load() {
		popFront(&a.byAge)
	}
	if len(a.byAge) == 0 || a.size <= options.MaxActiveSize && a.now.Sub(a.byAge[0].activationTime) < options.ActivePeriod {
		return nil
	}
	return a.byAge[0]
}

// isInUse reports whether a store that was written at writeTime will probably be written again, and may stay.
func (a *activeStores) isInUse(writeTime time.Time, options *Options) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.size <= options.MaxActiveSize && a.now.Sub(writeTime) < options.ActivePeriod/2
}

// shouldRetain keeps a compacted store for as long as its leader may accept an event without a lookup.
// Otherwise that event's Apply would need a read, for which its whole partition would wait.
func (a *activeStores) shouldRetain(writeTime time.Time, options *Options) bool {
	const retainedPeriodCount, sizeDivisor = 4, 4
	isInUse := a.isInUse(writeTime, options)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return isInUse || a.size <= options.MaxActiveSize/sizeDivisor && a.now.Sub(writeTime) < retainedPeriodCount*options.ActivePeriod
}

// renewOldest starts a new active period for store, which is the result of findExpired.
func (a *activeStores) renewOldest(store *activeStore) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if store.isRemoved.Load() {
		return // An eviction may have taken it out of byAge.
	}
	popFront(&a.byAge)
	store.activationTime = a.now
	a.byAge = append(a.byAge, store)
}

// detachOldest takes the place of remove for a pinned result of findExpired, until its next activate.
// If it still counted, maintenance would release every other store instead. It requires DB.stateMutex.
func (a *activeStores) detachOldest(store *activeStore) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !store.isRemoved.Load() {
		popFront(&a.byAge)
		store.isDetached = true
		a.size -= store.accountedSize
	}
}

func popFront(queue *[]*activeStore) (store *activeStore) {
	store, (*queue)[0] = (*queue)[0], nil
	*queue = (*queue)[1:]
	return store
}

// scheduleDirtyStores activates the stores whose maintenance is unfinished, without loading them.
func (db *DB) scheduleDirtyStores(space space) error {
	return scanDirtyStores(db.engine, space, space.buildKey(tableDirty), func(_ []byte, storeID string) bool {
		db.active.activate(space, storeID)
		return true
	})
}

func scanDirtyStores(reader kv.Reader, space space, startKey []byte, visit func(key []byte, storeID string) (shouldContinue bool)) error {
	return scanValues(reader, startKey, prefixEnd(space.buildKey(tableDirty)), func(key, _ []byte) (bool, error) {
		names, err := parseNames(key, 1)
		return err == nil && visit(key, names[0]), err
	})
}

// isIndexDue requires s.mutex.
func (s *activeStore) isIndexDue(options *Options) bool {
	return s.head.Seq-s.getIndexedSeq() >= uint64(options.IndexFlushEventCount)
}

// getIndexedSeq returns the event up to which the engine has both parts of the deduplication index.
func (s *storeState) getIndexedSeq() uint64 {
	if s.ids.isUsed {
		return min(s.head.indexedSeq, s.ids.indexedSeq)
	}
	return s.head.indexedSeq
}

// writeHead keeps the key in tableDirty equal to isDirty. It requires s.mutex.
func (s *activeStore) writeHead(batch *batch, isDirty bool) {
	if isDirty && !s.head.isDirty {
		batch.set(s.space.buildKey(tableDirty, s.id), nil)
	} else if !isDirty && s.head.isDirty {
		batch.Delete(s.space.buildKey(tableDirty, s.id))
	}
	s.head.isDirty = isDirty
	batch.set(s.space.buildKey(tableHead, s.id), s.head.encode())
}
