package sequencer

import (
	"math"
	"slices"
	"time"
)

// The pauses that clients share multiply their waits, so they shrink where a commit would take longer than
// targetTurnWait. The pause of a turn's holder never does, which keeps each client ID to a quarter of the time.
const (
	targetTurnWait = 25 * time.Second
	// minPauseFactor leaves the other writers a quarter of the time. Up to maxPauseDebt of that may come
	// later, because the first commit of a slow client takes two turns.
	minPauseFactor = 1.0 / 3
	maxPauseDebt   = 8 * time.Second
	// minPause lets the writers that a slow turn has delayed go before the next one.
	minPause       = 50 * time.Millisecond
	unlimitedPause = time.Duration(math.MaxInt64)
)

// turnHistory summarizes the recent turns of a store.
type turnHistory struct {
	// debtEndTime is when pauses of minPauseFactor after all slow turns would have ended.
	debtEndTime time.Time
	// newClientDuration is the time that a new client last took to push with its token, at newClientTime.
	newClientDuration time.Duration
	newClientTime     time.Time
}

// recordGrantDelay passes the new average to the clients that wait for started. An average
// over the store would also count the turns of other keys, which wait for other devices.
func (t *turnTable) recordGrantDelay(started *turn) {
	const sampleWeight = 1.0 / 8
	usage := &started.link.turnUsage
	usage.grantDelay += scaleDuration(started.startTime.Sub(started.enqueueTime)-usage.grantDelay, sampleWeight)
	for _, next := range t.waiting {
		if started.scopes.blocks(next.position.scope) {
			next.link.turnUsage.grantDelay = usage.grantDelay
		}
	}
}

// addPauseDebt records a slow turn that ends now, and returns the shortest pause that may follow it.
func (h *turnHistory) addPauseDebt(now time.Time, duration time.Duration) time.Duration {
	debt := max(h.debtEndTime.Sub(now.Add(-duration)), 0) + scaleDuration(duration, minPauseFactor)
	// The limit keeps concurrent turns from adding up.
	debt = min(debt, maxPauseDebt+duration)
	h.debtEndTime = now.Add(debt)
	return max(debt-maxPauseDebt, minPause)
}

// recordPush follows a push with a token, whether valid or expired.
func (h *turnHistory) recordPush(now time.Time, usage *turnUsage) {
	if usage.rank == rankNew && usage.duration >= minSlowAmongTurns {
		h.newClientDuration, h.newClientTime = usage.duration, now
	}
}

// estimateHoldDuration returns how long a client will hold the store for its waiting event, or 0 if nothing
// suggests that it will use a turn. New clients are assumed to be alike for as long as they keep returning
// their tokens, so that abandoned requests shorten no pause.
func (h *turnHistory) estimateHoldDuration(now time.Time, usage *turnUsage) time.Duration {
	switch {
	case usage.duration > 0 || usage.rank != rankNew || now.Sub(h.newClientTime) > h.newClientDuration+2*defaultTurnTimeout:
		return usage.duration
	case usage.missedToken == "" && h.newClientDuration > defaultTurnTimeout:
		return defaultTurnTimeout + h.newClientDuration
	}
	return h.newClientDuration
}

// findPauseLimits returns the longest pause before each turn with which the slow clients that wait for ended meet
// targetTurnWait. The other clients pass them only within a pause, so it has room for
// those that would otherwise miss the target. newLimit is the same, unless no new client is expected to commit.
func (t *turnTable) findPauseLimits(now time.Time, ended *turn) (limit, newLimit time.Duration) {
	limit, commitTime, pauseCount, hasNewClient := unlimitedPause, now, 0, false
	var fastDuration, requiredPause time.Duration
	grantDelay := ended.link.turnUsage.grantDelay
	for _, usage := range t.collectWaitingClients(ended) {
		targetTime := usage.requestTime.Add(targetTurnWait)
		if duration := t.history.estimateHoldDuration(now, usage); duration > 0 && usage.rank != rankFast {
			commitTime, pauseCount, hasNewClient = commitTime.Add(duration), pauseCount+1, hasNewClient || usage.rank == rankNew
			limit = min(limit, targetTime.Sub(commitTime)/time.Duration(pauseCount))
		} else if usage.rank != rankSlow {
			fastDuration += grantDelay + duration + minPause
			fastCommitTime := commitTime.Add(time.Duration(pauseCount)*grantDelay + fastDuration)
			// A client with half of its time left can pass in a later pause.
			if fastCommitTime.After(targetTime) && targetTime.Sub(now) < targetTurnWait/2 {
				requiredPause = fastDuration
			}
		}
	}
	if limit = max(limit, requiredPause); !hasNewClient {
		return limit, unlimitedPause
	}
	return limit, limit
}

// collectWaitingClients returns the clients that wait for the turn ended, or may return after a miss, oldest first.
// It omits those whose own pause or penalty outlasts the holder's, because no shared pause can delay them.
func (t *turnTable) collectWaitingClients(ended *turn) (clients []*turnUsage) {
	for _, missed := range t.missed {
		if usage := &missed.link.turnUsage; usage.missedToken != "" && ended.scopes.blocks(missed.scope) {
			clients = append(clients, usage)
		}
	}
	for _, next := range t.waiting {
		if ended.scopes.blocks(next.position.scope) && next.link.getTurnAdmissionTime().Before(ended.link.turnUsage.pauseEndTime) {
			clients = append(clients, &next.link.turnUsage)
		}
	}
	slices.SortStableFunc(clients, func(a, b *turnUsage) int { return a.requestTime.Compare(b.requestTime) })
	return clients
}
