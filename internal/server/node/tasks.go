package node

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node with fewer than minShardedCoreCount cores runs out of them before its loop is saturated.
	minShardedCoreCount = 4
	// With maxShardCount shards, the serial part of an iteration is the larger one; see journal/leader-shards.md.
	maxShardCount = 8
	// The shards divide the memory for conflict keys. minShardBudget leaves each enough for a hot store.
	minShardBudget = 256 << 20
)

func chooseShardCount(coreCount int, memoryBudget int64) int {
	if coreCount < minShardedCoreCount {
		return 1
	}
	return min(coreCount, maxShardCount, max(int(memoryBudget/minShardBudget), 1))
}

// runTasks implements leader.Config.RunTasks. It uses other goroutines only
// while the loop is busy, because their wake-ups cost CPU time.
func (l *loop) runTasks(taskCount int, run func(index int)) {
	iterations := l.inbox.iterations
	if !iterations.isBusy.Load() {
		for index := range taskCount {
			run(index)
		}
		return
	}
	savedTime := runInParallel(taskCount, run)
	// isBusy must follow the work, or it would end as soon as the parallel tasks shorten the iterations.
	iterations.busyTime += savedTime
	l.scheduler.RecordParallelWork(savedTime)
}

// runInParallel calls run for each index below taskCount. The caller takes tasks too, so it never waits for
// a goroutine that has not got a processor. savedTime is the sum of the tasks' durations minus the elapsed time.
func runInParallel(taskCount int, run func(index int)) (savedTime time.Duration) {
	var tasks struct {
		startedCount, totalTime atomic.Int64
		unfinished              sync.WaitGroup
	}
	takeTasks := func() {
		for index := int(tasks.startedCount.Add(1) - 1); index < taskCount; index = int(tasks.startedCount.Add(1) - 1) {
			startTime := time.Now()
			run(index)
			tasks.totalTime.Add(int64(time.Since(startTime)))
			tasks.unfinished.Done()
		}
	}
	startTime := time.Now()
	tasks.unfinished.Add(taskCount)
	for range taskCount - 1 {
		go takeTasks()
	}
	takeTasks()
	tasks.unfinished.Wait()
	return max(time.Duration(tasks.totalTime.Load())-time.Since(startTime), 0)
}
