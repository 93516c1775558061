//go:build amd64 || arm64

package rawsocket

import (
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/growstack"
)

// blockedHandlerTimeout is how long Poll waits for the last handlers, which may have blocked.
const blockedHandlerTimeout = time.Millisecond

// batch runs the handlers of the sockets that one poll has found.
//
// A goroutine for each socket would have to grow its stack, so a worker takes one socket after another.
// A handler may block, so another worker is always runnable while sockets remain. It starts when a
// processor is idle, which also spreads a large batch over the processors.
type batch struct {
	poller                    *Poller
	sockets                   []*Socket
	startedCount, servedCount atomic.Int64
	hasSpareWorker            atomic.Bool
	// started and served are closed when the counts reach the number of sockets.
	started, served chan struct{}
}

// startBatch returns nil if sockets is empty.
func (p *Poller) startBatch(sockets []*Socket) *batch {
	if len(sockets) == 0 {
		return nil
	}
	b := &batch{poller: p, sockets: sockets, started: make(chan struct{}), served: make(chan struct{})}
	go b.runWorker()
	return b
}

func (b *batch) runWorker() {
	b.hasSpareWorker.Store(false)
	growstack.Grow()
	socketCount := int64(len(b.sockets))
	for number := b.startedCount.Add(1); number <= socketCount; number = b.startedCount.Add(1) {
		if number == socketCount {
			close(b.started)
		} else if !b.hasSpareWorker.Load() && !b.hasSpareWorker.Swap(true) {
			go b.runWorker()
		}
		start := time.Now()
		b.sockets[number-1].runHandler()
		b.poller.observeRead(time.Since(start))
		if b.servedCount.Add(1) == socketCount {
			close(b.served)
		}
	}
}

func (b *batch) wait() {
	<-b.started
	if b.servedCount.Load() < int64(len(b.sockets)) {
		select {
		case <-b.served:
		case <-time.After(blockedHandlerTimeout):
		}
	}
}
