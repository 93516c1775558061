package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBackloggedStore has a window of about 100 events without an extension, and 8 devices with 200 events each.
func newBackloggedStore(t *testing.T, hasSlowLinks bool) *testStore {
	s := newTestStore()
	s.config.SlowRoundTrip = 2 * time.Second
	s.config.WindowSize, s.config.MaxExtensionFactor, s.config.ChainWindowSize = 100*len(parseEvent("d0", "e.100")), 0, 1000
	s.startTerm(1)
	s.sequencer.SetSlowLinks(hasSlowLinks)
	s.runLine(t, "append client=first events=(e)")
	events := "e.100"
	for counter := 101; counter < 300; counter++ {
		events += fmt.Sprint(",e.", counter)
	}
	for index := range 8 {
		s.runLine(t, fmt.Sprintf("push client=d%d events=(%s)", index, events))
	}
	return s
}

// runRound answers all offers, and confirms the commits after latency. It returns the size of the next window, in events.
func (s *testStore) runRound(t *testing.T, latency time.Duration) int {
	s.answerOffers(t)
	s.now = s.now.Add(latency)
	s.runLine(t, "confirm")
	return len(s.sequencer.queue.items)
}

func TestNewTermOnCongestedNetworkStartsWithSmallWindow(t *testing.T) {
	require.Len(t, newBackloggedStore(t, false).sequencer.queue.items, 100)
	s := newBackloggedStore(t, true)
	require.Len(t, s.sequencer.queue.items, 4)
	for s.runRound(t, time.Millisecond) < 100 {
		require.Less(t, s.head.Seq, uint64(1000), "the window does not recover")
	}
}

func TestWindowFollowsQueuesButNotAConstantDelay(t *testing.T) {
	s := newBackloggedStore(t, false)
	s.sequencer.config.TimeoutMargin = s.config.MaxTimeout
	s.sequencer.SetSlowLinks(true)
	s.runRound(t, time.Millisecond)
	for range 2 {
		require.Equal(t, 100, s.runRound(t, 600*time.Millisecond))
	}
	s.runRound(t, 2500*time.Millisecond)
	for range 6 {
		s.runRound(t, 500*time.Millisecond)
	}
	require.Less(t, len(s.sequencer.queue.items), 30)
	for s.runRound(t, 500*time.Millisecond) < 100 {
		require.Less(t, s.head.Seq, uint64(1400), "the window does not recover")
	}
}

func TestStalledWindowShrinks(t *testing.T) {
	s := newBackloggedStore(t, false)
	s.sequencer.config.TimeoutMargin = s.config.MaxTimeout
	// No device can replay the window within the longest timeout.
	s.runLine(t, "sleep ms=8000")
	require.NotZero(t, s.config.Counters.EvictionCount)
	require.Len(t, s.sequencer.queue.items, 25)
}

// The window stands for one second of load, and a delay makes each round take two (K18).
func TestBacklogDoesNotGrowWhileRoundsAreSlow(t *testing.T) {
	const roundCount, eventsPerRound = 6, 200
	s := newBackloggedStore(t, false)
	s.sequencer.config.TimeoutMargin, s.sequencer.config.MaxExtensionFactor = s.config.MaxTimeout, 2
	for range roundCount {
		s.runRound(t, 2*time.Second)
	}
	require.Greater(t, s.head.Seq, uint64((roundCount-1)*eventsPerRound))
}

// On slow links, the delay may be a queue that a larger window would lengthen.
func TestExtendedWindowShrinksWithAQueueButNotWithAConstantDelay(t *testing.T) {
	s := newExtendingStore(t)
	s.sequencer.SetSlowLinks(true)
	s.runRound(t, 300*time.Millisecond)
	require.Greater(t, s.runRound(t, 300*time.Millisecond), 200)
	s.runRound(t, 2500*time.Millisecond)
	for range 5 {
		s.runRound(t, 600*time.Millisecond)
	}
	require.Less(t, s.sequencer.queue.getExtendedSize(), s.config.WindowSize)
}

// A busy host makes the links between the nodes count as slow, so a new leader assumes a congestion.
func TestNewTermOnABusyHostRegainsItsWindow(t *testing.T) {
	s := newBackloggedStore(t, true)
	s.sequencer.config.TimeoutMargin = s.config.MaxTimeout
	for range 4 {
		for _, latencyMs := range []int{20, 90, 300, 90} {
			s.runRound(t, time.Duration(latencyMs)*time.Millisecond)
		}
	}
	require.Equal(t, s.config.WindowSize, s.sequencer.queue.getWindowSize())
}
