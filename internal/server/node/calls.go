package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// maxCallCount bounds the outstanding calls to one peer.
	maxCallCount = 16
	// maxServedCallCount bounds the calls of all peers that run at the same time.
	maxServedCallCount = 64
	suspicionPeriod    = 5 * time.Second
	procedureTimeout   = 2 * time.Second
)

// callError is a temporary failure of one peer. Its text omits that of backend.ErrUnavailable,
// because the other nodes may still serve every store.
type callError string

func (e callError) Error() string { return string(e) }
func (callError) Unwrap() error   { return backend.ErrUnavailable }

// callTable matches the replies from peers to the calls of this node.
type callTable struct {
	mutex   sync.Mutex
	callees map[uint64]*callee
}

type callee struct {
	slots       chan struct{}
	replies     map[uint64]chan<- *peerwire.Reply // by call ID
	failureTime time.Time
}

// update calls modify with the mutex held.
func (t *callTable) update(nodeID uint64, modify func(*callee)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callees[nodeID] == nil {
		t.callees[nodeID] = &callee{slots: make(chan struct{}, maxCallCount), replies: map[uint64]chan<- *peerwire.Reply{}}
	}
	modify(t.callees[nodeID])
}

func (t *callTable) isSuspect(nodeID uint64) (isSuspect bool) {
	t.update(nodeID, func(target *callee) { isSuspect = time.Since(target.failureTime) < suspicionPeriod })
	return isSuspect
}

func (t *callTable) deliverReply(nodeID uint64, reply *peerwire.Reply) {
	t.update(nodeID, func(target *callee) {
		if replies := target.replies[reply.GetId()]; replies != nil {
			replies <- reply
			delete(target.replies, reply.GetId())
		}
	})
}

func (t *callTable) failCalls(nodeID uint64) {
	t.update(nodeID, func(target *callee) {
		target.failureTime = time.Now()
		for _, replies := range target.replies {
			replies <- &peerwire.Reply{Error: "connection failed"}
		}
		clear(target.replies)
	})
}

// callPeer sends call over the bulk connection. The timeout starts once the call is sent.
func (n *Node) callPeer(ctx context.Context, nodeID uint64, timeout time.Duration, call *peerwire.Call) (*peerwire.Reply, error) {
	var slots chan struct{}
	n.calls.update(nodeID, func(target *callee) { slots = target.slots })
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	call.Id = n.lastID.Add(1)
	replies := make(chan *peerwire.Reply, 1)
	n.calls.update(nodeID, func(target *callee) { target.replies[call.GetId()] = replies })
	n.sendBulk(nodeID, &peerwire.Envelope{Call: call})

	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := receiveResult(callCtx, n, replies)
	switch {
	case err != nil:
		n.calls.update(nodeID, func(target *callee) {
			if delete(target.replies, call.GetId()); ctx.Err() == nil {
				target.failureTime = time.Now()
				err = callError(fmt.Sprintf("node %d did not answer within %v", nodeID, timeout))
			}
		})
		return nil, err
	case reply.GetIsStoreDeleted():
		return nil, fmt.Errorf("node %d: %w", nodeID, backend.ErrStoreDeleted)
	case reply.GetError() != "":
		return nil, callError(fmt.Sprintf("node %d: %s", nodeID, reply.GetError()))
	}
	return reply, nil
}

func (n *Node) serveCall(from uint64, call *peerwire.Call) {
	reply := &peerwire.Reply{Id: call.GetId()}
	var err error
	if read := call.GetReadBlocks(); read != nil {
		reply.Blocks, err = n.replicas.serveBlocks(read)
	} else if serve := n.procedures[call.GetProcedure().GetName()]; serve != nil {
		reply.Result, err = serve(n.ctx, call.GetProcedure().GetArgument())
	} else {
		err = fmt.Errorf("unknown procedure %q", call.GetProcedure().GetName())
	}
	if err != nil {
		reply.Error, reply.IsStoreDeleted = err.Error(), errors.Is(err, backend.ErrStoreDeleted)
	}
	n.sendBulk(from, &peerwire.Envelope{Reply: reply})
}

// procedure runs a function on a chosen node.
type procedure[A, R any] func(ctx context.Context, nodeID uint64, argument A) (R, error)

// registerProcedure makes run available to peers. It must be called before the transport serves.
func registerProcedure[A, R any](n *Node, name string, run func(context.Context, A) (R, error)) procedure[A, R] {
	n.procedures[name] = func(ctx context.Context, data []byte) ([]byte, error) {
		var argument A
		if err := json.Unmarshal(data, &argument); err != nil {
			return nil, fmt.Errorf("decode the argument of %s: %w", name, err)
		}
		result, err := run(ctx, argument)
		if err != nil {
			return nil, err
		}
		return json.Marshal(result)
	}
	return func(ctx context.Context, nodeID uint64, argument A) (result R, err error) {
		if nodeID == n.config.NodeID {
			return run(ctx, argument)
		}
		data, err := json.Marshal(argument)
		if err != nil {
			return result, err
		}
		call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: name, Argument: data}}}
		reply, err := n.callPeer(ctx, nodeID, procedureTimeout, call)
		if err != nil {
			return result, err
		}
		err = json.Unmarshal(reply.GetResult(), &result)
		return result, err
	}
}

// peerHandler implements peer.Handler.
type peerHandler struct{ *Node }

func (h peerHandler) OnMessage(from uint64, _ peer.TrafficClass, data []byte) error {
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
	case envelope.GetReply() != nil:
		h.calls.deliverReply(from, envelope.GetReply())
	case envelope.GetCall() != nil:
		h.servedCalls.Go(func() error {
			h.serveCall(from, envelope.GetCall())
			return nil
		})
	default:
		h.inbox.addBlocking(func(now time.Time) {
			if err := h.engine.Receive(now, from, envelope); err != nil {
				h.logger.Error("ignored a malformed message", "peer", from, "error", err)
			}
		}, len(data))
	}
	return nil
}

func (h peerHandler) OnUnreachable(nodeID uint64, class peer.TrafficClass) {
	if h.health.findDetour(nodeID) != 0 {
		return
	}
	if class == peer.ClassBulk {
		h.calls.failCalls(nodeID)
	} else {
		h.inbox.addBlocking(func(now time.Time) { h.engine.ReportUnreachable(now, nodeID) }, 0)
	}
}
