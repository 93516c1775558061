package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
