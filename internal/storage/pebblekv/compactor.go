package pebblekv

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactionWaitTimeout ends the wait for a scheduler that has stopped meanwhile.
const compactionWaitTimeout = time.Second

// manualCompactor lets a caller stop waiting for a compaction without cancelling it. Pebble
// panics if it grants a cancelled compaction that it has already picked.
type manualCompactor struct {
	requests chan compactionRequest
	stopped  <-chan struct{}
}

type compactionRequest struct {
	start, end []byte
	result     chan error
}

func (c manualCompactor) serveRequests(ctx context.Context, db *pebble.DB) {
	for {
		select {
		case request := <-c.requests:
			request.result <- db.Compact(ctx, request.start, request.end, false)
		case <-c.stopped:
			return
		}
	}
}

// compactRange stops waiting when ctx ends.
func (c manualCompactor) compactRange(ctx context.Context, start, end []byte) error {
	request := compactionRequest{start, end, make(chan error, 1)}
	for requests := c.requests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-c.stopped:
			return context.Canceled
		}
	}
}
