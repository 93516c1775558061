package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePagesFollowSustainedLoad(t *testing.T) {
	var policy hugePagePolicy
	recordIntervals := func(count int, allocatedSize uint64) (changeCount int) {
		for range count {
			if policy.recordInterval(allocatedSize) {
				changeCount++
			}
		}
		return changeCount
	}
	require.Zero(t, recordIntervals(1, minHugePageRate)+recordIntervals(100, 0), "one burst")
	require.Equal(t, 1, recordIntervals(100, minHugePageRate))
	require.Zero(t, recordIntervals(minQuietIntervalCount-1, 0)+recordIntervals(1, minHugePageRate), "one pause")
	require.True(t, policy.isEnabled)
	require.Equal(t, 1, recordIntervals(100, 0))
	require.False(t, policy.isEnabled)
}
