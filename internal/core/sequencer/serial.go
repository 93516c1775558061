package sequencer

import "slices"

// An entry is serial if its dependents need a round trip after it: it is filtered, or in a cascade. Such entries
// wait outside the queue in the order of their tickets. There their pushes merge, and they block no other key.

// findFilteredBlocker returns the filtered item whose replay the queued item i waits for, which may be i, or nil.
func (i *item) findFilteredBlocker() *item {
	blocker := i.filteredBlocker
	if i.turn == nil && i.chain.isFiltered && !i.isValid {
		blocker = i
	}
	if blocker == nil || blocker.isValid || !blocker.isQueued() {
		return nil
	}
	return blocker
}

// setFilteredBlocker precedes the enqueuing of added, the first waiting item of its chain.
func (q *rebaseQueue) setFilteredBlocker(added *item) {
	c := added.chain
	if added.filteredBlocker = nil; q.byScope.filteredCount == 0 || c.isFiltered {
		return
	}
	if c.queuedCount > 0 {
		added.filteredBlocker = c.items[c.queuedCount-1].findFilteredBlocker()
	}
	if !added.isDependent {
		return
	}
	q.findConflicts(added.scope, func(queued *item) bool {
		blocker := queued.findFilteredBlocker()
		if blocker != nil && (added.filteredBlocker == nil || blocker.position > added.filteredBlocker.position) {
			added.filteredBlocker = blocker
		}
		return blocker != nil
	})
}

// serialAdmission serves the admissions of one Flush.
type serialAdmission struct {
	queue *rebaseQueue
	// reserved holds the scopes that younger filtered chains leave to the oldest one that waits. They could otherwise block it in turns.
	reserved scopeSet
	// isCascadeClaimed reports that a filtered chain waits in the cascade. If younger chains
	// kept that filled, each filtered one would wait for a whole window of round trips.
	isCascadeClaimed bool
}

// admitsChain reports whether c may enter. The calls must be in the order of the tickets.
func (a *serialAdmission) admitsChain(c *chain) bool {
	cascade, waiting := &a.queue.cascade, c.items[c.queuedCount:]
	isInCascade := cascade.coversAny(waiting)
	if isInCascade && (a.isCascadeClaimed || cascade.entryCount >= cascade.entryLimit) {
		return false
	}
	if !c.isFiltered || !slices.ContainsFunc(waiting, a.waitsForFilteredChain) {
		return true
	}
	if a.isCascadeClaimed = a.isCascadeClaimed || isInCascade; !a.reserved.hasAny {
		a.reserveScopes(waiting)
	}
	return false
}

func (a *serialAdmission) waitsForFilteredChain(waiting *item) bool {
	return a.reserved.isDependencyOf(waiting.scope) || a.hasDependency(waiting, func(queued *item) bool { return queued.findFilteredBlocker() != nil })
}

// reserveScopes takes the whole store if the items wait only through other chains, since those may connect any keys.
func (a *serialAdmission) reserveScopes(items []*item) {
	isDirect := false
	for _, waiting := range items {
		a.reserved.add(waiting.scope)
		isDirect = isDirect || a.hasDependency(waiting, func(queued *item) bool { return queued.findFilteredBlocker() == queued })
	}
	if !isDirect {
		a.reserved.add(nil)
	}
}

func (a *serialAdmission) hasDependency(waiting *item, isMatch func(*item) bool) bool {
	_, isDependent := a.queue.findConflicts(waiting.scope, func(queued *item) bool { return queued.chain != waiting.chain && isMatch(queued) })
	return isDependent
}
