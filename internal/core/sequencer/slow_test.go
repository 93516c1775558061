package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The faulty device answers every probe at once, and no offer that others wait for.
func TestFaultyDeviceGetsBoundedShare(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "add-fast-links")
	for _, name := range []string{"first", "faulty", "a", "b"} {
		s.runLine(t, fmt.Sprintf("push client=%s events=(%[1]s)", name))
	}
	const stepCount = 30_000
	faulty, blockedCount := s.sequencer.chains.byOrigin[s.getOrigin("faulty")], 0
	for step := range stepCount {
		s.runLine(t, "sleep ms=20")
		name := []string{"a", "b"}[step%2]
		fast := s.sequencer.chains.byOrigin[s.getOrigin(name)]
		if len(fast.offers) > 0 {
			s.runLine(t, fmt.Sprintf("replay client=%s", name))
		}
		if len(fast.items) == 0 {
			s.runLine(t, fmt.Sprintf("push client=%s events=(e%d) index=%d", name, step, fast.getNextIndex()))
		}
		if faulty.queuedCount > 0 {
			blockedCount++
		} else if len(faulty.offers) > 0 {
			s.runLine(t, "replay client=faulty")
		}
	}
	require.Greater(t, faulty.link.missCount, 10, "the device must keep getting positions")
	require.Less(t, blockedCount, stepCount/4)
}

func TestRepeatedlyEvictedLinkKeepsTimeToAnswerAfterCommonDelay(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "push client=a events=(a1)")
	s.runLine(t, "push client=a chain=2 events=(a2)")
	otherNames := []string{"b", "c", "d"}
	for _, name := range otherNames {
		s.runLine(t, fmt.Sprintf("push client=%s events=(%[1]s)", name))
	}
	slowLink := s.sequencer.links.byClient.getLink(s.now, "slow")
	slowLink.missCount, slowLink.missTime = toleratedMissCount+1, s.now
	s.runLine(t, "sleep ms=4000")
	s.runLine(t, "push client=slow rtt=1400 events=(s1)")
	slow := s.sequencer.chains.byOrigin[s.getOrigin("slow")]
	require.Equal(t, 1, slow.queuedCount, "the common delay admits it")

	s.runLine(t, "replay client=a")
	for _, name := range otherNames {
		s.runLine(t, "replay client="+name)
	}
	s.runLine(t, "add-fast-links")
	s.runLine(t, "push client=a chain=3 events=(a3)")
	s.runLine(t, "replay client=a")
	for range 14 {
		s.runLine(t, "sleep ms=100")
	}
	s.runLine(t, "replay client=slow")
	require.Empty(t, slow.items)
}

func TestTimeoutsBelowTheKnownRoundTripDoNotRestartTheWait(t *testing.T) {
	const roundTrip, threshold = 1500 * time.Millisecond, 100 * time.Millisecond
	for timeout, isAdmitted := range map[time.Duration]bool{roundTrip / 6: true, 2 * roundTrip: false} {
		config, pushTime := DefaultConfig(), time.Unix(1000, 0)
		slow := &chain{link: &link{roundTrip: roundTrip}, items: []*item{{pushTime: pushTime}}}
		for range toleratedMissCount + 1 {
			slow.link.recordMiss(pushTime.Add(5*time.Second), timeout)
		}
		limit := slow.getDelayLimit(pushTime.Add(maxWaitFactor*roundTrip), threshold, &config)
		require.Equal(t, isAdmitted, limit >= roundTrip, "timeout %v gives the limit %v", timeout, limit)
	}
}

func TestOutlierWaitsEightTimesItsDelay(t *testing.T) {
	const outlier, threshold = 700 * time.Millisecond, 150 * time.Millisecond
	config, pushTime := DefaultConfig(), time.Unix(1000, 0)
	slow := &chain{link: &link{roundTrip: 400 * time.Millisecond}, items: []*item{{pushTime: pushTime}}}
	require.Less(t, slow.getDelayLimit(pushTime.Add(7*outlier), threshold, &config), outlier)
	require.GreaterOrEqual(t, slow.getDelayLimit(pushTime.Add(8*outlier), threshold, &config), outlier)
}

func TestAveragesFollowSteadyCommonDelay(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "push client=first events=(first)")
	for step := range 200 {
		s.runLine(t, fmt.Sprintf("push client=a rtt=20 index=%d events=(e%[1]d)", step))
		s.runLine(t, "sleep ms=150")
		s.runLine(t, "replay client=a")
	}
	require.InDelta(t, 150*time.Millisecond, s.sequencer.links.byClient["a"].roundTrip, float64(5*time.Millisecond))
}

func TestManyWaitingEventsShortenTheWait(t *testing.T) {
	const roundTrip, threshold = 300 * time.Millisecond, 150 * time.Millisecond
	config, now := DefaultConfig(), time.Unix(1000, 0)
	for eventCount, isAdmitted := range map[int]bool{10: false, 100: true} {
		slow := &chain{link: &link{roundTrip: roundTrip}, items: slices.Repeat([]*item{{pushTime: now}}, eventCount)}
		require.Equal(t, isAdmitted, slow.getDelayLimit(now, threshold, &config) >= roundTrip, "%d events", eventCount)
	}
}

func TestAnyDelayIsAdmittedAfterTheLongestWait(t *testing.T) {
	config, start := DefaultConfig(), time.Unix(1000, 0)
	// The link's average is low, so only the longest wait admits a delay of MaxTimeout.
	c := &chain{link: &link{roundTrip: 50 * time.Millisecond}, items: []*item{{pushTime: start}}}
	require.Less(t, c.getDelayLimit(start.Add(31*time.Second), config.SlowRoundTrip, &config), config.MaxTimeout)
	require.Equal(t, config.MaxTimeout, c.getDelayLimit(start.Add(32*time.Second), config.SlowRoundTrip, &config))
}
