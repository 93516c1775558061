package link

import (
	"sync/atomic"
	"time"
)

const (
	// maxClockStep is the most that a device's clock advances in one tick. An exchange with a node
	// takes four ticks, which must not exhaust the shortest margin of package failover.
	maxClockStep = 50 * time.Millisecond
	// laggingClockDivisor slows that clock while tasks that have left the loop wait for over minLag.
	laggingClockDivisor = 8
	// minLag is the delay of a loop's work from which the process counts as lagging, for as long again.
	minLag = 150 * time.Millisecond
	// unservedTickCount covers the four ticks of an exchange, and the queues of a machine that lacks processors.
	unservedTickCount = 6
)

// lagEndTime is relative to processStart.
var lagEndTime atomic.Int64

// waitingTaskCount is the number of tasks that have left the loops and wait for a thread.
var waitingTaskCount atomic.Int64

// IsLagging reports whether a loop of this process has recently lacked processor time.
func IsLagging() bool { return time.Since(processStart) < time.Duration(lagEndTime.Load()) }

// lagClock omits the time in which a loop could not serve its devices. They would take that for the silence
// of their nodes, and their handshakes with other nodes would keep the generator from ever catching up.
type lagClock struct {
	// tickTime is the start of the latest tick, relative to processStart.
	tickTime, omittedTime atomic.Int64
	// taskDelay is the longest wait of a task that has started on another thread since then.
	taskDelay atomic.Int64
	// recentLag is the longest recent tick or taskDelay. It falls at half the speed of the time.
	recentLag atomic.Int64
	// slowEndTime is until when the latest long taskDelay slows the clock. Only the loop uses it.
	slowEndTime time.Duration
}

// beginTick takes isFirst after a time without work, which is no lag.
func (c *lagClock) beginTick(now time.Duration, isFirst bool) {
	period, taskDelay := now-time.Duration(c.tickTime.Load()), time.Duration(c.taskDelay.Swap(0))
	step := min(period, maxClockStep)
	if taskDelay > minLag {
		c.slowEndTime = now + min(taskDelay, time.Second)
	}
	if now < c.slowEndTime {
		step /= laggingClockDivisor
	}
	if lag := max(period, taskDelay); lag > minLag && !isFirst {
		lagEndTime.Store(int64(now + min(lag, time.Second)))
	}
	if !isFirst {
		c.recentLag.Store(int64(max(period, taskDelay, time.Duration(c.recentLag.Load())-period/2)))
	}
	c.omittedTime.Add(int64(period - step))
	c.tickTime.Store(int64(now))
}

// GetDeviceTime converts the present time for the timeouts of a device. A concurrent tick can make it step back briefly.
func (l *Loop) GetDeviceTime(now time.Time) time.Time {
	elapsed := min(now.Sub(processStart), time.Duration(l.clock.tickTime.Load())+maxClockStep)
	return processStart.Add(elapsed - time.Duration(l.clock.omittedTime.Load()))
}

// GetServedTime returns a real time whose input the devices have handled by now. Unlike
// GetDeviceTime, it stays within a few ticks of now however long the lag lasts.
func (l *Loop) GetServedTime(now time.Time) time.Time {
	lag := max(time.Duration(l.clock.recentLag.Load()), now.Sub(processStart)-time.Duration(l.clock.tickTime.Load()))
	return now.Add(-unservedTickCount * lag)
}

// Go runs task on another thread, and counts its wait as the loop's lag.
func (l *Loop) Go(task func()) {
	startTime := time.Since(processStart)
	waitingTaskCount.Add(1)
	go func() {
		waitingTaskCount.Add(-1)
		if delay := int64(time.Since(processStart) - startTime); delay > l.clock.taskDelay.Load() {
			l.clock.taskDelay.Store(delay)
		}
		task()
	}()
}
