package peer

import (
	"slices"
	"sync"
	"time"
)

const (
	// probeInterval is the time between two additional pings, over all peers.
	probeInterval = 20 * time.Millisecond
	// probeDuration is how long a request or a sample stays valid.
	probeDuration = 500 * time.Millisecond
)

type delaySample struct {
	time time.Time
	// delay is that of the latest answer, beyond minRoundTrip.
	delay, minRoundTrip time.Duration
	// isWaiting means that a ping has had no answer since time.
	isWaiting bool
}

// delayMeter measures how much longer than its minimum a live connection's round
// trip is. It costs nothing while nobody asks.
type delayMeter struct {
	mutex                  sync.Mutex
	requestTime, probeTime time.Time
	samples                map[uint64]delaySample // the latest, by node ID
}

// GetQueueDelay returns the time that live messages have recently spent in network
// queues, or 0 if it is unknown. Calling it makes the Transport measure for a while.
func (t *Transport) GetQueueDelay() time.Duration { return t.delayMeter.getDelay(time.Now()) }

// getDelay takes the lower median over the peers: a full link of this node delays
// every sample, but a degraded peer only its own.
func (m *delayMeter) getDelay(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestTime = now
	var delays []time.Duration
	for nodeID, sample := range m.samples {
		switch age := now.Sub(sample.time); {
		case sample.isWaiting && age <= defaultPingTimeouts[ClassLive]:
			// The longest queues would otherwise have the fewest samples.
			delays = append(delays, max(sample.delay, age-sample.minRoundTrip))
		case age > probeDuration:
			delete(m.samples, nodeID)
		default:
			delays = append(delays, sample.delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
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

func (m *delayMeter) recordPing(now time.Time, nodeID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sample, isKnown := m.samples[nodeID]; isKnown {
		sample.time, sample.isWaiting = now, true
		m.samples[nodeID] = sample
	}
}

func (m *delayMeter) recordAnswer(now time.Time, nodeID uint64, roundTrip, minRoundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[uint64]delaySample{}
	}
	m.samples[nodeID] = delaySample{time: now, delay: roundTrip - minRoundTrip, minRoundTrip: minRoundTrip}
}
