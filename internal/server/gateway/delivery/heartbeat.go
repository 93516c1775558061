package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	minHeartbeatInterval = 500 * time.Millisecond
	// activeHeartbeatInterval holds for activeDuration after an update, because a
	// device that has missed one must not take most of a minute to notice.
	activeHeartbeatInterval = 5 * time.Second
	activeDuration          = 2 * time.Minute
	// MaxHeartbeatInterval is the interval of an idle store.
	MaxHeartbeatInterval = 20 * time.Second
	// flushesPerHeartbeat keeps heartbeats a small part of a store's traffic.
	flushesPerHeartbeat = 10
	// heartbeatsPerPing and minPingInterval limit the pongs, each of which wakes the node for a read.
	heartbeatsPerPing = 3
	minPingInterval   = 2500 * time.Millisecond
	// MaxPingInterval is the longest time for which a healthy device is silent.
	MaxPingInterval = heartbeatsPerPing * MaxHeartbeatInterval
	// activePingInterval limits them where frames bring the heartbeats forward.
	activePingInterval = 2 * MaxHeartbeatInterval
	// deadlineGranularity makes the heartbeats of many idle stores share a wake-up.
	deadlineGranularity = 100 * time.Millisecond
)

// heartbeatSchedule shortens the interval while a store is busy, where a half-open
// connection misses many events and a heartbeat shares the write of a frame.
type heartbeatSchedule struct {
	// startTime is the origin of the node's clock, and never changes.
	startTime                   time.Time
	sentAt, updatedAt, pingedAt time.Time
	// writtenAt is the latest flush that wrote to every session.
	writtenAt                    time.Time
	interval, minMargin, headAge time.Duration
	flushCount, heartbeatCount   int
}

func newHeartbeatSchedule(now time.Time) heartbeatSchedule {
	return heartbeatSchedule{startTime: now, sentAt: now, updatedAt: now, pingedAt: now, writtenAt: now, interval: activeHeartbeatInterval}
}

func (h *heartbeatSchedule) getDeadline() time.Time {
	deadline := h.writtenAt.Add(h.interval)
	// Truncate would drop the reading of the monotonic clock.
	return deadline.Add(-(time.Duration(deadline.UnixNano()) % deadlineGranularity))
}

// advance records a flush and reports whether it must carry a heartbeat.
func (h *heartbeatSchedule) advance(now time.Time, hasUpdates bool) bool {
	if hasUpdates {
		h.flushCount++
		h.updatedAt = now
	}
	elapsed, maxInterval := now.Sub(h.sentAt), MaxHeartbeatInterval
	if now.Sub(h.updatedAt) < activeDuration {
		maxInterval = activeHeartbeatInterval
	}
	// Devices rely on a heartbeat with each frame that is an interval, or half of activeHeartbeatInterval, after the last.
	isFrameOverdue := hasUpdates && elapsed >= h.interval && elapsed < activeHeartbeatInterval/2
	switch {
	case isFrameOverdue, h.flushCount >= flushesPerHeartbeat && elapsed >= minHeartbeatInterval-deadlineGranularity:
		h.interval = min(elapsed.Truncate(minHeartbeatInterval)+minHeartbeatInterval, maxInterval)
	case hasUpdates && (h.interval > maxInterval || elapsed >= activeHeartbeatInterval/2):
		h.interval = maxInterval
	case !now.Before(h.getDeadline()):
		h.interval = min(3*h.interval, maxInterval)
	default:
		return false
	}
	h.sentAt, h.writtenAt, h.flushCount = now, now, 0
	return true
}

func (h *heartbeatSchedule) describe(now time.Time, headSeq uint64, isCurrent bool) *wire.Heartbeat {
	return &wire.Heartbeat{
		HeadSeq: headSeq, IsCurrent: isCurrent, NodeTimeMs: h.getNodeTimeMs(now), HeadAgeMs: uint32(h.headAge.Milliseconds()),
		HeartbeatIntervalMs: uint32(h.interval.Milliseconds()), MinMarginMs: uint32(h.minMargin.Milliseconds()),
	}
}

func (h *heartbeatSchedule) getNodeTimeMs(now time.Time) uint64 {
	return uint64(now.Sub(h.startTime).Milliseconds())
}

// GetNodeTimeMs returns Heartbeat.node_time_ms. It is safe for concurrent use.
func (f *Feed) GetNodeTimeMs(now time.Time) uint64 { return f.heartbeat.getNodeTimeMs(now) }

// SetHeadAge sets Heartbeat.head_age_ms for the next call of Add or Flush.
func (f *Feed) SetHeadAge(age time.Duration) { f.heartbeat.headAge = age }

// takePingID returns 0 if no ping is due.
func (h *heartbeatSchedule) takePingID(now time.Time) uint64 {
	h.heartbeatCount++
	pingInterval := minPingInterval
	if h.interval >= activeHeartbeatInterval {
		pingInterval = activePingInterval
	}
	if h.heartbeatCount < heartbeatsPerPing || now.Sub(h.pingedAt) < pingInterval {
		return 0
	}
	h.heartbeatCount, h.pingedAt = 0, now
	return encodePingID(now)
}

// encodePingID uses the send time, so that a ping needs no state per connection.
func encodePingID(now time.Time) uint64 { return uint64(now.UnixMicro()) }

// MeasureRoundTrip returns the round trip of the ping that a Pong at time now
// answers. It returns false if pingID is implausible, as after a step of the clock.
func MeasureRoundTrip(now time.Time, pingID uint64) (roundTrip time.Duration, isValid bool) {
	elapsed := encodePingID(now) - pingID
	if elapsed > uint64(time.Minute.Microseconds()) {
		return 0, false
	}
	return time.Duration(elapsed+1) * time.Microsecond, true
}
