package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestDialsOutlastShortageOfPortsAtLimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount, dialRate, shortageDuration = 2000, 400, 2 * time.Second
		var failureCount atomic.Int64
		startTime := time.Now()
		dialer := socketDialer{limiter: rate.NewLimiter(dialRate, dialRate), dial: func(context.Context, string, string) (net.Conn, error) {
			if time.Since(startTime) < shortageDuration {
				failureCount.Add(1)
				return nil, syscall.EADDRNOTAVAIL
			}
			return nil, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := dialer.openSocket(ctx, "tcp", "node", false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, syscall.EADDRNOTAVAIL)

		var devices sync.WaitGroup
		for range deviceCount {
			devices.Go(func() {
				_, err := dialer.openSocket(t.Context(), "tcp", "node", true)
				assert.NoError(t, err)
			})
		}
		devices.Wait()
		require.Less(t, failureCount.Load(), int64(dialRate))
		require.Greater(t, time.Since(startTime), shortageDuration+(deviceCount-dialRate)*time.Second/dialRate)
		require.EqualValues(t, deviceCount+1, dialer.delayedCount.Load())
	})
}
