package health

import "time"

const (
	// maxDirectRoundTrip leaves a margin to the 2 s in which a call, or the relay's first batch, must get its answer.
	maxDirectRoundTrip = 1500 * time.Millisecond
	// minSlowDuration excludes the burst of late probes after a stall.
	minSlowDuration = 2 * time.Second
	// A detour replaces a slow link only if it is detourSpeedupFactor times as fast.
	detourSpeedupFactor = 2
)

// slowPeriod is a run of direct probes that have all exceeded the limit on the round trip.
type slowPeriod struct {
	startTime, sampleTime time.Duration
	// roundTrip is the latest sample, or 0 outside of a period.
	roundTrip time.Duration
}

func (p slowPeriod) isOngoing(now time.Duration) bool {
	return p.roundTrip > 0 && now-p.sampleTime < minSlowDuration
}

func (p slowPeriod) isSustained(now time.Duration) bool {
	return p.isOngoing(now) && p.sampleTime-p.startTime >= minSlowDuration
}

// recordDirectRoundTrip starts, continues or ends l.slowPeriod.
func (m *Monitor) recordDirectRoundTrip(l *link, roundTrip time.Duration) {
	limit := maxDirectRoundTrip + m.timeoutExtension
	if m.now < l.slowEndTime {
		// Hysteresis, because each change of route reorders messages.
		limit = limit * 3 / 4
	}
	switch {
	case roundTrip < limit:
		l.slowPeriod = slowPeriod{}
	case l.slowPeriod.isOngoing(m.now):
		l.slowPeriod.sampleTime, l.slowPeriod.roundTrip = m.now, roundTrip
	default:
		l.slowPeriod = slowPeriod{m.now, m.now, roundTrip}
	}
}

// recordDetourRoundTrip selects the detour if it is much faster than a slow direct link.
func (m *Monitor) recordDetourRoundTrip(l *link, roundTrip time.Duration) {
	if l.slowPeriod.isSustained(m.now) && detourSpeedupFactor*roundTrip <= l.slowPeriod.roundTrip {
		l.slowEndTime = m.now + detourHoldTime
	}
}
