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
	readTime time.Time
}

// readMarks returns the result of a recent read. If isFresh, that read began after the call.
func (f *feed) readMarks(isFresh bool) ([]uint64, error) {
	cache, minTime := &f.freshMarks, time.Now()
	if !isFresh {
		cache, minTime = &f.polledMarks, minTime.Add(-markPollInterval/2)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if read := f.gateway.config.ReadMarks; read != nil && !cache.readTime.After(minTime) {
		cache.readTime = time.Now()
		cache.seqs, cache.err = read(context.Background(), f.storeID, isFresh)
	}
	return cache.seqs, cache.err
}

// sendMarks answers a Hello with failedSeq after a fresh read, and again when that event is marked.
// A list without failedSeq stops the device, so it must be fresh. A list with it need not be, because a mark is permanent.
func (c *connection) sendMarks(failedSeq uint64, isAnswered bool) {
	if c.isFailed.Load() {
		return
	}
	isFresh := !isAnswered
	seqs, err := c.feed.readMarks(isFresh)
	if err != nil && isFresh {
		// A fresh read needs a majority. The connection stays open meanwhile, because it shows the failure to operators.
		isFresh = false
		seqs, err = c.feed.readMarks(isFresh)
	}
	// A failed poll is repeated. If the store is deleted, its feed closes the connection.
	isMarked := err == nil && slices.Contains(seqs, failedSeq)
	if isMarked || isFresh {
		c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Marks{Marks: &wire.Marks{Seqs: seqs}}})
	}
	if !isMarked {
		time.AfterFunc(markPollInterval, func() { c.sendMarks(failedSeq, isAnswered || isFresh) })
	}
}
