package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const keyExchangeDuration = time.Millisecond

// handshakeFixture has a queue whose only slot is taken.
type handshakeFixture struct {
	queue    *HandshakeQueue
	admitted chan string
}

func newHandshakeFixture(t *testing.T) *handshakeFixture {
	f := &handshakeFixture{(&Controller{metrics: newMetrics()}).NewHandshakeQueue(1), make(chan string, 100)}
	require.NoError(t, f.queue.Acquire(t.Context(), "first"))
	return f
}

func (f *handshakeFixture) addWaiter(ctx context.Context, name, host string) {
	go func() {
		if f.queue.Acquire(ctx, host) == nil {
			f.admitted <- name
		}
	}()
	synctest.Wait()
}

// releaseSlots returns the names of the waiters that count releases admit.
func (f *handshakeFixture) releaseSlots(t *testing.T, count int) (names []string) {
	for range count {
		require.Empty(t, f.admitted)
		f.queue.Release()
		names = append(names, <-f.admitted)
		synctest.Wait()
	}
	return names
}

func TestHostsTakeTurnsForHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newHandshakeFixture(t)
		abandoned, cancel := context.WithCancel(t.Context())
		f.addWaiter(abandoned, "c1", "c")
		for _, name := range []string{"a1", "a2", "a3", "b1", "b2"} {
			f.addWaiter(t.Context(), name, name[:1])
		}
		cancel()
		synctest.Wait()
		require.Equal(t, []string{"a1", "b1", "a2", "b2", "a3"}, f.releaseSlots(t, 5))
		f.queue.Release()
		require.NoError(t, f.queue.Acquire(t.Context(), "last"))
		require.Empty(t, f.queue.byHost)
	})
}

// runHandshakes passes one slot through a backlog of handshakes, where each yield takes runQueueDelay.
// It returns the fraction of the time that handshakes ran, and the longest time without a yield.
func runHandshakes(t *testing.T, runQueueDelay time.Duration) (utilization float64, maxYieldInterval time.Duration) {
	const handshakeCount = 500
	queue := newHandshakeFixture(t).queue
	startTime, lastYieldTime := time.Now(), time.Now()
	queue.yieldProcessor = func() {
		time.Sleep(runQueueDelay)
		lastYieldTime = time.Now()
	}
	var group sync.WaitGroup
	for range handshakeCount {
		group.Go(func() {
			if assert.NoError(t, queue.Acquire(t.Context(), "host")) {
				time.Sleep(keyExchangeDuration)
				maxYieldInterval = max(maxYieldInterval, time.Since(lastYieldTime))
				queue.Release()
			}
		})
	}
	synctest.Wait()
	queue.Release()
	group.Wait()
	return float64(handshakeCount*keyExchangeDuration) / float64(time.Since(startTime)), maxYieldInterval
}

func TestHandshakesShareTheirSlotWithTheRunQueue(t *testing.T) {
	for _, runQueueDelay := range []time.Duration{0, 100 * time.Microsecond, 5 * time.Millisecond, 250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			utilization, maxYieldInterval := runHandshakes(t, runQueueDelay)
			require.GreaterOrEqual(t, utilization, 0.5, "runQueueDelay %v", runQueueDelay)
			require.LessOrEqual(t, maxYieldInterval, runQueueDelay+keyExchangeDuration, "runQueueDelay %v", runQueueDelay)
		})
	}
}

func TestHandshakesYieldSoonAfterAProcessPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, maxYieldInterval := runHandshakes(t, time.Minute)
		require.LessOrEqual(t, maxYieldInterval, 250*time.Millisecond)
	})
}
