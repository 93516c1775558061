package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A cache runs maxLoadCount requests, and refuses further ones while maxWaitingLoadCount have not ended.
	maxLoadCount, maxWaitingLoadCount = 16, 512
	loadTimeout                       = 10 * time.Second
	// A failure is repeated to callers for failurePeriod, which exceeds the delay of a push that polls for a result.
	failurePeriod = 500 * time.Millisecond
)

var errTooManyLoads = errors.New("too many reads wait for it")

// taskGroup is a sync.WaitGroup to which any goroutine may add until it is stopped.
type taskGroup struct {
	ctx       context.Context
	cancel    context.CancelFunc
	stopMutex sync.Mutex
	tasks     sync.WaitGroup
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

func (g *taskGroup) startTask(run func()) (isStarted bool) {
	g.stopMutex.Lock()
	defer g.stopMutex.Unlock()
	if isStarted = g.ctx.Err() == nil; isStarted {
		g.tasks.Go(run)
	}
	return isStarted
}

func (g *taskGroup) stopTasks() {
	g.stopMutex.Lock()
	g.cancel()
	g.stopMutex.Unlock()
	g.tasks.Wait()
}

// loadCache holds results of requests, up to a size in bytes. Each is loaded once, on its own goroutine. It is safe for concurrent use.
type loadCache[K comparable, V any] struct {
	*taskGroup
	slots chan struct{}

	mutex                       sync.Mutex
	entries                     *simplelru.LRU[K, *loadEntry[V]]
	size, maxSize, waitingCount int
	// unusedSize is that of the prefetched entries that no caller has requested yet.
	unusedSize int
}

type loadEntry[V any] struct {
	size     int
	isUnused bool
	// The other fields are set before done is closed.
	done    chan struct{}
	value   V
	err     error
	endTime time.Time
}

func newLoadCache[K comparable, V any](tasks *taskGroup, maxSize int) *loadCache[K, V] {
	c := &loadCache[K, V]{taskGroup: tasks, slots: make(chan struct{}, maxLoadCount), maxSize: maxSize}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, removed *loadEntry[V]) {
		c.markUsed(removed)
		c.size -= removed.size
	}) // It fails only without a size.
	return c
}

func (e *loadEntry[V]) isDone() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

// waitForValue returns a finished result even if ctx has ended.
func (e *loadEntry[V]) waitForValue(ctx context.Context) (value V, _ error) {
	select {
	case <-e.done:
	case <-ctx.Done():
	}
	if !e.isDone() {
		return value, context.Cause(ctx)
	}
	return e.value, e.err
}

// startLoad returns the entry of key, which it replaces if that is outdated or an old failure.
func (c *loadCache[K, V]) startLoad(key K, size int, outdated *loadEntry[V], load func(context.Context) (V, error)) *loadEntry[V] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, isCached := c.entries.Get(key); isCached {
		if isOldFailure := cached.isDone() && cached.err != nil && time.Since(cached.endTime) >= failurePeriod; cached != outdated && !isOldFailure {
			c.markUsed(cached)
			return cached
		}
		c.entries.Remove(key)
	}
	return c.addEntry(key, size, load)
}

// startPrefetch does nothing while half of the cache is unused, so that many readers do not displace each other's prefetches again and again.
func (c *loadCache[K, V]) startPrefetch(key K, size int, load func(context.Context) (V, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.entries.Contains(key) && c.unusedSize+size <= c.maxSize/2 && c.waitingCount < maxLoadCount {
		if added := c.addEntry(key, size, load); c.entries.Contains(key) {
			added.isUnused, c.unusedSize = true, c.unusedSize+size
		}
	}
}

func (c *loadCache[K, V]) markUsed(entry *loadEntry[V]) {
	if entry.isUnused {
		entry.isUnused, c.unusedSize = false, c.unusedSize-entry.size
	}
}

// addEntry requires c.mutex.
func (c *loadCache[K, V]) addEntry(key K, size int, load func(context.Context) (V, error)) *loadEntry[V] {
	added := &loadEntry[V]{size: size, done: make(chan struct{})}
	if c.waitingCount >= maxWaitingLoadCount || !c.startTask(func() { c.runLoad(added, load) }) {
		added.err = cmp.Or(c.ctx.Err(), errTooManyLoads)
		close(added.done)
		return added
	}
	for c.size += size; c.size > c.maxSize && c.entries.Len() > 0; {
		c.entries.RemoveOldest()
	}
	c.entries.Add(key, added)
	c.waitingCount++
	return added
}

func (c *loadCache[K, V]) runLoad(entry *loadEntry[V], load func(context.Context) (V, error)) {
	ctx, cancel := context.WithTimeout(c.ctx, loadTimeout)
	defer cancel()
	release, err := acquireSlot(ctx, c.slots)
	if err == nil {
		entry.value, err = load(ctx)
		release()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.err, entry.endTime, c.waitingCount = err, time.Now(), c.waitingCount-1
	close(entry.done)
}

func (c *loadCache[K, V]) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Purge()
}
