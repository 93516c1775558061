package sequencer

import (
	"math"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A chain is filtered if its device has a subscription, and so never sees the queue. Its items take
// positions like any others, but a replay validates one only on the log: once every item of another
// chain that it depends on is proposed, and the replay's base includes them. No later item that it
// depends on can pass it, so one replay suffices. spec/topics.pml is the model.

// unknownMinSeq is the minSeq of a filtered item whose dependencies may be unproposed. No base reaches it.
const unknownMinSeq = math.MaxUint64

// setReplayBounds sets the state that a replay must see to validate queued, which a change has affected at revision.
func (q *rebaseQueue) setReplayBounds(queued *item, revision uint64) {
	if queued.chain.isFiltered {
		queued.minRevision, queued.minSeq = 0, unknownMinSeq
	} else {
		queued.minRevision, queued.minSeq = revision, q.findMinSeq(queued.scope)
	}
}

// resolveMinSeq reports whether a replay on the proposed log can validate the filtered item queued.
func (q *rebaseQueue) resolveMinSeq(queued *item) bool {
	if queued.minSeq == unknownMinSeq {
		if _, isDependent := q.findConflictsBefore(queued.position, queued.scope, queued.chain); isDependent && !planted.IsActive(planted.OfferBeforeDependencies) {
			return false
		}
		queued.minSeq = q.log.proposedHead.Seq
	}
	return true
}

// sendFilteredOffer asks for a replay from the item at offset. While that has an unproposed dependency, the next Flush tries again.
func (s *scheduler) sendFilteredOffer(now time.Time, c *chain, offset int) {
	if offset < c.queuedCount && !s.queue.resolveMinSeq(c.items[offset]) {
		c.needsOffer = true
		return
	}
	for _, queued := range c.items[offset:c.queuedCount] {
		if !queued.isValid {
			s.queue.resolveMinSeq(queued)
		}
	}
	s.addOffer(now, c, &wire.Offer{Term: s.log.term, FirstIndex: c.firstIndex + uint64(offset), MinSeq: s.log.proposedHead.Seq})
}
