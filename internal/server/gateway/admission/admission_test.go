package admission

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaneSharesBetweenStoresThenReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(nil)
		ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
		defer cancel()
		readCounts := make([]int, 21)
		var readers sync.WaitGroup
		for index := range readCounts {
			storeID := []string{"small", "large"}[min(index, 1)]
			readers.Go(func() {
				for ctx.Err() == nil && lane.Admit(ctx, storeID) == nil {
					readCounts[index]++
					time.Sleep(time.Microsecond)
					lane.Finish(storeID, estimatedReadSize)
				}
			})
		}
		readers.Wait()
		require.Positive(t, slices.Min(readCounts))
		require.InEpsilon(t, slices.Max(readCounts[1:]), slices.Min(readCounts[1:]), 0.15)
		require.Greater(t, readCounts[0], slices.Max(readCounts[1:]))
		require.Empty(t, lane.stores)
		time.Sleep(2 * laneIdleTimeout) // the bubble fails if the lane's goroutine remains
	})
}

func TestLaneIsNotBlockedByUnavailableStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(nil)
		ctx, cancel := context.WithCancel(t.Context())
		for range 2 * maxActiveCount {
			go func() { _ = lane.Admit(ctx, "unavailable") }()
		}
		time.Sleep(time.Second)
		require.NoError(t, lane.Admit(ctx, "healthy"))
		_, waiterCount := lane.GetState()
		require.Equal(t, 2*maxActiveCount-MaxStoreActiveCount, waiterCount)
		cancel()
		time.Sleep(2 * laneIdleTimeout)
	})
}

func TestControllerFindsSpareCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 2 << 30, 8 << 30, 32 << 30} {
		controller, total := newRateController(), 0.0
		const tickCount = 5000
		for range tickCount {
			var delay time.Duration
			if controller.bytesPerS > capacity {
				delay = 2 * targetSchedulingDelay
			}
			controller.update(delay, 0, 0, true)
			total += controller.bytesPerS
		}
		require.InEpsilon(t, max(capacity, controller.assuredBytesPerS), total/tickCount, 0.2)
	}
}

func TestControllerLeavesProcessorsIdleAboveAssuredRate(t *testing.T) {
	// Each case is the busy share of live work, and the expected rate as a multiple of the assured rate.
	for liveShare, expectedFactor := range map[float64]float64{0: 6, 0.3: 3, 0.8: 1} {
		controller := newRateController()
		for range 5000 {
			controller.update(0, 0, liveShare+0.1*controller.bytesPerS/controller.assuredBytesPerS, true)
		}
		require.InEpsilon(t, expectedFactor*controller.assuredBytesPerS, controller.bytesPerS, 0.05, "live share %v", liveShare)
	}
}

func TestLateTickPausesLaneWithoutStarvingIt(t *testing.T) {
	controller := newRateController()
	const lateDuration = 2 * tickInterval
	for index, tick := range []struct{ duration, expectedDuration time.Duration }{
		{tickInterval, tickInterval},
		{lateDuration, 0},
		{tickInterval, tickInterval},
		// Ticks that are always late keep the rate.
		{lateDuration, 0},
		{lateDuration, 2 * lateDuration},
		{time.Second, 0},
		{time.Second, maxRefillDuration},
	} {
		require.InDelta(t, controller.bytesPerS*tick.expectedDuration.Seconds(), controller.takeRefill(tick.duration), 1, "tick %d", index)
	}
}

func TestControllerKeepsNetworkQueueShort(t *testing.T) {
	t.Run("below the assured rate", func(t *testing.T) { checkNetworkQueue(t, 3) })
	t.Run("above it", func(t *testing.T) { checkNetworkQueue(t, 25) })
}

func checkNetworkQueue(t *testing.T, capacityFactor float64) {
	const feedbackTickCount, tickCount = 10, 10_000
	controller, queuedSize, sentSize := newRateController(), 0.0, 0.0
	capacity := capacityFactor * controller.minBytesPerS
	delays := make([]time.Duration, feedbackTickCount)
	for index := range tickCount {
		var schedulingDelay time.Duration
		if index%200 == 0 {
			schedulingDelay = time.Second // unrelated to the rate
		}
		controller.update(schedulingDelay, delays[index], 0, true)
		size := controller.bytesPerS * tickInterval.Seconds()
		sentSize, queuedSize = sentSize+size, max(0, queuedSize+size-capacity*tickInterval.Seconds())
		delays = append(delays, time.Duration(queuedSize/capacity*float64(time.Second)))
	}
	require.Greater(t, sentSize/(tickCount*tickInterval).Seconds(), 0.85*capacity)
	require.Less(t, slices.Max(delays[tickCount/10:]), 3*maxNetworkDelay)
}

func TestFlushBudgetHoldsItsShare(t *testing.T) {
	const flushDuration, eventsPerS = time.Millisecond, 100
	budget, now := NewFlushBudget(NewLane(nil)), time.Unix(1, 0)
	// runFlushes returns the share of the processors that storeCount stores end up with.
	runFlushes := func(storeCount int) (share, batchSize float64) {
		batchSize = 1
		for start := now; now.Sub(start) < 10*time.Second; {
			now = now.Add(time.Duration(batchSize / eventsPerS / float64(storeCount) * float64(time.Second)))
			batchSize = budget.Charge(now, flushDuration)
		}
		return float64(storeCount) * eventsPerS / batchSize * flushDuration.Seconds() / float64(budget.coreCount), batchSize
	}
	share, _ := runFlushes(20 * budget.coreCount)
	require.InEpsilon(t, flushShare, share, 0.05)
	_, batchSize := runFlushes(budget.coreCount)
	require.InDelta(t, 1, batchSize, 0, "a node within its budget waits for no batch")
}

func TestMovesEqualizeLanes(t *testing.T) {
	const step = 100 * time.Millisecond
	readsPerS, readerCounts := []float64{2000, 2000, 4000}, []float64{5000, 0, 500}
	getDelays := func() (delays []time.Duration) {
		for index, count := range readerCounts {
			delays = append(delays, time.Duration(count/readsPerS[index]*float64(time.Second)))
		}
		return delays
	}
	var knownDelays []time.Duration
	var movedCount float64
	for stepIndex := range 200 {
		if stepIndex%10 == 0 {
			knownDelays = getDelays()
		}
		for from, delay := range getDelays() {
			for to := range readerCounts {
				if to != from {
					count := readsPerS[from] * step.Seconds() / 2 * GetMoveProbability(delay, knownDelays[to])
					readerCounts[from], readerCounts[to], movedCount = readerCounts[from]-count, readerCounts[to]+count, movedCount+count
				}
			}
		}
	}
	require.Less(t, slices.Max(getDelays()), 2*slices.Min(getDelays()))
	require.Less(t, movedCount, 5000.0, "no reader needs to move twice")
	require.Zero(t, GetMoveProbability(minMoveDelay, 0))
}

func TestGateSpreadsCrowdWithoutJitter(t *testing.T) {
	gate, start := NewGate(1000, 100), time.Unix(1, 0)
	var retryTimes []time.Time
	newAttempt := func(index int) Attempt {
		return Attempt{StoreID: strconv.Itoa(index % 100), ClientID: strconv.Itoa(index)}
	}
	for index := range 5000 {
		if retryAfter := gate.Admit(start, newAttempt(index)); retryAfter > 0 {
			retryTimes = append(retryTimes, start.Add(retryAfter.Truncate(time.Millisecond)))
		}
	}
	require.InDelta(t, 4850, len(retryTimes), 50)
	for index, retryTime := range retryTimes {
		require.Zero(t, gate.Admit(retryTime, newAttempt(index)))
	}
}

func TestGateAdmitsNewClientBesideReconnectLoops(t *testing.T) {
	for name, newAttempt := range map[string]func(loopID, uniqueID string) Attempt{
		"same store, token and host": func(loopID, _ string) Attempt { return Attempt{"store", loopID, "token", "proxy"} },
		"changing client IDs":        func(_, uniqueID string) Attempt { return Attempt{"other", uniqueID, "token", "proxy"} },
		"changing store IDs":         func(loopID, uniqueID string) Attempt { return Attempt{uniqueID, uniqueID, loopID, "proxy"} },
		"changing tokens":            func(loopID, uniqueID string) Attempt { return Attempt{uniqueID, uniqueID, uniqueID, loopID} },
	} {
		t.Run(name, func(t *testing.T) {
			gate, now, admittedCount := NewGate(1000, 200), time.Unix(1, 0), 0
			for index := range 50_000 {
				now = now.Add(200 * time.Microsecond)
				retryAfter := gate.Admit(now, newAttempt(strconv.Itoa(index%8), strconv.Itoa(index)))
				if retryAfter == 0 {
					admittedCount++
				}
				if index%10_000 == 9999 {
					require.Zero(t, gate.Admit(now, Attempt{"store", "new", "token", "proxy"}))
				}
			}
			require.InDelta(t, 10_300, admittedCount, 100, "the loops get the remaining capacity")
		})
	}
}

func TestPushLimiterRemembersRefusedSenderAmongManyOthers(t *testing.T) {
	limiter, now := NewPushLimiter(100, 1000), time.Unix(1, 0)
	require.Zero(t, limiter.Admit(now, "store", "a", 500, 0))
	for index := range 2 * generationSize {
		if limiter.Admit(now, strconv.Itoa(index), "b", 1, 0); index%1000 == 0 {
			require.Positive(t, limiter.Admit(now, "store", "a", 1, 0))
		}
	}
	require.LessOrEqual(t, len(limiter.current)+len(limiter.previous), 3*generationSize)
}

func TestPushLimiter(t *testing.T) {
	limiter, now := NewPushLimiter(100, 1000), time.Unix(1, 0)
	require.Zero(t, limiter.Admit(now, "store", "a", 500, 0), "a push above the burst passes once")
	retryAfter := limiter.Admit(now, "store", "a", 1, 0)
	require.Positive(t, retryAfter)
	require.Zero(t, limiter.Admit(now, "store", "b", 1, 500*BytesPerEvent))
	require.Positive(t, limiter.Admit(now, "store", "b", 1, 0), "size counts as events")
	require.Zero(t, limiter.Admit(now.Add(retryAfter), "store", "a", 1, 0))

	for index := range 3 {
		require.Zero(t, limiter.Admit(now, "busy", strings.Repeat("c", index+1), 1000, 0))
	}
	require.Positive(t, limiter.Admit(now, "busy", "new", 1, 0))
	require.Zero(t, limiter.Admit(now, "other", "new", 1, 0))
}
