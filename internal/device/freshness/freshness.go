// Package freshness tells how current a device's view is.
//
// A message can wait in a socket for any time, so its arrival proves nothing. Heartbeats carry
// the node's clock. A request and its answer give a lower bound for the device's time at each
// reading of that clock, and so an upper bound for the age of every later heartbeat.
//
// All times are on the wall clock, because a monotonic clock may stop during a suspension. A step
// forward makes them look older, which is safe. A step back is detected and applied to them.
//
// The package does no I/O and reads no clock. A Tracker is not safe for concurrent use.
// sdk/client/src/transport/freshness.ts has the same logic, and both run spec/freshness.txt.
package freshness

import (
	"math"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// Durations in milliseconds.
const (
	// A message is late if its delay exceeds the connection's lowest by maxLateness. That lowest counts up to maxLinkDelay.
	maxLateness, maxLinkDelay = 2000, 3000
	// A node adds a heartbeat to each frame that follows the last heartbeat by its interval, or by maxFrameGap.
	maxFrameGap = 2500
	// minClockStep exceeds the granularity of browsers' clocks.
	minClockStep = 500
	// The delay between the clock requests of a connection that stays late doubles between these bounds.
	minClockBackoff, maxClockBackoff = 1000, 60_000
)

// Time is a reading of both clocks of the device, in milliseconds.
type Time struct{ Unix, Monotonic int64 }

// mark states that the log up to seq has every event that was acknowledged before time.
type mark struct {
	time int64
	seq  uint64
}

// Tracker follows the connections of one device. Flush must follow its other inputs.
type Tracker struct {
	// clockOffset is Unix minus Monotonic, and totalStep the sum of the clock's steps back. Adding
	// totalStep to the wall clock gives the times of the other fields.
	clockOffset, totalStep int64
	// synced is the latest mark that the cursor has reached. unreached has the oldest and the latest of the others.
	synced    mark
	unreached []mark
	// These count the calls of RequestHead.
	requestedCount, answeredCount int
	answeredSeq                   uint64
	connection                    *connection
}

type connection struct {
	// origin is at or before the time at which the node's clock was 0. It is the time of the Hello until hasOrigin.
	origin    int64
	hasOrigin bool
	minDelay  int64
	// heartbeatTime is when the latest reading of the node's clock would have arrived after minDelay.
	heartbeatTime, heartbeatInterval int64
	expiryTime                       int64
	isLate                           bool

	// Each request time is 0 unless an answer is outstanding.
	clockRequestTime, headRequestTime int64
	nextClockTime, clockBackoff       int64
	sentCount                         int
}

// New takes the stored result of GetSyncedAt, and the cursor that it was stored with.
func New(now Time, syncedAt int64, cursorSeq uint64) *Tracker {
	t := &Tracker{clockOffset: now.Unix - now.Monotonic}
	if syncedAt <= now.Unix {
		t.synced = mark{syncedAt, cursorSeq}
	}
	return t
}

func (t *Tracker) convertTime(now Time) int64 {
	if step := now.Unix - now.Monotonic - t.clockOffset; max(step, -step) >= minClockStep {
		t.clockOffset, t.totalStep = t.clockOffset+step, t.totalStep+max(-step, 0)
	}
	return now.Unix + t.totalStep
}

// Attach replaces the connection with one whose Hello was created at helloTime, a wall clock time.
func (t *Tracker) Attach(helloTime int64) {
	t.connection = &connection{origin: helloTime + t.totalStep, minDelay: maxLinkDelay}
}

// Disconnect forgets the connection. The next one repeats an unanswered head request.
func (t *Tracker) Disconnect() { t.connection, t.unreached = nil, nil }

// RequestHead returns the parameter for GetHead.
func (t *Tracker) RequestHead() (requestNumber int) {
	t.requestedCount++
	return t.requestedCount
}

// GetHead returns a head that includes every event acknowledged before that call of RequestHead.
func (t *Tracker) GetHead(requestNumber int) (seq uint64, isAnswered bool) {
	return t.answeredSeq, requestNumber <= t.answeredCount
}

// Receive takes each message of the connection.
func (t *Tracker) Receive(now Time, message *wire.ServerMessage) {
	c, receiveTime := t.connection, t.convertTime(now)
	// A silent node may have been paused, and have missed events. Only a head of a known age ends the expiry.
	isTrusted := receiveTime < c.expiryTime
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Heartbeat:
		heartbeat := body.Heartbeat
		c.heartbeatInterval = int64(heartbeat.GetHeartbeatIntervalMs())
		sendTime := c.recordNodeTime(receiveTime, int64(heartbeat.GetNodeTimeMs()))
		age := heartbeat.GetHeadAgeMs()
		if isTrusted = isTrusted || age > 0; !isTrusted {
			t.RequestHead()
		} else if age > 0 && heartbeat.GetIsCurrent() {
			t.addMark(mark{sendTime - int64(age), heartbeat.GetHeadSeq()})
		}
	case *wire.ServerMessage_Frame, *wire.ServerMessage_Excerpt:
		c.isLate = c.isLate || (c.hasOrigin && receiveTime > c.getLatestFrameTime()+maxLateness)
	case *wire.ServerMessage_Clock:
		if c.clockRequestTime != 0 {
			c.origin, c.hasOrigin, c.clockRequestTime = c.clockRequestTime, false, 0
			c.recordNodeTime(receiveTime, int64(body.Clock.GetNodeTimeMs()))
		}
	case *wire.ServerMessage_Head:
		if c.headRequestTime != 0 {
			t.answeredCount, t.answeredSeq = c.sentCount, body.Head.GetSeq()
			t.addMark(mark{c.headRequestTime, t.answeredSeq})
			c.headRequestTime, isTrusted = 0, true
		}
	}
	if c.hasOrigin && isTrusted {
		c.expiryTime = min(receiveTime, c.getLatestFrameTime()) + c.heartbeatInterval + maxLateness
	}
}

// getLatestFrameTime returns when a frame that precedes the next heartbeat arrives at the latest, unless it is delayed.
func (c *connection) getLatestFrameTime() int64 {
	return c.heartbeatTime + min(c.heartbeatInterval, maxFrameGap)
}

// recordNodeTime returns the earliest time at which the node's clock can have read nodeTime.
func (c *connection) recordNodeTime(receiveTime, nodeTime int64) (sendTime int64) {
	if !c.hasOrigin {
		c.origin, c.hasOrigin = c.origin-nodeTime, true
	}
	// The node's clock may be faster than the device's. If it is slower, messages look late, which causes a clock request.
	c.origin = min(c.origin, receiveTime-nodeTime)
	sendTime = c.origin + nodeTime
	c.minDelay = min(c.minDelay, receiveTime-sendTime)
	c.heartbeatTime = sendTime + c.minDelay
	if c.isLate = receiveTime > c.heartbeatTime+maxLateness; !c.isLate {
		c.nextClockTime, c.clockBackoff = 0, 0
	}
	return sendTime
}

func (t *Tracker) addMark(added mark) {
	if count := len(t.unreached); count == 0 || added.time > t.unreached[count-1].time {
		t.unreached = append(t.unreached[:min(count, 1)], added)
	}
}

// Flush takes the position of the view, and returns the requests to send.
func (t *Tracker) Flush(now Time, cursorSeq uint64) (requests []*wire.ClientMessage) {
	if cursorSeq < t.synced.seq {
		t.synced = mark{} // A recovery has discarded the view.
	}
	for ; len(t.unreached) > 0 && t.unreached[0].seq <= cursorSeq; t.unreached = t.unreached[1:] {
		if t.unreached[0].time > t.synced.time {
			t.synced = t.unreached[0]
		}
	}
	c, sendTime := t.connection, t.convertTime(now)
	if c == nil {
		return nil
	}
	needsHead := c.headRequestTime == 0 && t.answeredCount < t.requestedCount
	if c.clockRequestTime == 0 && (needsHead || (c.isLate && sendTime >= c.nextClockTime)) {
		c.clockBackoff = min(max(2*c.clockBackoff, minClockBackoff), maxClockBackoff)
		c.clockRequestTime, c.nextClockTime = sendTime, sendTime+c.clockBackoff
		requests = append(requests, &wire.ClientMessage{Body: &wire.ClientMessage_ClockRequest{ClockRequest: &wire.ClockRequest{}}})
	}
	if needsHead {
		c.headRequestTime, c.sentCount = sendTime, t.requestedCount
		requests = append(requests, &wire.ClientMessage{Body: &wire.ClientMessage_HeadRequest{HeadRequest: &wire.HeadRequest{}}})
	}
	return requests
}

// Status describes a view at one time. Its times are on the wall clock.
type Status struct {
	// SyncedAt is 0, or a time before which no event was acknowledged that the view lacks.
	SyncedAt int64
	// IsLate reports that the connection's messages have waited, so that further ones may follow.
	IsLate bool
	// ExpiryTime is when the next message is overdue.
	ExpiryTime int64
	// AnsweredCount is the number of calls of RequestHead that have a result.
	AnsweredCount int
}

// GetStatus returns the status after the last Flush.
func (t *Tracker) GetStatus(now Time) Status {
	t.convertTime(now)
	status := Status{SyncedAt: max(t.synced.time-t.totalStep, 0), ExpiryTime: math.MaxInt64, AnsweredCount: t.answeredCount}
	if c := t.connection; c != nil && c.hasOrigin {
		status.IsLate, status.ExpiryTime = c.isLate, c.expiryTime-t.totalStep
	}
	return status
}
