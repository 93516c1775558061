// Package rpc runs procedures on other nodes, over the bulk connections and without the loop.
// It bounds the outstanding calls, and remembers which peers have failed one.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// MaxCallCount bounds the outstanding calls to one peer.
	MaxCallCount = 16
	// maxServedCallCount bounds the calls of all peers that run at the same time.
	maxServedCallCount = 64
	suspicionPeriod    = 5 * time.Second
	ProcedureTimeout   = 2 * time.Second
	// linkCheckDelay is how long a call goes without a reply before its link is checked.
	linkCheckDelay = 300 * time.Millisecond
	// maxCallQueueDuration exceeds ProcedureTimeout, because only a timeout makes the caller prefer other replicas.
	maxCallQueueDuration = 2 * ProcedureTimeout
	// A call outlasts its timeout, up to maxCallDuration, while its peer sends minCallProgressSize bytes in each such period.
	minCallProgressSize = 32 << 10
	maxCallDuration     = time.Minute
	// An argument beyond unreservedArgumentSize, such as a part of a view snapshot, counts as received and as decoded.
	unreservedArgumentSize, argumentCopyCount = 16 << 10, 2
	// argumentStallTimeout is below ProcedureTimeout, so that the replies behind a waiting call arrive in time.
	argumentStallTimeout = ProcedureTimeout / 2
)

var errConnectionFailed = errors.New("connection failed")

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
		t.callees[nodeID] = &callee{slots: make(chan struct{}, MaxCallCount), replies: map[uint64]chan<- *peerwire.Reply{}}
	}
	modify(t.callees[nodeID])
}

func (t *callTable) IsSuspect(nodeID uint64) (isSuspect bool) {
	t.update(nodeID, func(target *callee) { isSuspect = time.Since(target.failureTime) < suspicionPeriod })
	return isSuspect
}

func (t *callTable) DeliverReply(nodeID uint64, reply *peerwire.Reply) {
	t.update(nodeID, func(target *callee) {
		if replies := target.replies[reply.GetId()]; replies != nil {
			replies <- reply
			delete(target.replies, reply.GetId())
		}
	})
}

func (t *callTable) FailCalls(nodeID uint64) {
	t.update(nodeID, func(target *callee) {
		target.failureTime = time.Now()
		for _, replies := range target.replies {
			replies <- &peerwire.Reply{ErrorCode: peerwire.ErrorCode_ERROR_CODE_CONNECTION_FAILED}
		}
		clear(target.replies)
	})
}

// Calls makes calls to other nodes and serves theirs, without the loop.
type Calls struct {
	env *nodeenv.Environment
	callTable
	// Transport is set before the first call. ServeBlocks answers the calls that read blocks.
	Transport   *peer.Transport
	ServeBlocks func(*peerwire.ReadBlocks, *peerwire.Reply) error

	procedures  map[string]func(ctx context.Context, argument []byte) ([]byte, error)
	servedCalls errgroup.Group
	servedSlots chan struct{} // one element for each running call
	// argumentMemory is that of the served calls, by caller.
	argumentMemory *memory.Use
	// argumentDeadline is argumentStallTimeout after the latest reservation of argumentMemory.
	argumentDeadline atomic.Pointer[time.Time]
	// sendReply is replaced in tests.
	sendReply func(to uint64, reply *peerwire.Reply)
}

func NewCalls(env *nodeenv.Environment, account *memory.Account) *Calls {
	c := &Calls{
		env: env, callTable: callTable{callees: map[uint64]*callee{}},
		procedures:     map[string]func(context.Context, []byte) ([]byte, error){},
		argumentMemory: account.AddUse("peer_calls", 0.5), servedSlots: make(chan struct{}, maxServedCallCount),
	}
	c.argumentDeadline.Store(new(time.Time))
	c.sendReply = func(to uint64, reply *peerwire.Reply) { c.sendBulk(to, &peerwire.Envelope{Reply: reply}) }
	return c
}

// CallPeer sends call over the bulk connection. The timeout starts once the call is sent.
func (c *Calls) CallPeer(ctx context.Context, nodeID uint64, timeout time.Duration, call *peerwire.Call) (*peerwire.Reply, error) {
	var slots chan struct{}
	c.update(nodeID, func(target *callee) { slots = target.slots })
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	call.Id = c.env.AllocateID()
	replies := make(chan *peerwire.Reply, 1)
	c.update(nodeID, func(target *callee) { target.replies[call.GetId()] = replies })
	c.sendBulk(nodeID, &peerwire.Envelope{Call: call})
	defer time.AfterFunc(linkCheckDelay, func() { c.env.Health.RecordUnansweredCall(nodeID) }).Stop()

	reply, err := receiveReply(ctx, c.env, replies, timeout, func() uint64 {
		return c.Transport.GetReceivedBulkSize(cmp.Or(c.env.Health.FindDetour(nodeID), nodeID))
	})
	if err != nil {
		c.update(nodeID, func(target *callee) {
			if delete(target.replies, call.GetId()); ctx.Err() == nil {
				target.failureTime = time.Now()
				err = backend.UnavailableError(fmt.Sprintf("node %d did not answer within %v", nodeID, timeout))
			}
		})
		return nil, err
	}
	switch reply.GetErrorCode() {
	case peerwire.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return reply, nil
	case peerwire.ErrorCode_ERROR_CODE_STORE_DELETED:
		return nil, fmt.Errorf("node %d: %w", nodeID, backend.ErrStoreDeleted)
	case peerwire.ErrorCode_ERROR_CODE_STATE_CHANGED:
		return nil, fmt.Errorf("node %d: %w", nodeID, placement.ErrStateChanged)
	case peerwire.ErrorCode_ERROR_CODE_CONNECTION_FAILED:
		c.env.Health.RecordUnansweredCall(nodeID)
		return nil, backend.UnavailableError(fmt.Sprintf("node %d: %v", nodeID, cmp.Or(c.Transport.GetRefusal(nodeID), errConnectionFailed)))
	default:
		return nil, backend.UnavailableError(fmt.Sprintf("node %d: %s", nodeID, reply.GetError()))
	}
}

func newErrorReply(call *peerwire.Call, err error) *peerwire.Reply {
	code := peerwire.ErrorCode_ERROR_CODE_UNAVAILABLE
	if errors.Is(err, backend.ErrStoreDeleted) {
		code = peerwire.ErrorCode_ERROR_CODE_STORE_DELETED
	} else if errors.Is(err, placement.ErrStateChanged) {
		code = peerwire.ErrorCode_ERROR_CODE_STATE_CHANGED
	}
	return &peerwire.Reply{Id: call.GetId(), Error: err.Error(), ErrorCode: code}
}

// receiveReply keeps waiting while getReceivedSize grows, since the reply or those ahead of it are
// then crossing a slow link. A new call would queue behind them and fail in the same way.
func receiveReply(
	ctx context.Context, env *nodeenv.Environment, replies <-chan *peerwire.Reply, timeout time.Duration, getReceivedSize func() uint64,
) (*peerwire.Reply, error) {
	for startTime := time.Now(); ; {
		receivedSize := getReceivedSize()
		periodCtx, cancel := context.WithTimeout(ctx, timeout)
		reply, err := nodeenv.ReceiveResult(periodCtx, env, replies)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || getReceivedSize() < receivedSize+minCallProgressSize || time.Since(startTime) >= maxCallDuration {
			return reply, err
		}
	}
}

// reserveArgument waits only while calls keep completing, so stalled ones delay the connection once.
func (c *Calls) reserveArgument(reservation *memory.Reservation, size int) error {
	if size <= unreservedArgumentSize {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.env.Context, *c.argumentDeadline.Load())
	defer cancel()
	if reservation.WaitForSize(ctx, argumentCopyCount*size) != nil {
		return fmt.Errorf("stalled calls leave no memory for an argument of %d bytes", size)
	}
	c.argumentDeadline.Store(new(time.Now().Add(argumentStallTimeout)))
	return nil
}

// AcceptCall serves call in the background. It waits only for the memory of a large argument,
// because its goroutine also receives the replies to this node's own calls.
func (c *Calls) AcceptCall(from uint64, call *peerwire.Call) {
	reservation := c.argumentMemory.NewReservation(strconv.FormatUint(from, 10))
	if err := c.reserveArgument(&reservation, len(call.GetProcedure().GetArgument())); err != nil {
		if c.env.Context.Err() == nil {
			c.sendReply(from, newErrorReply(call, err))
		}
		return
	}
	c.servedCalls.Go(func() error {
		defer reservation.Release()
		select {
		case c.servedSlots <- struct{}{}:
			defer func() { <-c.servedSlots }()
			c.serveCall(from, call)
		case <-time.After(maxCallQueueDuration):
			c.sendReply(from, newErrorReply(call, fmt.Errorf("the call waited %v behind %d running calls", maxCallQueueDuration, maxServedCallCount)))
		case <-c.env.Context.Done():
		}
		return nil
	})
}

func (c *Calls) serveCall(from uint64, call *peerwire.Call) {
	reply := &peerwire.Reply{Id: call.GetId()}
	var err error
	if read := call.GetReadBlocks(); read != nil {
		err = c.ServeBlocks(read, reply)
	} else if serve := c.procedures[call.GetProcedure().GetName()]; serve != nil {
		reply.Result, err = serve(c.env.Context, call.GetProcedure().GetArgument())
	} else {
		err = fmt.Errorf("unknown procedure %q", call.GetProcedure().GetName())
	}
	if err != nil {
		reply = newErrorReply(call, err)
	}
	c.sendReply(from, reply)
}

// Wait returns when the served calls have ended.
func (c *Calls) Wait() {
	_ = c.servedCalls.Wait() // Calls report their errors to the caller.
}

// sendBulk sends an envelope that bypasses the loop, around a cut link if there is one.
func (c *Calls) sendBulk(to uint64, envelope *peerwire.Envelope) {
	message := engine.Message{To: to, IsBulk: true, Envelope: envelope}
	if via := c.env.Health.FindDetour(to); via != 0 {
		message = engine.Forward(c.env.NodeID, via, message)
	}
	c.Transport.Send(message.To, peer.ClassBulk, message.Envelope)
}
