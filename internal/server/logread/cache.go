package logread

import (
	"container/list"
	"slices"
	"sort"
	"sync"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// entryOverhead approximates the memory of an entry apart from its data, in bytes.
	entryOverhead = 256
	// readAheadPauseCount is the number of reads without read-ahead after a wasted one.
	readAheadPauseCount = 1024
)

type cacheEntry struct {
	log     eventlog.LogID
	block   eventlog.Block
	element *list.Element
	// isUnused marks a block that was read ahead and has not been requested.
	isUnused bool
	// authors is nil before ReadAuthors. authorSize is its memory.
	authors    []string
	authorSize int
}

func (e *cacheEntry) getSize() int {
	return cap(e.block.Data) + cap(e.block.Metadata) + e.authorSize + entryOverhead
}

// cache holds sealed blocks, finds them by any of their events, and evicts the
// least recently used. It is safe for concurrent use.
type cache struct {
	mutex           sync.Mutex
	size, maxSize   int
	stores          map[eventlog.LogID][]*cacheEntry // ordered by End.Seq
	recency         list.List                        // of *cacheEntry, most recent first
	pausedReadCount int
}

// searchEntries returns the index of the first entry that ends at or after seq.
func searchEntries(entries []*cacheEntry, seq uint64) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].block.End.Seq >= seq })
}

// find returns a block that holds event seq.
func (c *cache) find(log eventlog.LogID, seq uint64) (block eventlog.Block, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := c.stores[log]
	index := searchEntries(entries, seq)
	if index == len(entries) || entries[index].block.Start.Seq >= seq {
		return eventlog.Block{}, false
	}
	entries[index].isUnused = false
	c.recency.MoveToFront(entries[index].element)
	return entries[index].block, true
}

// allowReadAhead returns false while so many readers compete for the cache that
// blocks are evicted before their use, and read-ahead would multiply the reads.
func (c *cache) allowReadAhead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pausedReadCount = max(c.pausedReadCount-1, 0)
	return c.pausedReadCount == 0
}

func (c *cache) add(log eventlog.LogID, block eventlog.Block, isReadAhead bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := c.stores[log]
	index := searchEntries(entries, block.End.Seq)
	if index < len(entries) && entries[index].block.End.Seq == block.End.Seq {
		return
	}
	entry := &cacheEntry{log: log, block: block, isUnused: isReadAhead}
	entry.element = c.recency.PushFront(entry)
	c.stores[log] = slices.Insert(entries, index, entry)
	c.size += entry.getSize()
	c.evictExcess()
}

func (c *cache) resize(maxSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxSize = maxSize
	c.evictExcess()
}

func (c *cache) evictExcess() {
	for c.size > c.maxSize {
		c.remove(c.recency.Back().Value.(*cacheEntry))
	}
}

func (c *cache) removeStore(storeID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for log := range c.stores {
		for log.StoreID == storeID && len(c.stores[log]) > 0 {
			c.remove(c.stores[log][len(c.stores[log])-1])
		}
	}
}

func (c *cache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.recency.Len() > 0 {
		c.remove(c.recency.Back().Value.(*cacheEntry))
	}
}

func (c *cache) remove(entry *cacheEntry) {
	if entry.isUnused {
		c.pausedReadCount = readAheadPauseCount
	}
	c.recency.Remove(entry.element)
	c.size -= entry.getSize()
	entries := c.stores[entry.log]
	if len(entries) == 1 {
		delete(c.stores, entry.log)
		return
	}
	index := searchEntries(entries, entry.block.End.Seq)
	c.stores[entry.log] = slices.Delete(entries, index, index+1)
}
