// Package relay connects the subscriptions and requests of one node to the
// leaders of their stores.
//
// A Listener sees a store's updates without gaps: whenever a message may have been
// lost, or the leader changes, the relay subscribes again and the next update is a
// reset. Device messages are forwarded only between a reset and the next loss. A
// route never returns to an earlier term, so a head never regresses. Timers exist
// for each link and for each partition without a leader, never for a store.
//
// The package does no I/O and reads no clock. A Relay is not safe for concurrent
// use, and callbacks must not call it.
package relay

import (
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// maxRequestCount bounds the requests that wait for an answer.
const maxRequestCount = 1 << 16

// Cluster is what a Relay needs from its node. No method may call the Relay.
type Cluster interface {
	// FindPartition returns the partition of a store.
	FindPartition(storeID string) uint64
	// Locate asks the replicas of a partition for its leader. Their answers, if any,
	// go to Relay.UpdateLocation.
	Locate(partition uint64)
	// DescribeOutage says why a partition has no leader.
	DescribeOutage(partition uint64) string
	// SendToLeader may lose, delay, duplicate or reorder batches.
	SendToLeader(nodeID uint64, batch *peerwire.RelayBatch)
}

// Stats describes a Relay for operators.
type Stats struct {
	SubscriptionCount, RequestCount, LinkCount int
	// LinkFailureCount counts the links that ended by a gap, a timeout or a failed connection.
	LinkFailureCount uint64
}

// Relay is the state of one node.
type Relay struct {
	// ObserveReset, if set, is called before the first use of a partition in the epoch that starts with term epochStart.
	// Events that were read from it earlier may no longer be part of its history.
	ObserveReset func(partition, epochStart uint64)
	// ObserveLeader, if set, is called when the known leader of a partition changes.
	ObserveLeader func(partition, nodeID uint64)
	// TimeoutExtension prolongs the timeouts of the links. It may change at any time.
	TimeoutExtension time.Duration

	cluster Cluster
	lastID  uint64
	// clock converts the time that each exported method receives.
	clock deadline.Clock

	routes          map[uint64]*route // by partition
	searchingRoutes []*route
	subscriptions   map[string]*subscription
	requests        map[uint64]*request

	links                   map[uint64]*link // by node ID
	dirtyLinks, activeLinks []*link
	linkCheckTime           time.Time
	searchTime              time.Time
	linkFailureCount        uint64
}

// New returns a Relay whose IDs start after firstID, which must be random, so that
// no answer to an earlier process of this node is mistaken for a current one.
func New(cluster Cluster, firstID uint64) *Relay {
	return &Relay{
		cluster: cluster, lastID: firstID >> 16, clock: deadline.NewClock(time.Time{}, deadline.MaxClockStep),
		routes: map[uint64]*route{}, subscriptions: map[string]*subscription{},
		requests: map[uint64]*request{}, links: map[uint64]*link{},
	}
}

func (r *Relay) newID() uint64 {
	r.lastID++
	return r.lastID
}

// Flush runs the timers that are due and sends everything that was queued.
func (r *Relay) Flush(now time.Time) {
	now = r.clock.AdvanceTime(now)
	if deadline.IsDue(r.linkCheckTime, now) {
		r.checkLinks(now)
	}
	if deadline.IsDue(r.searchTime, now) {
		r.searchLeaders(now)
	}
	for _, dirty := range r.dirtyLinks {
		dirty.isDirty = false
		r.flushLink(now, dirty)
	}
	clear(r.dirtyLinks)
	r.dirtyLinks = r.dirtyLinks[:0]
}

// HasOutput reports whether messages wait for Flush.
func (r *Relay) HasOutput() bool { return len(r.dirtyLinks) > 0 }

// Deadline returns when Flush must be called without further input, or the zero time.
func (r *Relay) Deadline() time.Time {
	return r.clock.ConvertDeadline(deadline.Earliest(r.linkCheckTime, r.searchTime))
}

// Stats returns the current counts.
func (r *Relay) Stats() Stats {
	return Stats{len(r.subscriptions), len(r.requests), len(r.links), r.linkFailureCount}
}

type subscription struct {
	storeID  string
	listener backend.Listener
	route    *route
	// id names the subscription to the current attachment. It is 0 without one.
	id uint64
	// isEstablished is true from the reset until the next loss.
	isEstablished bool
	hasStatus     bool
	status        error
	// generation is 0 until the leader has named one.
	generation eventlog.StoreGeneration
}

func (s *subscription) setEpoch(epoch *peerwire.Epoch) {
	generation := eventlog.StoreGeneration(epoch.GetStoreGeneration())
	// The store may have been deleted and revived during the interruption.
	if !s.isEstablished && s.generation != 0 && s.generation != generation {
		s.setStatus(backend.ErrPartitionReset)
	}
	s.generation = generation
	s.listener.OnEpoch(peerwire.DecodeEpochKey(epoch.GetKey()), generation)
}

func (s *subscription) setStatus(status error) {
	if !s.hasStatus || s.status != status { //nolint:errorlint // A status is one of the sentinels, unwrapped.
		s.hasStatus, s.status = true, status
		s.listener.OnStatus(status)
	}
}

func (s *subscription) isDeleted() bool { return s.status == backend.ErrStoreDeleted } //nolint:errorlint // As above.

// Subscribe follows a store until Unsubscribe. It replaces an earlier listener.
func (r *Relay) Subscribe(now time.Time, storeID string, listener backend.Listener) {
	now = r.clock.AdvanceTime(now)
	r.Unsubscribe(storeID)
	added := &subscription{storeID: storeID, listener: listener, route: r.useRoute(now, r.cluster.FindPartition(storeID))}
	r.subscriptions[storeID], added.route.subscriptions[storeID] = added, added
	if added.route.isAttached {
		r.openSubscription(added)
	} else if added.route.isReportedUnavailable {
		added.setStatus(backend.ErrUnavailable)
	}
}

// Unsubscribe ends the subscription to a store, if there is one.
func (r *Relay) Unsubscribe(storeID string) {
	if removed := r.subscriptions[storeID]; removed != nil {
		r.closeSubscription(removed)
		delete(r.subscriptions, storeID)
		delete(removed.route.subscriptions, storeID)
	}
}

// Resubscribe ends the chains of a store's connections and causes a reset. The
// caller uses it in the place of a device message that it had to discard.
func (r *Relay) Resubscribe(storeID string) {
	if current := r.subscriptions[storeID]; current != nil && current.isEstablished {
		r.closeSubscription(current)
		r.openSubscription(current)
	}
}

func (r *Relay) openSubscription(opened *subscription) {
	route := opened.route
	opened.id = r.newID()
	route.link.subscriptions[opened.id] = opened
	r.send(route.link, &peerwire.RelayMessage{Id: opened.id, Body: &peerwire.RelayMessage_Subscribe{
		Subscribe: &peerwire.Subscribe{AttachmentId: route.attachmentID, StoreId: opened.storeID},
	}})
}

func (r *Relay) closeSubscription(closed *subscription) {
	if closed.id != 0 {
		r.send(closed.route.link, &peerwire.RelayMessage{Id: closed.id, Body: &peerwire.RelayMessage_Unsubscribe{Unsubscribe: &peerwire.Empty{}}})
		closed.forgetLeader()
	}
}

func (s *subscription) forgetLeader() {
	delete(s.route.link.subscriptions, s.id)
	s.id, s.isEstablished = 0, false
}

// Send forwards a device's message. Without an established subscription it discards
// the message, because a reset will follow. onReceipt may be nil.
func (r *Relay) Send(storeID string, connection backend.Connection, message *wire.ClientMessage, onReceipt backend.ReceiptFunc) {
	if current := r.subscriptions[storeID]; current != nil && current.isEstablished {
		if connection.EpochLength != 0 {
			r.recordEpochInput(current.route.link)
		}
		r.send(current.route.link, &peerwire.RelayMessage{Id: current.id, ReceiptId: r.requestReceipt(current.route, onReceipt), Body: &peerwire.RelayMessage_DeviceInput{DeviceInput: &peerwire.DeviceInput{
			ConnectionId: connection.ID, ClientId: connection.ClientID, Message: message,
			RoundTripNs: int64(connection.RoundTrip), EpochLengthNs: int64(connection.EpochLength), MapVersion: connection.MapVersion,
		}}})
	} else if onReceipt != nil {
		onReceipt(sequencer.ReceiptLost)
	}
}

// Disconnect releases the leader's state for a connection.
func (r *Relay) Disconnect(storeID string, connectionID uint64) {
	if current := r.subscriptions[storeID]; current != nil && current.isEstablished {
		r.send(current.route.link, &peerwire.RelayMessage{Id: current.id, Body: &peerwire.RelayMessage_DisconnectedId{DisconnectedId: connectionID}})
	}
}

// Callback receives the answer to a request. The error wraps backend.ErrUnavailable
// or backend.ErrStoreDeleted.
type Callback func(response *peerwire.Response, err error)

type request struct {
	id       uint64
	message  *peerwire.Request
	callback Callback
	route    *route
	// number is the request's position in the current attachment, from 1, or 0 if it is not sent.
	number uint64
}

// Submit sends a request from one of peerwire's constructors, in order with the
// earlier ones, and returns an ID for Withdraw. A request is repeated only if it is
// not an append, or is certain not to have been executed. onReceipt may be nil.
func (r *Relay) Submit(now time.Time, message *peerwire.Request, callback Callback, onReceipt backend.ReceiptFunc) (requestID uint64) {
	now = r.clock.AdvanceTime(now)
	if len(r.requests) >= maxRequestCount {
		if onReceipt != nil {
			onReceipt(sequencer.ReceiptLost)
		}
		callback(nil, fmt.Errorf("%d requests wait for their leaders: %w", len(r.requests), backend.ErrUnavailable))
		return 0
	}
	partition := message.GetPartition()
	if message.Partition == nil {
		partition = r.cluster.FindPartition(message.GetStoreId())
	}
	added := &request{id: r.newID(), message: message, callback: callback, route: r.useRoute(now, partition)}
	r.requests[added.id], added.route.requests[added.id] = added, added
	if added.route.isAttached {
		r.sendRequest(added, onReceipt)
	} else if onReceipt != nil {
		onReceipt(sequencer.ReceiptLost)
	}
	return added.id
}

// Withdraw abandons a request without calling its callback. An append may still commit.
func (r *Relay) Withdraw(requestID uint64) {
	if withdrawn := r.requests[requestID]; withdrawn != nil {
		r.removeRequest(withdrawn)
		if withdrawn.number != 0 {
			r.send(withdrawn.route.link, &peerwire.RelayMessage{Id: requestID, Body: &peerwire.RelayMessage_Withdraw{Withdraw: &peerwire.Empty{}}})
		}
	}
}

func (r *Relay) sendRequest(sent *request, onReceipt backend.ReceiptFunc) {
	route := sent.route
	route.requestCount++
	sent.number = route.requestCount
	r.send(route.link, &peerwire.RelayMessage{Id: sent.id, ReceiptId: r.requestReceipt(route, onReceipt), Body: &peerwire.RelayMessage_Request{Request: &peerwire.Request{
		AttachmentId: route.attachmentID, StoreId: sent.message.GetStoreId(), Body: sent.message.GetBody(), IsRestore: sent.message.GetIsRestore(),
	}}})
}

func (r *Relay) removeRequest(removed *request) {
	delete(r.requests, removed.id)
	delete(removed.route.requests, removed.id)
}

func (r *Relay) failRequest(failed *request, reason string, sentinel error) {
	r.removeRequest(failed)
	failed.callback(nil, fmt.Errorf("store %q: %s: %w", failed.message.GetStoreId(), reason, sentinel))
}

func (r *Relay) receiveResponse(source *link, requestID uint64, response *peerwire.Response) {
	answered := r.requests[requestID]
	switch {
	case answered == nil || answered.route.link != source:
	case response.GetIsStoreDeleted() && answered.message.GetDeleteStore() == nil:
		r.failRequest(answered, "request refused", backend.ErrStoreDeleted)
	case response.GetIsOtherGeneration():
		r.failRequest(answered, "request refused", backend.ErrGenerationChanged)
	default:
		r.removeRequest(answered)
		answered.callback(response, nil)
	}
}

func (r *Relay) receiveMessage(now time.Time, source *link, message *peerwire.LeaderMessage) {
	id := message.GetId()
	switch body := message.GetBody().(type) {
	case *peerwire.LeaderMessage_Update:
		if current := source.subscriptions[id]; current != nil {
			current.isEstablished = true
			current.listener.OnUpdate(body.Update)
			current.setStatus(nil)
		}
	case *peerwire.LeaderMessage_Epoch:
		if current := source.subscriptions[id]; current != nil {
			current.setEpoch(body.Epoch)
		}
	case *peerwire.LeaderMessage_DeviceOutput:
		if current := source.subscriptions[id]; current != nil {
			current.listener.OnMessage(body.DeviceOutput.GetConnectionId(), body.DeviceOutput.GetMessage())
		}
	case *peerwire.LeaderMessage_StoreDeleted:
		if current := source.subscriptions[id]; current != nil {
			current.forgetLeader()
			current.setStatus(backend.ErrStoreDeleted)
		}
	case *peerwire.LeaderMessage_Response:
		r.receiveResponse(source, id, body.Response)
	case *peerwire.LeaderMessage_Failure:
		if failed := r.requests[id]; failed != nil && failed.route.link == source {
			r.failRequest(failed, body.Failure, backend.ErrUnavailable)
		}
	case *peerwire.LeaderMessage_AttachedTerm:
		if route := source.routes[id]; route != nil {
			r.completeAttachment(route, body.AttachedTerm)
		}
	case *peerwire.LeaderMessage_Detached:
		if route := source.routes[id]; route != nil {
			r.endAttachment(now, now, route, body.Detached.GetRequestCount())
			// The node that has just refused is asked again only after a delay.
			if location := body.Detached.GetLocation(); location.GetNodeId() != source.nodeID {
				r.updateLocation(now, location)
			}
		}
	}
}
