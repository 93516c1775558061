package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// delayedWriter has a round trip of 0.9 s to its node, and that node has one to the leader.
var delayedWriter = turnWriter{replayDuration: 3600 * time.Millisecond}

// turnMeasurement has the longest time for a commit of the writers and of a fast one, and the
// shares of the time that all writers and the most active one held the store.
type turnMeasurement struct {
	maxLatency, maxFastLatency time.Duration
	totalShare, maxShare       float64
}

// measureTurns runs writers for 5 minutes beside a victim of advanceVictim.
func measureTurns(t *testing.T, victim string, writers []turnWriter) (measured turnMeasurement) {
	const stepCount = 30_000
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	fast := turnWriter{name: "fast"}
	for fast.commitCount == 0 {
		fast.advance(t, s)
	}
	commitTimes, fastCommitTime, shares := slices.Repeat([]time.Time{s.now}, len(writers)), s.now, make([]float64, len(writers))
	for step := range stepCount {
		for index := range writers {
			writer := &writers[index]
			writer.name = fmt.Sprint("slow", index)
			commitCount := writer.commitCount
			if writer.advance(t, s); writer.commitCount > commitCount || writer.abandons {
				commitTimes[index] = s.now
			}
			measured.maxLatency = max(measured.maxLatency, s.now.Sub(commitTimes[index]))
			for _, held := range s.sequencer.turns.queued {
				if held.token != "" && strings.HasPrefix(held.link.clientID, writer.name+"-") {
					shares[index] += 1.0 / stepCount
					measured.totalShare += 1.0 / stepCount
				}
			}
		}
		commitCount := fast.commitCount
		if s.advanceVictim(t, victim, &fast, step); fast.commitCount > commitCount || !fast.isWaiting {
			fastCommitTime = s.now
		}
		measured.maxFastLatency = max(measured.maxFastLatency, s.now.Sub(fastCommitTime))
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
	measured.maxShare = slices.Max(shares)
	t.Logf("latency %v, of a fast writer %v; share %.2f, of one writer %.2f", measured.maxLatency, measured.maxFastLatency, measured.totalShare, measured.maxShare)
	return measured
}

func TestWritersOnADelayedNodeCommitWithin30Seconds(t *testing.T) {
	for _, victim := range []string{"device", "plain push", "fast turns"} {
		t.Run(victim, func(t *testing.T) {
			measured := measureTurns(t, victim, slices.Repeat([]turnWriter{delayedWriter}, 5))
			require.Less(t, measured.maxLatency, 30*time.Second)
			require.Less(t, measured.maxFastLatency, 8*time.Second)
			require.Less(t, measured.totalShare, 0.75)
			require.Less(t, measured.maxShare, 0.25)
		})
	}
}

func TestShortenedPausesLeaveAQuarterOfTheTime(t *testing.T) {
	changing := turnWriter{replayDuration: delayedWriter.replayDuration, changesID: true}
	for name, writers := range map[string][]turnWriter{
		"known":         slices.Repeat([]turnWriter{delayedWriter}, 10),
		"new":           slices.Repeat([]turnWriter{changing}, 5),
		"known and new": slices.Repeat([]turnWriter{delayedWriter, changing}, 4),
	} {
		t.Run(name, func(t *testing.T) {
			// maxPauseDebt adds 2% in 5 minutes.
			require.Less(t, measureTurns(t, "device", writers).totalShare, 0.78)
		})
	}
}

func TestUnusedTurnsShortenNoPause(t *testing.T) {
	for _, absentCount := range []int{4, 20} {
		t.Run(fmt.Sprint(absentCount), func(t *testing.T) {
			absent := slices.Repeat([]turnWriter{{abandons: true}}, absentCount)
			require.Less(t, measureTurns(t, "device", slices.Clone(absent)).totalShare, 0.3)
			require.Less(t, measureTurns(t, "device", append(absent, delayedWriter)).totalShare, 0.5)
		})
	}
}

// TestNearAndDistantWritersKeepTheOrderOfArrival requires the order that causes this.
func TestKnownBugSixSlowClientIDsHoldAStoreAgainstFastTurns(t *testing.T) {
	knownbug.ExpectFailure(t, "K211", `is not less than "0\.5"`)
	writers := slices.Repeat([]turnWriter{{replayDuration: 900 * time.Millisecond}}, 6)
	require.Less(t, measureTurns(t, "fast turns", writers).totalShare, 0.5)
}

func TestKnownBugSevenWritersOnADelayedNodeWaitOver30Seconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K22", `is not less than "30s"`)
	require.Less(t, measureTurns(t, "device", slices.Repeat([]turnWriter{delayedWriter}, 7)).maxLatency, 30*time.Second)
}

func TestClientsThatAPauseDoesNotDelayLeaveItUnchanged(t *testing.T) {
	var absent []turnWriter
	for index := range 4 {
		absent = append(absent, turnWriter{abandons: true, scope: fmt.Sprint(":other", index)})
	}
	for name, others := range map[string][]turnWriter{
		"unused turns on other keys": absent,
		"too slow for any timeout":   {{replayDuration: 9 * time.Second, scope: ":k"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore()
			s.runLine(t, "append client=first events=(e)")
			changing := turnWriter{replayDuration: 800 * time.Millisecond, scope: ":k", changesID: true}
			holders := []turnWriter{changing, changing}
			const stepCount = 12_000
			heldCount := 0
			for step := range stepCount {
				advanceWriters(t, s, "holder", holders)
				advanceWriters(t, s, "other", others)
				s.runLine(t, fmt.Sprintf("append client=plain base=%d events=(e.%d:k)", s.head.Seq, step))
				for _, held := range s.sequencer.turns.queued {
					if held.token != "" && strings.HasPrefix(held.link.clientID, "holder") {
						heldCount++
					}
				}
				s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
			}
			require.Less(t, float64(heldCount)/stepCount, 0.3)
		})
	}
}

func TestShortenedPausesLetFastWritersCommitWithin30Seconds(t *testing.T) {
	for name, changesID := range map[string]bool{"known": false, "new": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore()
			s.runLine(t, "append client=first events=(e)")
			fast := slices.Repeat([]turnWriter{{replayDuration: 80 * time.Millisecond, changesID: changesID}}, 50)
			slow := slices.Repeat([]turnWriter{delayedWriter}, 10)
			// One group starts first, because a store cannot tell fast new clients from slow ones.
			const arrivalStep = 6000
			for step := range 2 * arrivalStep {
				if changesID || step >= arrivalStep {
					advanceWriters(t, s, "slow", slow)
				}
				if !changesID || step >= arrivalStep {
					advanceWriters(t, s, "fast", fast)
					s.advanceVictim(t, "plain push", nil, step)
				}
				requireFastWaitBelow30Seconds(t, s)
				s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
			}
		})
	}
}

func advanceWriters(t *testing.T, s *testStore, namePrefix string, writers []turnWriter) {
	for index := range writers {
		writers[index].name = fmt.Sprint(namePrefix, index)
		writers[index].advance(t, s)
	}
}

func TestFastWritersCommitWithin30SecondsBesideDevicesOnSlowLinks(t *testing.T) {
	t.Run("store scope", func(t *testing.T) { checkFastWritersBesideDevices(t, "", nil) })
	t.Run("turns on another key", func(t *testing.T) {
		checkFastWritersBesideDevices(t, ":k", slices.Repeat([]turnWriter{{replayDuration: 80 * time.Millisecond, scope: ":other"}}, 3))
	})
}

func checkFastWritersBesideDevices(t *testing.T, scope string, others []turnWriter) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	fast := slices.Repeat([]turnWriter{{replayDuration: 80 * time.Millisecond, scope: scope}}, 20)
	slow := slices.Repeat([]turnWriter{{replayDuration: delayedWriter.replayDuration, scope: scope}}, 5)
	const arrivalStep, roundTripStepCount = 3000, 60
	for step := range 4 * arrivalStep {
		// Two devices half a round trip apart, so that one of them is always in the queue.
		if step%(roundTripStepCount/2) == 0 {
			clientID := fmt.Sprint("device", step%roundTripStepCount)
			if c := s.sequencer.chains.byOrigin[s.getOrigin(clientID)]; c != nil && len(c.items) > 0 && len(c.offers) > 0 {
				s.runLine(t, "replay client="+clientID)
			}
			if c := s.sequencer.chains.byOrigin[s.getOrigin(clientID)]; c == nil || len(c.items) == 0 {
				s.runLine(t, fmt.Sprintf("push client=%s rtt=600 chain=%d base=0 events=(e.%[2]d%s)", clientID, step+1, scope))
			}
		}
		if advanceWriters(t, s, "fast", fast); step >= arrivalStep {
			advanceWriters(t, s, "slow", slow)
		}
		advanceWriters(t, s, "other", others)
		requireFastWaitBelow30Seconds(t, s)
		s.runLine(t, fmt.Sprint("sleep ms=", turnTestStep.Milliseconds()))
	}
}

func requireFastWaitBelow30Seconds(t *testing.T, s *testStore) {
	for _, waiting := range s.sequencer.turns.waiting {
		if strings.HasPrefix(waiting.link.clientID, "fast") {
			require.Less(t, s.now.Sub(waiting.requestTime), 30*time.Second)
			return
		}
	}
}
