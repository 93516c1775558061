package httpapi

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// A cached text is needed only until the streams of its store have woken up. Together
	// these limits bound the cache to 2 MiB of records and their JSON.
	textCacheEntryCount = 32
	maxCachedPlainSize  = 64 << 10
	maxCachedEventCount = 512
)

// textKey identifies the text of events, whose cursors are unsigned if epochKey is zero.
type textKey struct {
	rangeKey
	epochKey eventlog.EpochKey
}

// textCache lets the live streams of a store encode each batch once between them.
// It is safe for concurrent use.
type textCache struct {
	entries *lru.Cache[textKey, func() ([]byte, error)]
}

func newTextCache() textCache {
	entries, _ := lru.New[textKey, func() ([]byte, error)](textCacheEntryCount) // It fails only for a size below 1.
	return textCache{entries}
}

func isCacheable(block eventlog.Block) bool {
	return block.EventCount() <= maxCachedEventCount && block.GetSize() <= maxCachedPlainSize
}

// getText returns the result of encode, or of another caller's for the same block.
// The result must not be modified.
func (c textCache) getText(key textKey, block eventlog.Block, encode func() ([]byte, error)) ([]byte, error) {
	if !isCacheable(block) {
		return encode()
	}
	getShared := sync.OnceValues(encode)
	if previous, isFound, _ := c.entries.PeekOrAdd(key, getShared); isFound {
		getShared = previous
	}
	return getShared()
}
