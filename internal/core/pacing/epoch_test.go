package pacing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const distantRoundTrip = 60 * time.Millisecond

// machine is a fluid model of a node that writes to each of its sockets once in an epoch.
type machine struct {
	EpochController
	coreCount, setCount        int
	roundTrip, schedulingDelay time.Duration
	// linkCapacity is in packets per second.
	linkCapacity, queuedCount float64
}

// run returns the lengths of the epochs and the delays of the link. Events cost eventCoreCount, whatever the length.
func (m *machine) run(duration time.Duration, socketCount, eventCoreCount float64) (lengths, delays []time.Duration) {
	const writeCost = 8 * time.Microsecond
	for range duration / Period {
		packetCount := socketCount * float64(Period) / float64(max(m.GetLength(), time.Millisecond))
		m.queuedCount = min(max(m.queuedCount+packetCount-m.linkCapacity*Period.Seconds(), 0), m.linkCapacity)
		delay := time.Duration(m.queuedCount / m.linkCapacity * float64(time.Second))
		fanOutTime := time.Duration(packetCount * float64(writeCost))
		liveTime := min(fanOutTime+time.Duration(eventCoreCount*float64(Period)), time.Duration(m.coreCount)*Period)
		m.Update(Load{Duration: Period, CoreCount: m.coreCount, SetCount: m.setCount, LiveTime: liveTime, FanOutTime: fanOutTime, SchedulingDelay: m.schedulingDelay, NetworkDelay: delay, DeviceRoundTrip: m.roundTrip})
		lengths, delays = append(lengths, m.GetLength()), append(delays, delay)
	}
	return lengths, delays
}

func TestLengthSettlesAtTheLatencyThatTheLoadJustifies(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount                                  int
		socketCount, eventCoreCount                float64
		roundTrip, schedulingDelay, expectedLength time.Duration
	}{
		"idle node":                    {4, 1, 0.01, distantRoundTrip, time.Second, 0},
		"near devices":                 {8, 300, 0.1, time.Millisecond, 0, maxNearLength},
		"distant devices":              {8, 1000, 0.2, distantRoundTrip, 0, BusyEpochLength},
		"scarce processors":            {2, 1000, 0.5, time.Millisecond, 0, TargetEpochLength},
		"contended processors":         {2, 500, 0.2, time.Millisecond, 5 * time.Millisecond, TargetEpochLength},
		"one large store":              {2, 100, 0.2, distantRoundTrip, 0, BusyEpochLength},
		"small stores with idle cores": {8, 10, 4.5, time.Millisecond, 1500 * time.Microsecond, BusyEpochLength},
		"small stores on shared cores": {8, 10, 2, time.Millisecond, 4 * time.Millisecond, TargetEpochLength},
		"batching cannot free a core":  {2, 10, 1.5, time.Millisecond, 0, TargetEpochLength},
	} {
		m := machine{coreCount: test.coreCount, roundTrip: test.roundTrip, schedulingDelay: test.schedulingDelay, linkCapacity: 1e9}
		m.run(2*time.Second, test.socketCount, test.eventCoreCount)
		lengths, _ := m.run(10*time.Second, test.socketCount, test.eventCoreCount)
		require.Equal(t, []time.Duration{test.expectedLength}, slices.Compact(lengths), name)
		m.run(5*time.Second, 1, 0)
		require.Zero(t, m.GetLength(), name)
	}
}

func TestSameLoadOnMoreSetsHasTheSameLength(t *testing.T) {
	for _, setCount := range []int{1, 2, 4} {
		m := machine{coreCount: 8, setCount: setCount, roundTrip: distantRoundTrip, linkCapacity: 1e9}
		m.run(5*time.Second, 1000/float64(setCount), 0.2/float64(setCount))
		require.Equal(t, BusyEpochLength, m.GetLength(), "%d sets", setCount)
	}
}

func TestLengthExceedsTheTargetOnlyPastCapacityAndRecovers(t *testing.T) {
	m := machine{coreCount: 4, roundTrip: distantRoundTrip, linkCapacity: 35_000}
	for _, socketCount := range []float64{100, 500, 1500, 3000} {
		m.run(20*time.Second, socketCount, 0.2)
		lengths, delays := m.run(10*time.Second, socketCount, 0.2)
		requiredLength := time.Duration(socketCount / m.linkCapacity * float64(time.Second))
		require.LessOrEqual(t, slices.Max(lengths), max(4*requiredLength, TargetEpochLength), "%v sockets", socketCount)
		require.Less(t, slices.Max(delays), 2*max(slices.Max(lengths), TargetEpochLength), "%v sockets", socketCount)
	}
	m.run(3*time.Second, 100, 0.2)
	require.LessOrEqual(t, m.GetLength(), BusyEpochLength)
}

func TestDelaysWithoutLiveWorkCauseNoEpochs(t *testing.T) {
	var controller EpochController
	for range 100 {
		controller.Update(Load{Duration: Period, CoreCount: 1, LiveTime: Period / 20, FlushDelay: time.Second, NetworkDelay: time.Second})
	}
	require.Zero(t, controller.GetLength())
}

func TestOneStallIsNotLoad(t *testing.T) {
	var controller EpochController
	controller.Update(Load{Duration: time.Second, CoreCount: 4, LiveTime: time.Second, FlushDelay: time.Second, NetworkDelay: time.Second})
	for range 20 {
		controller.Update(Load{Duration: Period, CoreCount: 4})
		require.LessOrEqual(t, controller.GetLength(), maxNearLength)
	}
	require.Zero(t, controller.GetLength())
}

func TestFanOutIsSlowOnlyWhileWorkKeepsWaiting(t *testing.T) {
	var controller EpochController
	run := func(duration, liveTime, flushDelay time.Duration) (slowCount int) {
		for range duration / Period {
			controller.Update(Load{Duration: Period, CoreCount: 2, LiveTime: liveTime, FanOutTime: liveTime / 2, FlushDelay: flushDelay})
			if controller.IsFanOutSlow() {
				slowCount++
			}
		}
		return slowCount
	}
	require.Zero(t, run(10*time.Second, Period, 2*time.Millisecond))
	require.Equal(t, TargetEpochLength, controller.GetLength())
	require.Zero(t, run(500*time.Millisecond, 2*Period, 30*time.Millisecond), "a garbage collection is no cause")
	require.Positive(t, run(3*time.Second, Period, 6*time.Millisecond))
	require.Equal(t, 100, run(10*time.Second, Period/2, 2*time.Millisecond), "its own saving does not end it")
	run(5*time.Second, 0, 0)
	require.False(t, controller.IsFanOutSlow())
	require.Zero(t, controller.GetLength())
}

func TestSmallStoresReturnToShortEpochsAfterABacklog(t *testing.T) {
	var controller EpochController
	for _, flushDelay := range []time.Duration{time.Second, 3 * time.Millisecond} {
		for range 50 {
			controller.Update(Load{Duration: Period, CoreCount: 8, LiveTime: 6 * Period, LoopTime: Period * 4 / 5, FlushDelay: flushDelay})
			require.False(t, controller.IsFanOutSlow(), "the node has no large feed")
		}
	}
	require.Equal(t, BusyEpochLength, controller.GetLength())
}

func TestLongEpochsEndWithShortOnes(t *testing.T) {
	now := time.Unix(1_800_000_000, 123_456_789)
	for length := 2 * MinEpochLength; length <= MaxEpochLength; length *= 2 {
		end := now.Add(GetEpochDelay(now, length))
		require.WithinRange(t, end, now.Add(1), now.Add(length))
		require.Equal(t, time.Duration(1), GetEpochDelay(end.Add(-1), length/2))
	}
}
