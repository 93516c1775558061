package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

// getNextSearchTime spaces the searches for blocking chains by 1 ms for each 100
// queued items. A search visits the whole queue, and a device that blocks nobody
// may stay overdue for its whole catch-up.
func (s *scheduler) getNextSearchTime() time.Time {
	return s.searchTime.Add(time.Duration(len(s.queue.items)/100) * time.Millisecond)
}

func (s *scheduler) getEvictionTime(c *chain) time.Time {
	timeout := scaleDuration(s.links.thresholds.peak, c.timeoutFactor)
	if s.links.thresholds.hasSharedStall() {
		timeout = max(timeout, sharedStallTimeout)
	}
	// A link that enters only during common delays would otherwise miss whenever one ends.
	if c.link.hasRepeatedTimeouts() {
		timeout = max(timeout, scaleDuration(c.link.roundTrip, s.config.TimeoutFactor))
	}
	timeout = min(s.config.TimeoutMargin+timeout, s.config.MaxTimeout)
	// A probe that is still outstanding on admission counts from the admission.
	if c.offers[0].sendTime.Before(c.entryTime) {
		return c.entryTime.Add(timeout)
	}
	return c.offers[0].sendTime.Add(timeout)
}

// getMinTimeout lets a Flush skip most chains with one comparison.
func (s *scheduler) getMinTimeout() time.Duration {
	return min(s.config.TimeoutMargin, s.config.MaxTimeout)
}

func (c *chain) canTimeOut() bool { return len(c.offers) > 0 && c.queuedCount > 0 }

// evictOverdueChains evicts the overdue chains that another device waits for. If
// none does, a timeout has no reason to evict.
func (s *scheduler) evictOverdueChains(now time.Time) {
	if len(s.queue.active) == 0 || now.Before(s.getNextSearchTime()) {
		return
	}
	var overdue []*chain
	s.links.updateThresholds(now)
	latestSendTime := now.Add(-s.getMinTimeout())
	for _, c := range s.queue.active {
		if c.canTimeOut() && !c.offers[0].sendTime.After(latestSendTime) && !s.getEvictionTime(c).After(now) && c.findInvalidOffset() < c.queuedCount {
			overdue = append(overdue, c)
		}
	}
	if len(overdue) == 0 {
		return
	}
	s.searchTime, s.queue.needsSearch = now, false
	if !s.queue.isWindowContended() {
		s.queue.markBlockingItems()
		overdue = slices.DeleteFunc(overdue, func(c *chain) bool {
			return !slices.ContainsFunc(c.items[c.findInvalidOffset():c.queuedCount], func(queued *item) bool { return queued.isBlocking })
		})
	}
	for _, c := range overdue {
		s.chains.evictChain(now, c, c.getUnansweredTime(now))
	}
	if len(overdue) > 0 {
		s.queue.removeReleasedItems()
		s.demoteSlowChains(now)
	}
}

// evictChain returns the items of c that need a replay to waiting. removeReleasedItems must follow.
func (t *chainTable) evictChain(now time.Time, c *chain, timeout time.Duration) {
	t.config.Counters.EvictionCount++
	// The items that were valid at an eviction stay. They follow once they need a replay too.
	if !c.isEvicted {
		c.link.recordMiss(now, timeout)
	}
	t.links.recordEviction(now, c.link)
	c.isEvicted = true
	t.queue.returnItems(c, c.findInvalidOffset())
}

func (q *rebaseQueue) isWindowContended() bool { return !q.hasWindowRoom() && len(q.waiting) > 0 }

// scheduleEvictions sets the deadline for the next timeout, and for another search
// if the queue may have given an overdue chain a device to block.
func (s *scheduler) scheduleEvictions(now time.Time) {
	if len(s.queue.active) == 0 {
		return
	}
	s.links.updateThresholds(now)
	needsSearch := s.queue.needsSearch || s.queue.isWindowContended()
	latestSendTime := now // A later offer times out after the deadline.
	for _, c := range s.queue.active {
		if !c.canTimeOut() || c.offers[0].sendTime.After(latestSendTime) {
			continue
		}
		evictionTime := s.getEvictionTime(c)
		if evictionTime.After(now) {
			latestSendTime = deadline.Earliest(latestSendTime, evictionTime.Add(-s.getMinTimeout()))
		}
		if evictionTime.After(now) {
			s.output.setDeadline(s.links.thresholds.getReductionTime())
		}
		if evictionTime.After(now) || ((needsSearch || evictionTime.After(s.searchTime)) && c.findInvalidOffset() < c.queuedCount) {
			s.output.setDeadline(slices.MaxFunc([]time.Time{now, evictionTime, s.getNextSearchTime()}, time.Time.Compare))
		}
	}
}

// authorSet holds enough to tell whether a set of chains has any but a given one.
type authorSet struct {
	first            *chain // nil for a turn
	hasAny, hasOther bool
}

func (a authorSet) add(author *chain) authorSet {
	if !a.hasAny {
		return authorSet{first: author, hasAny: true}
	}
	a.hasOther = a.hasOther || author != a.first
	return a
}

func (a authorSet) hasOtherThan(author *chain) bool {
	return a.hasOther || (a.hasAny && a.first != author)
}

// markBlockingItems sets isBlocking on the items that another chain's item may not pass.
func (q *rebaseQueue) markBlockingItems() {
	var anyScope, wholeStore authorSet
	byKey := map[string]authorSet{}
	for _, queued := range slices.Backward(q.items) {
		if queued.isProposed {
			continue
		}
		author := queued.chain
		isSerial := queued.isInCascade || (author != nil && author.isFiltered)
		queued.isBlocking = queued.blocksByOrder || (isSerial && q.hasHeldChain) || wholeStore.hasOtherThan(author) || (queued.scope.IsWholeStore() && anyScope.hasOtherThan(author))
		for _, key := range queued.scope {
			authors := byKey[key]
			queued.isBlocking = queued.isBlocking || authors.hasOtherThan(author)
			byKey[key] = authors.add(author)
		}
		if anyScope = anyScope.add(author); queued.scope.IsWholeStore() {
			wholeStore = wholeStore.add(author)
		}
	}
}
