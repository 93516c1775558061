package sequencer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// keepAliveInterval is far below the 15 s without an offer or an outcome after which a device starts a new chain.
const keepAliveInterval = 4 * time.Second

// reportedWaitPeriod is the time in which the devices of the previous leader return.
const reportedWaitPeriod = 10 * time.Second

// waitProgress is how far an event has come towards its admission. It outlasts the chain, or
// an event whose wait is longer than its connections or chains would never be admitted.
type waitProgress struct {
	eventID  string
	pushTime time.Time
	ticket   uint64
}

func (c *chain) getWaitProgress() waitProgress {
	progress := waitProgress{eventID: strings.Clone(c.items[0].record.ID), pushTime: c.items[0].pushTime}
	if c.queuedCount > 0 {
		progress.ticket = c.items[0].ticket
	} else {
		progress.ticket = c.ticket
	}
	return progress
}

// acceptReportedWait returns the part of push.WaitMs that counts. A device could claim any wait, so only
// its first push to a new leader does. Otherwise each change of the leader would restart a slow link's wait.
func (t *chainTable) acceptReportedWait(now time.Time, l *link, push *wire.Push) time.Duration {
	if t.firstPushTime.IsZero() {
		t.firstPushTime = now
	}
	hasPushed := l.hasPushed
	if l.hasPushed = true; hasPushed || now.Sub(t.firstPushTime) > reportedWaitPeriod {
		return 0
	}
	return min(time.Duration(push.GetWaitMs())*time.Millisecond, maxWaitFactor*t.config.MaxTimeout)
}

// resumeWait returns the time from which first, the first item of c, has waited, and gives c its earlier ticket.
func (t *chainTable) resumeWait(c *chain, first *item) time.Time {
	progress, reportedWait := c.link.interruptedWait, c.reportedWait
	c.reportedWait = 0
	if earlier := t.unproposed[first.record.Key()]; earlier != nil {
		progress = earlier.chain.getWaitProgress()
	}
	if c.link.interruptedWait = (waitProgress{}); progress.eventID != first.record.ID {
		return c.activeTime.Add(-reportedWait)
	}
	if !c.isWaiting {
		c.ticket = progress.ticket
	}
	return progress.pushTime
}

// markWaiting lists c by its ticket, which is a new one unless c has inherited it.
func (q *rebaseQueue) markWaiting(c *chain) {
	if c.isWaiting {
		return
	}
	if c.isWaiting = true; c.ticket == 0 {
		c.ticket = q.takeTicket()
	}
	index, _ := slices.BinarySearchFunc(q.waiting, c.ticket+1, func(other *chain, ticket uint64) int { return cmp.Compare(other.ticket, ticket) })
	q.waiting = slices.Insert(q.waiting, index, c)
}

// restoreTicket lists c by an earlier ticket.
func (q *rebaseQueue) restoreTicket(c *chain, ticket uint64) {
	if c.isWaiting {
		index := slices.Index(q.waiting, c)
		q.waiting = slices.Delete(q.waiting, index, index+1)
	}
	c.isWaiting, c.ticket = false, ticket
	q.markWaiting(c)
}

func (q *rebaseQueue) takeTicket() uint64 {
	q.lastTicket++
	return q.lastTicket
}

// sendKeepAlives gives each chain that only waits for others an offer with nothing to replay.
func (s *scheduler) sendKeepAlives(now time.Time) {
	if len(s.chains.unproposed) == 0 {
		s.keepAliveTime = time.Time{}
		return
	}
	if !now.Before(s.keepAliveTime) {
		s.keepAliveTime = now.Add(keepAliveInterval)
		for _, c := range s.queue.waiting {
			s.sendKeepAlive(now, c)
		}
		for _, queued := range s.queue.items {
			if queued.turn == nil && !queued.isProposed {
				s.sendKeepAlive(now, queued.chain)
			}
		}
	}
	s.output.setDeadline(s.keepAliveTime)
}

func (s *scheduler) sendKeepAlive(now time.Time, c *chain) {
	// A lagging chain could not answer, and would then count as stalled. A filtered one is active while it waits for its offer.
	if c.isAppend || c.isClosed || c.isLagging || (c.isActive && !c.isFiltered) || len(c.offers) > 0 || len(c.items) == 0 {
		return
	}
	if now.Sub(c.lastOfferTime) >= keepAliveInterval && now.Sub(c.items[0].pushTime) >= keepAliveInterval {
		s.addOffer(now, c, &wire.Offer{Term: s.log.term, FirstIndex: c.getNextIndex(), MinSeq: s.log.head.Seq, MinRevision: s.queue.revision})
	}
}
