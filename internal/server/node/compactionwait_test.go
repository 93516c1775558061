package node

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
			waiter := compactionWaiter{maxBlocksSize: 32 << 20, expediteCompactions: func() int { return 20 - int(time.Since(startTime)/time.Second) }}
			waiter.waitForCompactions(t.Context(), blockSize)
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
		waiter := compactionWaiter{maxBlocksSize: 32 << 20, expediteCompactions: func() int { return <-sublevelCounts }}
		waiter.waitForCompactions(ctx, 4<<20)
		assert.Error(t, ctx.Err())
	})
}
