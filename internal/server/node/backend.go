package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// requestTimeout bounds a request that does not wait for a turn. The relay fails
// requests earlier unless their leader is reachable but makes no progress.
const requestTimeout = 15 * time.Second

var (
	errRequestTimeout = fmt.Errorf("the leader did not answer within %v: %w", requestTimeout, backend.ErrUnavailable)

	_ backend.Backend = (*Node)(nil)
)

// Subscribe implements backend.Backend.
func (n *Node) Subscribe(storeID string, listener backend.Listener) (cancel func()) {
	n.inbox.add(func(now time.Time) { n.engine.Relay.Subscribe(now, storeID, listener) })
	return sync.OnceFunc(func() {
		n.inbox.add(func(time.Time) { n.engine.Relay.Unsubscribe(storeID) })
	})
}

// NewConnectionID implements backend.Backend.
func (n *Node) NewConnectionID() uint64 { return n.lastID.Add(1) }

// Send implements backend.Backend.
func (n *Node) Send(storeID string, connection backend.Connection, message *wire.ClientMessage) {
	n.inbox.addOrMarkLoss(storeID, func(time.Time) { n.engine.Relay.Send(storeID, connection, message) }, message.SizeVT(), func() input {
		return func(time.Time) { n.engine.Relay.Resubscribe(storeID) }
	})
}

// Disconnect implements backend.Backend.
func (n *Node) Disconnect(storeID string, connectionID uint64) {
	n.inbox.add(func(time.Time) { n.engine.Relay.Disconnect(storeID, connectionID) })
}

// StartAppend implements backend.Backend.
func (n *Node) StartAppend(ctx context.Context, storeID string, request sequencer.AppendRequest) (wait func() (sequencer.AppendResult, error)) {
	waitForResponse := n.startRequest(ctx, peerwire.NewAppendRequest(storeID, request))
	return func() (sequencer.AppendResult, error) {
		response, err := waitForResponse()
		if err != nil {
			return sequencer.AppendResult{Status: sequencer.AppendUnavailable}, err
		}
		return response.GetAppendResult().Decode(), nil
	}
}

// ReadHead implements backend.Backend.
func (n *Node) ReadHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	response, err := n.startRequest(ctx, peerwire.NewReadHeadRequest(storeID))()
	return response.Head(), err
}

// DeleteStore deletes a store for ever, on every replica. It is idempotent.
func (n *Node) DeleteStore(ctx context.Context, storeID string) error {
	_, err := n.startRequest(ctx, peerwire.NewDeleteStoreRequest(storeID))()
	return err
}

func (n *Node) startRequest(ctx context.Context, request *peerwire.Request) (wait func() (*peerwire.Response, error)) {
	type answer struct {
		response *peerwire.Response
		err      error
	}
	answers := make(chan answer, 1)
	var requestID uint64 // used on the loop only
	n.inbox.add(func(now time.Time) {
		requestID = n.engine.Relay.Submit(now, request, func(response *peerwire.Response, err error) { answers <- answer{response, err} })
	})
	return func() (*peerwire.Response, error) {
		ctx := ctx
		if !request.GetAppend().GetWaitForTurn() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, requestTimeout, errRequestTimeout)
			defer cancel()
		}
		received, err := receiveResult(ctx, n, answers)
		if err != nil {
			n.inbox.add(func(time.Time) { n.engine.Relay.Withdraw(requestID) })
			return nil, err
		}
		return received.response, received.err
	}
}
