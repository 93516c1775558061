package leader

import "github.com/wistera/lineal/internal/core/peerwire"

// receipt tells a relay that one of its messages has passed the queues of the loop, the disks and
// replication. It does not wait for the rebase queue, whose delay is that of other devices.
type receipt struct {
	session *session
	id      uint64
	// isCommitted means that it waits for an entry with a commit of its store.
	isCommitted bool
}

// queueMessageReceipt follows the handling of message, which is not the input of a subscribed device.
func (l *Leader) queueMessageReceipt(source *session, message *peerwire.RelayMessage) {
	var target *store
	if current := source.subscriptions[message.GetId()]; current != nil {
		target = current.store
	} else if pending := source.requests[message.GetId()]; pending != nil {
		target = pending.attachment.partition.stores[pending.storeID]
	}
	if queued := (receipt{session: source, id: message.GetReceiptId()}); target == nil {
		l.sendReceipt(queued)
	} else {
		target.partition.shard.queueReceipt(target, queued)
	}
}

func (s *shard) queueReceipt(target *store, queued receipt) {
	// Without a sequencer, no flush of the store need follow.
	if target.hasHead && target.sequencer == nil {
		s.dueReceipts = append(s.dueReceipts, queued)
	} else {
		target.receipts = append(target.receipts, queued)
	}
}

// flushReceipts follows a flush of the sequencer of target. A store has one lookup at a time, and
// the next one covers all input that arrived meanwhile.
func (s *shard) flushReceipts(target *store, hasStartedLookup, hasCommit bool) {
	switch {
	case hasStartedLookup:
		s.sendReceiptsAfterEntries(target.partition, target.lookupReceipts, hasCommit)
		target.lookupReceipts, target.receipts = target.receipts, nil
	case !target.isReading:
		s.releaseReceipts(target, hasCommit)
	}
}

func (s *shard) releaseReceipts(target *store, hasCommit bool) {
	s.sendReceiptsAfterEntries(target.partition, target.lookupReceipts, hasCommit)
	s.sendReceiptsAfterEntries(target.partition, target.receipts, hasCommit)
	target.lookupReceipts, target.receipts = nil, nil
}

func (s *shard) sendReceiptsAfterEntries(owner *partition, receipts []receipt, hasCommit bool) {
	if len(owner.entries) == 0 {
		s.dueReceipts = append(s.dueReceipts, receipts...)
		return
	}
	latest := owner.entries[len(owner.entries)-1]
	for _, added := range receipts {
		latest.receipts = append(latest.receipts, receipt{added.session, added.id, hasCommit})
	}
}

func (l *Leader) sendReceipt(sent receipt) {
	if sent.isCommitted {
		sent.session.committedReceiptIDs = append(sent.session.committedReceiptIDs, sent.id)
	} else {
		sent.session.receiptIDs = append(sent.session.receiptIDs, sent.id)
	}
	l.markSessionDirty(sent.session)
}
