package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/cadence"
)

func TestWindowFillsLinkWithShortQueue(t *testing.T) {
	const blockSize, blockCount = 75_000, 3000
	for _, link := range []struct {
		megabitsPerS float64
		roundTrip    time.Duration
	}{{3, 200 * time.Millisecond}, {20, 60 * time.Millisecond}, {100, 15 * time.Millisecond}, {500, 100 * time.Millisecond}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			blockTime := time.Duration(blockSize * 8 / link.megabitsPerS * float64(time.Microsecond))
			var window Window
			var progressTimes []time.Time
			now, linkIdleAt := startTime, startTime
			for seq := range uint64(blockCount) {
				for window.IsOpen(link.roundTrip) {
					if linkIdleAt.Before(now) {
						linkIdleAt = now
					}
					require.LessOrEqual(t, linkIdleAt.Sub(now), link.roundTrip+windowSlack+blockTime, "queueing delay")
					linkIdleAt = linkIdleAt.Add(blockTime)
					window.RecordSend(now, uint64(len(progressTimes)), blockSize)
					progressTimes = append(progressTimes, linkIdleAt.Add(link.roundTrip))
				}
				now = progressTimes[seq]
				window.RecordProgress(now, seq)
			}
			require.Greater(t, (blockCount*blockTime).Seconds()/now.Sub(startTime).Seconds(), 0.85, "utilization")
		})
	}
}

func newSettledPolicy(flushDuration time.Duration, eventsPerS int) *FlushPolicy {
	var policy FlushPolicy
	for index := range 200 {
		policy.RecordFlush(time.Unix(int64(index), 0), flushDuration, eventsPerS)
	}
	return &policy
}

func TestFlushPolicyWaitsForBatch(t *testing.T) {
	chooseInterval := func(flushDuration time.Duration, eventsPerS int) time.Duration {
		return newSettledPolicy(flushDuration, eventsPerS).ChooseInterval(time.Second, 21)
	}
	require.Equal(t, cadence.MaxHiddenDelay, chooseInterval(2*time.Millisecond, 5000), "a busy store has its batch already")
	require.InEpsilon(t, 50*time.Millisecond, chooseInterval(2*time.Millisecond, 400), 0.01)
	require.Equal(t, maxBatchInterval, chooseInterval(2*time.Millisecond, 10))
	require.Less(t, chooseInterval(50*time.Microsecond, 10), 6*time.Millisecond, "a small store saves too little")
}

func TestFlushPolicy(t *testing.T) {
	chooseInterval := func(flushDuration, roundTrip time.Duration) time.Duration {
		return newSettledPolicy(flushDuration, 1).ChooseInterval(roundTrip, 1)
	}
	require.Zero(t, chooseInterval(10*time.Microsecond, 60*time.Millisecond), "a small store is sent at once")
	require.Greater(t, chooseInterval(time.Millisecond, 60*time.Millisecond), 2*chooseInterval(time.Millisecond, 0), "distant devices hide the delay")
	require.Greater(t, chooseInterval(2*time.Millisecond, 0), chooseInterval(time.Millisecond, 0), "expensive flushes are rarer")
	require.Equal(t, maxFlushInterval, chooseInterval(time.Second, 0))
}
