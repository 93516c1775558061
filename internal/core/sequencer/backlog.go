package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// A store commits at most one window per round. With the round trips of slow links it would hardly
// exceed the rate of new events, and at its full rate those links fall behind the log and cannot
// answer at all. So a backlog alternates between two phases. The fast phase admits only fast links.
// The slow phase admits the chains that the fast one has deferred, and only those if their links must catch up.
// journal/queue-overload.md has the measurements.
const (
	// A store has a backlog while getWindowSize is unproposed, and backlogQueuedShare of that is queued.
	backlogQueuedShare = 0.7
	// maxBacklogGap is the time without a backlog after which the fast phase starts again.
	maxBacklogGap = time.Second
	// A fast phase has windowsPerPhase windows, which the waiting chains share in proportion to their sizes, and lasts at most maxFastPhase.
	// It continues until a chain that answers has been deferred for minDeferral.
	windowsPerPhase            = 7
	maxFastPhase, maxSlowPhase = 5 * time.Second, 4 * time.Second
	minDeferral                = 1500 * time.Millisecond
	// The chains of a slow phase enter with equal shares of windowsPerSlowPhase windows, so that none waits until its end.
	windowsPerSlowPhase = 2
	// A slow phase is exclusive if minLateShare of the deferred chains are late, and the backlog is too long to end by itself sooner.
	minLateShare, minExclusiveWindowCount = 0.4, 3
	// A shared one becomes exclusive for such links while the store commits WindowSize in pauseTimePerWindow.
	pauseTimePerWindow = 500 * time.Millisecond
	// Pushes get a Deferral while minThrottledWindowCount windows are unproposed.
	minThrottledWindowCount = 2
	// One late chain is enough once it has been deferred for stragglerDeferral. Each chain then gets one entry.
	stragglerDeferral = 5 * time.Second
	// maxDeferral is the time after which a chain that no slow phase has served may enter in a fast one.
	maxDeferral = 12 * time.Second
)

// backlogPhase is the current phase of a store's backlog.
type backlogPhase struct {
	// backlogTime is when the store last had a backlog.
	backlogTime, startTime time.Time
	admittedSize           int
	// slowChains is nil except in a slow phase.
	slowChains []*chain
	// isExclusive keeps the other chains out of a slow phase.
	isExclusive bool
	// hasPaused reports that an earlier phase of this backlog was exclusive.
	hasPaused bool
}

func (p *backlogPhase) isSlow() bool { return p.slowChains != nil }

func (p *backlogPhase) isActive(now time.Time) bool {
	return p.isSlow() || now.Sub(p.backlogTime) <= maxBacklogGap
}

// isFast reports whether the store has had a backlog within threshold, outside a slow phase.
func (p *backlogPhase) isFast(now time.Time, threshold time.Duration) bool {
	return !p.isSlow() && now.Sub(p.backlogTime) < threshold
}

// advanceBacklogPhase precedes the admissions of a Flush.
func (s *scheduler) advanceBacklogPhase(now time.Time) {
	p := &s.phase
	if p.isSlow() {
		isAwaited := func(c *chain) bool { return c.belongsToSlowPhase() && c.isAnswering(now) }
		if now.Sub(p.startTime) >= maxSlowPhase || !slices.ContainsFunc(p.slowChains, isAwaited) {
			for _, c := range p.slowChains {
				c.slowEndIndex = 0
			}
			*p = backlogPhase{backlogTime: now, startTime: now, hasPaused: p.hasPaused || p.isExclusive}
		} else if !p.isExclusive && s.hasBacklog() && s.queue.commitsWindowWithin(pauseTimePerWindow) {
			// Throttled devices hide the length of a backlog, and at this rate late links fall further behind.
			s.pauseForLateLinks(now)
		}
	} else if s.hasBacklog() {
		if now.Sub(p.backlogTime) > maxBacklogGap {
			*p = backlogPhase{startTime: now}
		}
		p.backlogTime = now
		isOverdue := func(c *chain) bool {
			return c.isDeferred && c.hasBeenDeferredFor(now, minDeferral) && c.isAnswering(now)
		}
		if (now.Sub(p.startTime) >= maxFastPhase || p.admittedSize >= windowsPerPhase*s.config.WindowSize) && slices.ContainsFunc(s.queue.waiting, isOverdue) {
			s.beginSlowPhase(now)
		}
	}
	if p.isSlow() {
		s.output.setDeadline(p.startTime.Add(maxSlowPhase))
	}
}

func (s *scheduler) hasBacklog() bool {
	windowSize := s.queue.getWindowSize()
	return s.chains.unproposedSize >= windowSize && float64(s.queue.size) >= backlogQueuedShare*float64(windowSize)
}

// throttleChain follows a push, and keeps the rest of a long backlog on the device. Each push and each offer makes a device
// apply its whole chain again, so its work for each commit would grow with the backlog. A slow link is exempt, because it enters rarely.
func (s *scheduler) throttleChain(now time.Time, c *chain) {
	isLong := s.phase.isActive(now) && s.chains.unproposedSize >= minThrottledWindowCount*s.queue.getWindowSize()
	if !isLong || c.queuedCount == len(c.items) || c.link.roundTrip > s.links.getSlowThreshold(now) {
		return
	}
	deferral := &wire.Deferral{Chain: c.number, Code: wire.CodeOverloaded, PushSize: uint32(s.queue.congestion.scaleSize(s.config.ChainWindowSize))}
	message := &wire.ServerMessage{Body: &wire.ServerMessage_Deferral{Deferral: deferral}}
	s.output.effects.Messages = append(s.output.effects.Messages, Message{c.origin, message})
}

func (s *scheduler) beginSlowPhase(now time.Time) {
	p := &s.phase
	for _, c := range s.queue.waiting {
		if c.isDeferred {
			c.slowEndIndex, p.slowChains = c.getNextIndex(), append(p.slowChains, c)
		}
	}
	if p.startTime, p.admittedSize = now, 0; s.chains.unproposedSize >= minExclusiveWindowCount*s.queue.getWindowSize() {
		s.pauseForLateLinks(now)
	}
}

// pauseForLateLinks starts the slow phase again as an exclusive one, if its links are behind the log.
// If delay has caused the backlog, the links have room, and a pause would only cost throughput.
func (s *scheduler) pauseForLateLinks(now time.Time) {
	p, lateCount, hasStraggler := &s.phase, 0, false
	for _, c := range p.slowChains {
		if c.belongsToSlowPhase() && c.isLate(now, s.links.getSlowThreshold(now)) {
			lateCount++
			hasStraggler = hasStraggler || (c.isAnswering(now) && c.hasBeenDeferredFor(now, stragglerDeferral))
		}
	}
	if !hasStraggler && float64(lateCount) < minLateShare*float64(len(p.slowChains)) {
		return
	}
	if p.startTime, p.isExclusive = now, true; hasStraggler {
		// The backlogs of the other slow chains would commit almost as fast as the straggler's link can read them.
		for _, c := range p.slowChains {
			c.slowEndIndex = min(c.slowEndIndex, c.firstIndex+uint64(c.queuedCount)+1)
		}
	}
}

// isLate reports whether the delay of c suggests that its link is behind the log.
func (c *chain) isLate(now time.Time, threshold time.Duration) bool {
	return c.estimateDelay(now) > outlierThresholdFactor*threshold
}

// belongsToSlowPhase reports whether c still has an item that was deferred when the current slow phase began.
func (c *chain) belongsToSlowPhase() bool { return len(c.items) > 0 && c.firstIndex < c.slowEndIndex }

// keepsPosition exempts c from a demotion, after which it might miss its slow phase. That may have ended while c was queued.
func (p *backlogPhase) keepsPosition(now time.Time, c *chain, threshold time.Duration) bool {
	if (p.isSlow() || p.isFast(now, threshold)) && c.hasBeenDeferredFor(now, maxSlowPhase) {
		return true // The download of a full window makes its answer later than its last one, which looks like a stall.
	}
	return c.belongsToSlowPhase() && !c.isStalled(now, threshold)
}

// isAnswering reports whether c answers its offers, however late, or will once it has read the blocks that
// it gets for being behind. No phase waits for a silent or faulty device.
func (c *chain) isAnswering(now time.Time) bool {
	return !c.isClosed && !c.link.hasRepeatedTimeouts() && (c.isLagging || c.getUnansweredTime(now) < c.link.sample+sampleLifetime)
}

// admitsChain reports whether the phase lets c use the window. An append needs no device's link.
func (p *backlogPhase) admitsChain(c *chain) bool {
	return !p.isExclusive || c.belongsToSlowPhase() || c.isAppend
}

// restrictDelayLimit takes the result of getDelayLimit.
func (p *backlogPhase) restrictDelayLimit(now time.Time, c *chain, limit, threshold time.Duration) time.Duration {
	switch {
	case p.isExclusive && c.isLate(now, threshold) && now.Sub(p.startTime) < min(2*c.estimateDelay(now), maxSlowPhase/2):
		// The link is still behind the log, and would lengthen the round of all that have caught up.
		return 0
	case p.isFast(now, threshold) && !c.hasBeenDeferredFor(now, maxDeferral):
		return min(limit, scaleDuration(threshold, minUnitFactor))
	}
	return limit
}

// getEntrySize returns the queued bytes up to which c may enter. With more, an event would wait for a long turn of every backlog.
func (s *scheduler) getEntrySize(c *chain) int {
	size := s.config.ChainWindowSize
	switch {
	case c.belongsToSlowPhase():
		size = min(size, windowsPerSlowPhase*s.config.WindowSize/len(s.phase.slowChains))
	case s.chains.unproposedSize > windowsPerPhase*s.config.WindowSize:
		// With equal shares, the busiest devices would fall further behind until all others had caught up.
		size = min(size, windowsPerPhase*s.config.WindowSize*c.size/s.chains.unproposedSize)
	}
	return s.queue.congestion.scaleSize(size)
}
