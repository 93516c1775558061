package sequencer

import "slices"

// An entry is serial if its dependents need a round trip after it: it is filtered, or in a cascade. Such entries
// wait outside the queue in the order of their tickets. There their pushes merge, and they block no other key.

// serialAdmission serves the admissions of one Flush.
type serialAdmission struct {
	queue *rebaseQueue
	// reserved holds the scopes of the oldest filtered chain that waits, which younger ones could otherwise occupy in turns.
	reserved scopeSet
	// claimCount counts the waiting chains that keep their claim on an entry of the cascade.
	claimCount int
}

// admitsChain reports whether c may enter. The calls must be in the order of the tickets.
func (a *serialAdmission) admitsChain(c *chain) bool {
	cascade, waiting := &a.queue.cascade, c.items[c.queuedCount:]
	isInCascade := cascade.coversAny(waiting)
	if isInCascade && cascade.entryCount+a.claimCount >= cascade.entryLimit {
		return false
	}
	if !c.isFiltered || !slices.ContainsFunc(waiting, a.dependsOnFilteredChain) {
		return true
	}
	if isInCascade {
		a.claimCount++
	}
	if !a.reserved.hasAny {
		for _, held := range waiting {
			a.reserved.add(held.scope)
		}
	}
	return false
}

func (a *serialAdmission) dependsOnFilteredChain(waiting *item) bool {
	if a.reserved.isDependencyOf(waiting.scope) {
		return true
	}
	_, isDependent := a.queue.findConflicts(waiting.scope, func(queued *item) bool {
		return queued.turn == nil && queued.chain.isFiltered && !queued.isValid && queued.chain != waiting.chain
	})
	return isDependent
}
