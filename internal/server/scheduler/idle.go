package scheduler

import "time"

// maxIdleSampleAge is the age at which a sample no longer starts a period.
const maxIdleSampleAge = time.Second

// processorTimes holds sums over the processors that this process may use, in seconds since their start.
type processorTimes struct{ idle, total float64 }

// idleMeter measures pacing.Load.IdleShare.
type idleMeter struct {
	// readTimes returns the zero value if the times are unknown.
	readTimes  func() processorTimes
	sample     processorTimes
	sampleTime time.Time
}

// measureShare returns the share since the previous call.
func (m *idleMeter) measureShare(now time.Time) (idleShare float64, isKnown bool) {
	previous, age := m.sample, now.Sub(m.sampleTime)
	m.sample, m.sampleTime = m.readTimes(), now
	if age >= maxIdleSampleAge || previous.total == 0 || m.sample.total <= previous.total {
		return 0, false
	}
	return min(max((m.sample.idle-previous.idle)/(m.sample.total-previous.total), 0), 1), true
}
