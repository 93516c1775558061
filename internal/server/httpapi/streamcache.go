package httpapi

import (
	"slices"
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

type textCacheKey struct {
	storeID    string
	start, end eventlog.Cursor
}

// textCache lets the live streams of a store encode each batch once between them.
// It is safe for concurrent use.
type textCache struct {
	entries *lru.Cache[textCacheKey, func() ([]byte, error)]
}

func newTextCache() textCache {
	entries, _ := lru.New[textCacheKey, func() ([]byte, error)](textCacheEntryCount) // It fails only for a size below 1.
	return textCache{entries}
}

// getText returns the result of encode, or of another caller's for the same block.
// The result may be appended to, but not modified.
func (c textCache) getText(storeID string, block eventlog.Block, encode func() ([]byte, error)) ([]byte, error) {
	if block.EventCount() > maxCachedEventCount || block.PlainSize > maxCachedPlainSize {
		return encode()
	}
	getShared := sync.OnceValues(encode)
	if previous, isFound, _ := c.entries.PeekOrAdd(textCacheKey{storeID, block.Start, block.End}, getShared); isFound {
		getShared = previous
	}
	text, err := getShared()
	return slices.Clip(text), err
}
