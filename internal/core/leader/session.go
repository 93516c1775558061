package leader

import (
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/peerwire"
)

const (
	// sessionTimeout spans several keep-alives of a relay.
	sessionTimeout       = 4 * time.Second
	sessionCheckInterval = time.Second
)

// session is the leader's side of the link from one relay.
type session struct {
	nodeID, linkID, id              uint64
	sentNumber, receivedNumber      uint64
	receiveTime                     time.Time
	outbox                          []*peerwire.LeaderMessage
	receiptIDs, committedReceiptIDs []uint64
	isDirty                         bool
	// epochEndTime is when the relay last ended an epoch, which had epochLength.
	epochEndTime time.Time
	epochLength  time.Duration

	// The keys are the relay's IDs.
	attachments   map[uint64]*attachment
	subscriptions map[uint64]*subscription
	requests      map[uint64]*request
	// removalMutex serializes the removals from these maps, which are the only access of shards that run concurrently.
	removalMutex sync.Mutex
}

func (s *session) removeSubscription(id uint64) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	delete(s.subscriptions, id)
}

func (s *session) removeRequest(id uint64) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	delete(s.requests, id)
}

// attachment is a session's access to one partition.
type attachment struct {
	id        uint64
	session   *session
	partition *partition
	// requestCount is the number of the last request that may have had an effect.
	requestCount  uint64
	subscriptions map[uint64]*subscription
	requests      map[uint64]*request
}

// Receive handles a batch from the relay on another node, or on this one.
func (l *Leader) Receive(now time.Time, from uint64, batch *peerwire.RelayBatch) {
	now = l.clock.AdvanceTime(now)
	source := l.sessions[from]
	switch {
	case batch.GetSessionId() == 0:
		if source == nil || source.linkID != batch.GetLinkId() {
			source = l.openSession(now, from, batch.GetLinkId())
		}
	case source == nil || source.id != batch.GetSessionId():
		l.refuseBatch(from, batch)
		return
	case batch.GetNumber() <= source.receivedNumber:
		return
	case batch.GetNumber() > source.receivedNumber+1:
		l.closeSession(source)
		l.refuseBatch(from, batch)
		return
	default:
		source.receivedNumber++
	}
	source.receiveTime = now
	if length := batch.GetEndedEpochLengthNs(); length != 0 {
		source.epochEndTime, source.epochLength = now, time.Duration(length)
	}
	if len(batch.GetMessages()) == 0 {
		l.markSessionDirty(source)
	}
	for _, message := range batch.GetMessages() {
		if l.queueDeviceInput(now, source, message) {
			continue
		}
		// message may depend on the earlier inputs.
		l.runShards(now, inputStep)
		if l.receiveMessage(now, source, message); message.GetReceiptId() != 0 {
			l.queueMessageReceipt(source, message)
		}
	}
	l.runShards(now, inputStep)
}

// queueDeviceInput leaves message to its shard if it is the input of a subscribed device.
func (l *Leader) queueDeviceInput(now time.Time, source *session, message *peerwire.RelayMessage) (isQueued bool) {
	input, current := message.GetDeviceInput(), source.subscriptions[message.GetId()]
	if input == nil || current == nil {
		return false
	}
	l.round.recordInput(now, time.Duration(input.GetEpochLengthNs()), source.nodeID == l.config.NodeID)
	s := current.attachment.partition.shard
	s.inputs = append(s.inputs, deviceInput{current, input, message.GetReceiptId()})
	return true
}

func (l *Leader) refuseBatch(from uint64, batch *peerwire.RelayBatch) {
	l.config.Cluster.SendToRelay(from, &peerwire.LeaderBatch{LinkId: batch.GetLinkId()})
}

func (l *Leader) receiveMessage(now time.Time, source *session, message *peerwire.RelayMessage) {
	id := message.GetId()
	switch body := message.GetBody().(type) {
	case *peerwire.RelayMessage_DisconnectedId:
		if current := source.subscriptions[id]; current != nil {
			current.store.partition.shard.disconnectOrigin(current.store, current.getOrigin(body.DisconnectedId))
		}
	case *peerwire.RelayMessage_Request:
		if attached := source.attachments[body.Request.GetAttachmentId()]; attached != nil {
			attached.partition.shard.executeRequest(now, attached, id, body.Request)
		}
	case *peerwire.RelayMessage_Withdraw:
		if withdrawn := source.requests[id]; withdrawn != nil {
			withdrawn.attachment.partition.shard.withdrawRequest(withdrawn)
		}
	case *peerwire.RelayMessage_Subscribe:
		if attached := source.attachments[body.Subscribe.GetAttachmentId()]; attached != nil {
			attached.partition.shard.subscribe(attached, id, body.Subscribe.GetStoreId())
		}
	case *peerwire.RelayMessage_Unsubscribe:
		if current := source.subscriptions[id]; current != nil {
			current.store.partition.shard.unsubscribe(current)
		}
	case *peerwire.RelayMessage_Attach:
		l.attach(source, id, body.Attach)
	case *peerwire.RelayMessage_Detach:
		// A closing term detaches by itself, after it has answered what it can.
		if attached := source.attachments[id]; attached != nil && !attached.partition.isClosing() {
			l.detach(attached)
		}
	}
}

func (l *Leader) openSession(now time.Time, nodeID, linkID uint64) *session {
	if previous := l.sessions[nodeID]; previous != nil {
		l.closeSession(previous)
	}
	l.sessions[nodeID] = &session{
		nodeID: nodeID, linkID: linkID, id: l.config.Random.Uint64() | 1,
		attachments: map[uint64]*attachment{}, subscriptions: map[uint64]*subscription{}, requests: map[uint64]*request{},
	}
	if l.sessionCheckTime.IsZero() {
		l.sessionCheckTime = now.Add(sessionCheckInterval)
	}
	return l.sessions[nodeID]
}

// ReportUnreachable ends the session of a node whose connection has failed, so that
// the rebase queues do not wait for its devices.
func (l *Leader) ReportUnreachable(nodeID uint64) {
	if failed := l.sessions[nodeID]; failed != nil {
		l.closeSession(failed)
	}
}

// ReportPartialMessage restarts the timeout of the session of a node, whose batches wait behind a large message.
func (l *Leader) ReportPartialMessage(now time.Time, nodeID uint64) {
	now = l.clock.AdvanceTime(now)
	if delayed := l.sessions[nodeID]; delayed != nil {
		delayed.receiveTime = now
	}
}

func (l *Leader) closeSession(closed *session) {
	delete(l.sessions, closed.nodeID)
	for _, attached := range ordered.ListValues(closed.attachments) {
		l.detach(attached)
	}
}

func (l *Leader) expireSessions(now time.Time) {
	for _, checked := range ordered.ListValues(l.sessions) {
		if now.Sub(checked.receiveTime) >= sessionTimeout+l.TimeoutExtension {
			l.closeSession(checked)
		}
	}
	if l.sessionCheckTime = (time.Time{}); len(l.sessions) > 0 {
		l.sessionCheckTime = now.Add(sessionCheckInterval)
	}
}

func (l *Leader) attach(source *session, id uint64, message *peerwire.Attach) {
	target := l.partitions[message.GetPartition()]
	if target == nil || !target.isServing || target.isClosing() || target.term < message.GetMinTerm() {
		l.sendDetached(source, id, message.GetPartition(), 0)
		return
	}
	attached := &attachment{id: id, session: source, partition: target, subscriptions: map[uint64]*subscription{}, requests: map[uint64]*request{}}
	source.attachments[id] = attached
	target.attachments = append(target.attachments, attached)
	target.shard.send(source, &peerwire.LeaderMessage{Id: id, Body: &peerwire.LeaderMessage_AttachedTerm{AttachedTerm: target.term}})
}

func (l *Leader) detach(attached *attachment) {
	for _, ended := range ordered.ListValues(attached.subscriptions) {
		attached.partition.shard.unsubscribe(ended)
	}
	for _, abandoned := range ordered.ListValues(attached.requests) {
		attached.partition.shard.withdrawRequest(abandoned)
	}
	delete(attached.session.attachments, attached.id)
	attached.partition.attachments = remove(attached.partition.attachments, attached)
	l.sendDetached(attached.session, attached.id, attached.partition.id, attached.requestCount)
}

func (l *Leader) sendDetached(target *session, attachmentID, partition, requestCount uint64) {
	l.getShard(partition).send(target, &peerwire.LeaderMessage{Id: attachmentID, Body: &peerwire.LeaderMessage_Detached{
		Detached: &peerwire.Detached{RequestCount: requestCount, Location: l.config.Cluster.FindLeader(partition)},
	}})
}

func (l *Leader) markSessionDirty(target *session) {
	if !target.isDirty {
		target.isDirty = true
		l.dirtySessions = append(l.dirtySessions, target)
	}
}

// flushSession sends at least one batch, which answers a ping.
func (l *Leader) flushSession(target *session) {
	for target.isDirty && l.sessions[target.nodeID] == target {
		target.sentNumber++
		batch := &peerwire.LeaderBatch{LinkId: target.linkID, SessionId: target.id, Number: target.sentNumber}
		batch.Messages, target.outbox = peerwire.SplitBatch(target.outbox)
		batch.ReceiptIds, target.receiptIDs = target.receiptIDs, nil
		batch.CommittedReceiptIds, target.committedReceiptIDs = target.committedReceiptIDs, nil
		target.isDirty = len(target.outbox) > 0
		l.config.Cluster.SendToRelay(target.nodeID, batch)
	}
}
