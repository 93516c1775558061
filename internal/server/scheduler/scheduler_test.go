package scheduler

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type congestedPeers struct{ delay time.Duration }

func (p *congestedPeers) GetQueueDelay() time.Duration { return p.delay }

// runCongested runs test in virtual time, with the least budget.
func runCongested(t *testing.T, test func(*testing.T, *Scheduler, *congestedPeers)) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := New(), &congestedPeers{delay: time.Second}
		defer s.Close()
		s.SetPeers(peers)
		test(t, s, peers)
	})
}

type worker struct {
	storeID string
	cost    time.Duration
}

// measureUse returns the budget that each of workers gets in duration.
func measureUse(s *Scheduler, duration time.Duration, workers []worker) []time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	uses := make([]time.Duration, len(workers))
	var group sync.WaitGroup
	for index, current := range workers {
		group.Go(func() {
			for ctx.Err() == nil && s.Admit(ctx, current.storeID) == nil {
				uses[index] += current.cost
				time.Sleep(time.Microsecond)
				s.Finish(current.storeID, current.cost)
			}
		})
	}
	group.Wait()
	return uses
}

func TestLaneSharesBetweenStoresThenReaders(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		uses := measureUse(s, 10*time.Second, append([]worker{{"small", typicalCost}}, slices.Repeat([]worker{{"large", typicalCost}}, 20)...))
		require.InEpsilon(t, slices.Max(uses[1:]), slices.Min(uses[1:]), 0.15)
		require.Greater(t, uses[0], slices.Max(uses[1:]))
		require.Empty(t, s.lane.stores)
		state := s.GetState()
		require.InEpsilon(t, 10*state.Budget, state.UsedBudget.Seconds(), 0.15)
	})
}

func TestCostlyTasksGetNoLargerShare(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		uses := measureUse(s, 30*time.Second, slices.Repeat([]worker{{"cheap", typicalCost}, {"costly", 8 * typicalCost}}, 20))
		require.InEpsilon(t, uses[0], uses[1], 0.4)
	})
}

func TestLaneIsNotBlockedByUnavailableStore(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		for range 2 * maxActiveCount {
			go func() { _ = s.Admit(t.Context(), "unavailable") }()
		}
		time.Sleep(time.Second)
		require.NoError(t, s.Admit(t.Context(), "healthy"))
		require.Equal(t, 2*maxActiveCount-MaxStoreActiveCount, s.GetState().WaiterCount)
	})
}

func TestOccasionalTasksDoNotWait(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		for range 1000 {
			start := time.Now()
			s.Charge(t.Context(), Maintenance, typicalCost)
			require.Zero(t, time.Since(start))
			time.Sleep(70 * time.Millisecond)
		}
	})
}

func TestStalledReadsDoNotStopCompactions(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		for index := range maxActiveCount {
			require.NoError(t, s.Admit(t.Context(), strconv.Itoa(index)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s.Charge(ctx, Compaction, typicalCost)
		require.NoError(t, ctx.Err())
	})
}

func TestWorkIsNoStoreID(t *testing.T) {
	for _, work := range []Work{Maintenance, Compaction, Scrubbing} {
		require.Error(t, eventlog.ValidateName("store_id", string(work)))
	}
}

func TestLateTickPausesLaneWithoutStarvingIt(t *testing.T) {
	l := newLane()
	const lateDuration = 2 * tickInterval
	for index, tick := range []struct{ duration, expectedCredit time.Duration }{
		{tickInterval, tickInterval},
		{lateDuration, 0},
		{tickInterval, tickInterval},
		// Ticks that are always late keep the rate.
		{lateDuration, 0},
		{lateDuration, 2 * lateDuration},
		{time.Second, 0},
		{time.Second, maxRefillDuration},
	} {
		l.credit = 0
		l.refill(1, tick.duration)
		require.Equal(t, tick.expectedCredit, l.credit, "tick %d", index)
	}
}

func TestEpochLengthFollowsMeasuredLoad(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		var liveTime atomic.Int64
		s.Observe(func(load pacing.Load) { liveTime.Add(int64(load.LiveTime)) })
		for range 500 {
			s.RecordFlush(0, 5*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, pacing.MaxEpochLength, s.GetEpochLength())
		time.Sleep(5 * time.Second)
		require.Zero(t, s.GetEpochLength())
		require.EqualValues(t, 2500*time.Millisecond, liveTime.Load())
	})
}

func TestLaneIsNotBlockedByManyUnavailableStores(t *testing.T) {
	runCongested(t, func(t *testing.T, s *Scheduler, _ *congestedPeers) {
		for index := range 4 * maxActiveCount {
			go func() { _ = s.Admit(t.Context(), strconv.Itoa(index)) }()
		}
		time.Sleep(time.Minute)
		require.Zero(t, s.GetState().WaiterCount)
		uses := measureUse(s, 10*time.Second, []worker{{"healthy", typicalCost}})
		require.InEpsilon(t, 10*s.GetState().Budget, uses[0].Seconds(), 0.15)
	})
}
