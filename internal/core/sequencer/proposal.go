package sequencer

import (
	"time"

	"github.com/wistera/lineal/internal/base/planted"
)

// proposeUnblockedItems is the fast path: no queue, no offer, no second round trip.
func (t *chainTable) proposeUnblockedItems(c *chain) {
	for c.queuedCount == 0 && len(c.items) > 0 && t.log.canProposeNext(c) && t.index.isCurrentInLog(c.items[0]) {
		if isBlocked, _ := t.queue.findQueueConflicts(c.items[0].scope, c); isBlocked {
			return
		}
		first := c.items[0]
		if t.proposeFirstGroup(c); endsChain(first) {
			t.restartAfterRefusal(first)
		}
	}
}

// proposeReadyItems proposes each valid item that nothing ahead of it blocks.
func (t *chainTable) proposeReadyItems() {
	if !t.queue.isDirty {
		return
	}
	t.queue.isDirty = false
	// remaining has no keys, because the index of the queue does. lazy has the proposed items that the devices saw out of order.
	var remaining, lazy scopeSet
	order := orderCheck{queue: t.queue}
	isBehindWholeStore := false // That item may have been proposed in this call.
	for index, queued := range t.queue.items {
		// The items of one chain keep their order. So do those of one key, except
		// that a whole-store item may be published ahead of an earlier lazy one.
		if queued.isDependent && (len(queued.scope) != 1 || isBehindWholeStore) && lazy.isDependencyOf(queued.scope) {
			t.queue.invalidateItem(queued)
		}
		isBehindWholeStore = isBehindWholeStore || (lazy.hasAny && queued.scope.IsWholeStore())
		queued.blocksByOrder = false
		switch {
		case queued.isProposed:
			// It passed the remaining items in an earlier call, and blocks nothing.
		case !queued.isValid || queued.chain.isEnded || queued != queued.chain.items[0] || remaining.blocks(queued.scope) ||
			t.queue.byScope.hasUnproposedPredecessor(queued) || (remaining.hasAny && order.holdItem(index)):
			remaining.hasAny, remaining.hasWholeStore = true, remaining.hasWholeStore || queued.scope.IsWholeStore()
			if remaining.hasWholeStore && !lazy.hasAny {
				return
			}
		case !t.log.canProposeNext(queued.chain):
			remaining.add(nil)
			t.queue.isDirty = true
		default:
			if t.proposeFirstGroup(queued.chain); endsChain(queued) {
				queued.chain.isEnded = true
				defer t.restartAfterRefusal(queued) // It changes t.queue.items.
			}
			isLazy := queued.isLazy && !planted.IsActive(planted.TrustLazyOrder)
			if (isLazy || remaining.hasAny) && !queued.record.IsTombstone() {
				if t.log.reorderedSeq = t.log.proposedHead.Seq; isLazy {
					lazy.add(queued.scope)
				}
			}
		}
	}
}

// proposeFirstGroup proposes the first item of c and the rest of its atomic group. They are
// consecutive in one commit, so a leader change keeps all of them or none.
func (t *chainTable) proposeFirstGroup(c *chain) {
	var drops dropList
	for hasNext := true; hasNext; {
		first := c.items[0]
		t.proposeFirstItem(c)
		if hasNext = first.hasSuccessor; first.record.IsTombstone() {
			drops.addTombstone(first.record.ID, first.refusal, first.isFailure)
		}
	}
	t.reportDropped(c.origin, drops)
	t.requestAcknowledgement(c)
}

// proposeFirstItem proposes the first item of c, queued or not.
func (t *chainTable) proposeFirstItem(c *chain) {
	first := c.items[0]
	t.queue.unstageItem(first)
	if first.isQueued() {
		t.queue.cascade.recordProposal(first)
		t.queue.congestion.recordProposal(first.record.GetSize(), t.queue.getUncongestedSize())
		t.queue.extension.recordProposal(first)
		t.queue.releaseWindow(first)
	}
	if c.isAppend && c.firstIndex == 0 {
		defer t.log.replyAfterConfirmation(c.origin, AppendResult{
			Status: AppendCommitted, FirstSeq: t.log.proposedHead.Seq + 1, HeadSeq: t.log.proposedHead.Seq + uint64(len(c.items)),
		})
	}
	c.items[0] = nil
	c.items = c.items[1:]
	c.firstIndex++
	c.size -= first.record.GetSize()
	t.unproposedSize -= first.record.GetSize()
	t.removeUnproposed(first)
	c.link.recordProgress()
	if c.deferralTime = (time.Time{}); len(c.items) == 0 {
		c.isEvicted, c.isDeferred = false, false
		if c.isAppend {
			delete(t.byOrigin, c.origin)
		}
	}
	if t.proposeItem(first, c.id); !first.record.IsTombstone() {
		c.addOwnSeq(t.log.proposedHead.Seq, first.baseSeq)
	}
}

// proposeItem gives proposed its final position.
func (t *chainTable) proposeItem(proposed *item, chainID uint64) {
	if t.log.addItem(proposed); !proposed.record.IsTombstone() {
		t.index.recordWrite(t.log.proposedHead.Seq, chainID, proposed.record.ConflictKeys, proposed.isQueued() || planted.IsActive(planted.IgnoreUnqueuedWrite))
	}
}
