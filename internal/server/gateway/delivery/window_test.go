package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestCostlyFlushesAreRarer(t *testing.T) {
	chooseInterval := func(flushDuration, nodeInterval time.Duration) time.Duration {
		var cost FlushCost
		for range 200 {
			cost.RecordFlush(flushDuration)
		}
		return cost.ChooseInterval(nodeInterval)
	}
	require.Zero(t, chooseInterval(10*time.Microsecond, 0), "a small store on an idle node is sent at once")
	require.Greater(t, chooseInterval(2*time.Millisecond, 0), chooseInterval(time.Millisecond, 0))
	require.Equal(t, maxCostInterval, chooseInterval(time.Second, 0))
	require.Equal(t, 50*time.Millisecond, chooseInterval(time.Millisecond, 50*time.Millisecond))
}
