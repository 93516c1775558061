package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFastCloneDoesNotShortenTheTimeoutOfASlowClone(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "push client=first events=(first)")
	s.runLine(t, "push client=a events=(slow)")
	s.runLine(t, "push client=a#2 events=(fast)")
	s.runLine(t, "sleep ms=500")
	s.runLine(t, "sleep ms=0")
	s.runLine(t, "replay client=a#2")
	require.Empty(t, s.sequencer.chains.byOrigin[s.getOrigin("a#2")].items)
	s.runLine(t, "sleep ms=700")
	s.runLine(t, "replay client=a")
	s.runLine(t, "push client=a#2 chain=2 events=(next)")
	s.runLine(t, "replay client=a#2 chain=2")

	slow := s.sequencer.chains.byOrigin[s.getOrigin("a")]
	require.Equal(t, 1, slow.link.missCount)
	require.GreaterOrEqual(t, slow.estimateDelay(s.now), 700*time.Millisecond)
}

func TestConnectionOnAMuchSlowerNetworkIsMeasuredAgain(t *testing.T) {
	for command, expected := range map[string]time.Duration{
		"push client=a#2 rtt=1400 events=(a2)":       1400 * time.Millisecond,
		"push client=a#2 rtt=100 events=(a2)":        20 * time.Millisecond,
		"push client=a chain=2 rtt=1400 events=(a2)": 20 * time.Millisecond,
	} {
		s := newTestStore()
		s.runLine(t, "push client=a rtt=20 events=(a1)")
		s.runLine(t, command)
		require.Equal(t, expected, s.sequencer.links.byClient["a"].roundTrip, command)
	}
}
