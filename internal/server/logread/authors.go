package logread

import (
	"context"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// FindCached is like ReadAfter, but waits neither for the lane nor for the source.
func (r *Reader) FindCached(log eventlog.LogID, afterSeq uint64) (block eventlog.Block, isFound bool) {
	return r.cache.find(log, afterSeq+1)
}

// ReadAuthors is like ReadUrgently, and also returns block.ListTopicAuthors, which stays in the cache with the
// block. cost is for RunInLane, and includes the caller's work on the topics.
func (r *Reader) ReadAuthors(ctx context.Context, log eventlog.LogID, afterSeq uint64) (block eventlog.Block, authors []string, cost int, err error) {
	block, isCached := r.FindCached(log, afterSeq)
	if !isCached {
		if block, err = r.ReadUrgently(ctx, log, afterSeq); err != nil {
			return block, nil, 0, err
		}
		cost = len(block.Data) / SendCostDivisor
	}
	cost += len(block.Metadata)
	if authors = r.cache.findAuthors(log, block); authors != nil || block.GetTopicSize() == 0 {
		return block, authors, cost, nil
	}
	authors, size, err := block.ListTopicAuthors()
	r.cache.addAuthors(log, block, authors, size)
	return block, authors, cost + block.PlainSize, err
}

// findExactEntry returns the entry with the range of block, or nil. It requires c.mutex.
func (c *cache) findExactEntry(log eventlog.LogID, block eventlog.Block) *cacheEntry {
	entries := c.stores[log]
	if index := searchEntries(entries, block.End.Seq); index < len(entries) && entries[index].block.Start == block.Start && entries[index].block.End == block.End {
		return entries[index]
	}
	return nil
}

func (c *cache) findAuthors(log eventlog.LogID, block eventlog.Block) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findExactEntry(log, block); entry != nil {
		return entry.authors
	}
	return nil
}

func (c *cache) addAuthors(log eventlog.LogID, block eventlog.Block, authors []string, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findExactEntry(log, block); entry != nil && entry.authors == nil {
		entry.authors, entry.authorSize = authors, size
		c.size += size
		c.evictExcess()
	}
}
