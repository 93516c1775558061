package datadir

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
)

const compactionPollInterval = 20 * time.Millisecond

// CompactionWaiter bounds the memory of the storage engine's reads and compactions. Each holds one
// block for every sublevel, and a block is as large as the push that it stores. The engine's own
// limit on sublevels would stop all writes. Stores spread evenly, so this node stands for the others.
type CompactionWaiter struct {
	// MaxBlocksSize is the bytes that one read may hold.
	MaxBlocksSize int
	// ExpediteCompactions is pebblekv.Pebble.ExpediteCompactions.
	ExpediteCompactions func() (sublevelCount int)
	// polls keeps a stalled disk from blocking more than one goroutine.
	polls singleflight.Group
}

// WaitForCompactions returns when blocks of blockSize bytes in all sublevels fit in MaxBlocksSize, or ctx ends.
func (w *CompactionWaiter) WaitForCompactions(ctx context.Context, blockSize int) {
	const maxSublevelCount = 64 // More are rare, so a block that fits so often needs no poll.
	for limit := w.MaxBlocksSize / blockSize; limit < maxSublevelCount && ctx.Err() == nil; time.Sleep(compactionPollInterval) {
		select {
		case result := <-w.polls.DoChan("", func() (any, error) { return w.ExpediteCompactions(), nil }):
			if sublevelCount, _ := result.Val.(int); sublevelCount <= limit {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
