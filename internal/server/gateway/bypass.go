package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/server/logread"
)

const (
	// The allowance for bytes that bypass the lane keeps an import in it.
	urgentRate, urgentBurstSize = 1 << 20, 2 << 20
	// A reader gets at least minPaceFactor times the rate at which its store grows, so it makes up for an
	// outage in as long as that lasted, whatever the lane's budget: journal/k472-catch-up-starves-on-a-saturated-network.md.
	minPaceFactor = 2
	// urgencyCheckInterval is how often a reader that waits in the lane checks its pace.
	urgencyCheckInterval = 500 * time.Millisecond
)

var errBecameUrgent = errors.New("the reader may now bypass the lane")

// laneBypass decides which events a lagging reader gets without waiting in the lane. It is safe for concurrent use.
type laneBypass struct {
	feed *feed
	// startSeq and startHeadSeq are the reader's cursor and the store's head when it began to lag.
	startSeq, startHeadSeq uint64
	// The events after backlogEndSeq are live traffic at any pace.
	backlogEndSeq uint64
	allowance     *rate.Limiter
}

func newLaneBypass(f *feed, startSeq, startHeadSeq, backlogEndSeq uint64) *laneBypass {
	return &laneBypass{f, startSeq, startHeadSeq, backlogEndSeq, rate.NewLimiter(urgentRate, urgentBurstSize)}
}

// isUrgent reports whether the events after afterSeq bypass the lane. It takes feed.mutex.
func (b *laneBypass) isUrgent(afterSeq uint64) bool {
	return (afterSeq >= b.backlogEndSeq || b.isBehindPace(afterSeq)) && b.allowance.Tokens() > 0
}

// isBehindPace has a margin, which leaves the storm of a quiet store to the lane.
func (b *laneBypass) isBehindPace(afterSeq uint64) bool {
	b.feed.mutex.Lock()
	defer b.feed.mutex.Unlock()
	growth := max(b.feed.state.Head().Seq, b.startHeadSeq) - b.startHeadSeq
	return afterSeq+logread.MaxShortBacklogCount < b.startSeq+minPaceFactor*growth
}

// run calls step for the events after afterSeq. Unless isUrgent, step must wait in the lane, and its context ends
// when the events become urgent. If it then fails, it is called again. It returns the bytes that it has read or sent.
func (b *laneBypass) run(ctx context.Context, afterSeq uint64, step func(ctx context.Context, isUrgent bool) (size int, err error)) error {
	if !b.isUrgent(afterSeq) {
		laneContext, stop := b.cancelWhenUrgent(ctx, afterSeq)
		_, err := step(laneContext, false)
		if stop(); err == nil || !errors.Is(context.Cause(laneContext), errBecameUrgent) {
			return err
		}
	}
	size, err := step(ctx, true)
	b.allowance.ReserveN(time.Now(), min(size, urgentBurstSize))
	return err
}

func (b *laneBypass) cancelWhenUrgent(ctx context.Context, afterSeq uint64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	// Most waits end before the first check, and so need no goroutine.
	timer := time.AfterFunc(urgencyCheckInterval, func() {
		for ctx.Err() == nil && !b.isUrgent(afterSeq) {
			_ = sleep(ctx, urgencyCheckInterval)
		}
		cancel(errBecameUrgent)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
