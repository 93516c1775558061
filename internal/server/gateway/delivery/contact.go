package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// ContactTick is the time between two calls of Feed.AdvanceContact.
	ContactTick = 125 * time.Millisecond
	// requestDuration is how long a session with batches stays live after a request or a sequencer's message.
	requestDuration = 10 * time.Second
)

// contact is the state of a session that has asked for a wire.ContactInterval.
type contact struct {
	interval time.Duration
	// hasSent covers the time since the last tick. The session has been silent at most since silenceTime.
	hasSent     bool
	tickTime    time.Time
	silenceTime time.Time
	// A session with batches is paused from pauseTime. It then gets no frames or heartbeats until batchTime.
	pauseTime, batchTime time.Time
	isPaused             bool
	// isIdle means that it is paused at session.head, and that its owner sends no blocks.
	isIdle bool
}

func (s *session) isPaused() bool { return s.contact != nil && s.contact.isPaused }

// SetContactInterval takes a valid interval, and confirms it to the device. AdvanceContact must follow at each ContactTick.
func (f *Feed) SetContactInterval(now time.Time, connectionID uint64, interval time.Duration) {
	s := f.sessionsByID[connectionID]
	if s == nil {
		return
	}
	if s.contact == nil {
		s.contact = &contact{tickTime: now}
	}
	// The next tick announces the new interval to a session that stays paused.
	s.contact.interval, s.contact.silenceTime, s.contact.batchTime = interval, now, now
	answer := &wire.ContactInterval{IntervalMs: uint32(interval.Milliseconds())}
	s.sink.Send(AppendMessage(nil, &wire.ServerMessage{Body: &wire.ServerMessage_ContactInterval{ContactInterval: answer}}), nil)
}

// PostponePause keeps a session live while its device waits for an answer. AdvanceContact ends a pause.
func (f *Feed) PostponePause(now time.Time, connectionID uint64) {
	if s := f.sessionsByID[connectionID]; s != nil && s.contact != nil {
		s.contact.pauseTime = now.Add(requestDuration)
	}
}

// AdvanceContact sends what a session's contact interval requires. If needsBlocks, the session lags at cursor, as after OnLag.
func (f *Feed) AdvanceContact(now time.Time, connectionID uint64) (cursor eventlog.Cursor, needsBlocks bool) {
	s := f.sessionsByID[connectionID]
	if s == nil || s.contact == nil {
		return cursor, false
	}
	c := s.contact
	if c.hasSent {
		c.silenceTime = c.tickTime
	}
	c.hasSent, c.tickTime = false, now
	isDue := func(dueTime time.Time) bool { return dueTime.Sub(now) < ContactTick }
	switch shouldPause := c.interval >= wire.MinBatchInterval && !now.Before(c.pauseTime); {
	case shouldPause && (!c.isPaused || isDue(c.batchTime)):
		if s.isLive {
			s.isLive, c.isIdle = false, true
			s.encoder.liveCount--
		}
		c.isPaused, c.batchTime = true, now.Add(c.interval)
		f.sendHeartbeat(now, s, c.interval)
		needsBlocks = c.isIdle && s.head != f.queue.Head
	case !shouldPause && c.isPaused:
		c.isPaused = false
		f.sendHeartbeat(now, s, f.heartbeat.interval)
		needsBlocks = c.isIdle
	case !shouldPause && c.interval > 0 && isDue(c.silenceTime.Add(c.interval)):
		// An empty envelope needs no work of the device, and a congested connection has data on its way.
		if c.silenceTime = now; !s.sink.IsCongested() {
			s.sink.Send(nil, nil)
		}
	}
	c.isIdle = c.isIdle && !needsBlocks
	return s.head, needsBlocks
}

// sendHeartbeat sends a heartbeat to one session. Its ping keeps a paused connection from counting as idle.
func (f *Feed) sendHeartbeat(now time.Time, s *session, interval time.Duration) {
	heartbeat := f.heartbeat.describe(now, f.queue.Head.Seq, !f.isStale)
	heartbeat.HeartbeatIntervalMs = uint32(interval.Milliseconds())
	heartbeat.PingId, heartbeat.SignedHead = encodePingID(now), f.signHead(s)
	s.contact.silenceTime = now
	s.sink.Send(appendHeartbeat(nil, heartbeat), nil)
}
