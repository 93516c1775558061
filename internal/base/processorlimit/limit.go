// Package processorlimit keeps GOMAXPROCS at the number of cores that other processes leave to this one.
//
// With more, the kernel preempts threads in the middle of a goroutine, and the garbage collector's idle
// workers take cores that only look idle. Each collection then stalls a busy process for
// hundreds of milliseconds. journal/processor-limit.md has the measurements.
package processorlimit

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"
)

const (
	samplingInterval = time.Second
	// The limit rises after raisingSampleCount samples, which outlast a garbage collection, and falls after loweringSampleCount.
	raisingSampleCount, loweringSampleCount = 2, 4
	// After a rise it stays for holdSampleCount samples.
	holdSampleCount = 10
	// With one processor, a blocking system call would stop all goroutines.
	minLimit = 2
	// maxUsedShare leaves room for bursts and for the collector, which takes a quarter of the processors.
	maxUsedShare = 0.75
	// Threads that run or wait for saturatedShare of the limit may need more than they get.
	saturatedShare = 0.9
	// A process that uses less than minUsedCores has no limit, so a new load starts with all cores.
	minUsedCores = 0.1
	// minWaitShare is the wait, as a share of the CPU time, that shows contention.
	minWaitShare = 0.2
	// The limit falls only to a value that would also do with loweringMargin more cores, used or idle.
	loweringMargin = 0.1
)

// usage is the time of an interval, in cores.
type usage struct {
	// used and waiting are for the threads of this process, and idle is for the cores on which they may run.
	used, waiting, idle float64
}

// countUsableCores returns the cores that the process could get, or needs for its load if those are more.
func (u usage) countUsableCores(margin float64) int {
	return int(max(math.Round(u.used+u.idle+margin), math.Ceil((u.used+margin/2)/maxUsedShare), minLimit))
}

// controller chooses the limit. It reads no clock.
type controller struct {
	coreCount, limit int
	// samples holds the latest ones under the current limit, oldest first.
	samples []usage
	// holdCount is the number of samples until the limit may fall.
	holdCount int
}

func (c *controller) addSample(sample usage) {
	c.samples = append(c.samples[max(len(c.samples)+1-loweringSampleCount, 0):], sample)
	c.holdCount--
	if len(c.samples) < raisingSampleCount {
		return
	}
	limit := c.coreCount
	for _, recent := range c.samples[len(c.samples)-raisingSampleCount:] {
		limit = min(limit, recent.findMinLimit(c.limit))
	}
	if limit > c.limit {
		c.holdCount = holdSampleCount
	} else {
		limit = c.findLoweredLimit()
	}
	if limit != c.limit {
		c.limit, c.samples = limit, nil
	}
}

// findMinLimit returns the limit that u calls for, if that is above the current one.
func (u usage) findMinLimit(limit int) int {
	switch {
	case u.used < minUsedCores:
		return math.MaxInt
	case u.used+u.waiting >= saturatedShare*float64(limit):
		// The kernel divides the cores among threads, so more of them get more even if none is idle.
		return max(u.countUsableCores(0), limit+(limit+1)/2)
	}
	return u.countUsableCores(0)
}

func (c *controller) findLoweredLimit() (limit int) {
	if len(c.samples) < loweringSampleCount || c.holdCount > 0 {
		return c.limit
	}
	for _, sample := range c.samples {
		if sample.used < 1.5*minUsedCores || sample.waiting < minWaitShare*sample.used {
			return c.limit
		}
		limit = max(limit, sample.findMinLimit(c.limit), sample.countUsableCores(loweringMargin))
	}
	return min(limit, c.limit)
}

// Start adapts GOMAXPROCS until ctx ends, unless that variable is set. It does nothing without Linux's statistics.
func Start(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" {
		go adaptLimit(ctx)
	}
}

func adaptLimit(ctx context.Context) {
	ticker := time.NewTicker(samplingInterval)
	defer ticker.Stop()
	var c controller
	for previous, _ := readCounters(); ctx.Err() == nil; {
		<-ticker.C
		current, err := readCounters()
		if err != nil {
			continue
		}
		if c.limit == c.coreCount {
			// The runtime follows the cgroup's quota while it chooses the value.
			c.limit = runtime.GOMAXPROCS(0)
			c.coreCount = c.limit
		}
		previousLimit := c.limit
		c.addSample(current.measureSince(previous))
		switch previous = current; c.limit {
		case previousLimit:
		case c.coreCount:
			runtime.SetDefaultGOMAXPROCS()
		default:
			runtime.GOMAXPROCS(c.limit)
		}
	}
}
