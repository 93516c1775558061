package blockstream

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

const (
	// entryOverhead approximates the memory of an entry apart from its envelope, in bytes.
	entryOverhead = 1 << 10
	// minCacheSize is the size below which a cache would evict streams before their readers have finished them.
	minCacheSize = 2 * maxStreamSize
)

// Range names the events StartSeq+1 to EndSeq.
type Range struct{ StartSeq, EndSeq uint64 }

type entry struct {
	// EndSeq is targetEndSeq during the encoding, and then the end of stream.
	Range
	targetEndSeq uint64
	log          *logState
	// stream is nil during the encoding, and after a failure or an eviction.
	stream *Stream
	// encoded is closed, and set to nil, at the end of the encoding.
	encoded chan struct{}
	element *list.Element
	// isRemote means that the encoding is expected from another node.
	isRemote bool
}

type logState struct {
	key         any
	entries     []*entry
	readerCount int
	// unalignedTime is when a stream last started at a cursor where no other had ended.
	unalignedTime time.Time
}

// Cache holds the streams of the logs that have readers, and evicts the least recently used.
type Cache struct {
	mutex         sync.Mutex
	size, maxSize int
	reportSize    func(size int)
	logs          map[any]*logState
	recency       list.List // of *entry with a stream, most recent first
}

// NewCache returns a cache of size 0. It calls reportSize, while it is locked, with the bytes that it holds.
func NewCache(reportSize func(size int)) *Cache {
	return &Cache{reportSize: reportSize, logs: map[any]*logState{}}
}

// Resize evicts the streams beyond maxSize bytes.
func (c *Cache) Resize(maxSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxSize = maxSize
	c.evictExcess()
}

func (c *Cache) evictExcess() {
	for c.size > c.maxSize {
		c.remove(c.recency.Back().Value.(*entry))
	}
	c.reportSize(c.size)
}

func (c *Cache) remove(removed *entry) {
	if removed.stream != nil {
		c.recency.Remove(removed.element)
		c.size -= cap(removed.stream.envelope) + entryOverhead
		removed.stream = nil
	}
	removed.log.entries = slices.DeleteFunc(removed.log.entries, func(e *entry) bool { return e == removed })
}

// finishEntry takes nil if the encoding has failed.
func (c *Cache) finishEntry(finished *entry, stream *Stream) {
	close(finished.encoded)
	if finished.encoded = nil; stream == nil {
		c.remove(finished)
		return
	}
	finished.stream, finished.EndSeq = stream, stream.messages[len(stream.messages)-1].end.Seq
	finished.element = c.recency.PushFront(finished)
	c.size += cap(stream.envelope) + entryOverhead
	c.evictExcess()
}
