package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// ballastSize counts as live heap but is never touched.
	ballastSize = 256 << 20
	gcPercent   = 300
	// memoryShare is the part of its share of the machine above which a generator
	// collects garbage more often. The rest is for local nodes and the page cache.
	memoryShare = 0.6
)

var ballast []byte

// tuneHeap makes collections rare, unless the environment configures them. A
// generator's live heap is small next to its allocation rate, and each collection
// adds to the measured latencies. processCount generators share these cores.
func tuneHeap(processCount int) {
	coreShare := min(1, float64(runtime.GOMAXPROCS(0))/float64(runtime.NumCPU()))
	limit := int64(memoryShare * coreShare * float64(getMachineMemorySize()) / float64(max(1, processCount)))
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" || limit < 4*ballastSize {
		return
	}
	ballast = make([]byte, ballastSize)
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(limit + int64(len(ballast)))
	requestHugePages(limit)
}
