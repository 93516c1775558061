// Package requests sends requests to the leaders of partitions, through the node's relay, and waits for their answers.
package requests

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// ErrTimeout means that a request has exceeded its time.
var ErrTimeout = fmt.Errorf("the leader did not answer in time: %w", backend.ErrUnavailable)

// Client is safe for concurrent use.
type Client struct {
	env  *nodeenv.Environment
	loop nodeenv.Loop
}

func NewClient(loop nodeenv.Loop) *Client { return &Client{env: loop.Environment(), loop: loop} }

// requestTimeout bounds a request that does not wait for a turn. The relay fails
// requests earlier unless their leader is reachable but makes no progress.
const requestTimeout = 15 * time.Second

const MinArchivePollDelay, maxArchivePollDelay, maxArchiveWait = 20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second

// maxUploadWait bounds the repetitions of an append whose store outruns the archive.
const maxUploadWait = 5 * time.Second

// StartAppend implements backend.Backend.
func (c *Client) StartAppend(ctx context.Context, storeID string, request sequencer.AppendRequest) (wait func() (sequencer.AppendResult, error)) {
	waitForResponse := c.startRequestWithReceipt(ctx, peerwire.NewAppendRequest(storeID, request), request.OnReceipt)
	return func() (sequencer.AppendResult, error) {
		for start, delay := time.Now(), MinArchivePollDelay; ; delay = min(2*delay, maxArchivePollDelay) {
			response, err := waitForResponse()
			if err != nil {
				return sequencer.AppendResult{Status: sequencer.AppendUnavailable}, err
			}
			// A leader does not wait for evicted events, because the store's other pushes would wait too. The blocks of an import must stay in order.
			result := response.GetAppendResult().Decode()
			result.StoreGeneration = eventlog.StoreGeneration(response.GetStoreGeneration())
			awaitsEvents := strings.HasSuffix(result.Message, lookup.ErrAwaitsArchive.Error()) && request.Import == nil && time.Since(start) < maxArchiveWait
			if awaitsUpload := result.Message == leader.UploadBacklogMessage && time.Since(start) < maxUploadWait; !awaitsEvents && !awaitsUpload {
				return result, nil
			} else if awaitsUpload {
				// With a backoff, newer appends would keep taking the budget first.
				delay = rand.N(maxArchivePollDelay)
			}
			if _, err := nodeenv.ReceiveResult(ctx, c.env, time.After(delay)); err != nil {
				return result, err
			}
			waitForResponse = c.StartRequest(ctx, peerwire.NewAppendRequest(storeID, request))
		}
	}
}

// ReadHead returns a head that includes every event acknowledged before the call, in whichever generation the store has.
func (c *Client) ReadHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	response, err := c.StartRequest(ctx, peerwire.NewReadHeadRequest(storeID))()
	return response.Head(), err
}

// DeleteStore deletes a store for ever, on every replica. It is idempotent.
func (c *Client) DeleteStore(ctx context.Context, storeID string) error {
	_, err := c.StartRequest(ctx, peerwire.NewDeleteStoreRequest(storeID))()
	return err
}

// StartRequest submits request at once. If wait fails, it withdraws the request.
func (c *Client) StartRequest(ctx context.Context, request *peerwire.Request) (wait func() (*peerwire.Response, error)) {
	return c.startRequestWithReceipt(ctx, request, nil)
}

// startRequestWithReceipt does not call onReceipt for a request that it refuses itself.
func (c *Client) startRequestWithReceipt(ctx context.Context, request *peerwire.Request, onReceipt backend.ReceiptFunc) (wait func() (*peerwire.Response, error)) {
	// A withdrawal would come too late for a request whose token has already expired. The timer of ctx can be late.
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline) {
		return func() (*peerwire.Response, error) {
			<-ctx.Done()
			return nil, context.Cause(ctx)
		}
	}
	if verdict := c.env.Health.GetVerdict(); verdict.RefusesRequests() {
		return func() (*peerwire.Response, error) {
			return nil, backend.UnavailableError(fmt.Sprintf("node %d %s; use another node", c.env.NodeID, verdict.Describe()))
		}
	}
	type answer struct {
		response *peerwire.Response
		err      error
	}
	answers, timeout := make(chan answer, 1), backend.ExtendTimeout(requestTimeout, request.SizeVT())
	var requestID uint64 // used on the loop only
	c.loop.Enqueue(func(now time.Time, core *engine.Engine) {
		requestID = core.Relay.Submit(now, request, func(response *peerwire.Response, err error) { answers <- answer{response, err} }, onReceipt)
	})
	return func() (*peerwire.Response, error) {
		ctx := ctx
		if !request.GetAppend().GetWaitForTurn() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, timeout, ErrTimeout)
			defer cancel()
		}
		received, err := nodeenv.ReceiveResult(ctx, c.env, answers)
		if err != nil {
			c.loop.Enqueue(func(_ time.Time, core *engine.Engine) { core.Relay.Withdraw(requestID) })
			return nil, err
		}
		return received.response, received.err
	}
}
