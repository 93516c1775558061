package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const backlogStep = 20 * time.Millisecond

// backlogTest has a window of two events, which two fast writers keep full, and one waiting event of a slow link.
type backlogTest struct {
	*testStore
	t         *testing.T
	slow      *chain
	startTime time.Time
	stepCount int
	// fastCommitTime is when the last event of a fast writer committed, and longestPause the longest time between two.
	fastCommitTime time.Time
	longestPause   time.Duration
}

func newBacklogTest(t *testing.T, eventAge time.Duration) *backlogTest {
	s := newTestStore()
	s.runLine(t, "configure window-size=1")
	s.runLine(t, "add-fast-links")
	for _, name := range []string{"first", "a", "b"} {
		s.runLine(t, fmt.Sprintf("push client=%s events=(%[1]s)", name))
	}
	s.sequencer.config.WindowSize, s.sequencer.config.ChainWindowSize = 2*s.sequencer.queue.size, 1
	s.runLine(t, "push client=slow rtt=160 events=(slow)")
	for _, pushed := range s.sequencer.chains.unproposed {
		pushed.pushTime = s.now.Add(-eventAge)
	}
	return &backlogTest{testStore: s, t: t, slow: s.sequencer.chains.byOrigin[s.getOrigin("slow")], startTime: s.now, fastCommitTime: s.now}
}

func (b *backlogTest) getElapsedTime() time.Duration { return b.now.Sub(b.startTime) }

// advanceStep lets one fast writer push, if hasLoad, and answer. The slow link answers an offer after slowDelay.
func (b *backlogTest) advanceStep(hasLoad bool, slowDelay time.Duration) {
	b.stepCount++
	b.runLine(b.t, fmt.Sprint("sleep ms=", backlogStep.Milliseconds()))
	name := []string{"b", "a"}[b.stepCount%2]
	fast := b.sequencer.chains.byOrigin[b.getOrigin(name)]
	for len(fast.items) < 4 && hasLoad {
		b.runLine(b.t, fmt.Sprintf("push client=%s events=(e%d) index=%[2]d", name, fast.getNextIndex()))
	}
	if firstIndex := fast.firstIndex; len(fast.offers) > 0 {
		if b.runLine(b.t, "replay client="+name); fast.firstIndex > firstIndex {
			b.longestPause, b.fastCommitTime = max(b.longestPause, b.now.Sub(b.fastCommitTime)), b.now
		}
	}
	if len(b.slow.offers) > 0 && b.slow.getUnansweredTime(b.now) >= slowDelay {
		b.runLine(b.t, "replay client=slow")
	}
}

func TestSlowLinkWaitsForBacklogWithinBound(t *testing.T) {
	for _, test := range []struct{ backlogDuration, eventAge, expectedWait time.Duration }{
		{time.Second, 0, time.Second},
		{time.Hour, 0, minDeferral},
		{time.Hour, 10 * time.Second, minDeferral},
	} {
		b := newBacklogTest(t, test.eventAge)
		// An old event would enter before the first backlog is recorded.
		for ; b.slow.queuedCount == 0 && b.getElapsedTime() < time.Minute; b.advanceStep(b.getElapsedTime() < test.backlogDuration, 160*time.Millisecond) {
			b.slow.items[0].pushTime = b.startTime.Add(-min(test.eventAge, time.Duration(b.stepCount)*time.Second))
		}
		expected := b.startTime.Add(test.expectedWait)
		require.WithinRange(t, b.now, expected, expected.Add(500*time.Millisecond), "%+v", test)
	}
}

func TestLinkThatLagsAtTheFullRateCommitsInTheSlowPhase(t *testing.T) {
	b := newBacklogTest(t, 0)
	// Each fast commit takes the link 1.5 steps.
	for lag := time.Duration(0); len(b.slow.items) > 0; {
		b.advanceStep(true, 160*time.Millisecond+lag)
		if lag = max(lag-backlogStep, 0); b.fastCommitTime.Equal(b.now) {
			lag += backlogStep * 3 / 2
		}
		require.Less(t, b.getElapsedTime(), maxFastPhase+maxSlowPhase)
	}
	require.Zero(t, b.config.Counters.EvictionCount)
	for range 4 {
		b.advanceStep(true, 0)
	}
	require.Equal(t, b.now, b.fastCommitTime, "the phase must end with the commit")
	require.Greater(t, b.longestPause, 160*time.Millisecond)
}

func TestSilentDeviceCausesNoSlowPhase(t *testing.T) {
	b := newBacklogTest(t, 0)
	for b.getElapsedTime() < 2*maxDeferral {
		b.advanceStep(true, time.Hour)
	}
	require.LessOrEqual(t, b.longestPause, 2*backlogStep)
}

func TestDistantLinkCommitsAndPausesTheBacklogWithinBound(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		b := newBacklogTest(t, 0)
		for len(b.slow.items) > 0 || b.fastCommitTime.Before(b.now) {
			b.advanceStep(true, roundTrip)
			require.Less(t, b.getElapsedTime(), maxDeferral+(maxWaitFactor+2)*roundTrip, "round trip %v", roundTrip)
		}
		require.LessOrEqual(t, b.longestPause, maxSlowPhase+roundTrip, "round trip %v", roundTrip)
	}
}

func TestLiveEventWaitsForFewWindowsBehindManyBacklogs(t *testing.T) {
	const deviceCount, windowEventCount = 140, 40
	s := newTestStore()
	s.config.WindowSize = windowEventCount * len(parseEvent("d100", "e.100"))
	s.startTerm(1)
	s.runLine(t, "append client=first events=(e)")
	events := "e.100"
	for counter := 101; counter < 100+windowEventCount; counter++ {
		events += fmt.Sprint(",e.", counter)
	}
	for index := range deviceCount {
		s.runLine(t, fmt.Sprintf("push client=d%d events=(%s)", 100+index, events))
	}
	s.runLine(t, "push client=live events=(e)")
	for live := s.sequencer.chains.byOrigin[s.getOrigin("live")]; live.queuedCount == 0 && len(live.items) > 0; {
		require.Less(t, s.head.Seq, uint64((windowsPerPhase+5)*windowEventCount))
		s.runRound(t, time.Millisecond)
	}
}

func TestDeviceThatReadsBlocksGetsAPause(t *testing.T) {
	b := newBacklogTest(t, 0)
	for b.slow.isLagging = true; !b.sequencer.scheduler.phase.isExclusive; b.advanceStep(true, time.Hour) {
		require.Less(t, b.getElapsedTime(), maxFastPhase)
	}
	for len(b.slow.items) > 0 {
		b.advanceStep(true, 0)
		require.Less(t, b.getElapsedTime(), maxFastPhase+maxSlowPhase)
	}
}

func TestEvictionDemotesNoChainOfTheSlowPhase(t *testing.T) {
	for _, isInSlowPhase := range []bool{false, true} {
		s := newTestStore()
		s.runLine(t, "add-fast-links")
		s.runLine(t, "push client=first events=(first)")
		s.runLine(t, "push client=silent events=(silent)")
		s.runLine(t, "push client=slow rtt=160 events=(slow) wait-ms=5000")
		s.runLine(t, "push client=fast events=(fast)")
		s.runLine(t, "sleep ms=160")
		s.runLine(t, "replay client=slow")
		if isInSlowPhase {
			s.sequencer.chains.byOrigin[s.getOrigin("slow")].slowEndIndex = 1
		}
		s.runLine(t, "sleep ms=200")
		require.EqualValues(t, 1, s.config.Counters.EvictionCount)
		require.Equal(t, isInSlowPhase, s.sequencer.chains.byOrigin[s.getOrigin("slow")].items[0].demotionCount == 0)
	}
}

// newSlowPhaseTest begins a slow phase for slowCount chains of eventCount events, in a window of 8 events. The first has been deferred for firstDeferral.
func newSlowPhaseTest(t *testing.T, slowCount, eventCount int, firstDeferral time.Duration) (s *testStore, chains []*chain) {
	s = newTestStore()
	s.config.WindowSize = 8 * len(parseEvent("slow0", "e.100"))
	s.startTerm(1)
	s.runLine(t, "add-fast-links")
	s.runLine(t, "push client=first events=(first)")
	s.runLine(t, "push client=fast events=(fast)")
	events := "e.100"
	for counter := 101; counter < 100+eventCount; counter++ {
		events += fmt.Sprint(",e.", counter)
	}
	for index := range slowCount {
		name := fmt.Sprint("slow", index)
		s.runLine(t, fmt.Sprintf("push client=%s rtt=1000 events=(%s)", name, events))
		chains = append(chains, s.sequencer.chains.byOrigin[s.getOrigin(name)])
	}
	chains[0].deferralTime = s.now.Add(-firstDeferral)
	s.sequencer.scheduler.beginSlowPhase(s.now)
	require.Len(t, s.sequencer.scheduler.phase.slowChains, slowCount)
	return s, chains
}

func TestChainsOfASlowPhaseEnterWithEqualShares(t *testing.T) {
	const slowCount = 8
	s, chains := newSlowPhaseTest(t, slowCount, 20, 0)
	s.sequencer.scheduler.enqueueEntry(s.now, chains[0])
	require.Equal(t, windowsPerSlowPhase*8/slowCount, chains[0].queuedCount)
}

func TestStragglerLimitsEachChainOfItsPhaseToOneEntry(t *testing.T) {
	for _, hasStraggler := range []bool{false, true} {
		s, chains := newSlowPhaseTest(t, 8, 20, map[bool]time.Duration{true: stragglerDeferral}[hasStraggler])
		s.sequencer.scheduler.enqueueEntry(s.now, chains[1])
		s.runLine(t, "replay client=fast")
		s.runLine(t, "replay client=slow1")
		require.Positive(t, chains[1].firstIndex)
		require.Equal(t, !hasStraggler, s.sequencer.scheduler.phase.admitsChain(chains[1]))
	}
}

func TestLongDeferredChainKeepsItsPositionAfterTheSlowPhase(t *testing.T) {
	s, chains := newSlowPhaseTest(t, 2, 1, maxSlowPhase)
	for _, c := range chains {
		s.sequencer.scheduler.enqueueEntry(s.now, c)
		c.slowEndIndex = 0
	}
	fastPhase := backlogPhase{backlogTime: s.now}
	require.True(t, fastPhase.keepsPosition(s.now, chains[0], time.Second))
	require.False(t, fastPhase.keepsPosition(s.now, chains[1], time.Second))
	require.False(t, new(backlogPhase).keepsPosition(s.now, chains[0], time.Second), "without a backlog, fast links pass it")
}

func TestOnlyFastLinksInALongBacklogGetADeferral(t *testing.T) {
	s := newTestStore()
	s.config.WindowSize = 2 * len(parseEvent("d0", "e.1"))
	s.startTerm(1)
	s.runLine(t, "add-fast-links")
	s.runLine(t, "push client=first events=(first)")
	for index := range 2*minThrottledWindowCount - 1 {
		require.NotContains(t, s.runLine(t, fmt.Sprintf("push client=d%d events=(e.1)", index)), "deferral")
	}
	require.Contains(t, s.runLine(t, "push client=d9 events=(e.1)"), "d9: deferral overloaded")
	require.NotContains(t, s.runLine(t, "push client=slow rtt=1000 events=(e.1)"), "deferral")
}

func TestSharedSlowPhaseBecomesExclusiveAtAHighRate(t *testing.T) {
	for _, windowCount := range []float64{0, 2 * float64(ratePeriod/pauseTimePerWindow)} {
		s, _ := newSlowPhaseTest(t, 2, 8, 0)
		require.False(t, s.sequencer.scheduler.phase.isExclusive)
		s.sequencer.queue.extension.recentSize = windowCount * float64(s.config.WindowSize)
		s.runLine(t, "push client=other events=(e.100,e.101,e.102,e.103,e.104,e.105,e.106,e.107)")
		s.runLine(t, "sleep ms=1")
		require.Equal(t, windowCount > 0, s.sequencer.scheduler.phase.isExclusive)
	}
}

func TestChainsOfALongBacklogEnterInProportionToTheirSizes(t *testing.T) {
	s := newTestStore()
	s.config.WindowSize = 2 * len(parseEvent("d0", "e.100"))
	s.startTerm(1)
	s.runLine(t, "append client=first events=(e)")
	var entrySizes []int
	for index, eventCount := range []int{10, 40} {
		events := "e.100"
		for counter := 101; counter < 100+eventCount; counter++ {
			events += fmt.Sprint(",e.", counter)
		}
		s.runLine(t, fmt.Sprintf("push client=d%d events=(%s)", index, events))
	}
	for _, name := range []string{"d0", "d1"} {
		entrySizes = append(entrySizes, s.sequencer.scheduler.getEntrySize(s.sequencer.chains.byOrigin[s.getOrigin(name)]))
	}
	require.InDelta(t, 4*entrySizes[0], entrySizes[1], 4)
	require.InDelta(t, windowsPerPhase*s.config.WindowSize, entrySizes[0]+entrySizes[1], 2)
}
