package failover

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// MinMargin and maxMargin bound the margin by which a message may be late. It is the duration of a dial.
	MinMargin = 250 * time.Millisecond
	maxMargin = 3 * time.Second
	// Each search that a silence causes doubles the margin, and each alarmDecayInterval
	// on a live connection halves it. That bounds the attempts that a slow cluster
	// gets, and lets a long message through where only whole messages are visible.
	maxAlarmCount      = 10
	alarmDecayInterval = 30 * time.Second
	// maxStallDuration is how long a silent primary stays open while no candidate replaces it.
	maxStallDuration = 10 * time.Second
	// defaultHeartbeatInterval holds until a node names another.
	defaultHeartbeatInterval = 3 * time.Second
	// minUploadRate, in bytes a second, allows for a push that is still on its way.
	minUploadRate = 8000
	// staleTimeout, plus up to as much again, is how long a device stays with a node
	// that has lost the majority. It is longer than an election.
	staleTimeout = 2 * time.Second
)

// ErrSilence ends a primary that no candidate has replaced.
var ErrSilence = errors.New("the node has sent nothing")

// watchState judges the primary.
type watchState struct {
	// dialDuration is that of the latest successful dial, about three round trips.
	dialDuration time.Duration
	alarmCount   int
	alarmTime    time.Time
	primaryState
}

// primaryState ends with the primary.
type primaryState struct {
	heartbeatInterval, announcedMargin time.Duration
	// confirmedInterval is the node's latest ContactInterval.
	confirmedInterval time.Duration
	// margin changes only with a message, so that an alarm does not move its own deadline.
	margin time.Duration
	isLive bool
	// requestTime is when the first push since the last message was uploaded, or the Ping after it. It may be zero.
	requestTime time.Time
	hasPinged   bool
	// staleDeadline is zero while the node is current.
	staleDeadline time.Time
	// remainingMoveCount is the number of candidates that the latest Move has left.
	remainingMoveCount int
	// optionalURL is the target of an optional Move until its candidate has failed, or "".
	optionalURL string
}

func (p *Planner) observeMessage(now time.Time, message *wire.ServerMessage) {
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		p.setHeartbeatInterval(body.Welcome.GetHeartbeatIntervalMs())
	case *wire.ServerMessage_Heartbeat:
		p.setHeartbeatInterval(body.Heartbeat.GetHeartbeatIntervalMs())
		p.announcedMargin = time.Duration(body.Heartbeat.GetMinMarginMs()) * time.Millisecond
		if body.Heartbeat.GetIsCurrent() {
			p.staleDeadline = time.Time{}
		} else if p.staleDeadline.IsZero() {
			p.staleDeadline = now.Add(drawDuration(p.config.Random, staleTimeout, 2*staleTimeout))
		}
	case *wire.ServerMessage_ContactInterval:
		p.confirmedInterval = time.Duration(body.ContactInterval.GetIntervalMs()) * time.Millisecond
	case *wire.ServerMessage_Frame, *wire.ServerMessage_Excerpt:
		p.isLive = true
	case *wire.ServerMessage_Block:
		p.isLive = false
	case *wire.ServerMessage_Move:
		p.observeMove(body.Move)
	}
}

func (p *Planner) observeMove(move *wire.Move) {
	if !move.GetIsOptional() {
		p.remainingMoveCount, p.optionalURL = moveAttemptCount, ""
		p.setRedirect(p.primary, move.GetRedirectUrl())
	} else if url := p.checkURL(p.primary, move.GetRedirectUrl()); !p.IsMoving() && len(p.candidates) == 0 && url != p.primary.URL {
		p.optionalURL = url
	}
}

// RecordEnvelope takes each envelope of the primary, also an empty one. The first is optional.
func (p *Planner) RecordEnvelope(now time.Time, envelope []*wire.ServerMessage) {
	for _, message := range envelope {
		p.observeMessage(now, message)
	}
	for p.isLive && p.alarmCount > 0 && now.Sub(p.alarmTime) >= alarmDecayInterval {
		p.alarmCount, p.alarmTime = p.alarmCount-1, p.alarmTime.Add(alarmDecayInterval)
	}
	p.margin = min(max(p.dialDuration, p.announcedMargin, MinMargin), maxMargin) << p.alarmCount
	p.requestTime, p.hasPinged = time.Time{}, false
}

// RecordSent takes the messages that the primary sends. If it reports a request, Advance is due within MinMargin.
func (p *Planner) RecordSent(now time.Time, messages []*wire.ClientMessage) (hasRequest bool) {
	size := 0
	for _, message := range messages {
		if message.GetHeadRequest() != nil {
			size++
		}
		for _, version := range message.GetPush().GetVersions() {
			size += len(version.GetRecord())
		}
	}
	if size == 0 {
		return false
	}
	if p.requestTime.IsZero() {
		p.requestTime = now
	}
	if !p.hasPinged {
		p.requestTime = p.requestTime.Add(time.Duration(size) * time.Second / minUploadRate)
	}
	return true
}

// IsMoving reports whether the primary has asked for its replacement, and so still delivers.
func (p *Planner) IsMoving() bool { return p.remainingMoveCount > 0 || p.optionalURL != "" }

func (p *Planner) setHeartbeatInterval(intervalMs uint32) {
	p.heartbeatInterval = cmp.Or(time.Duration(intervalMs)*time.Millisecond, p.heartbeatInterval, defaultHeartbeatInterval)
}

func (p *Planner) recordAlarm(now time.Time) {
	p.alarmCount, p.alarmTime = min(p.alarmCount+1, maxAlarmCount), now
}

func (p *Planner) needsPing() bool { return !p.hasPinged && !p.requestTime.IsZero() }

func (p *Planner) getReplyDeadline(silenceStart time.Time) time.Time {
	return getLatest(p.requestTime, silenceStart).Add(p.margin)
}

// getSilenceDeadline returns when a heartbeat or a reply is overdue.
func (p *Planner) getSilenceDeadline(silenceStart time.Time) time.Time {
	heartbeatDeadline := silenceStart.Add(min(p.heartbeatInterval, cmp.Or(p.confirmedInterval, p.heartbeatInterval)) + p.margin)
	if p.requestTime.IsZero() || p.needsPing() {
		return heartbeatDeadline
	}
	return deadline.Earliest(heartbeatDeadline, p.getReplyDeadline(silenceStart))
}

// getSearchTime returns the time from which the primary needs a replacement.
func (p *Planner) getSearchTime(now, silenceStart time.Time) time.Time {
	if p.IsMoving() {
		return now
	}
	return deadline.Earliest(p.getSilenceDeadline(silenceStart), p.staleDeadline)
}

func (p *Planner) newSilenceError(silence time.Duration) error {
	err := fmt.Errorf("%w for %v", ErrSilence, silence.Round(time.Millisecond))
	if !p.requestTime.IsZero() {
		return fmt.Errorf("%w, even after a push", err)
	}
	return err
}
