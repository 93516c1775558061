package rendezvous

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testLog struct {
	State
	now time.Time
}

func newTestLog() *testLog {
	l := &testLog{newState(), time.Unix(1e9, 0)}
	l.add(0, Message{Plan: &Plan{GeneratorCount: 3, StoreCount: 30, NodeIDs: []uint64{1, 2}, Warmup: 10 * time.Second, Duration: time.Minute}})
	return l
}

func (l *testLog) add(delay time.Duration, message Message) {
	l.now = l.now.Add(delay)
	l.apply(&message, l.now)
}

// addRounds adds a status of the first generators for each of roundCount intervals.
func (l *testLog) addRounds(roundCount int, phases ...Phase) {
	for range roundCount {
		for index, phase := range phases {
			l.add(StatusInterval/time.Duration(len(phases)), Message{Generator: &GeneratorStatus{Index: index, Phase: phase}})
		}
	}
}

func (l *testLog) requireRelease(t *testing.T, phase Phase, isExpected bool, lateIndexes ...int) {
	t.Helper()
	release, isDue := l.proposeRelease(phase, 5*time.Minute)
	require.Equal(t, isExpected, isDue)
	require.Equal(t, lateIndexes, release.LateIndexes)
}

func TestFirstProposalWins(t *testing.T) {
	l := newTestLog()
	startTime := l.now
	for index, value := range []string{"first", "second"} {
		l.add(0, Message{Claim: &Claim{"key", value}})
		l.add(0, Message{Release: &Release{Phase: Connected, Time: startTime.Add(time.Duration(index))}})
		l.add(0, Message{Plan: &Plan{GeneratorCount: 9}})
	}
	require.Equal(t, []any{"first", startTime, 3}, []any{l.Claims["key"], l.GetStartTime(), l.Plan.GeneratorCount})
}

func TestBarrierWaitsForASlowGeneratorUntilTheTimeoutAndOnlyOnce(t *testing.T) {
	l := newTestLog()
	l.addRounds(29, Preloaded, Finished, Preloading)
	l.requireRelease(t, Preloaded, false, 2)
	l.addRounds(2, Preloaded, Finished, Preloading)
	l.requireRelease(t, Preloaded, true, 2)
	l.add(0, Message{Release: &Release{Phase: Preloaded, LateIndexes: []int{2}}})
	l.addRounds(1, Connecting, Finished, Preloading)
	l.requireRelease(t, Connected, false, 0, 2)
	l.addRounds(1, Connected, Finished, Preloading)
	l.requireRelease(t, Connected, true, 2)
}

func TestBarrierOmitsALostGeneratorButNotAfterAnOutageOfTheStore(t *testing.T) {
	l := newTestLog()
	l.add(2*silenceTimeout, Message{Generator: &GeneratorStatus{Phase: Preloaded}})
	l.addRounds(4, Preloaded, Preloaded)
	l.requireRelease(t, Preloaded, false, 2)
	l.addRounds(2, Preloaded, Preloaded)
	l.requireRelease(t, Preloaded, true, 2)
}

func TestVerdictNeedsEveryStoreAndNoExit(t *testing.T) {
	l := newTestLog()
	requireVerdict := func(expected string) {
		t.Helper()
		verdict, hasPassed := l.GetVerdict()
		require.Equal(t, expected, verdict)
		require.Equal(t, strings.HasPrefix(expected, "PASSED"), hasPassed)
	}
	finish := func(index, storeCount int) {
		l.add(0, Message{Generator: &GeneratorStatus{Index: index, Phase: Finished, PassedStoreCount: storeCount}})
	}
	finish(0, 10)
	finish(1, 10)
	requireVerdict("UNFINISHED: 20 of 30 stores passed; unfinished generators [2]")
	finish(2, 9)
	requireVerdict("FAILED: 29 of 30 stores passed")
	finish(2, 10)
	l.addRounds(1, Checking)
	requireVerdict("PASSED: 30 of 30 stores passed")
	l.Plan.FaultCount = 2
	requireVerdict("PASSED: 30 of 30 stores passed; the load had 0 faults in place of 2")
	l.Plan.FaultCount = 0
	l.add(0, Message{Incident: &Incident{NodeIndex: 1, Action: Exit}})
	requireVerdict("FAILED: 30 of 30 stores passed; exits of node indexes [1]")
}

func TestSummaryHasTheFaultsAndTheCoresOfTheMeasuredInterval(t *testing.T) {
	l := newTestLog()
	l.add(0, Message{Release: &Release{Phase: Connected, Time: l.now}})
	l.add(0, Message{Incident: &Incident{1, Outage, l.now.Add(20 * time.Second), l.now.Add(25 * time.Second)}})
	for _, cores := range []float64{9, 1, 2, 3, 4, 5, 9} {
		l.add(StatusInterval, Message{Node: &NodeStatus{Index: 0, ConnectionCount: 5, Usage: Usage{Node: cores}}})
		l.add(0, Message{Node: &NodeStatus{Index: 1, ConnectionCount: 7, Usage: Usage{Node: 1}}})
	}
	var summary strings.Builder
	l.WriteSummary(&summary, l.now)
	for _, expected := range []string{"Node index 1: outage at 20 s for 5 s", "measured interval, the nodes used 4.0 cores", "index 1, with 7 connections", "lost generators [0 1 2]"} {
		require.Contains(t, summary.String(), expected)
	}
}
