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
	queue.turns = newTurnRunner(func(now time.Time) {
		inputs = queue.take(inputs)
		for _, next := range inputs {
			next(now)
		}
	}, func(time.Duration) {})
	go func() {
		for {
			select {
			case <-queue.wake:
				queue.turns.run()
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

	queue.turns.close()
	queue.addAndRun(func(time.Time) { t.Error("an input ran after close") })
}

func TestBusyLoopKeepsItsTurns(t *testing.T) {
	turns := newTurnRunner(func(time.Time) {}, func(time.Duration) {})
	defer turns.close()
	start := time.Now().Add(-time.Hour)
	turns.recordTurn(start, 0)
	turns.recordTurn(start.Add(loadPeriod), loadPeriod)
	require.False(t, turns.tryRun())
	turns.run()
	require.True(t, turns.tryRun(), "the load has ended")
}
