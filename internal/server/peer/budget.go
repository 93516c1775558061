package peer

import (
	"sync"
	"sync/atomic"
)

const (
	defaultMaxQueuedSize = 128 << 20
	// A queue accepts a message if it has fewer than minQueueSize bytes, and none from maxQueueSize on.
	minQueueSize = 64 << 10
	maxQueueSize = 32 << 20
	// maxPooledSize bounds the capacity of a buffer that is kept for reuse.
	maxPooledSize = 4 << 20
)

// frameBuffer holds encoded frames. All connections share the empty ones, because a node may have hundreds.
type frameBuffer []byte

var bufferPool sync.Pool

// acquire returns b, or an empty buffer from the pool if b has no memory.
func (b frameBuffer) acquire() frameBuffer {
	if b == nil {
		if pooled, isFound := bufferPool.Get().(*frameBuffer); isFound {
			return (*pooled)[:0]
		}
	}
	return b
}

func (b frameBuffer) release() {
	if b != nil && cap(b) <= maxPooledSize {
		bufferPool.Put(&b)
	}
}

// queueBudget bounds the bytes that all senders have queued or are writing.
type queueBudget struct {
	maxSize  int64
	usedSize atomic.Int64
}

// hasRoom lets a queue grow while it is smaller than the free part of the budget. So
// however many peers are stalled, about as much as each of them holds stays free for the others.
func (b *queueBudget) hasRoom(queueSize int) bool {
	return int64(queueSize) < min(max(b.maxSize-b.usedSize.Load(), minQueueSize), maxQueueSize)
}

func (b *queueBudget) release(frames frameBuffer) {
	b.usedSize.Add(-int64(len(frames)))
	frames.release()
}
