package sequencer

import (
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A chain is lagging while its device receives blocks. The device then sees neither its own
// events in the log nor the queue, so it gets acknowledgements and log offers instead.

// laggingIdleTimeout replaces idleTimeout for a chain that is far behind. Its device
// would push all acknowledged events again in a new chain.
const laggingIdleTimeout = 10 * time.Minute

func (t *chainTable) recordLag(c *chain, isLagging bool, baseSeq uint64) {
	c.isLagging, c.isFarBehind = isLagging, isLagging && t.log.head.Seq > baseSeq+t.config.OldConflictEventCount
	t.requestAcknowledgement(c)
}

func (c *chain) isIdle(now time.Time) bool {
	timeout := idleTimeout
	if c.isFarBehind {
		timeout = laggingIdleTimeout
	}
	return len(c.items) == 0 && now.Sub(c.activeTime) > timeout
}

func (t *chainTable) requestAcknowledgement(c *chain) {
	if c.isLagging && !c.needsAcknowledgement && c.firstIndex > c.acknowledgedIndex {
		c.needsAcknowledgement = true
		t.unacknowledged = append(t.unacknowledged, c)
	}
}

// sendAcknowledgements follows the proposals of a Flush.
func (t *chainTable) sendAcknowledgements() {
	for _, c := range t.unacknowledged {
		if c.needsAcknowledgement, c.acknowledgedIndex = false, c.firstIndex; !c.isEnded {
			message := &wire.Acknowledgement{Chain: c.number, EndIndex: c.firstIndex}
			t.log.sendAfterConfirmation(c.origin, &wire.ServerMessage{Body: &wire.ServerMessage_Acknowledgement{Acknowledgement: message}})
		}
	}
	t.unacknowledged = nil
}

// hasLogOffer reports whether c must wait for a replay. A device does not
// answer the offer if all its events are acknowledged meanwhile.
func (c *chain) hasLogOffer() bool {
	return len(c.offers) > 0 && c.offers[len(c.offers)-1].message.GetTerm() == 0
}

// sendLogOffer asks a lagging chain for a replay on the log up to the conflict of its first
// item, and reports whether it did. In the queue, the item would need the log up to the head.
// Progress is ensured once the device is in step, when its chain stops lagging.
func (s *scheduler) sendLogOffer(now time.Time, c *chain) bool {
	first := c.items[0]
	if !c.isLagging || c.queuedCount > 0 || len(first.scope) == 0 {
		return false
	}
	s.config.Counters.RejectionCount++
	c.needsOffer, c.isDeferred = false, false
	s.addOffer(now, c, &wire.Offer{FirstIndex: c.firstIndex, MinSeq: s.index.findRequiredSeq(first)})
	return true
}

// findRequiredSeq returns the event up to which the author of conflicting must read the log.
func (x *logIndex) findRequiredSeq(conflicting *item) uint64 {
	if seq, _ := x.findItemConflict(conflicting); seq != 0 {
		return min(seq, x.log.proposedHead.Seq)
	}
	return x.log.proposedHead.Seq // The conflict is with the queue.
}

// applyLogReplay has the effect of pushing the items of c, none of which is queued, on a later base.
func (t *chainTable) applyLogReplay(c *chain, baseSeq uint64, replacements []replacement) {
	if planted.IsActive(planted.TrustLogReplay) {
		baseSeq = t.log.head.Seq
	}
	for _, next := range replacements {
		t.replaceItem(c.items[next.offset], next)
	}
	for _, replayed := range c.items {
		replayed.baseSeq, replayed.isSpeculative, replayed.check = baseSeq, false, logCheck{}
	}
}
