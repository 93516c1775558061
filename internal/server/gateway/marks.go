package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// markPollInterval is how often a store's marks are read while one of its devices waits for a mark.
const markPollInterval = 2 * time.Second

// MarkReader returns the marked events of a store. If isFresh, they include every mark that
// was acknowledged before the call.
type MarkReader func(ctx context.Context, storeID string, isFresh bool) ([]uint64, error)

// markCache lets all stopped devices of a store share one read.
type markCache struct {
	mutex    sync.Mutex
	seqs     []uint64
	err      error
	isFresh  bool
	readTime time.Time
}

// readMarks returns the result of a read that began at most maxAge before the call.
func (f *feed) readMarks(maxAge time.Duration) ([]uint64, error) {
	cache, minTime, isFresh := &f.marks, time.Now().Add(-maxAge), maxAge == 0
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if read := f.gateway.config.ReadMarks; read != nil && (cache.readTime.Before(minTime) || isFresh && !cache.isFresh) {
		cache.readTime, cache.isFresh = time.Now(), isFresh
		cache.seqs, cache.err = read(context.Background(), f.storeID, isFresh)
	}
	return cache.seqs, cache.err
}

// sendMarks answers a Hello with failedSeq at once if maxAge is 0, and again when that event is marked.
func (c *connection) sendMarks(failedSeq uint64, maxAge time.Duration) {
	if c.isFailed.Load() {
		return
	}
	seqs, err := c.feed.readMarks(maxAge)
	if err != nil {
		c.fail(err)
		return
	}
	isMarked := slices.Contains(seqs, failedSeq)
	if isMarked || maxAge == 0 {
		c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Marks{Marks: &wire.Marks{Seqs: seqs}}})
	}
	if !isMarked {
		time.AfterFunc(markPollInterval, func() { c.sendMarks(failedSeq, markPollInterval/2) })
	}
}
