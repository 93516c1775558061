package httpapi

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func isIndependent(push *apiwire.Push) bool {
	return !slices.ContainsFunc(push.Events, func(event eventlog.Event) bool { return !event.ConflictKeys.IsEmpty() })
}

// limitPushWait returns the context within which push must get its results.
func (s *Server) limitPushWait(ctx context.Context, storeID string, push *apiwire.Push) (context.Context, context.CancelFunc) {
	size := 0
	for index := range push.Events {
		size += len(push.Events[index].Data)
	}
	timeout := backend.ExtendTimeout(s.config.BackendTimeout, size)
	switch {
	case push.WaitForTurn:
		return context.WithTimeout(ctx, apiwire.MaxTurnWait)
	case !isIndependent(push):
		return context.WithTimeout(ctx, timeout)
	}
	return s.limitQueueWait(ctx, storeID, timeout)
}

// limitQueueWait is for a push that depends on nothing, and so is never rejected: it waits in the rebase queue
// behind whole-store events and turns. The result ends with ctx, after apiwire.MaxTurnWait, or once the
// store's leader has answered no read for timeout.
func (s *Server) limitQueueWait(ctx context.Context, storeID string, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, apiwire.MaxTurnWait)
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	interval := s.config.BackendTimeout / 4
	expiry := time.AfterFunc(timeout, func() {
		cancelWithCause(fmt.Errorf("the store's leader has not answered for %s: %w", timeout.Round(time.Second), backend.ErrUnavailable))
	})
	watch := time.AfterFunc(interval, func() {
		for ctx.Err() == nil {
			deadline := time.Now().Add(timeout)
			if _, err := s.config.Backend.ReadHistory(ctx, storeID); err == nil {
				expiry.Reset(time.Until(deadline))
			}
			select {
			case <-ctx.Done():
			case <-time.After(interval):
			}
		}
	})
	return ctx, func() {
		watch.Stop()
		expiry.Stop()
		cancel()
	}
}
