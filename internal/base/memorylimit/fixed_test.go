package memorylimit

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var allocation []byte

func countCollections() uint32 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.NumGC
}

func TestFixedHeapIsCollectedWhenFullAndGrowsWithLiveData(t *testing.T) {
	const extraSize = 128 << 20
	initialLimit := debug.SetMemoryLimit(-1)
	release := FixHeap(func() { runtime.KeepAlive(make([]byte, extraSize)) })
	defer release()
	fixedLimit, collectionCount := debug.SetMemoryLimit(-1), countCollections()
	time.Sleep(2 * pollInterval)
	require.Equal(t, fixedLimit, debug.SetMemoryLimit(-1), "the garbage counted as live data")
	for range 4 * fixedLimit >> 16 {
		allocation = make([]byte, 1<<16)
	}
	require.InDelta(t, 7, countCollections()-collectionCount, 5)

	allocation = make([]byte, fixedLimit)
	runtime.GC()
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) > fixedLimit/2*3 }, time.Minute, pollInterval)
	allocation = nil
	release()
	require.Equal(t, initialLimit, debug.SetMemoryLimit(-1))
}
