package sequencer

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
)

const (
	// maxAgingDelay is the part of an unanswered offer's time that counts as waiting. Beyond
	// it the link is stalled, down or behind, and will be as fast as before when it recovers.
	maxAgingDelay = 2 * time.Second
	// minBacklogCount tells a device that returns with a backlog from one that rarely writes.
	minBacklogCount = 16
)

// getWaitStart returns when i was pushed, plus the time for which its author has been unreachable since.
func (i *item) getWaitStart(now time.Time) time.Time {
	if len(i.chain.offers) == 0 {
		return i.waitStart
	}
	unreachableTime := max(now.Sub(i.chain.offers[0].sendTime)-maxAgingDelay, 0)
	return i.waitStart.Add(min(unreachableTime, now.Sub(i.waitStart)))
}

// recordUnreachableTime must precede the removal of answered offers.
func (c *chain) recordUnreachableTime(now time.Time) {
	if now.Sub(c.offers[0].sendTime) > maxAgingDelay {
		for _, waiting := range c.items {
			waiting.waitStart = waiting.getWaitStart(now)
		}
	}
}

// getDelayLimit returns the longest round trip that the store waits for on behalf
// of c. It grows with the age of the first event of c, so that no writer starves
// and a backlog that has waited once drains without waiting again.
func (s *Sequencer) getDelayLimit(now time.Time, c *chain) time.Duration {
	age := float64(now.Sub(c.items[0].getWaitStart(now))) / float64(s.config.AgingInterval)
	// A device that returns from catch-up has waited too.
	age = max(age, min(float64(now.Sub(c.link.progressTime))/float64(s.config.AgingInterval), 1))
	// The square keeps the limit low for the many devices that recover by themselves.
	doublingCount := min(age*age, 16)
	if planted.IsActive(planted.StarveSlowWriter) {
		doublingCount = 0
	}
	return scaleDuration(s.getSlowThreshold(now), s.config.GroupFactor*math.Exp2(doublingCount))
}

// isUrgent reports whether c has a backlog and no recent commit. A poor link spends much
// of its time in outages and catch-up, and may soon be gone again.
func (s *Sequencer) isUrgent(now time.Time, c *chain) bool {
	return len(c.items) >= minBacklogCount && now.Sub(c.link.progressTime) >= s.config.AgingInterval && c.link.missCount < 2
}
