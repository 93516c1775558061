package simulator

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Summary is the outcome of a range of seeds.
type Summary struct {
	SeedCount, EventCount int
	SimulatedTime         time.Duration
	// Failures lists the results with violations, by ascending seed.
	Failures []Result
	// PathCounts holds the number of seeds that reached each rare path.
	PathCounts map[string]int
}

// RunSeeds runs seedCount seeds from firstSeed on all cores. It starts no further
// seed once ctx has ended or maxFailureCount seeds have failed.
func RunSeeds(ctx context.Context, firstSeed uint64, seedCount, maxFailureCount int) Summary {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		summary      Summary
		mutex        sync.Mutex
		startedCount atomic.Int64
		workers      sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(seedCount) && ctx.Err() == nil; index = startedCount.Add(1) - 1 {
				result := Run(firstSeed+uint64(index), nil)
				mutex.Lock()
				if summary.Add(result); len(summary.Failures) >= maxFailureCount {
					cancel()
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

// Add counts one result.
func (s *Summary) Add(result Result) {
	if s.PathCounts == nil {
		s.PathCounts = map[string]int{}
	}
	s.SeedCount++
	s.EventCount += result.EventCount
	s.SimulatedTime += result.Duration
	for path := range result.Paths {
		s.PathCounts[path]++
	}
	if len(result.Violations) > 0 {
		s.Failures = append(s.Failures, result)
	}
}
