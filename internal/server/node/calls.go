package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// maxCallCount bounds the outstanding calls to one peer.
	maxCallCount = 16
	// maxServedCallCount bounds the calls of all peers that run at the same time.
	maxServedCallCount = 64
	suspicionPeriod    = 5 * time.Second
	procedureTimeout   = 2 * time.Second
	// linkCheckDelay is how long a call goes without a reply before its link is checked.
	linkCheckDelay = 300 * time.Millisecond
	// maxCallQueueDuration exceeds procedureTimeout, because only a timeout makes the caller prefer other replicas.
	maxCallQueueDuration = 2 * procedureTimeout
	// A call outlasts its timeout, up to maxCallDuration, while its peer sends minCallProgressSize bytes in each such period.
	minCallProgressSize = 32 << 10
	maxCallDuration     = time.Minute
	// An argument beyond unreservedArgumentSize, such as a part of a view snapshot, counts as received and as decoded.
	unreservedArgumentSize, argumentCopyCount = 16 << 10, 2
	// argumentStallTimeout is below procedureTimeout, so that the replies behind a waiting call arrive in time.
	argumentStallTimeout = procedureTimeout / 2
)

var errConnectionFailed = errors.New("connection failed")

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
			replies <- &peerwire.Reply{ErrorCode: peerwire.ErrorCode_ERROR_CODE_CONNECTION_FAILED}
		}
		clear(target.replies)
	})
}

// peerCalls makes calls to other nodes and serves theirs, without the loop.
type peerCalls struct {
	*environment
	callTable
	transport   *peer.Transport // set before the first call
	serveBlocks func(*peerwire.ReadBlocks, *peerwire.Reply) error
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

func newPeerCalls(env *environment, replicas *replicaReader, account *memory.Account) *peerCalls {
	c := &peerCalls{
		environment: env, callTable: callTable{callees: map[uint64]*callee{}}, serveBlocks: replicas.serveBlocks,
		procedures:     map[string]func(context.Context, []byte) ([]byte, error){backupPageProcedure: replicas.serveBackupPage},
		argumentMemory: account.AddUse("peer_calls", 0.5), servedSlots: make(chan struct{}, maxServedCallCount),
	}
	c.argumentDeadline.Store(new(time.Time))
	c.sendReply = func(to uint64, reply *peerwire.Reply) { c.sendBulk(to, &peerwire.Envelope{Reply: reply}) }
	return c
}

// callPeer sends call over the bulk connection. The timeout starts once the call is sent.
func (c *peerCalls) callPeer(ctx context.Context, nodeID uint64, timeout time.Duration, call *peerwire.Call) (*peerwire.Reply, error) {
	var slots chan struct{}
	c.update(nodeID, func(target *callee) { slots = target.slots })
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	call.Id = c.lastID.Add(1)
	replies := make(chan *peerwire.Reply, 1)
	c.update(nodeID, func(target *callee) { target.replies[call.GetId()] = replies })
	c.sendBulk(nodeID, &peerwire.Envelope{Call: call})
	defer time.AfterFunc(linkCheckDelay, func() { c.health.recordUnansweredCall(nodeID) }).Stop()

	reply, err := receiveReply(ctx, c.environment, replies, timeout, func() uint64 {
		return c.transport.GetReceivedBulkSize(cmp.Or(c.health.findDetour(nodeID), nodeID))
	})
	if err != nil {
		c.update(nodeID, func(target *callee) {
			if delete(target.replies, call.GetId()); ctx.Err() == nil {
				target.failureTime = time.Now()
				err = callError(fmt.Sprintf("node %d did not answer within %v", nodeID, timeout))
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
		c.health.recordUnansweredCall(nodeID)
		return nil, callError(fmt.Sprintf("node %d: %v", nodeID, cmp.Or(c.transport.GetRefusal(nodeID), errConnectionFailed)))
	default:
		return nil, callError(fmt.Sprintf("node %d: %s", nodeID, reply.GetError()))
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
	ctx context.Context, env *environment, replies <-chan *peerwire.Reply, timeout time.Duration, getReceivedSize func() uint64,
) (*peerwire.Reply, error) {
	for startTime := time.Now(); ; {
		receivedSize := getReceivedSize()
		periodCtx, cancel := context.WithTimeout(ctx, timeout)
		reply, err := receiveResult(periodCtx, env, replies)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || getReceivedSize() < receivedSize+minCallProgressSize || time.Since(startTime) >= maxCallDuration {
			return reply, err
		}
	}
}

// reserveArgument waits only while calls keep completing, so stalled ones delay the connection once.
func (c *peerCalls) reserveArgument(reservation *memory.Reservation, size int) error {
	if size <= unreservedArgumentSize {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, *c.argumentDeadline.Load())
	defer cancel()
	if reservation.WaitForSize(ctx, argumentCopyCount*size) != nil {
		return fmt.Errorf("stalled calls leave no memory for an argument of %d bytes", size)
	}
	c.argumentDeadline.Store(new(time.Now().Add(argumentStallTimeout)))
	return nil
}

// acceptCall serves call in the background. It waits only for the memory of a large argument,
// because its goroutine also receives the replies to this node's own calls.
func (c *peerCalls) acceptCall(from uint64, call *peerwire.Call) {
	reservation := c.argumentMemory.NewReservation(strconv.FormatUint(from, 10))
	if err := c.reserveArgument(&reservation, len(call.GetProcedure().GetArgument())); err != nil {
		if c.ctx.Err() == nil {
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
		case <-c.ctx.Done():
		}
		return nil
	})
}

func (c *peerCalls) serveCall(from uint64, call *peerwire.Call) {
	reply := &peerwire.Reply{Id: call.GetId()}
	var err error
	if read := call.GetReadBlocks(); read != nil {
		err = c.serveBlocks(read, reply)
	} else if serve := c.procedures[call.GetProcedure().GetName()]; serve != nil {
		reply.Result, err = serve(c.ctx, call.GetProcedure().GetArgument())
	} else {
		err = fmt.Errorf("unknown procedure %q", call.GetProcedure().GetName())
	}
	if err != nil {
		reply = newErrorReply(call, err)
	}
	c.sendReply(from, reply)
}

// procedure runs a function on a chosen node.
type procedure[A, R any] func(ctx context.Context, nodeID uint64, argument A) (R, error)

// registerProcedure makes run available to peers. It must be called before the transport serves.
func registerProcedure[A, R any](c *peerCalls, name string, run func(context.Context, A) (R, error)) procedure[A, R] {
	c.procedures[name] = func(ctx context.Context, data []byte) ([]byte, error) {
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
	return func(ctx context.Context, nodeID uint64, argument A) (R, error) {
		if nodeID == c.config.NodeID {
			return run(ctx, argument)
		}
		return callRemoteProcedure[R](ctx, c, nodeID, name, argument)
	}
}

func callRemoteProcedure[R any](ctx context.Context, c *peerCalls, nodeID uint64, name string, argument any) (result R, _ error) {
	data, err := json.Marshal(argument)
	if err != nil {
		return result, err
	}
	call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: name, Argument: data}}}
	reply, err := c.callPeer(ctx, nodeID, procedureTimeout, call)
	if err != nil {
		return result, err
	}
	err = json.Unmarshal(reply.GetResult(), &result)
	return result, err
}

// sendBulk sends an envelope that bypasses the loop, around a cut link if there is one.
func (c *peerCalls) sendBulk(to uint64, envelope *peerwire.Envelope) {
	message := engine.Message{To: to, IsBulk: true, Envelope: envelope}
	if via := c.health.findDetour(to); via != 0 {
		message = engine.Forward(c.config.NodeID, via, message)
	}
	c.transport.Send(message.To, peer.ClassBulk, message.Envelope)
}

// listRemoteReplicas returns the other replicas of a partition in random order, but
// those that are degraded or have failed a call recently last. It omits the silent ones: after a failover,
// the events that only the old leader had applied soon appear on the others.
func (c *peerCalls) listRemoteReplicas(partition uint64) []uint64 {
	var healthy, suspect []uint64
	verdict := c.health.verdict.Load()
	for _, nodeID := range c.placement.Load().Replicas(partition) {
		switch {
		case nodeID == c.config.NodeID || slices.Contains(verdict.SilentPeers, nodeID):
		case c.isSuspect(nodeID) || slices.Contains(verdict.DegradedPeers, nodeID):
			suspect = append(suspect, nodeID)
		default:
			healthy = slices.Insert(healthy, rand.IntN(len(healthy)+1), nodeID)
		}
	}
	return append(healthy, suspect...)
}

// listReplicas returns this node first, and the replicas that have failed a call recently last.
func (c *peerCalls) listReplicas(storeID string) []uint64 {
	current := c.placement.Load()
	partition := current.FindPartition(storeID)
	nodeIDs := c.listRemoteReplicas(partition)
	if self := c.config.NodeID; slices.Contains(current.Replicas(partition), self) {
		return slices.Insert(nodeIDs, 0, self)
	}
	return nodeIDs
}
