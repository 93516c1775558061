package leader

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
)

// store is the state of a store that has subscribers or recent pushes.
type store struct {
	id        string
	partition *partition
	// sequencer is nil while the store is idle. Then no commit is outstanding, and
	// the applied head is the confirmed one.
	sequencer     *sequencer.Sequencer
	subscriptions []*subscription    // at most one for each node
	reservation   memory.Reservation // of the queued and proposed events
	stateUsage    stateUsage
	isDirty       bool
	deadline      time.Time
	timerIndex    int
	eventRate     rateMeter
	// isDeferred means that the flush of the sequencer's input waits for the end of the round.
	isDeferred bool

	// head is confirmed. Until hasHead, the store has no sequencer and its subscribers have no reset.
	head               eventlog.Cursor
	hasHead, isReading bool
	headWaiters        []headWaiter
	headRetryTime      time.Time
	// lookupReceipts are those of the input that the running lookup covers, and receipts those of later input.
	receipts, lookupReceipts []receipt
	// size is the storage.Head.QuotaSize at head.
	size uint64
	// proposedTimeMs is the commit time of the last proposed event.
	proposedTimeMs int64
	// confirmedMetadata belongs to the events that the sequencer's next update confirms.
	confirmedMetadata eventlog.MetadataBuilder
}

type subscription struct {
	id         uint64
	attachment *attachment
	store      *store
	hasReset   bool
}

func (s *subscription) getOrigin(connectionID uint64) sequencer.Origin {
	return sequencer.Origin{NodeID: s.attachment.session.nodeID, ID: connectionID}
}

func (s *subscription) isActive() bool { return s.attachment.subscriptions[s.id] == s }

func remove[T comparable](values []T, removed T) []T {
	return slices.DeleteFunc(values, func(value T) bool { return value == removed })
}

// getStore returns a store that the next flush visits, and discards if it is unused.
func (l *Leader) getStore(owner *partition, storeID string) *store {
	target := owner.stores[storeID]
	if target == nil {
		target = &store{id: storeID, partition: owner, reservation: l.eventMemory.NewReservation(storeID)}
		owner.stores[storeID] = target
	}
	l.markStoreDirty(target)
	return target
}

func (l *Leader) markStoreDirty(target *store) {
	if !target.isDirty {
		target.isDirty = true
		l.dirtyStores = append(l.dirtyStores, target)
	}
}

// startSequencer returns the Sequencer of target, whose head must be known, for new input.
func (l *Leader) startSequencer(target *store) *sequencer.Sequencer {
	if target.sequencer == nil {
		target.sequencer = sequencer.New(l.config.Sequencer, target.partition.term, target.head)
	}
	l.markStoreDirty(target)
	return target.sequencer
}

func (l *Leader) subscribe(attached *attachment, id uint64, storeID string) {
	added := &subscription{id: id, attachment: attached, store: l.getStore(attached.partition, storeID)}
	if previous := added.store.findSubscription(attached.session.nodeID); previous != nil {
		l.unsubscribe(previous)
	}
	added.store.subscriptions = append(added.store.subscriptions, added)
	attached.subscriptions[id], attached.session.subscriptions[id] = added, added
	if attached.partition.isRestoring(storeID) {
		l.refuseSubscriptions(added.store)
	}
}

func (l *Leader) unsubscribe(removed *subscription) {
	attached, target := removed.attachment, removed.store
	delete(attached.subscriptions, removed.id)
	delete(attached.session.subscriptions, removed.id)
	target.subscriptions = remove(target.subscriptions, removed)
	if target.sequencer != nil {
		target.sequencer.DisconnectNode(attached.session.nodeID)
	}
	l.markStoreDirty(target)
}

func (s *store) findSubscription(nodeID uint64) *subscription {
	for _, current := range s.subscriptions {
		if current.attachment.session.nodeID == nodeID {
			return current
		}
	}
	return nil
}

func (l *Leader) receiveDeviceInput(now time.Time, source *subscription, input *peerwire.DeviceInput) {
	l.round.recordInput(now, time.Duration(input.GetEpochLengthNs()), source.attachment.session.nodeID == l.config.NodeID)
	target, origin := source.store, source.getOrigin(input.GetConnectionId())
	if target.partition.isClosing() {
		return
	}
	if message := input.GetMessage(); l.usesOutdatedSchemas(input.GetMapVersion()) {
		l.restartChain(source, origin, max(message.GetPush().GetChain(), message.GetReplay().GetChain()), outdatedSchemaRefusal, overloadRetryDelay)
		return
	}
	if push := input.GetMessage().GetPush(); push != nil && !l.admitPush(target, push) {
		l.restartChain(source, origin, push.GetChain(), sequencer.Refusal{Code: wire.CodeOverloaded, Message: overloadMessage}, overloadRetryDelay)
		return
	}
	if target.hasHead {
		l.sequenceDeviceInput(now, source, input)
	} else if input.GetMessage().GetPush() != nil { // Without a sequencer, there is no offer to answer.
		target.awaitHead(now, nil, func(now time.Time) {
			if source.isActive() {
				l.sequenceDeviceInput(now, source, input)
			}
		})
	}
}

func (l *Leader) sequenceDeviceInput(now time.Time, source *subscription, input *peerwire.DeviceInput) {
	origin := source.getOrigin(input.GetConnectionId())
	if push := input.GetMessage().GetPush(); len(push.GetVersions()) > 0 {
		if refusal := l.findRefusal(source.store); refusal.Code != "" {
			l.restartChain(source, origin, push.GetChain(), refusal, refusalRetryDelay)
			l.markStoreDirty(source.store)
			return
		}
		l.prepareWrite(now, source.store, nil)
	}
	if source.store.sequencer == nil {
		l.startSequencer(source.store)
	}
	source.store.sequencer.Receive(now, origin, input.GetClientId(), time.Duration(input.GetRoundTripNs()), input.GetMessage())
	l.scheduleFlush(source.store)
}

func (l *Leader) disconnectOrigin(target *store, origin sequencer.Origin) {
	if target.sequencer != nil {
		target.sequencer.Disconnect(origin)
		l.markStoreDirty(target)
	} else if len(target.headWaiters) > 0 {
		target.headWaiters = append(target.headWaiters, headWaiter{resume: func(time.Time) { l.disconnectOrigin(target, origin) }})
	}
}

func (l *Leader) sendToDevice(target *subscription, connectionID uint64, message *wire.ServerMessage) {
	l.send(target.attachment.session, &peerwire.LeaderMessage{Id: target.id, Body: &peerwire.LeaderMessage_DeviceOutput{
		DeviceOutput: &peerwire.DeviceOutput{ConnectionId: connectionID, Message: message},
	}})
}

func (l *Leader) sendUpdate(target *subscription, update *wire.Update) {
	l.send(target.attachment.session, &peerwire.LeaderMessage{Id: target.id, Body: &peerwire.LeaderMessage_Update{Update: update}})
}

// flushStore keeps target marked as dirty while it runs, so it is not listed again.
func (l *Leader) flushStore(now time.Time, target *store) {
	if target.partition.stores[target.id] != target {
		return
	}
	if !target.hasHead {
		l.timers.setDeadline(target, l.readHead(now, target))
		l.stateMemory.updateStore(target)
		target.isDirty = false
		return
	}
	wasReading, hasCommit := target.isReading, false
	if target.sequencer != nil {
		target.sequencer.SetSlowLinks(now.Before(l.slowLinksEndTime))
		effects := target.sequencer.Flush(now)
		l.dispatchEffects(now, target, effects)
		hasCommit = len(effects.Commits) > 0
	}
	target.isDeferred = false
	l.flushReceipts(target, target.isReading && !wasReading, hasCommit)
	l.sendResets(target)
	if target.sequencer != nil && target.sequencer.IsIdle() {
		l.discardSequencer(target)
	}
	target.updateReservation()
	l.stateMemory.updateStore(target)
	if target.sequencer != nil {
		l.timers.setDeadline(target, target.sequencer.Deadline())
	} else if l.timers.setDeadline(target, time.Time{}); len(target.subscriptions) == 0 {
		l.removeStore(target)
	}
	target.isDirty = false
}

func (l *Leader) dispatchEffects(now time.Time, target *store, effects sequencer.Effects) {
	if target.partition.getPhase(target.id) == storage.PhaseDeleting {
		// These were queued before the phase. The deletion answers them.
		effects.Commits = nil
	}
	for _, commit := range effects.Commits {
		l.setCommitTimes(now, target, &commit)
		l.queueCommit(now, target, commit)
	}
	if effects.Lookup != nil {
		l.queueStoreRead(target, effects.Lookup)
	}
	if metadata := target.confirmedMetadata.Build(); effects.Update != nil {
		effects.Update.Metadata = metadata
		for _, subscriber := range target.subscriptions {
			if subscriber.hasReset {
				l.sendUpdate(subscriber, effects.Update)
			}
		}
	}
	for _, addressed := range effects.Messages {
		if subscriber := target.findSubscription(addressed.To.NodeID); subscriber != nil && subscriber.hasReset {
			l.sendToDevice(subscriber, addressed.To.ID, addressed.Message)
		}
	}
	for _, reply := range effects.Replies {
		if answered := target.partition.appends[reply.To.ID]; answered != nil {
			l.answerAppend(answered, reply.Result)
		}
	}
}

func (l *Leader) sendResets(target *store) {
	if target.partition.isClosing() {
		return
	}
	if target.partition.isRestoring(target.id) {
		l.refuseSubscriptions(target)
	}
	var reset *wire.Update
	for _, subscriber := range target.subscriptions {
		if subscriber.hasReset {
			continue
		}
		if reset == nil && target.sequencer != nil {
			reset = target.sequencer.Snapshot()
		} else if reset == nil {
			reset = &wire.Update{ResetTerm: target.partition.term, HeadSeq: target.head.Seq, HeadHash: target.head.Hash}
		}
		subscriber.hasReset = true
		l.sendEpochKey(subscriber)
		l.sendUpdate(subscriber, reset)
	}
}

// discardSequencer makes the results of target's outstanding commits irrelevant.
func (l *Leader) discardSequencer(target *store) {
	if target.sequencer != nil {
		target.sequencer.Close()
	}
	target.sequencer = nil
	target.updateReservation()
	l.stateMemory.updateStore(target)
	l.timers.setDeadline(target, time.Time{})
}

func (l *Leader) closeDeletedStore(owner *partition, storeID string) {
	if deleted := owner.stores[storeID]; deleted != nil {
		l.removeStore(deleted)
		l.refuseSubscriptions(deleted)
	}
	l.refuseRequests(owner, storeID)
}
