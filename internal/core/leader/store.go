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
	// revivalIndex is storage.Head.RevivalIndex. It is constant, because a deletion discards the store.
	revivalIndex uint64
	// heldCommits are those that the sequencer has issued in storage.PhaseDeleting.
	heldCommits []eventlog.Commit
	// proposedTimeMs is the commit time of the last proposed event.
	proposedTimeMs int64
	// confirmedMetadata belongs to the events that the sequencer's next update confirms.
	confirmedMetadata eventlog.MetadataBuilder
}

// getGeneration requires hasHead.
func (s *store) getGeneration() eventlog.StoreGeneration {
	return s.partition.history.ComputeGeneration(s.revivalIndex)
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
func (s *shard) getStore(owner *partition, storeID string) *store {
	target := owner.stores[storeID]
	if target == nil {
		target = &store{id: storeID, partition: owner, reservation: s.eventMemory.NewReservation(storeID)}
		owner.stores[storeID] = target
	}
	s.markStoreDirty(target)
	return target
}

func (s *shard) markStoreDirty(target *store) {
	if !target.isDirty {
		target.isDirty = true
		s.dirtyStores = append(s.dirtyStores, target)
	}
}

// startSequencer returns the Sequencer of target, whose head must be known, for new input.
func (s *shard) startSequencer(target *store) *sequencer.Sequencer {
	if target.sequencer == nil {
		config := s.config.Sequencer
		config.Counters, config.MaxKeyIndexSize = &s.counters, config.MaxKeyIndexSize/s.config.ShardCount
		target.sequencer = sequencer.New(config, target.partition.term, target.head)
	}
	s.markStoreDirty(target)
	return target.sequencer
}

func (s *shard) subscribe(attached *attachment, id uint64, storeID string) {
	added := &subscription{id: id, attachment: attached, store: s.getStore(attached.partition, storeID)}
	if previous := added.store.findSubscription(attached.session.nodeID); previous != nil {
		s.unsubscribe(previous)
	}
	added.store.subscriptions = append(added.store.subscriptions, added)
	attached.subscriptions[id], attached.session.subscriptions[id] = added, added
	if attached.partition.isRestoring(storeID) {
		s.refuseSubscriptions(added.store)
	}
}

func (s *shard) unsubscribe(removed *subscription) {
	attached, target := removed.attachment, removed.store
	delete(attached.subscriptions, removed.id)
	attached.session.removeSubscription(removed.id)
	target.subscriptions = remove(target.subscriptions, removed)
	if target.sequencer != nil {
		target.sequencer.DisconnectNode(attached.session.nodeID)
	}
	s.markStoreDirty(target)
}

func (s *store) findSubscription(nodeID uint64) *subscription {
	for _, current := range s.subscriptions {
		if current.attachment.session.nodeID == nodeID {
			return current
		}
	}
	return nil
}

func (s *shard) receiveDeviceInput(now time.Time, source *subscription, input *peerwire.DeviceInput) {
	target, origin := source.store, source.getOrigin(input.GetConnectionId())
	if target.partition.isClosing() {
		return
	}
	if message := input.GetMessage(); s.usesOutdatedSchemas(input.GetMapVersion()) {
		s.restartChain(source, origin, max(message.GetPush().GetChain(), message.GetReplay().GetChain()), outdatedSchemaRefusal, overloadRetryDelay)
		return
	}
	if push := input.GetMessage().GetPush(); push != nil && !s.admitPush(target, input.GetClientId(), push) {
		s.restartChain(source, origin, push.GetChain(), sequencer.Refusal{Code: wire.CodeOverloaded, Message: overloadMessage}, overloadRetryDelay)
		return
	}
	if target.hasHead {
		s.sequenceDeviceInput(now, source, input)
	} else if input.GetMessage().GetPush() != nil { // Without a sequencer, there is no offer to answer.
		target.awaitHead(now, nil, func(now time.Time) {
			if source.isActive() {
				s.sequenceDeviceInput(now, source, input)
			}
		})
	}
}

func (s *shard) sequenceDeviceInput(now time.Time, source *subscription, input *peerwire.DeviceInput) {
	origin := source.getOrigin(input.GetConnectionId())
	if push := input.GetMessage().GetPush(); len(push.GetVersions()) > 0 {
		if refusal := s.findRefusal(source.store, false); refusal.Code != "" {
			s.restartChain(source, origin, push.GetChain(), refusal, refusalRetryDelay)
			s.markStoreDirty(source.store)
			return
		}
		s.prepareWrite(now, source.store, nil)
	}
	if source.store.sequencer == nil {
		s.startSequencer(source.store)
	}
	source.store.sequencer.Receive(now, origin, input.GetClientId(), time.Duration(input.GetRoundTripNs()), input.GetMessage())
	s.scheduleFlush(source.store)
}

func (s *shard) disconnectOrigin(target *store, origin sequencer.Origin) {
	if target.sequencer != nil {
		target.sequencer.Disconnect(origin)
		s.markStoreDirty(target)
	} else if len(target.headWaiters) > 0 {
		target.headWaiters = append(target.headWaiters, headWaiter{resume: func(time.Time) { s.disconnectOrigin(target, origin) }})
	}
}

func (s *shard) sendToDevice(target *subscription, connectionID uint64, message *wire.ServerMessage) {
	s.send(target.attachment.session, &peerwire.LeaderMessage{Id: target.id, Body: &peerwire.LeaderMessage_DeviceOutput{
		DeviceOutput: &peerwire.DeviceOutput{ConnectionId: connectionID, Message: message},
	}})
}

func (s *shard) sendUpdate(target *subscription, update *wire.Update) {
	s.send(target.attachment.session, &peerwire.LeaderMessage{Id: target.id, Body: &peerwire.LeaderMessage_Update{Update: update}})
}

// flushStore keeps target marked as dirty while it runs, so it is not listed again.
func (s *shard) flushStore(now time.Time, target *store) {
	if target.partition.stores[target.id] != target {
		return
	}
	if !target.hasHead {
		s.timers.setDeadline(target, s.readHead(now, target))
		s.stateMemory.updateStore(target)
		target.isDirty = false
		return
	}
	wasReading, hasCommit := target.isReading, false
	if target.sequencer != nil {
		target.sequencer.SetSlowLinks(now.Before(*s.slowLinksEndTime))
		target.sequencer.SuspendTurns(target.partition.isHandoverPending)
		effects := target.sequencer.Flush(now)
		s.dispatchEffects(now, target, effects)
		hasCommit = len(effects.Commits) > 0
	}
	target.isDeferred = false
	s.flushReceipts(target, target.isReading && !wasReading, hasCommit)
	s.sendResets(target)
	if target.sequencer != nil && target.sequencer.IsIdle() {
		s.discardSequencer(target)
	}
	target.updateReservation()
	s.stateMemory.updateStore(target)
	if target.sequencer != nil {
		s.timers.setDeadline(target, target.sequencer.Deadline())
	} else if s.timers.setDeadline(target, time.Time{}); len(target.subscriptions) == 0 {
		s.removeStore(target)
	}
	target.isDirty = false
}

func (s *shard) dispatchEffects(now time.Time, target *store, effects sequencer.Effects) {
	if target.partition.getPhase(target.id) == storage.PhaseDeleting {
		// These were queued before the phase. The deletion answers them, or its cancellation proposes them.
		target.heldCommits = append(target.heldCommits, effects.Commits...)
	} else {
		s.proposeCommits(now, target, effects.Commits)
	}
	if effects.Lookup != nil {
		s.queueStoreRead(target, effects.Lookup)
	}
	if metadata := target.confirmedMetadata.Build(); effects.Update != nil {
		effects.Update.Metadata = metadata
		for _, subscriber := range target.subscriptions {
			if subscriber.hasReset {
				s.sendUpdate(subscriber, effects.Update)
			}
		}
	}
	for _, addressed := range effects.Messages {
		if subscriber := target.findSubscription(addressed.To.NodeID); subscriber != nil && subscriber.hasReset {
			s.sendToDevice(subscriber, addressed.To.ID, addressed.Message)
		}
	}
	for _, reply := range effects.Replies {
		if answered := target.partition.appends[reply.To.ID]; answered != nil {
			s.answerAppend(answered, reply.Result)
		}
	}
}

func (s *shard) proposeCommits(now time.Time, target *store, commits []eventlog.Commit) {
	for _, commit := range commits {
		s.setCommitTimes(now, target, &commit)
		s.queueCommit(now, target, commit)
	}
}

func (s *shard) sendResets(target *store) {
	if target.partition.isClosing() {
		return
	}
	if target.partition.isRestoring(target.id) {
		s.refuseSubscriptions(target)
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
		s.sendEpochKey(subscriber)
		s.sendUpdate(subscriber, reset)
	}
}

// discardSequencer makes the results of target's outstanding commits irrelevant.
func (s *shard) discardSequencer(target *store) {
	if target.sequencer != nil {
		target.sequencer.Close()
	}
	target.sequencer = nil
	target.updateReservation()
	s.stateMemory.updateStore(target)
	s.timers.setDeadline(target, time.Time{})
}
