package peer

import (
	"sync"
	"time"
)

const (
	// probeInterval is the time between two additional pings, over all peers.
	probeInterval = 20 * time.Millisecond
	// probeDuration is how long a request or a sample stays valid.
	probeDuration = time.Second
)

type delaySample struct {
	time  time.Time
	delay time.Duration
}

// delayMeter measures how much longer than its minimum a live connection's round
// trip is. It costs nothing while nobody asks.
type delayMeter struct {
	mutex                  sync.Mutex
	requestTime, probeTime time.Time
	samples                [5]delaySample // newest first
}

// GetQueueDelay returns the time that live messages have recently spent in network
// queues, or 0 if it is unknown. Calling it makes the Transport measure for a while.
func (t *Transport) GetQueueDelay() time.Duration { return t.delayMeter.getDelay(time.Now()) }

// getDelay takes the minimum: a full link of this node delays every sample, but a
// busy peer only some.
func (m *delayMeter) getDelay(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestTime = now
	delay := m.samples[0].delay
	for _, sample := range m.samples {
		if now.Sub(sample.time) > probeDuration {
			return 0
		}
		delay = min(delay, sample.delay)
	}
	return delay
}

// takeProbe reports whether the caller should add a ping to its write.
func (m *delayMeter) takeProbe(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.requestTime) > probeDuration || now.Sub(m.probeTime) < probeInterval {
		return false
	}
	m.probeTime = now
	return true
}

func (m *delayMeter) recordDelay(now time.Time, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = delaySample{now, delay}
}
