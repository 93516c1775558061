package node

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

// peerHandler implements peer.Handler.
type peerHandler struct {
	*environment
	loop       *loop
	calls      *peerCalls
	membership *Membership
	cluster    *ClusterInspector
	// foreignNodes holds the IDs for which replication.Host.IsForeign is true, for the calls that bypass the loop.
	foreignNodes sync.Map
	// foreignCount is the size of foreignNodes. It is used on the loop only.
	foreignCount int
}

func (h *peerHandler) OnMessage(from uint64, _ peer.TrafficClass, data []byte) error {
	envelope := &peerwire.Envelope{}
	if err := envelope.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode an envelope from node %d: %w", from, err)
	}
	if forwarded := envelope.GetForwarded(); forwarded.GetTo() == h.config.NodeID {
		if content := forwarded.GetEnvelope(); content.GetReply() != nil || content.GetCall() != nil {
			from, envelope = forwarded.GetFrom(), content
		}
	}
	switch {
	case (envelope.GetReply() != nil || envelope.GetCall() != nil) && h.isForeign(from):
	case envelope.GetReply() != nil:
		h.calls.deliverReply(from, envelope.GetReply())
	case envelope.GetCall() != nil:
		h.calls.acceptCall(from, envelope.GetCall())
	default:
		h.loop.inbox.addBlocking(func(now time.Time) {
			if err := h.loop.engine.Receive(now, from, envelope); err != nil {
				h.logger.Error("ignored a malformed message", "peer", from, "error", err)
			}
			h.updateForeignNodes(from)
		}, len(data))
	}
	return nil
}

func (h *peerHandler) isForeign(nodeID uint64) bool {
	_, isForeign := h.foreignNodes.Load(nodeID)
	return isForeign
}

func (h *peerHandler) updateForeignNodes(nodeID uint64) {
	isForeign := h.loop.engine.Host.IsForeign(nodeID)
	switch wasForeign := h.foreignCount > 0 && h.isForeign(nodeID); {
	case isForeign && !wasForeign:
		h.foreignNodes.Store(nodeID, nil)
		h.foreignCount++
	case wasForeign && !isForeign:
		h.foreignNodes.Delete(nodeID)
		h.foreignCount--
	}
}

func (h *peerHandler) OnUnreachable(nodeID uint64, class peer.TrafficClass) {
	if h.health.findDetour(nodeID) != 0 {
		return
	}
	if class == peer.ClassBulk {
		h.calls.failCalls(nodeID)
	} else {
		h.loop.inbox.addBlocking(func(now time.Time) { h.loop.engine.ReportUnreachable(now, nodeID) }, 0)
	}
}

func (h *peerHandler) observePartialMessage(nodeID uint64, isInbound bool) {
	h.loop.inbox.addBlocking(func(now time.Time) { h.loop.engine.ReportPartialMessage(now, nodeID, isInbound) }, 0)
}

func (h *peerHandler) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	var request startup.Request
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("decode a starting node's request: %w", err)
	}
	if request.Kind == startup.KindIdentify {
		identity, err := h.membership.describeIdentity(ctx)
		if err != nil {
			return nil, err
		}
		identity.HasSeed = slices.ContainsFunc(request.SeedAddresses, h.placement.Load().HasPeerAddress)
		sender, _ := h.placement.Load().FindMember(request.Node)
		identity.SenderID, identity.SenderAddress = sender.ID, h.resolveAddress(request.Node.ID)
		if address := h.loop.transport.GetAdvertisedAddress(sender.ID); address != sender.PeerAddress {
			identity.UnlistedAddress = address
		}
		return json.Marshal(identity)
	}
	senderID, err := request.Check(h.placement.Load())
	if err != nil {
		return nil, err
	}
	if request.Kind == startup.KindRebuild {
		return nil, h.cluster.checkRebuild(h.cluster.describeClusterWithout(ctx, senderID), senderID, request.Salvage)
	}
	h.membership.hasJoinRequest.Store(true)
	result, err := h.membership.submitRequest(ctx, request.BuildPlacementRequest(h.placement.Load()))
	result.Err = err
	return startup.EncodeJoinResponse(result)
}
