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

func TestWindowExtendsInEachRoundThatItLimits(t *testing.T) {
	s := newExtendingStore(t)
	for _, minCount := range []int{140, 200, 260} {
		require.GreaterOrEqual(t, s.runRound(t, time.Second), minCount)
	}
	require.Equal(t, 300, s.runRound(t, time.Second))
}

// Devices that need more time for a larger window would otherwise exceed their timeouts.
func TestWindowExtendsLessAtALowRate(t *testing.T) {
	s := newExtendingStore(t)
	for range 8 {
		require.Less(t, s.runRound(t, 5*time.Second), 170)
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
