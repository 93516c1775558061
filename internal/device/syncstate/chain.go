package syncstate

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// A chain restarts after pushTimeout without an outcome or an offer, plus the
	// time that its bytes take at minUploadRate, in bytes per second.
	pushTimeout   = 15 * time.Second
	minUploadRate = 8 << 10
	// The delays between consecutive failed chains double between these bounds.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// From this many consecutive failures, a chain has one atomic group, which a full store still admits.
	minimalChainFailureCount = 3
	// A push applies the chain and the queue again after any other author's event. So the
	// next waits 1 ms for each stepsPerMillisecond of them, and carries more events.
	stepsPerMillisecond = 64
	// It waits 1 ms more for each repeatsPerMillisecond events of the chain that were applied again.
	// A late store has long chains, and would otherwise use up the processor time that it lacks.
	repeatsPerMillisecond = 8
	maxPushInterval       = 100 * time.Millisecond
)

var errPushTimeout = errors.New("push timed out")

// chain is the sequence of pushes that the server holds for this connection. The
// sent events are a prefix of the pending events without an outcome.
type chain struct {
	number    uint64
	nextIndex uint64
	// eventCount counts the sent events without an outcome. inFlightCount and size
	// describe those from acknowledgedIndex on.
	eventCount, inFlightCount, size int
	acknowledgedIndex               uint64
	isLagging                       bool        // as sent last
	offer                           *wire.Offer // the latest, until it is answered
	window                          uploadWindow
	deferral                        deferral
	// progressTime is when the chain was last known to be alive; zero means now.
	progressTime time.Time
	nextPushTime time.Time
	pause        replayPause

	// The next chain starts no earlier than at minSeq and retryTime.
	minSeq       uint64
	retryTime    time.Time
	failureCount int
}

func (c *chain) addVersion(pending *pendingEvent, sent *version) {
	if c.eventCount == 0 {
		// With nothing in flight, a new chain lets the server forget idle devices.
		c.number, c.nextIndex, c.acknowledgedIndex = c.number+1, 0, 0
	}
	if c.inFlightCount == 0 {
		c.progressTime = time.Time{}
	}
	pending.setSent(sent)
	pending.chainIndex = c.nextIndex
	c.nextIndex++
	c.eventCount++
	c.inFlightCount++
	c.size += sent.record.GetSize()
}

func (c *chain) isInFlight(pending *pendingEvent) bool {
	return pending.sent != nil && pending.chainIndex >= c.acknowledgedIndex
}

func (c *chain) releaseWindow(pending *pendingEvent) {
	c.size -= pending.sent.record.GetSize()
	c.window.recordResolution(pending.sent.record.GetSize())
	if c.inFlightCount--; c.inFlightCount == 0 {
		c.recordDrain()
	}
}

func (c *chain) recordResolution(resolved *pendingEvent) {
	if c.isInFlight(resolved) {
		c.releaseWindow(resolved)
	}
	if resolved.sent != nil {
		c.eventCount--
		resolved.sent = nil
	}
	c.progressTime, c.failureCount = time.Time{}, 0
	c.window.recordOutcome()
}

func (m *Machine) endChain() {
	for _, pending := range m.pending.events[:m.findUnsentIndex()] {
		pending.sent = nil
	}
	c := &m.connection.chain
	c.eventCount, c.inFlightCount, c.size, c.offer = 0, 0, 0, nil
	c.window.recordChainEnd()
}

// failChain ends the chain and delays the next by at least minDelay.
func (m *Machine) failChain(now time.Time, minDelay time.Duration) {
	m.endChain()
	c := &m.connection.chain
	if c.failureCount > 0 {
		minDelay = max(minDelay, min(minRetryDelay<<min(c.failureCount, 10), maxRetryDelay))
	}
	c.failureCount++
	c.retryTime = now.Add(minDelay)
}

// findUnsentIndex returns the index of the first pending event that needs a push,
// or the number of pending events.
func (m *Machine) findUnsentIndex() int {
	if index := slices.IndexFunc(m.pending.events, func(pending *pendingEvent) bool { return pending.sent == nil && pending.outcome == nil }); index >= 0 {
		return index
	}
	return len(m.pending.events)
}

func (m *Machine) receiveOffer(offer *wire.Offer) {
	if c := &m.connection.chain; offer.GetChain() == c.number && c.eventCount > 0 {
		c.offer, c.progressTime = offer, time.Time{}
	}
}

func (m *Machine) receiveRestart(now time.Time, restart *wire.Restart) {
	m.headSeq = max(m.headSeq, restart.GetMinSeq())
	for _, duplicate := range restart.GetDuplicates() {
		// A later event arrives with the log. An earlier one was delivered before it
		// was pending, as when the app starts from a cursor; the view already has it.
		if own := m.findPending(m.config.ClientID, duplicate.GetEventId()); own != nil && duplicate.GetSeq() <= m.cursor.Seq {
			logged := own.original.Event
			logged.Seq = duplicate.GetSeq()
			m.resolveConfirmed(own, &logged)
		}
	}
	c := &m.connection.chain
	if c.eventCount == 0 || (restart.GetChain() != 0 && restart.GetChain() != c.number) {
		return
	}
	c.minSeq = restart.GetMinSeq()
	delay := time.Duration(restart.GetRetryAfterMs()) * time.Millisecond
	if code := restart.GetCode(); delay == 0 && code != wire.CodeChainBroken {
		m.endChain()
		return
	}
	m.pushError = &ServerError{Code: restart.GetCode(), Message: restart.GetMessage(), RetryAfterMs: restart.GetRetryAfterMs()}
	if restart.GetCode() == wire.CodeServerAhead {
		c.failureCount = 0 // contention is no failure
	}
	m.failChain(now, delay)
}

func (m *Machine) advanceChain(now time.Time) {
	c := &m.connection.chain
	if c.inFlightCount == 0 {
		c.offer = nil
	} else if !c.progressTime.IsZero() && !now.Before(c.getDeadline()) {
		m.pushError = errPushTimeout
		m.failChain(now, 0)
	}
	c.window.advancePeriod(now)
	m.replayUnlessPaused(now)
	m.announceLag()
	if len(m.pending.byID) == 0 {
		c.deferral = deferral{}
	}
	if c.inFlightCount > 0 {
		if c.progressTime.IsZero() {
			c.progressTime = now
		}
		c.window.recordWait(now)
		m.setDeadline(c.getDeadline())
	} else if now.Before(c.retryTime) {
		m.setDeadline(c.retryTime)
	}
}

func (c *chain) getDeadline() time.Time {
	return c.progressTime.Add(pushTimeout + time.Duration(c.size/minUploadRate)*time.Second)
}

// answerOffer replays the chain if the connection has reached the state that the
// offer names. It reports whether m.scratch then holds the base for new events.
func (m *Machine) answerOffer(now time.Time) (hasScratch bool) {
	queue, c := &m.connection.queue, &m.connection.chain
	offer := c.offer
	if offer == nil {
		return false
	}
	// A filtered device has no queue, so every offer is a log offer to it.
	isLogOffer := offer.GetTerm() == 0 || m.GetSubscription() != nil
	if isLogOffer {
		queue = &tentative.Queue{Term: offer.GetTerm()}
	}
	if offer.GetTerm() != queue.Term || queue.Revision < offer.GetMinRevision() || m.cursor.Seq < offer.GetMinSeq() {
		return false
	}
	hasUnsent := len(m.selectUnsentEvents(now)) > 0
	changed, blocked := m.replayChain(queue.Entries, max(offer.GetFirstIndex(), c.acknowledgedIndex), hasUnsent)
	if isLogOffer && m.scratch.hasFailure {
		// The replay lacks a kept version, so it proves nothing.
		m.endChain()
		return false
	}
	if m.withdrawChain(now) {
		return false
	}
	if len(changed) > 0 && slices.ContainsFunc(m.pending.events[:m.findUnsentIndex()], func(pending *pendingEvent) bool {
		return pending.sent != nil && m.isPushDelayed(&pending.sent.record)
	}) {
		// A replay covers the whole chain, whereas a new chain can stop before that version.
		m.endChain()
		return false
	}
	if c.offer = nil; c.size > wire.MaxChainSize {
		m.failChain(now, 0)
		return false
	}
	c.isLagging = !m.connection.isInStep()
	replay := &wire.Replay{
		Chain: c.number, Term: queue.Term, OfferNumber: offer.GetNumber(), BaseSeq: m.cursor.Seq, Revision: queue.Revision, Versions: changed,
		IsLagging: c.isLagging,
	}
	if blocked != nil {
		m.pushError, replay.Revision, replay.Partial = blocked.err, 0, &wire.PartialReplay{EndIndex: blocked.chainIndex, Revision: queue.Revision}
	}
	m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}})
	return hasUnsent && !isLogOffer && blocked == nil
}

func (m *Machine) isPushDelayed(record *eventlog.Record) bool {
	return m.config.CanPush != nil && !record.IsTombstone() && !m.config.CanPush(&record.Event)
}

// selectUnsentEvents returns the whole groups that may be pushed now. During catch-up,
// those are only the leading ones with keys, which the backlog rarely touches.
func (m *Machine) selectUnsentEvents(now time.Time) (selected []*pendingEvent) {
	c := &m.connection.chain
	if now.Before(c.retryTime) || m.cursor.Seq < c.minSeq || (c.deferral.err != nil && c.inFlightCount > 0) {
		return nil
	}
	size := c.size
	mustWait := func(pending *pendingEvent) bool {
		// A copy's version of the event need not conflict with it, so nothing else would make the device read that first.
		needsHead := pending.original.ConflictKeys.IsWholeStore() || pending.isCopyable
		return !m.hasReachedBase(pending) || (needsHead && !m.connection.isInStep()) || m.isPushDelayed(&pending.original) ||
			(pending.isFromLostHistory && m.requestRetry())
	}
	for unsent := m.pending.events[m.findUnsentIndex():]; len(unsent) > 0; {
		if unsent[0].outcome != nil {
			unsent = unsent[1:]
			continue
		}
		members, eventCount := readGroup(unsent), c.inFlightCount+len(selected)
		isFull := size >= c.getWindowSize() || eventCount+len(members) > wire.MaxChainEventCount
		mustStartChain := c.failureCount >= minimalChainFailureCount
		if isFull || (mustStartChain && eventCount > 0) || slices.ContainsFunc(members, mustWait) {
			break
		}
		selected, unsent = append(selected, members...), unsent[len(members):]
		for _, member := range members {
			size += member.original.GetSize()
		}
	}
	return selected
}

func (m *Machine) pushUnsentEvents(now time.Time, hasQueueInScratch bool) {
	c := &m.connection.chain
	if !hasQueueInScratch && c.eventCount > 0 && now.Before(c.nextPushTime) {
		m.setDeadline(c.nextPushTime)
		return
	}
	selected := m.selectUnsentEvents(now)
	if len(selected) == 0 {
		return
	}
	// Replaying on the queue before the first push makes it likely that the version
	// survives its offer, and a changed version costs everyone behind it a replay.
	isSpeculative := slices.ContainsFunc(selected, func(pending *pendingEvent) bool { return m.dependsOnQueue(pending.original.ConflictKeys) })
	if !hasQueueInScratch {
		var queue []tentative.Entry
		if isSpeculative {
			queue = m.connection.queue.Entries
		}
		_, _ = m.replayChain(queue, math.MaxUint64, true) // It replays no sent event, so nothing changes or fails.
	}
	intervalMs := m.scratch.nextIndex/stepsPerMillisecond + m.scratch.repeatCount/repeatsPerMillisecond
	c.nextPushTime = now.Add(min(time.Duration(intervalMs)*time.Millisecond, maxPushInterval))
	push := &wire.Push{IsSpeculative: isSpeculative || m.scratch.hasFailure}
	if c.eventCount == 0 {
		push.WaitMs = c.window.getWaitMs(now)
	}
	var pushed []*pendingEvent
	// Replacements may be larger than their originals.
	for len(selected) > 0 && (len(push.Versions) == 0 || c.size < c.getWindowSize()) {
		members := readGroup(selected)
		results := m.replaySteps(members)
		if results[0].dropKind == Unresolved {
			for _, member := range members {
				m.markUnresolved(member, results[0].dropReason)
			}
			selected = selected[len(members):]
			continue
		}
		if (results[0].isWidened && !m.connection.isInStep()) ||
			slices.ContainsFunc(results, func(result version) bool { return m.isPushDelayed(&result.record) }) {
			break
		}
		for index, member := range members {
			c.addVersion(member, &results[index])
			if scope := member.getSentScope(); (hasQueueInScratch || isSpeculative) && !scope.Equal(member.original.ConflictKeys) {
				push.IsSpeculative = push.IsSpeculative || m.dependsOnQueue(scope)
			}
		}
		pushed = append(pushed, members...)
		push.Versions, selected = members.appendVersions(push.Versions, &m.config), selected[len(members):]
	}
	if push.IsSpeculative && !m.scratch.hasFailure {
		// The leader need not publish the exempt versions, which keeps everyone's replays short.
		for index, message := range push.Versions {
			scope := pushed[index].getSentScope()
			message.IsIndependent = len(scope) > 0 && !m.dependsOnQueue(scope)
		}
	}
	if len(push.Versions) > 0 {
		m.sendPush(push)
	} else if len(selected) == 0 && m.findUnsentIndex() < len(m.pending.events) {
		// All have become unresolved, so no response would start the next push.
		m.setDeadline(now)
	}
}

func (m *Machine) sendPush(push *wire.Push) {
	c := &m.connection.chain
	c.isLagging = !m.connection.isInStep()
	push.Chain, push.BaseSeq, push.IsLagging = c.number, m.cursor.Seq, c.isLagging
	m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}})
}
