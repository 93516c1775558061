package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A slow or unused turn that has delayed other writers is followed by a pause, in which their scopes
// get turns only for clients whose last one was fast. The pause belongs to the store and not to
// the holder, who could change its client ID, and slow turns together keep to their share.
const (
	// pauseFactor times its duration follows a slow turn, which so holds a quarter of the time.
	pauseFactor = 3
	// minSlowAmongTurns is the least duration of a slow turn for others that wait for turns. They
	// are served in order of arrival, and a pause after each moderate round trip would end that.
	minSlowAmongTurns = 500 * time.Millisecond
	// After maxPausedWait, no later turn passes a paused one. The pauses of several scopes may overlap for ever.
	maxPausedWait = 32 * time.Second
	// maxPauseKeyCount is the number of delayed keys beyond which a pause covers the whole store.
	maxPauseKeyCount = 1024
)

// turnPause keeps back the turns that would block scopes.
type turnPause struct {
	scopes  scopeSet
	endTime time.Time
	// isStrict includes fast clients, after one has used its exemption for a slow turn.
	isStrict bool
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
	duration := now.Sub(ended.startTime)
	isSlow := duration > t.links.getSlowThreshold(now) || !now.Before(ended.deadline)
	if ended.link.turnUsage.isFast = !isSlow; !isSlow {
		return
	}
	recordIfBlocked := func(scope eventlog.Scope) {
		if ended.scopes.blocks(scope) {
			ended.recordDelay(scope)
		}
	}
	for _, queued := range t.queue.items {
		if queued.turn == nil && !queued.isProposed {
			recordIfBlocked(queued.scope)
		}
	}
	for _, c := range t.queue.waiting {
		if c.queuedCount < len(c.items) {
			recordIfBlocked(c.items[c.queuedCount].scope)
		}
	}
	for _, next := range t.waiting {
		if next.link.turnUsage.isFast && duration >= minSlowAmongTurns {
			recordIfBlocked(next.position.scope)
		}
	}
	if ended.delayed.hasAny {
		t.pauses = append(t.pauses, turnPause{scopes: ended.delayed, endTime: now.Add(pauseFactor * duration), isStrict: ended.wasExempt})
	}
}

// pausedScopes is the union of the running pauses.
type pausedScopes struct{ all, strict scopeSet }

// collectPauses discards the pauses that have ended, and sets t.admissionTime to the next end.
func (t *turnTable) collectPauses(now time.Time) (paused pausedScopes) {
	t.pauses = slices.DeleteFunc(t.pauses, func(pause turnPause) bool { return !now.Before(pause.endTime) })
	for _, pause := range t.pauses {
		t.admissionTime = deadline.Earliest(t.admissionTime, pause.endTime)
		if paused.all.addSet(pause.scopes); pause.isStrict {
			paused.strict.addSet(pause.scopes)
		}
	}
	return paused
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
		if link := t.waiting[index].link; !link.turnUsage.isFast && !now.Before(link.admissionTime) {
			return t.waiting[index]
		}
	}
	return nil
}
