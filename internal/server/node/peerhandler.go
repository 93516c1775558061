package node

import (
	"context"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/membership"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/server/peer"
)

// peerHandler implements peer.Handler.
type peerHandler struct {
	env        *nodeenv.Environment
	loop       *loop
	calls      *rpc.Calls
	membership *membership.Manager
	cluster    *inspection.ClusterInspector
}

func (h *peerHandler) OnMessage(from uint64, _ peer.TrafficClass, data []byte) error {
	envelope := &peerwire.Envelope{}
	if err := envelope.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode an envelope from node %d: %w", from, err)
	}
	if forwarded := envelope.GetForwarded(); forwarded.GetTo() == h.env.NodeID {
		if content := forwarded.GetEnvelope(); content.GetReply() != nil || content.GetCall() != nil {
			from, envelope = forwarded.GetFrom(), content
		}
	}
	switch {
	case envelope.GetReply() != nil:
		h.calls.DeliverReply(from, envelope.GetReply())
	case envelope.GetCall() != nil:
		h.calls.AcceptCall(from, envelope.GetCall())
	default:
		h.loop.inbox.addBlocking(func(now time.Time) {
			if err := h.loop.engine.Receive(now, from, envelope); err != nil {
				h.env.Logger.Error("ignored a malformed message", "peer", from, "error", err)
			}
		}, len(data))
	}
	return nil
}

func (h *peerHandler) OnUnreachable(nodeID uint64, class peer.TrafficClass) {
	if h.env.Health.FindDetour(nodeID) != 0 {
		return
	}
	if class == peer.ClassBulk {
		h.calls.FailCalls(nodeID)
	} else {
		h.loop.inbox.addBlocking(func(now time.Time) { h.loop.engine.ReportUnreachable(now, nodeID) }, 0)
	}
}

func (h *peerHandler) observePartialMessage(nodeID uint64, isInbound bool) {
	h.loop.inbox.addBlocking(func(now time.Time) { h.loop.engine.ReportPartialMessage(now, nodeID, isInbound) }, 0)
}

func (h *peerHandler) observeBulkTimeout(nodeID uint64) {
	h.loop.inbox.addBlocking(func(now time.Time) { h.loop.engine.ReportBulkTimeout(now, nodeID) }, 0)
}

func (h *peerHandler) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	return h.membership.ServeStartRequest(ctx, data, h.cluster.CheckRebuild)
}
