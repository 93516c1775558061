// Package heaptuning fits the Go runtime of a server to a memory budget: its memory limit,
// the pace of its garbage collector and its use of huge pages.
package heaptuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// RuntimeDivisor gives the share of the budget for the program's code and for overshoot during a garbage collection.
const RuntimeDivisor = 8

const (
	heapTuningInterval = 250 * time.Millisecond
	// Garbage may grow for collectionCostFactor times the CPU time of a collection, and at
	// least for minCollectionInterval, up to the budget divided by garbageDivisor.
	collectionCostFactor  = 200
	minCollectionInterval = 3 * time.Second
	garbageDivisor        = 2
	// New memory is costly in a virtual machine, so a short burst does not get all of that. The limit
	// starts at up to an initialGarbageDivisor-th, and takes garbageGrowthDuration to grow.
	initialGarbageDivisor = 4
	garbageGrowthDuration = time.Minute
	// A busy node starts a collection when it has earlyCollectionShare of that garbage.
	earlyCollectionShare = 0.75
	defaultGCPercent     = 100
	// A node whose garbage of quietCollectionInterval fits in less gets down to minGCPercent.
	quietCollectionInterval = 30 * time.Second
	minGCPercent            = 50
	// minBaseSize keeps a tiny heap that grows quickly from being multiplied by a large percentage.
	minBaseSize    = 32 << 20
	minRuntimeSize = 80 << 20
)

// Start adapts the heap and the garbage collector of this process to a node with memoryBudget
// bytes, until ctx ends. The variables GOMEMLIMIT and GOGC take precedence.
func Start(ctx context.Context, memoryBudget int64) {
	pages := requestHugePages(memoryBudget / 4 * 3)
	if os.Getenv("GOMEMLIMIT") == "" {
		// The program's code does not shrink with the budget.
		debug.SetMemoryLimit(memoryBudget - max(memoryBudget/RuntimeDivisor, min(memoryBudget/4, minRuntimeSize)))
	}
	if os.Getenv("GOGC") == "" {
		go runCollectorPacer(ctx, float64(memoryBudget/garbageDivisor), pages)
	}
}

// runCollectorPacer spends memory on rarer collections only while the node is busy. By
// default, one with a small live heap collects several times a second, and one with
// idle connections holds as much garbage as their heap and stacks.
func runCollectorPacer(ctx context.Context, maxGarbageSize float64, pages hugePageRange) {
	ticker := time.NewTicker(heapTuningInterval)
	defer ticker.Stop()
	var allocationRate, markSeconds, garbageLimit float64
	previous := readHeapState()
	collected := previous
	for percent := defaultGCPercent; ctx.Err() == nil; {
		<-ticker.C
		heap := readHeapState()
		elapsed := heap.time.Sub(previous.time).Seconds()
		allocationRate += (heap.allocatedSize - previous.allocatedSize - allocationRate*elapsed) / max(elapsed, minCollectionInterval.Seconds())
		if heap.cycleCount > previous.cycleCount {
			markSeconds = (heap.collectorSeconds - previous.collectorSeconds) / (heap.cycleCount - previous.cycleCount)
			collected = heap
		}
		previous = heap
		target := chooseGCPercent(allocationRate, markSeconds, heap.liveSize+heap.stackSize, garbageLimit)
		garbageLimit = min(garbageLimit+maxGarbageSize*elapsed/garbageGrowthDuration.Seconds(), maxGarbageSize-heap.liveSize/2)
		initialLimit := min(allocationRate*minCollectionInterval.Seconds(), maxGarbageSize/initialGarbageDivisor)
		if target < defaultGCPercent || garbageLimit < initialLimit {
			garbageLimit = initialLimit
		}
		// A node that has just started keeps them, because only new pages become huge at once.
		pages.setSuspended(target < defaultGCPercent && heap.liveSize > minBaseSize)
		// A change stops the world, so small ones are skipped.
		switch {
		case target != percent && (target == defaultGCPercent || target == minGCPercent || 4*max(target, percent) > 5*min(target, percent)):
			percent = target
			debug.SetGCPercent(percent)
		case percent < defaultGCPercent:
		case heap.needsEarlyCollection(collected):
			// The runtime would start so late that the goroutines that allocate must assist, which delays events.
			runtime.GC()
		default:
			pages.populate(int(heap.objectSize + heap.otherSize + 2*allocationRate*heapTuningInterval.Seconds()))
		}
	}
}

// heapState holds the runtime's metrics. Sizes are in bytes.
type heapState struct {
	time time.Time
	// These count from the start of the process. A collection begins and ends with a pause.
	allocatedSize, cycleCount, pauseCount, collectorSeconds float64
	// otherSize is the part of the heap's pages in use that holds no object.
	liveSize, stackSize, objectSize, otherSize, goalSize float64
}

// needsEarlyCollection takes the first state after the latest collection. If the runtime has
// started one since, runtime.GC would wait for that and add a second.
func (h heapState) needsEarlyCollection(collected heapState) bool {
	return h.pauseCount == collected.pauseCount && h.allocatedSize-collected.allocatedSize >= earlyCollectionShare*(h.goalSize-h.liveSize)
}

func readHeapState() heapState {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/pause:cpu-seconds"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/sched/pauses/total/gc:seconds"},
	}
	runtimemetrics.Read(samples)
	pauseCount := 0.0
	for _, count := range samples[10].Value.Float64Histogram().Counts {
		pauseCount += float64(count)
	}
	getCount := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return heapState{
		time: time.Now(), allocatedSize: getCount(0), cycleCount: getCount(1), collectorSeconds: samples[2].Value.Float64() - samples[3].Value.Float64(),
		liveSize: getCount(4), stackSize: getCount(5), objectSize: getCount(6), otherSize: getCount(7) + getCount(8), goalSize: getCount(9), pauseCount: pauseCount,
	}
}

// chooseGCPercent takes the bytes that are allocated in a second, and the CPU time and the scanned bytes of a collection.
func chooseGCPercent(allocationRate, markSeconds, baseSize, maxGarbageSize float64) int {
	garbageSize := min(allocationRate*max(collectionCostFactor*markSeconds, minCollectionInterval.Seconds()), maxGarbageSize)
	percentPerByte := 100 / max(baseSize, minBaseSize)
	if quietPercent := percentPerByte * allocationRate * quietCollectionInterval.Seconds(); quietPercent < defaultGCPercent {
		return int(max(quietPercent, minGCPercent))
	}
	return int(max(percentPerByte*garbageSize, defaultGCPercent))
}
