package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A slow or unused turn that has delayed other writers is followed by pauses, in which their scopes get no
// turns: one for its holder, and one for all clients of its rank, as the holder could change its ID.
const (
	// pauseFactor times its duration follows a slow turn, so a client, and all new ones together, hold a quarter of the time.
	pauseFactor = 3
	// slowRankPauseFactor leaves all slow clients together less than half of the time; but see turnwait.go.
	slowRankPauseFactor = 1.25
	// A turn has a read and a push, so it is slow beyond turnRoundTripCount times the threshold.
	turnRoundTripCount = 2
	// minSlowAmongTurns is the least duration of a slow turn for others that wait for turns. They
	// are served in order of arrival, and a pause after each moderate round trip would end that.
	minSlowAmongTurns = 500 * time.Millisecond
	// See addOverdueTurn.
	maxPausedWait, maxOutrankedWait = 32 * time.Second, 2 * time.Minute
	// maxPauseKeyCount is the number of delayed keys beyond which a pause covers the whole store.
	maxPauseKeyCount = 1024
)

// turnRank is what a client's turns have shown. Each rank has its own pauses.
type turnRank int

const (
	rankSlow turnRank = iota - 1
	// rankNew lasts until a client has used a turn or missed two.
	rankNew
	rankFast
)

// turnPause keeps back the turns that would block scopes, for the clients of one rank.
type turnPause struct {
	scopes  scopeSet
	endTime time.Time
	rank    turnRank
}

// recordDelay notes that the turn has delayed or rejected an event with scope.
func (t *turn) recordDelay(scope eventlog.Scope) {
	if t.delayed.hasWholeStore {
		return
	}
	if len(t.delayed.keys)+len(scope) > maxPauseKeyCount {
		scope = nil
	}
	t.delayed.add(cloneScope(scope))
}

// recordRejection notes an append with scope that does not wait for a turn.
func (t *turnTable) recordRejection(scope eventlog.Scope) {
	for _, held := range t.queued {
		if held.token != "" && held.scopes.blocks(scope) {
			held.recordDelay(scope)
		}
	}
}

// chargeTurn follows the use or the expiry of a turn, and starts a pause if it was slow.
func (t *turnTable) chargeTurn(now time.Time, ended *turn) {
	// A stall of this node beyond the deadline is not the holder's fault.
	duration := deadline.Earliest(now, ended.deadline).Sub(ended.startTime)
	usage, isMissed := &ended.link.turnUsage, !now.Before(ended.deadline)
	rank := usage.rank
	switch {
	case !isMissed && duration <= turnRoundTripCount*t.links.getSlowThreshold(now):
		usage.rank = rankFast
		return
	case !isMissed || rank != rankNew || ended.link.missCount > 1:
		usage.rank = rankSlow
	}
	t.findDelayedDevices(ended)
	// Clients that use their turns within the default timeout keep the order of arrival among themselves.
	keepsOrder := !ended.delayed.hasAny && rank == rankSlow && !isMissed && duration <= defaultTurnTimeout
	// An occasional writer never earns a rank. It may be slow too, so it causes no shared pause.
	hasDelayedNewClient := t.findDelayedTurns(ended, duration)
	if ended.delayed.hasAny || (hasDelayedNewClient && rank == rankSlow) {
		usage.pauseEndTime = now.Add(pauseFactor * duration)
	}
	if !ended.delayed.hasAny || keepsOrder {
		return
	}
	// A turn within a pause does not count towards it. Only the limit keeps concurrent turns from adding up.
	startTime := now
	for _, pause := range t.pauses {
		if ended.wasExempt && pause.rank == rankSlow && pause.endTime.After(startTime) && pause.scopes.blocks(ended.position.scope) {
			startTime = pause.endTime
		}
	}
	sharedPause := scaleDuration(duration, slowRankPauseFactor)
	knownLimit, newLimit := t.findPauseLimits(now, ended)
	minLimit := t.history.addPauseDebt(now, duration)
	knownLimit, newLimit = max(knownLimit, minLimit), max(newLimit, minLimit)
	addPause := func(rank turnRank, pause time.Duration) {
		t.pauses = append(t.pauses, turnPause{ended.delayed, now.Add(min(pause, pauseFactor*duration)), rank})
	}
	addPause(rankSlow, min(startTime.Sub(now)+sharedPause, knownLimit))
	if rank == rankNew {
		addPause(rankNew, newLimit)
	} else if ended.wasExempt {
		// A client could have earned the rank under many IDs.
		addPause(rankFast, min(sharedPause, knownLimit))
	}
}

// recordDelayIfBlocked notes a writer with scope that still waits, if it does so for the turn.
func (t *turn) recordDelayIfBlocked(scope eventlog.Scope) {
	if t.scopes.blocks(scope) {
		t.recordDelay(scope)
	}
}

// findDelayedDevices adds the scopes of the chains that still wait for the turn to ended.delayed.
func (t *turnTable) findDelayedDevices(ended *turn) {
	for _, queued := range t.queue.items {
		if queued.turn == nil && !queued.isProposed {
			ended.recordDelayIfBlocked(queued.scope)
		}
	}
	for _, c := range t.queue.waiting {
		if c.queuedCount < len(c.items) {
			ended.recordDelayIfBlocked(c.items[c.queuedCount].scope)
		}
	}
}

// findDelayedTurns does the same for the turns of fast clients, and reports whether a new client waits for the turn.
func (t *turnTable) findDelayedTurns(ended *turn, duration time.Duration) (hasDelayedNewClient bool) {
	if duration < minSlowAmongTurns {
		return false
	}
	for _, next := range t.waiting {
		if rank := next.link.turnUsage.rank; rank == rankFast {
			ended.recordDelayIfBlocked(next.position.scope)
		} else if rank == rankNew {
			hasDelayedNewClient = hasDelayedNewClient || ended.scopes.blocks(next.position.scope)
		}
	}
	return hasDelayedNewClient
}

// pausedScopes holds the union of the running pauses for each rank.
type pausedScopes [rankFast - rankSlow + 1]scopeSet

func (p *pausedScopes) getScopes(rank turnRank) *scopeSet { return &p[rank-rankSlow] }

// addOverdueTurn keeps later turns behind a paused one that has waited for long, first those of its
// own rank and then new ones too. The pauses of several scopes could otherwise overlap for ever.
func (p *pausedScopes) addOverdueTurn(now time.Time, waiting *turn) {
	wait := now.Sub(waiting.requestTime)
	for rank := rankSlow; rank <= rankNew; rank++ {
		if wait >= maxOutrankedWait || (wait >= maxPausedWait && rank <= waiting.link.turnUsage.rank) {
			p.getScopes(rank).add(waiting.position.scope)
		}
	}
}

// collectPauses discards the pauses that have ended, and sets t.admissionTime to the next end.
func (t *turnTable) collectPauses(now time.Time) (paused pausedScopes) {
	t.pauses = slices.DeleteFunc(t.pauses, func(pause turnPause) bool { return !now.Before(pause.endTime) })
	for _, pause := range t.pauses {
		t.admissionTime = deadline.Earliest(t.admissionTime, pause.endTime)
		paused.getScopes(pause.rank).addSet(pause.scopes)
	}
	return paused
}

func (l *link) getTurnAdmissionTime() time.Time {
	return slices.MaxFunc([]time.Time{l.admissionTime, l.turnUsage.pauseEndTime}, time.Time.Compare)
}

// recordMiss lets the newest request go next after each unused turn but the first in a row. Requests that
// nobody will use may be many, and a new client cannot be told from their senders by anything else.
func (t *turnTable) recordMiss(missed *turn) {
	if !missed.isPromoted {
		t.missCount++
		t.promotesNewest = t.missCount > 1
	}
}

// findPromotedTurn returns the waiting turn that goes before the older ones, or nil.
func (t *turnTable) findPromotedTurn(now time.Time) *turn {
	for index := len(t.waiting) - 1; t.promotesNewest && index >= 0; index-- {
		if link := t.waiting[index].link; link.turnUsage.rank == rankNew && !now.Before(link.getTurnAdmissionTime()) {
			return t.waiting[index]
		}
	}
	return nil
}
