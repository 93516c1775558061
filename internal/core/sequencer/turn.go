package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// defaultTurnTimeout is the time that a client gets to pull, replay and push.
	defaultTurnTimeout = time.Second
	minTurnTimeout     = 125 * time.Millisecond
	maxTurnCount       = 10_000
	// maxQueuedTurnCount bounds the cost of comparing a push with the queue.
	maxQueuedTurnCount = 256
	// A turn with more than maxNarrowKeyCount keys is wide. maxWideKeyCount bounds the keys of a store's wide turns.
	maxNarrowKeyCount = eventlog.MaxPushEventCount
	maxWideKeyCount   = maxQueuedTurnCount * maxNarrowKeyCount
)

// turn is a request for exclusive use of a scope, from a client that cannot replay
// tentative events. Turns hold positions together only if their scopes are
// independent, so conflicting turns and devices that answer offers alternate.
type turn struct {
	origin Origin
	link   *link
	turnAge
	scopes   scopeSet
	position *item
	token    string // empty until it is granted
	// The client gets its token at startTime, once the log is confirmed up to grantSeq.
	grantSeq                         uint64
	enqueueTime, startTime, deadline time.Time

	// See turnshare.go. delayed holds the scopes of the writers that have waited for the turn.
	delayed               scopeSet
	wasExempt, isPromoted bool
	isQueued              bool
}

// turnTable holds the turns of a store, each list oldest first.
type turnTable struct {
	config *Config
	output *flushOutput
	log    *proposalLog
	queue  *rebaseQueue
	links  *linkMonitor

	waiting, queued []*turn
	// isDirty reports that a waiting turn may have become eligible, as one will at admissionTime.
	isDirty       bool
	admissionTime time.Time

	// missed holds the recently expired turns, oldest first.
	missed  []missedTurn
	pauses  []turnPause
	history turnHistory
	// missCount counts the unused turns in a row, apart from promoted ones.
	missCount      int
	promotesNewest bool
	// isSuspended stops the grants. usedSeq is the last event that was pushed with a turn.
	isSuspended bool
	usedSeq     uint64
	ageCount    int // of all links
}

func (t *turnTable) countTurns() int { return len(t.waiting) + len(t.queued) }

// turnUsage is how a client has used its turns. Only a push proves that a client is slow
// rather than gone, so a miss shortens the timeout, and a push with the token sets it.
type turnUsage struct {
	timeout         time.Duration // 0 for the default
	duration        time.Duration // from its latest token to the push with it, or 0 without such a push
	missedToken     string
	missedStartTime time.Time
	// requestTime is that of its latest turn, and ages belong to the requests that it may repeat.
	requestTime time.Time
	ages        []turnAge
	// grantDelay is the moving average of the time that the queued turns in its scope wait for the devices ahead.
	grantDelay time.Duration
	// See turnshare.go.
	rank         turnRank
	pauseEndTime time.Time
}

func (u *turnUsage) getTimeout() time.Duration { return cmp.Or(u.timeout, defaultTurnTimeout) }

func (u *turnUsage) recordUse(duration, maxTimeout time.Duration) {
	// A client that alternates between nodes may be slow again after one fast turn.
	u.timeout, u.missedToken = min(max(2*duration, u.timeout*3/4, defaultTurnTimeout), maxTimeout), ""
	u.duration = min(duration, maxTimeout)
}

func (u *turnUsage) recordMiss(missed *turn) {
	u.timeout = max(min(u.getTimeout(), defaultTurnTimeout)/2, minTurnTimeout)
	u.missedToken, u.missedStartTime, u.duration = missed.token, missed.startTime, 0
}

// hasRoomForKeys reports whether the store can hold another turn with keyCount keys.
func (t *turnTable) hasRoomForKeys(keyCount int) bool {
	if keyCount <= maxNarrowKeyCount {
		return true
	}
	for _, other := range slices.Concat(t.waiting, t.queued) {
		if otherCount := len(other.position.scope); otherCount > maxNarrowKeyCount {
			keyCount += otherCount
		}
	}
	return keyCount <= maxWideKeyCount
}

// requestTurn gives a retry the turn of its earlier request, whose answer may be lost, or at least its age.
func (t *turnTable) requestTurn(now time.Time, from Origin, link *link, eventID string, scope eventlog.Scope) {
	for _, turns := range [][]*turn{t.queued, t.waiting} {
		for _, earlier := range turns {
			if earlier.link != link || earlier.eventID != eventID {
				continue
			}
			if earlier.token != "" {
				t.log.rejectAppend(from, earlier.token)
			} else {
				t.log.rejectAppend(earlier.origin, "")
				earlier.origin = from
			}
			return
		}
	}
	if turnCount := t.countTurns(); turnCount >= maxTurnCount || !t.hasRoomForKeys(len(scope)) {
		t.config.Counters.RefusalCount++
		t.log.reply(from, AppendResult{Status: AppendUnavailable, Message: fmt.Sprintf("%d requests wait for a turn", turnCount)})
		return
	}
	requested := &turn{origin: from, link: link, turnAge: t.takeAge(now, &link.turnUsage, eventID)}
	link.turnUsage.requestTime = requested.requestTime
	requested.position = &item{turn: requested, scope: cloneScope(scope)}
	requested.scopes.add(requested.position.scope)
	index := sort.Search(len(t.waiting), func(index int) bool { return t.waiting[index].requestTime.After(requested.requestTime) })
	t.waiting, t.isDirty = slices.Insert(t.waiting, index, requested), true
}

// redeemTurn returns the granted turn that token names, or nil.
func (t *turnTable) redeemTurn(now time.Time, token string, link *link) *turn {
	if token == "" {
		return nil
	}
	if usage := &link.turnUsage; token == usage.missedToken {
		duration := now.Sub(usage.missedStartTime)
		// The penalty is for a client that is gone, or too slow for any timeout.
		if usage.recordUse(duration, t.config.MaxTimeout); duration < t.config.MaxTimeout {
			link.admissionTime, t.isDirty = time.Time{}, true
			t.history.recordPush(now, usage)
		}
	}
	for _, queued := range t.queued {
		if queued.token == token && queued.link == link && !queued.startTime.IsZero() {
			return queued
		}
	}
	return nil
}

// HasTurn reports whether request has the token of a turn that is granted to its client.
func (s *Sequencer) HasTurn(now time.Time, request AppendRequest) bool {
	return s.findTurn(now, request) != nil
}

// SuspendTurns sets whether the next Flush calls grant no turn.
func (s *Sequencer) SuspendTurns(isSuspended bool) { s.turns.isSuspended = isSuspended }

// HasTurnInUse reports whether a turn is granted, or its push is unconfirmed.
func (s *Sequencer) HasTurnInUse() bool {
	return s.log.head.Seq < s.turns.usedSeq || slices.ContainsFunc(s.turns.queued, func(queued *turn) bool { return queued.token != "" })
}

// ReleaseTurn ends the turn of a request that the caller refuses. Its expiry would count against the client.
func (s *Sequencer) ReleaseTurn(now time.Time, request AppendRequest) {
	s.turns.removeTurn(s.findTurn(now, request))
}

func (s *Sequencer) findTurn(now time.Time, request AppendRequest) *turn {
	records, err := eventlog.DecodeRecords(request.Records)
	if err != nil || len(records) == 0 {
		return nil
	}
	return s.turns.redeemTurn(now, request.Turn, s.links.byClient.getLink(now, records[0].ClientID))
}

// advanceTurns queues the eligible turns, and grants those that nothing ahead blocks.
func (t *turnTable) advanceTurns(now time.Time) {
	if t.isDirty || deadline.IsDue(t.admissionTime, now) {
		t.enqueueTurns(now)
	}
	t.output.setDeadline(t.admissionTime)
	if !t.isSuspended && slices.ContainsFunc(t.queued, func(queued *turn) bool { return queued.token == "" }) {
		t.grantTurns()
	}
	for _, queued := range t.queued {
		if queued.token != "" && queued.startTime.IsZero() && t.log.head.Seq >= queued.grantSeq {
			queued.startTime, queued.deadline = now, now.Add(queued.link.turnUsage.getTimeout())
			t.recordGrantDelay(queued)
		}
		t.output.setDeadline(queued.deadline)
	}
}

// enqueueTurns lets no turn pass an eligible one that it conflicts with, so that a
// wide scope does not starve.
func (t *turnTable) enqueueTurns(now time.Time) {
	t.isDirty, t.admissionTime = false, time.Time{}
	var ahead scopeSet
	for _, queued := range t.queued {
		ahead.add(queued.position.scope)
	}
	paused := t.collectPauses(now)
	enqueueTurn := func(next *turn) {
		if next.isQueued || ahead.hasWholeStore || len(t.queued) >= maxQueuedTurnCount {
			return
		}
		if admissionTime := next.link.getTurnAdmissionTime(); now.Before(admissionTime) {
			t.admissionTime = deadline.Earliest(t.admissionTime, admissionTime)
			return
		}
		scope := next.position.scope
		if paused.getScopes(next.link.turnUsage.rank).blocks(scope) {
			paused.addOverdueTurn(now, next)
			return
		}
		isBlocked := ahead.blocks(scope)
		if ahead.add(scope); !isBlocked {
			next.isQueued, next.enqueueTime, next.wasExempt = true, now, paused.getScopes(rankSlow).blocks(scope)
			t.queued = append(t.queued, next)
			t.queue.enqueueTurn(next)
		}
	}
	if promoted := t.findPromotedTurn(now); promoted != nil {
		enqueueTurn(promoted)
		promoted.isPromoted, t.promotesNewest = promoted.isQueued, !promoted.isQueued
	}
	for _, next := range t.waiting {
		enqueueTurn(next)
	}
	t.waiting = slices.DeleteFunc(t.waiting, func(next *turn) bool { return next.isQueued })
}

func (t *turnTable) grantTurns() {
	var ahead scopeSet
	for _, queued := range t.queue.items {
		if queued.isProposed {
			continue
		}
		if next := queued.turn; next != nil && next.token == "" && !ahead.blocks(queued.scope) {
			counters := t.config.Counters
			counters.TurnCount++
			next.token, next.grantSeq = fmt.Sprintf("%d.%d", t.log.term, counters.TurnCount), t.log.proposedHead.Seq
			t.log.rejectAppend(next.origin, next.token)
		}
		if ahead.add(queued.scope); ahead.hasWholeStore {
			return
		}
	}
}

func (t *turnTable) expireTurns(now time.Time) {
	t.expireMissedTurns(now)
	t.removeQueuedTurns(func(granted *turn) bool {
		if !deadline.IsDue(granted.deadline, now) {
			return false
		}
		t.config.Counters.EvictionCount++
		link := granted.link
		link.admissionTime = now.Add(4 * link.growTimeout(defaultTurnTimeout, t.config.MaxTimeout))
		link.missCount++
		link.turnUsage.recordMiss(granted)
		t.recordMiss(granted)
		t.chargeTurn(now, granted)
		t.addMissedTurn(now, granted)
		return true
	})
}

// endTurn follows the proposal of events with scope, which the queue never showed.
func (t *turnTable) endTurn(now time.Time, used *turn, scope eventlog.Scope) {
	used.link.turnUsage.recordUse(now.Sub(used.startTime), t.config.MaxTimeout)
	t.history.recordPush(now, &used.link.turnUsage)
	t.usedSeq = t.log.proposedHead.Seq
	if !used.isPromoted && !used.wasExempt {
		t.missCount = 0
	}
	t.chargeTurn(now, used)
	t.removeTurn(used)
	t.takeAge(now, &used.link.turnUsage, used.eventID)
	var written scopeSet
	written.add(scope)
	for _, queued := range t.queue.items {
		if queued.turn == nil && written.isDependencyOf(queued.scope) {
			t.queue.invalidateItem(queued)
		}
	}
}

func (t *turnTable) removeTurn(removed *turn) {
	t.removeQueuedTurns(func(queued *turn) bool { return queued == removed })
}

// withdrawTurns removes the turns of matching origins that have no token yet.
func (t *turnTable) withdrawTurns(isMatch func(Origin) bool) {
	isWithdrawn := func(requested *turn) bool { return requested.token == "" && isMatch(requested.origin) }
	t.waiting = slices.DeleteFunc(t.waiting, func(requested *turn) bool {
		if !isWithdrawn(requested) {
			return false
		}
		t.saveAge(requested)
		t.isDirty = true
		return true
	})
	t.removeQueuedTurns(isWithdrawn)
}

func (t *turnTable) removeQueuedTurns(isRemoved func(*turn) bool) {
	queuedCount := len(t.queued)
	t.queued = slices.DeleteFunc(t.queued, func(queued *turn) bool {
		if queued.position.isRemoved = isRemoved(queued); queued.position.isRemoved {
			t.saveAge(queued)
		}
		return queued.position.isRemoved
	})
	if len(t.queued) < queuedCount {
		t.isDirty, t.queue.isDirty = true, true
		t.queue.compactQueue()
	}
}
