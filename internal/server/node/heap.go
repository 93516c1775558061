package node

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	heapTuningInterval = 250 * time.Millisecond
	// Garbage may grow for minCollectionInterval, up to the budget divided by garbageDivisor.
	minCollectionInterval = 2 * time.Second
	garbageDivisor        = 8
	defaultGCPercent      = 100
	// A node whose garbage of quietCollectionInterval fits in less gets down to minGCPercent.
	quietCollectionInterval = 30 * time.Second
	minGCPercent            = 50
	// minBaseSize keeps a tiny heap that grows quickly from being multiplied by a large percentage.
	minBaseSize    = 32 << 20
	minRuntimeSize = 64 << 20
)

// TuneHeap adapts the heap and the garbage collector of this process to a node with memoryBudget
// bytes, until ctx ends. The variables GOMEMLIMIT and GOGC take precedence.
func TuneHeap(ctx context.Context, memoryBudget int64) {
	requestHugePages(memoryBudget / 2)
	if os.Getenv("GOMEMLIMIT") == "" {
		// The program's code does not shrink with the budget.
		debug.SetMemoryLimit(memoryBudget - max(memoryBudget/runtimeDivisor, min(memoryBudget/4, minRuntimeSize)))
	}
	if os.Getenv("GOGC") == "" {
		go runCollectorPacer(ctx, float64(memoryBudget/garbageDivisor))
	}
}

// runCollectorPacer spends memory on rarer collections only while the node is busy. By
// default, one with a small live heap collects several times a second, and one with
// idle connections holds as much garbage as their heap and stacks.
func runCollectorPacer(ctx context.Context, maxGarbageSize float64) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(heapTuningInterval)
	defer ticker.Stop()
	var previousAllocatedSize, garbageSize float64
	for percent := defaultGCPercent; ctx.Err() == nil; <-ticker.C {
		runtimemetrics.Read(samples)
		allocatedSize, baseSize := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
		// This exponential sum is the size allocated in about minCollectionInterval.
		garbageSize = garbageSize*(1-float64(heapTuningInterval)/float64(minCollectionInterval)) + allocatedSize - previousAllocatedSize
		previousAllocatedSize = allocatedSize
		// A change stops the world, so small ones are skipped.
		target := chooseGCPercent(min(garbageSize, maxGarbageSize), baseSize)
		if target != percent && (target == defaultGCPercent || target == minGCPercent || 4*max(target, percent) > 5*min(target, percent)) {
			percent = target
			debug.SetGCPercent(percent)
		}
	}
}

// chooseGCPercent takes the bytes that are allocated in minCollectionInterval, and those that a collection scans.
func chooseGCPercent(garbageSize, baseSize float64) int {
	percent := 100 * garbageSize / max(baseSize, minBaseSize)
	quietPercent := percent * float64(quietCollectionInterval/minCollectionInterval)
	return int(max(percent, min(quietPercent, defaultGCPercent), minGCPercent))
}
