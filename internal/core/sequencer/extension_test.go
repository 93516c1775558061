package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newExtendingStore is a backlogged store whose window of 100 events may extend to 300.
func newExtendingStore(t *testing.T) *testStore {
	s := newBackloggedStore(t, false)
	config := &s.sequencer.config
	config.TimeoutMargin, config.MaxExtensionFactor, config.ChainWindowSize = config.MaxTimeout, 2, config.WindowSize
	return s
}

// runRoundWithLateAnswers is runRound for devices that answer after delay, and fast commits.
func (s *testStore) runRoundWithLateAnswers(t *testing.T, delay time.Duration) int {
	s.now = s.now.Add(delay)
	s.runLine(t, "confirm")
	return s.runRound(t, time.Millisecond)
}

func TestQueueThatAConstantDelayExplainsIsNoBacklog(t *testing.T) {
	s := newExtendingStore(t)
	for range 2 {
		s.now = s.now.Add(floorPeriod)
		s.runRound(t, 2*delayPerWindow)
	}
	require.Equal(t, 2*s.config.WindowSize, s.sequencer.queue.getWindowSize())
}

func TestWindowExtendsInEachRoundThatItLimits(t *testing.T) {
	s := newExtendingStore(t)
	for _, minCount := range []int{140, 190, 250} {
		require.GreaterOrEqual(t, s.runRoundWithLateAnswers(t, time.Second), minCount)
	}
	require.Equal(t, 300, s.runRoundWithLateAnswers(t, time.Second))
}

// Devices that need more time for a larger window would otherwise exceed their timeouts.
func TestWindowExtendsLessAtALowRate(t *testing.T) {
	s := newExtendingStore(t)
	for range 8 {
		require.Less(t, s.runRoundWithLateAnswers(t, 5*time.Second), 170)
	}
}

func TestWindowExtendsOnlyUpToTheRateOfAwaitedSlowLinks(t *testing.T) {
	for name, test := range map[string]struct {
		phase               backlogPhase
		admittedWindowCount int
		expectedWindowCount int
	}{
		"first phase":             {backlogPhase{}, 5, 3},
		"exclusive phase":         {backlogPhase{isExclusive: true}, 1, 1},
		"slow phase":              {backlogPhase{slowChains: []*chain{}}, 3, 2},
		"high rate after a pause": {backlogPhase{hasPaused: true}, 5, 1},
		"low rate after a pause":  {backlogPhase{hasPaused: true}, 1, 3},
	} {
		s := newExtendingStore(t)
		q, p, windowSize := &s.sequencer.queue, &s.sequencer.scheduler.phase, s.config.WindowSize
		*p, q.extension.recentSize = test.phase, float64(10*windowSize)
		p.backlogTime, p.startTime, p.admittedSize = s.now, s.now.Add(-4*pauseTimePerWindow), test.admittedWindowCount*windowSize
		s.sequencer.scheduler.extendWindow(s.now)
		require.Equal(t, test.expectedWindowCount*windowSize, q.getExtendedSize(), name)
	}
}
