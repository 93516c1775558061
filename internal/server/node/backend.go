package node

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// requestTimeout bounds a request that does not wait for a turn. The relay fails
// requests earlier unless their leader is reachable but makes no progress.
const requestTimeout = 15 * time.Second

var (
	errRequestTimeout = fmt.Errorf("the leader did not answer in time: %w", backend.ErrUnavailable)

	_ backend.Backend = (*Backend)(nil)
)

// Backend reads and writes any store, wherever its replicas are.
type Backend struct {
	*environment
	loop      *loop
	calls     *rpc.Calls
	replicas  *replicaReader
	pageReads singleflight.Group
	eviction  *historyEviction
	// leaderIDs holds the relay's leader of each partition.
	leaderIDs nodeenv.PartitionValues
}

// Subscribe implements backend.Backend.
func (b *Backend) Subscribe(storeID string, listener backend.Listener) (cancel func()) {
	b.loop.inbox.add(func(now time.Time) { b.loop.engine.Relay.Subscribe(now, storeID, listener) })
	return sync.OnceFunc(func() {
		b.loop.inbox.add(func(time.Time) { b.loop.engine.Relay.Unsubscribe(storeID) })
	})
}

// NewConnectionID implements backend.Backend.
func (b *Backend) NewConnectionID() uint64 { return b.env.AllocateID() }

// Send implements backend.Backend.
func (b *Backend) Send(storeID string, connection backend.Connection, message *wire.ClientMessage, onReceipt backend.ReceiptFunc) {
	connection.EpochLength = time.Duration(b.loop.inbox.pollLength.Load())
	b.loop.inbox.addOrMarkLoss(storeID, func(time.Time) { b.loop.engine.Relay.Send(storeID, connection, message, onReceipt) }, message.SizeVT(), func() input {
		return func(time.Time) { b.loop.engine.Relay.Resubscribe(storeID) }
	})
}

// FindLeaderID implements backend.Backend.
func (b *Backend) FindLeaderID(storeID string) uint64 {
	return b.leaderIDs.Load(b.env.Placement.Load().FindPartition(storeID))
}

// Disconnect implements backend.Backend.
func (b *Backend) Disconnect(storeID string, connectionID uint64) {
	b.loop.inbox.add(func(time.Time) { b.loop.engine.Relay.Disconnect(storeID, connectionID) })
}

const minArchivePollDelay, maxArchivePollDelay, maxArchiveWait = 20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second

// StartAppend implements backend.Backend.
func (b *Backend) StartAppend(ctx context.Context, storeID string, request sequencer.AppendRequest) (wait func() (sequencer.AppendResult, error)) {
	waitForResponse := b.startRequestWithReceipt(ctx, peerwire.NewAppendRequest(storeID, request), request.OnReceipt)
	return func() (sequencer.AppendResult, error) {
		for start, delay := time.Now(), minArchivePollDelay; ; delay = min(2*delay, maxArchivePollDelay) {
			response, err := waitForResponse()
			if err != nil {
				return sequencer.AppendResult{Status: sequencer.AppendUnavailable}, err
			}
			// A leader does not wait for evicted events, because the store's other pushes would wait too. The blocks of an import must stay in order.
			result := response.GetAppendResult().Decode()
			if !strings.HasSuffix(result.Message, lookup.ErrAwaitsArchive.Error()) || request.Import != nil || time.Since(start) >= maxArchiveWait {
				return result, nil
			}
			if _, err := nodeenv.ReceiveResult(ctx, b.env, time.After(delay)); err != nil {
				return result, err
			}
			waitForResponse = b.startRequest(ctx, peerwire.NewAppendRequest(storeID, request))
		}
	}
}

// ReadHead implements backend.Backend.
func (b *Backend) ReadHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	response, err := b.startRequest(ctx, peerwire.NewReadHeadRequest(storeID))()
	return response.Head(), err
}

// DeleteStore deletes a store for ever, on every replica. It is idempotent.
func (b *Backend) DeleteStore(ctx context.Context, storeID string) error {
	_, err := b.startRequest(ctx, peerwire.NewDeleteStoreRequest(storeID))()
	return err
}

func (b *Backend) startRequest(ctx context.Context, request *peerwire.Request) (wait func() (*peerwire.Response, error)) {
	return b.startRequestWithReceipt(ctx, request, nil)
}

// startRequestWithReceipt does not call onReceipt for a request that it refuses itself.
func (b *Backend) startRequestWithReceipt(ctx context.Context, request *peerwire.Request, onReceipt backend.ReceiptFunc) (wait func() (*peerwire.Response, error)) {
	// A withdrawal would come too late for a request whose token has already expired. The timer of ctx can be late.
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline) {
		return func() (*peerwire.Response, error) {
			<-ctx.Done()
			return nil, context.Cause(ctx)
		}
	}
	if verdict := b.env.Health.GetVerdict(); verdict.RefusesRequests() {
		return func() (*peerwire.Response, error) {
			return nil, backend.UnavailableError(fmt.Sprintf("node %d %s; use another node", b.env.NodeID, verdict.Describe()))
		}
	}
	type answer struct {
		response *peerwire.Response
		err      error
	}
	answers, timeout := make(chan answer, 1), backend.ExtendTimeout(requestTimeout, request.SizeVT())
	var requestID uint64 // used on the loop only
	b.loop.inbox.add(func(now time.Time) {
		requestID = b.loop.engine.Relay.Submit(now, request, func(response *peerwire.Response, err error) { answers <- answer{response, err} }, onReceipt)
	})
	return func() (*peerwire.Response, error) {
		ctx := ctx
		if !request.GetAppend().GetWaitForTurn() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, timeout, errRequestTimeout)
			defer cancel()
		}
		received, err := nodeenv.ReceiveResult(ctx, b.env, answers)
		if err != nil {
			b.loop.inbox.add(func(time.Time) { b.loop.engine.Relay.Withdraw(requestID) })
			return nil, err
		}
		return received.response, received.err
	}
}
