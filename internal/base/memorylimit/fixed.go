package memorylimit

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// softLimits holds the requests for the collector's soft limit. The lowest applies.
var softLimits = struct {
	sync.Mutex
	initial, guard, fixed int64
}{initial: debug.SetMemoryLimit(-1), guard: math.MaxInt64, fixed: math.MaxInt64}

func setSoftLimit(request *int64, size int64) {
	softLimits.Lock()
	defer softLimits.Unlock()
	*request = size
	debug.SetMemoryLimit(min(softLimits.initial, softLimits.guard, softLimits.fixed))
}

// readRuntimeSizes returns the memory that counts toward the soft limit, and the part of it that no collection frees.
func readRuntimeSizes() (totalSize, liveSize int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	totalSize = getSize(0) - getSize(1)
	return totalSize, totalSize - getSize(2) - getSize(3) - getSize(4) + getSize(5)
}

// FixHeap calls allocateGarbage, and from then until release is called, runs the collector only
// when the heap has that size again. The runtime then reuses the same pages, and returns none to
// the system. The size grows only if less than half of it would be left for garbage,
// and beyond three quarters of the memory only as far as it must.
func FixHeap(allocateGarbage func()) (release func()) {
	percent := debug.SetGCPercent(-1)
	allocateGarbage()
	size, _ := readRuntimeSizes()
	size = max(size, minReserveSize)
	runtime.GC()
	setSoftLimit(&softLimits.fixed, size)
	ctx, cancel := context.WithCancel(context.Background())
	var poller sync.WaitGroup
	poller.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if _, liveSize := readRuntimeSizes(); liveSize > size/2 {
				size = max(size, min(3*liveSize, max(ReadCapacity()/4*3, liveSize/4*5)))
				setSoftLimit(&softLimits.fixed, size)
			}
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		poller.Wait()
		debug.SetGCPercent(percent)
		setSoftLimit(&softLimits.fixed, math.MaxInt64)
	})
}
