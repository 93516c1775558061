package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientIDsWithoutAConnectionDoNotMoveTheThreshold(t *testing.T) {
	s := newTestStore()
	for index := range 3 {
		s.runLine(t, fmt.Sprintf("push client=device%d rtt=600 events=(e:none)", index))
	}
	requireThreshold := func() {
		s.runLine(t, "sleep ms=100")
		s.sequencer.links.updateThresholds(s.now)
		require.Equal(t, 810*time.Millisecond, s.sequencer.links.thresholds.usual)
	}
	for index := range 20 {
		s.runLine(t, fmt.Sprintf("push client=gone%d rtt=7000 events=(e:none)", index))
		s.runLine(t, fmt.Sprintf("disconnect client=gone%d", index))
	}
	requireThreshold()
	for index := range 50 {
		s.runLine(t, fmt.Sprintf("append client=http%d events=(e:none)", index))
	}
	requireThreshold()
}

func TestSilentDeviceGetsBoundedShareUnderNewClientIDs(t *testing.T) {
	const stepCount, stepsPerID = 3000, 20
	s := newTestStore()
	s.runLine(t, "add-fast-links")
	s.runLine(t, "append client=first events=(e)")
	blockedCount := 0
	for step := range stepCount {
		if id := step / stepsPerID; step%stepsPerID == 0 {
			s.runLine(t, fmt.Sprintf("disconnect client=faulty%d", id-1))
			s.runLine(t, fmt.Sprintf("push client=faulty%d events=(e)", id))
		}
		s.advanceVictim(t, "device", nil, step)
		for _, queued := range s.sequencer.queue.items {
			if queued.chain.link.clientID != "device" {
				blockedCount++
				break
			}
		}
		s.runLine(t, "sleep ms=10")
	}
	require.Less(t, blockedCount, stepCount/4)
}

// Most links are outside the window, and keep their fast measurements.
func TestLateAnswersOfAllQueuedDevicesEvictNone(t *testing.T) {
	const deviceCount = 40
	s := newTestStore()
	for index := range 2 * deviceCount {
		s.runLine(t, fmt.Sprintf("push client=idle%d rtt=20 events=(e:none)", index))
	}
	for index := range deviceCount {
		s.runLine(t, fmt.Sprintf("push client=d%d rtt=20 events=(e)", index))
	}
	s.runLine(t, "sleep ms=100")
	for index := range deviceCount {
		s.runLine(t, "sleep ms=15")
		s.runLine(t, fmt.Sprintf("replay client=d%d", index))
	}
	require.Zero(t, s.config.Counters.EvictionCount)
	require.Empty(t, s.sequencer.chains.unproposed)
}

func TestDevicesThatStallTogetherGetALongerTimeout(t *testing.T) {
	for stalledCount, expectedDelay := range map[int]time.Duration{minSharedStallCount - 1: 325 * time.Millisecond, minSharedStallCount: 200*time.Millisecond + sharedStallTimeout} {
		s := newTestStore()
		for index := range 40 {
			s.runLine(t, fmt.Sprintf("push client=idle%d rtt=20 events=(e:none)", index))
		}
		for index := range stalledCount {
			s.runLine(t, fmt.Sprintf("push client=stalled%d rtt=20 events=(e)", index))
		}
		s.runLine(t, "push client=prompt rtt=20 events=(e)")
		s.runLine(t, "replay client=prompt")
		startTime := s.now
		for s.config.Counters.EvictionCount == 0 {
			s.now = s.sequencer.Deadline()
			s.runLine(t, "confirm")
		}
		require.WithinDuration(t, startTime.Add(expectedDelay), s.now, thresholdLifetime)
	}
}
