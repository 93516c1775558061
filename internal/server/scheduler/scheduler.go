// Package scheduler measures a node's load, and applies what package pacing derives from
// it: it publishes the length of the epochs.
// A Scheduler is safe for concurrent use.
package scheduler

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/pacing"
)

const (
	// maxTypicalRoundTrip caps the samples of the mean, which a few stalled links would dominate.
	maxTypicalRoundTrip    = 200 * time.Millisecond
	averagedRoundTripCount = 32
	// minStallDuration is the gap between two ticks from which the process counts as having been paused.
	minStallDuration = time.Second
	// These keep a stall, or a read that waits for admission, from being taken for load.
	maxTypicalIteration = 50 * time.Millisecond
	maxTypicalFlush     = 20 * time.Millisecond
	maxTypicalRead      = 100 * time.Microsecond
)

// Peers is the transport between nodes. Its methods must not block.
type Peers interface {
	// GetQueueDelay returns pacing.Load.NetworkDelay.
	GetQueueDelay() time.Duration
}

// State describes a Scheduler for operators.
type State struct {
	// Load is that of the latest period.
	Load        pacing.Load
	EpochLength time.Duration
}

// Scheduler is the scheduler of one node.
type Scheduler struct {
	setCount     atomic.Int64
	isFanOutSlow atomic.Bool
	// These are in nanoseconds.
	deviceRoundTrip, epochLength atomic.Int64
	// These are sums over the current period. loopDelayIntegral is in square microseconds.
	liveTime, loopTime, fanOutTime, flushDelay, flushCount, loopDelayIntegral atomic.Int64
	// tickTime and resumeTime, the end of the latest stall, are in nanoseconds after startTime.
	tickTime, resumeTime atomic.Int64
	startTime            time.Time
	closed               chan struct{}
	closeOnce            sync.Once

	mutex     sync.Mutex
	peers     Peers
	epochs    pacing.EpochController
	load      pacing.Load
	observers []func(pacing.Load)
	// measureTime is that of the latest MeasureLoad.
	measureTime time.Time
}

// New returns a running Scheduler. Close must follow.
func New() *Scheduler {
	s := &Scheduler{startTime: time.Now(), closed: make(chan struct{})}
	go s.run()
	return s
}

// Close ends the measurements.
func (s *Scheduler) Close() { s.closeOnce.Do(func() { close(s.closed) }) }

// SetPeers adds the network to the measurements. Without it, only processors count.
func (s *Scheduler) SetPeers(peers Peers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers = peers
}

// SetReplicaSetCount sets pacing.Load.SetCount.
func (s *Scheduler) SetReplicaSetCount(setCount int) { s.setCount.Store(int64(setCount)) }

// Observe makes the Scheduler call observe with the load of each period. observe must not block.
func (s *Scheduler) Observe(observe func(pacing.Load)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observers = append(s.observers, observe)
}

// RecordRead takes the duration of handling a device's messages.
func (s *Scheduler) RecordRead(duration time.Duration) {
	s.liveTime.Add(int64(min(duration, maxTypicalRead)))
}

// RecordFlush takes the time for which a feed has waited for its flush, and the duration of that.
func (s *Scheduler) RecordFlush(delay, duration time.Duration) {
	s.liveTime.Add(int64(min(duration, maxTypicalFlush)))
	s.flushDelay.Add(int64(delay))
	s.flushCount.Add(1)
}

// RecordFanOut follows RecordFlush for a large feed.
func (s *Scheduler) RecordFanOut(duration time.Duration) {
	s.fanOutTime.Add(int64(min(duration, maxTypicalFlush)))
}

// RecordRoundTrip takes that of a device. It may lose a concurrent sample, which a mean tolerates.
func (s *Scheduler) RecordRoundTrip(roundTrip time.Duration) {
	mean := s.deviceRoundTrip.Load()
	s.deviceRoundTrip.Store(mean + (int64(min(roundTrip, maxTypicalRoundTrip))-mean)/averagedRoundTripCount)
}

// RecordIteration takes the duration of an iteration of the node's loop.
func (s *Scheduler) RecordIteration(duration time.Duration) {
	duration = min(duration, maxTypicalIteration)
	s.loopTime.Add(int64(duration))
	s.loopDelayIntegral.Add(duration.Microseconds() * duration.Microseconds() / 2)
}

// RecordParallelWork takes the time by which the tasks of an iteration have exceeded their share of its duration.
func (s *Scheduler) RecordParallelWork(duration time.Duration) {
	s.liveTime.Add(int64(min(duration, maxTypicalIteration)))
}

// GetEpochLength returns the time for which live input is collected, or 0.
func (s *Scheduler) GetEpochLength() time.Duration { return time.Duration(s.epochLength.Load()) }

// IsFanOutSlow returns pacing.EpochController.IsFanOutSlow.
func (s *Scheduler) IsFanOutSlow() bool { return s.isFanOutSlow.Load() }

// MeasureUptime returns how long before now the latest stall of the process ended, or the longest duration if it had none.
func (s *Scheduler) MeasureUptime(now time.Time) time.Duration {
	elapsed, tickTime, resumeTime := now.Sub(s.startTime), s.tickTime.Load(), s.resumeTime.Load()
	switch {
	case elapsed-time.Duration(tickTime) >= minStallDuration:
		return 0
	case resumeTime == 0:
		return math.MaxInt64
	}
	return elapsed - time.Duration(resumeTime)
}

func (s *Scheduler) recordTickTime(now time.Time) {
	elapsed := int64(now.Sub(s.startTime))
	if elapsed-s.tickTime.Load() >= int64(minStallDuration) {
		s.resumeTime.Store(elapsed)
	}
	s.tickTime.Store(elapsed)
}

// GetState returns the current values.
func (s *Scheduler) GetState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return State{s.load, s.GetEpochLength()}
}

// MeasureLoad returns the latest period. Those of the next second include the network's delay, also on a node without epochs.
func (s *Scheduler) MeasureLoad() pacing.Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.measureTime = time.Now()
	return s.load
}

// run measures how late it wakes up, which is the delay that live work
// currently has in the run queues of the kernel and of the Go scheduler.
func (s *Scheduler) run() {
	timer := time.NewTimer(pacing.Period)
	for startTime, startCPUTime := time.Now(), getCPUTime(); ; {
		waitStartTime := time.Now()
		timer.Reset(pacing.Period)
		select {
		case <-s.closed:
			return
		case <-timer.C:
		}
		runtime.Gosched() // An expired timer bypasses the run queue; this does not.
		now, cpuTime := time.Now(), getCPUTime()
		s.recordTickTime(now)
		s.finishPeriod(now.Sub(startTime), cpuTime-startCPUTime, now.Sub(waitStartTime)-pacing.Period)
		s.notifyObservers()
		restoreTimerSlack() // SlowRuntimeMonitor misses threads that were idle or start later.
		startTime, startCPUTime = now, cpuTime
	}
}

func (s *Scheduler) notifyObservers() {
	s.mutex.Lock()
	load, observers := s.load, s.observers
	s.mutex.Unlock()
	for _, observe := range observers {
		observe(load)
	}
}

func (s *Scheduler) finishPeriod(duration, cpuTime, schedulingDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var networkDelay time.Duration
	// Measuring the delay costs pings.
	if s.peers != nil && (s.GetEpochLength() > 0 || time.Since(s.measureTime) < time.Second) {
		networkDelay = s.peers.GetQueueDelay()
	}
	loopTime := time.Duration(s.loopTime.Swap(0))
	s.load = pacing.Load{
		Duration: duration, CoreCount: runtime.GOMAXPROCS(0), SetCount: int(s.setCount.Load()), CPUTime: cpuTime,
		LiveTime: time.Duration(s.liveTime.Swap(0)) + loopTime, LoopTime: loopTime, FanOutTime: time.Duration(s.fanOutTime.Swap(0)),
		SchedulingDelay: schedulingDelay,
		LoopDelay:       time.Duration(s.loopDelayIntegral.Swap(0)/duration.Microseconds()) * time.Microsecond,
		FlushDelay:      time.Duration(s.flushDelay.Swap(0) / max(s.flushCount.Swap(0), 1)),
		NetworkDelay:    networkDelay, DeviceRoundTrip: time.Duration(s.deviceRoundTrip.Load()),
	}
	s.epochs.Update(s.load)
	s.epochLength.Store(int64(s.epochs.GetLength()))
	s.isFanOutSlow.Store(s.epochs.IsFanOutSlow())
}
