package node

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryInputRunsOnceAndInOrder(t *testing.T) {
	const senderCount, inputCount = 8, 2000
	queue := newInbox(4 * inputOverhead)
	var inputs []input
	queue.iterations = newIterationRunner(func(now time.Time) {
		inputs = queue.take(inputs)
		for _, next := range inputs {
			next(now)
		}
	}, func(time.Duration) {})
	go func() {
		for {
			select {
			case <-queue.wake:
				queue.iterations.run()
			case <-t.Context().Done():
				return
			}
		}
	}()

	var pending sync.WaitGroup
	pending.Add(senderCount * inputCount)
	var nextIndexes [senderCount]int
	misorderedCount := 0
	for sender := range senderCount {
		go func() {
			for index := range inputCount {
				queue.addBlocking(func(time.Time) {
					if nextIndexes[sender] != index {
						misorderedCount++
					}
					nextIndexes[sender]++
					pending.Done()
				}, 0)
			}
		}()
	}
	pending.Wait()
	require.Zero(t, misorderedCount)

	queue.iterations.close()
	queue.addAndRun(func(time.Time) { t.Error("an input ran after close") })
}

func TestBusyLoopKeepsItsIterations(t *testing.T) {
	iterations := newIterationRunner(func(time.Time) {}, func(time.Duration) {})
	defer iterations.close()
	start := time.Now().Add(-time.Hour)
	iterations.recordIteration(start, 0)
	iterations.recordIteration(start.Add(loadPeriod), loadPeriod)
	require.False(t, iterations.tryRun())
	iterations.run()
	require.True(t, iterations.tryRun(), "the load has ended")
}
