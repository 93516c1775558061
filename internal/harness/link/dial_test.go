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
)

func TestDialsWaitForPortsWithFewAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount = 1000
		var failureCount atomic.Int64
		endTime := time.Now().Add(2 * time.Second)
		dialer := socketDialer{dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "exhausted" && time.Now().Before(endTime) {
				failureCount.Add(1)
				return nil, syscall.EADDRNOTAVAIL
			}
			return nil, nil
		}}
		var devices sync.WaitGroup
		for range deviceCount {
			devices.Go(func() {
				_, err := dialer.openSocket(t.Context(), "tcp", "exhausted")
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := dialer.openSocket(ctx, "tcp", "other")
		require.NoError(t, err)
		_, err = dialer.openSocket(ctx, "tcp", "exhausted")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		devices.Wait()
		require.Less(t, failureCount.Load(), int64(deviceCount/10))
		require.EqualValues(t, deviceCount+1, dialer.delayedCount.Load())
	})
}
