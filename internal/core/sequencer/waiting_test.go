package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// answerOffers answers the outstanding offers on the present queue, and confirms nothing.
func (s *testStore) answerOffers(t *testing.T) {
	var lines []string
	for _, name := range s.names {
		if c := s.sequencer.chains.byOrigin[s.getOrigin(name)]; c != nil && len(c.offers) > 0 {
			lines = append(lines, fmt.Sprintf("replay hold client=%s offer=%d revision=%d", name, c.lastOfferNumber, s.queue.Revision))
		}
	}
	for _, line := range lines {
		s.runLine(t, line)
	}
}

const livePushLine = "push client=live rtt=20 events=(e)"

// runBacklogs lets backlogs take turns in a window of one event, at one round per second. After
// each round, it calls advanceLive. It returns the number of rounds until the event of "live" commits.
func runBacklogs(t *testing.T, liveLine string, advanceLive func(s *testStore, round int)) (roundCount int) {
	const deviceCount = 40
	s := newTestStore()
	s.config.SlowRoundTrip = 2 * time.Second
	s.runLine(t, "configure window-size=1")
	s.runLine(t, "append client=first events=(e)")
	for index := range deviceCount {
		s.runLine(t, fmt.Sprintf("push client=d%d rtt=1000 events=(e.1,e.2,e.3,e.4)", index))
	}
	s.runLine(t, liveLine)
	key := eventlog.EventKey{ClientID: "live", ID: "e"}
	for ; roundCount < 3*deviceCount && s.sequencer.chains.unproposed[key] != nil; roundCount++ {
		s.runLine(t, "sleep ms=1000")
		s.answerOffers(t)
		s.runLine(t, "confirm")
		advanceLive(s, roundCount)
	}
	return roundCount
}

func TestWaitingChainGetsOffersBeforeItsDeviceTimesOut(t *testing.T) {
	roundCount := runBacklogs(t, livePushLine, func(s *testStore, _ int) {
		live := s.sequencer.chains.byOrigin[s.getOrigin("live")]
		require.Less(t, min(s.now.Sub(live.lastOfferTime), s.now.Sub(live.activeTime)), 10*time.Second)
	})
	require.InDelta(t, 41, roundCount, 2)
}

func TestWaitingEventKeepsItsProgressInANewChain(t *testing.T) {
	for _, kind := range []string{"restart", "reconnect", "overlapping connection"} {
		t.Run(kind, func(t *testing.T) {
			name := "live"
			roundCount := runBacklogs(t, livePushLine, func(s *testStore, round int) {
				if round%15 != 14 {
					return
				}
				if kind == "reconnect" {
					s.runLine(t, "disconnect client="+name)
				}
				if kind != "restart" {
					name = fmt.Sprint("live#", round)
				}
				s.runLine(t, fmt.Sprintf("push client=%s rtt=20 chain=%d events=(e)", name, round))
			})
			require.InDelta(t, 41, roundCount, 2)
		})
	}
}

func TestSlowLinkKeepsItsWaitAcrossLeaders(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	s.runLine(t, "fail-over")
	s.runLine(t, "add-fast-links")
	s.runLine(t, "push client=fast events=(f)")
	require.Contains(t, s.runLine(t, "push client=fresh rtt=1500 events=(n)"), "queue [f/replaying]")
	require.Contains(t, s.runLine(t, "push client=slow rtt=1500 events=(s) wait-ms=20000"), "queue [f/replaying s/replaying]")
	// The leader knows of the wait since the first push.
	require.Contains(t, s.runLine(t, "push client=fresh rtt=1500 chain=2 events=(m) wait-ms=20000"), "queue [f/replaying s/replaying]")
}

func TestIndependentAppendKeepsItsProgressInARetry(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		name := "live#0"
		roundCount := runBacklogs(t, "append client=live#0 events=(e:none)", func(s *testStore, round int) {
			if round%15 != 14 {
				return
			}
			if isWithdrawn {
				s.runLine(t, "disconnect client="+name)
			}
			name = fmt.Sprint("live#", round)
			s.runLine(t, fmt.Sprintf("append client=%s events=(e:none)", name))
		})
		require.InDelta(t, 41, roundCount, 2, "isWithdrawn=%t", isWithdrawn)
	}
}
