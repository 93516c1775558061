package pacing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const distantRoundTrip = 60 * time.Millisecond

// machine is a fluid model of a link that carries capacity packets per second.
type machine struct {
	*Controller
	capacity, queuedCount float64
}

// run writes to socketCount sockets in each interval, and returns the intervals and the queue's delays.
func (m *machine) run(duration time.Duration, socketCount float64) (intervals, delays []time.Duration) {
	for range duration / Period {
		packetCount := socketCount * float64(Period) / float64(max(m.GetInterval(), time.Millisecond))
		m.queuedCount = min(max(m.queuedCount+packetCount-m.capacity*Period.Seconds(), 0), m.capacity)
		delay := time.Duration(m.queuedCount / m.capacity * float64(time.Second))
		m.Update(Load{Duration: Period, PacketCount: int(packetCount), NetworkDelay: delay, DeviceRoundTrip: distantRoundTrip})
		intervals, delays = append(intervals, m.GetInterval()), append(delays, delay)
	}
	return intervals, delays
}

func TestIntervalRisesSmoothlyPastCapacityAndRecovers(t *testing.T) {
	m := machine{Controller: NewController(4), capacity: 35_000}
	var previous time.Duration
	for _, socketCount := range []float64{10, 100, 1000, 1500, 3000, 6000} {
		m.run(20*time.Second, socketCount)
		intervals, delays := m.run(10*time.Second, socketCount)
		requiredInterval := time.Duration(socketCount / m.capacity * float64(time.Second))
		require.Greater(t, slices.Min(intervals), previous, "%v sockets", socketCount)
		require.LessOrEqual(t, slices.Max(intervals), max(requiredInterval*3/2, distantRoundTrip/2), "%v sockets", socketCount)
		require.Less(t, slices.Max(delays), slices.Max(intervals)/2, "%v sockets", socketCount)
		previous = slices.Min(intervals)
	}
	m.run(3*time.Second, 100)
	require.Less(t, m.GetInterval(), 12*time.Millisecond)
}

func TestIntervalStaysShortWhereBatchingCannotHelp(t *testing.T) {
	for name, load := range map[string]Load{
		"near devices":          {PacketCount: 3000, DeviceRoundTrip: time.Millisecond},
		"few events":            {PacketCount: 20, DeviceRoundTrip: distantRoundTrip},
		"busy neighbor process": {PacketCount: 10, SchedulingDelay: 50 * time.Millisecond, NetworkDelay: 100 * time.Millisecond},
	} {
		controller := NewController(4)
		load.Duration = Period
		for range 100 {
			controller.Update(load)
		}
		require.LessOrEqual(t, controller.GetInterval(), 2*time.Millisecond, name)
		require.Zero(t, GetIterationInterval(controller.GetInterval()), name)
	}
}

func TestOneStallIsNotLoad(t *testing.T) {
	controller := NewController(4)
	controller.Update(Load{Duration: time.Second, PacketCount: 30_000, SchedulingDelay: time.Second, NetworkDelay: time.Second})
	require.Less(t, controller.GetInterval(), 5*time.Millisecond)
}

func TestBusyLoopRaisesTheIntervalOfNearDevices(t *testing.T) {
	controller := NewController(4)
	for range 30 {
		controller.Update(Load{Duration: Period, PacketCount: 4000, LoopDelay: 700 * time.Microsecond, DeviceRoundTrip: time.Millisecond})
	}
	require.InDelta(t, 30*time.Millisecond, controller.GetInterval(), float64(5*time.Millisecond))
}
