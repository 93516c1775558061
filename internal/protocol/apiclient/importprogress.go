package apiclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// headPollCount divides Config.SilenceTimeout into the poll intervals of watchHead.
const headPollCount = 10

// watchHead polls the head of storeID until stop, which returns the highest seq that it has read, or 0.
// A read after a failed import would be too late if the node has stopped.
func (a *attempt) watchHead(ctx context.Context, storeID string) (stop func() (headSeq uint64)) {
	poll := *a
	poll.sendHedged = nil
	ctx, cancel := context.WithCancel(ctx)
	var headSeq uint64
	var tasks sync.WaitGroup
	tasks.Go(func() {
		interval := poll.config.SilenceTimeout / headPollCount
		for {
			select {
			case <-time.After(interval/2 + rand.N(interval+1)):
				if head, err := poll.readHead(ctx, storeID, nil); err == nil {
					headSeq = max(headSeq, head.Seq)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	return func() uint64 {
		cancel()
		tasks.Wait()
		return headSeq
	}
}
