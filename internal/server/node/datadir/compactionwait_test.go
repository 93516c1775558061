package datadir

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPushWaitsUntilItsBlocksFitInAllSublevels(t *testing.T) {
	for blockSize, expected := range map[int]time.Duration{64 << 10: 0, 1 << 20: 0, 2 << 20: 4 * time.Second, 4 << 20: 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			waiter := CompactionWaiter{MaxBlocksSize: 32 << 20, ExpediteCompactions: func() int { return 20 - int(time.Since(startTime)/time.Second) }}
			waiter.WaitForCompactions(t.Context(), blockSize)
			assert.Equal(t, expected, time.Since(startTime))
		})
	}
}

func TestWaitForCompactionsEndsWhileTheEngineIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sublevelCounts := make(chan int)
		defer close(sublevelCounts)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		waiter := CompactionWaiter{MaxBlocksSize: 32 << 20, ExpediteCompactions: func() int { return <-sublevelCounts }}
		waiter.WaitForCompactions(ctx, 4<<20)
		assert.Error(t, ctx.Err())
	})
}
