package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeviceClockOmitsLag(t *testing.T) {
	var loop Loop
	t.Cleanup(func() { lagEndTime.Store(0) })
	var now time.Duration
	// measureTicks returns how far the device's clock advances.
	measureTicks := func(tickCount int, period, taskDelay time.Duration) time.Duration {
		start := loop.GetDeviceTime(processStart.Add(now))
		for range tickCount {
			now += period
			loop.clock.taskDelay.Store(int64(taskDelay))
			loop.clock.beginTick(now, false)
		}
		return loop.GetDeviceTime(processStart.Add(now)).Sub(start)
	}
	require.Equal(t, time.Second, measureTicks(100, 10*time.Millisecond, time.Millisecond))
	require.Equal(t, 3*maxClockStep, measureTicks(3, 5*time.Second, 0), "long ticks")
	require.Equal(t, processStart.Add(now-unservedTickCount*5*time.Second), loop.GetServedTime(processStart.Add(now)))
	require.Equal(t, time.Second/laggingClockDivisor, measureTicks(100, 10*time.Millisecond, time.Second), "waiting tasks")
	measureTicks(1, time.Second, 0)
	require.Equal(t, time.Second, measureTicks(100, 10*time.Millisecond, 0), "after the lag")
	measureTicks(1000, 10*time.Millisecond, 0)
	require.Equal(t, processStart.Add(now-unservedTickCount*10*time.Millisecond), loop.GetServedTime(processStart.Add(now)))
	tickStart := loop.GetDeviceTime(processStart.Add(now))
	require.Equal(t, maxClockStep, loop.GetDeviceTime(processStart.Add(now+time.Minute)).Sub(tickStart), "within a long tick")
}
