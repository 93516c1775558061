package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStalledStore has a window of 10 events, whose authors do not answer, and 30 more events waiting.
func newStalledStore(t *testing.T, promptLinkCount int) *testStore {
	s := newTestStore()
	s.config.WindowSize, s.config.TimeoutMargin = 10*len(parseEvent("d100", "e")), s.config.MaxTimeout
	s.startTerm(1)
	s.runLine(t, "append client=first events=(e)")
	for index := range promptLinkCount {
		link := s.sequencer.links.byClient.getLink(s.now, fmt.Sprint("prompt", index))
		link.isConnected, link.roundTrip = true, 20*time.Millisecond
	}
	for index := range 40 {
		s.runLine(t, fmt.Sprintf("push client=d%d rtt=20 events=(e)", 100+index))
	}
	require.Len(t, s.sequencer.queue.items, 10)
	return s
}

func (s *testStore) waitAndCountQueued(t *testing.T, duration time.Duration) int {
	s.now = s.now.Add(duration)
	s.runLine(t, "confirm")
	return len(s.sequencer.queue.items)
}

func TestWindowExtendsWithTheAgeOfItsOldestEvent(t *testing.T) {
	s := newStalledStore(t, 100)
	require.Equal(t, 10, s.waitAndCountQueued(t, agePerWindow))
	require.Equal(t, 20, s.waitAndCountQueued(t, agePerWindow))
	require.Equal(t, 10*maxWindowShare, s.waitAndCountQueued(t, 5*agePerWindow))
}

func TestWindowDoesNotExtendAtTheFullRate(t *testing.T) {
	s := newStalledStore(t, 100)
	s.sequencer.queue.extension.recentSize = 10 * float64(s.config.WindowSize)
	require.Equal(t, 10, s.waitAndCountQueued(t, 2*agePerWindow))
}

func TestWindowDoesNotExtendWhileMostDevicesAreLate(t *testing.T) {
	s := newStalledStore(t, 0)
	for _, c := range s.sequencer.chains.byOrigin {
		c.link.addSample(s.now.Add(2*agePerWindow), maxPromptThreshold)
	}
	require.Equal(t, 10, s.waitAndCountQueued(t, 2*agePerWindow))
}
