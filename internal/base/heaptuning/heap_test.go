package heaptuning

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheAllocationRateAndTheCostOfACollection(t *testing.T) {
	const baseSize, maxGarbageSize = 128 << 20, 1 << 30
	for _, test := range []struct {
		mibPerS, markSeconds float64
		expected             int
	}{{0, 0, 50}, {3.2, 0, 75}, {3.2, 1, 75}, {5, 0, 100}, {40, 0.001, 100}, {128, 0.001, 300}, {16, 0.25, 625}, {128, 0.25, 800}} {
		require.Equal(t, test.expected, chooseGCPercent(test.mibPerS*(1<<20), test.markSeconds, baseSize, maxGarbageSize), "%+v", test)
	}
}

func TestNoEarlyCollectionFollowsARunningOne(t *testing.T) {
	collected := readHeapState()
	full := collected
	full.allocatedSize += full.goalSize
	require.True(t, full.needsEarlyCollection(collected))
	runtime.GC()
	full.pauseCount = readHeapState().pauseCount
	require.False(t, full.needsEarlyCollection(collected))
}
