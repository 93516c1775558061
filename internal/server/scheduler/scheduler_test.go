package scheduler

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/pacing"
)

type congestedPeers struct{ delay time.Duration }

func (p *congestedPeers) GetQueueDelay() time.Duration { return p.delay }

// runCongested runs test in virtual time.
func runCongested(t *testing.T, test func(*testing.T, *Scheduler, *congestedPeers)) {
	synctest.Test(t, func(t *testing.T) {
		s, peers := New(), &congestedPeers{delay: time.Second}
		defer s.Close()
		s.SetPeers(peers)
		test(t, s, peers)
	})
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
