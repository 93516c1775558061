package reads

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// streamProcedure takes a streamRequest in JSON, and returns the result of Gateway.ExportStream as it is.
	streamProcedure = "export_stream"
	// streamCallTimeout is short, because the owner answers at once and the caller can do without it.
	streamCallTimeout = time.Second
	// Together these keep the replies to a node within half of the bulk connection's queue.
	maxStreamCallCount, maxForwardedStreamSize = rpc.MaxCallCount / 4, 2 * MaxForwardedReadSize
)

var errOwnStream = errors.New("no other node encodes this stream")

type streamRequest struct {
	gateway.StreamRequest
	CallerID uint64
}

// RegisterStreamProcedure lets the replicas of a store divide the encoding of its catch-up streams.
func RegisterStreamProcedure(env *nodeenv.Environment, c *rpc.Calls, getGateway func() *gateway.Gateway) gateway.StreamFetcher {
	c.RegisterRaw(streamProcedure, func(_ context.Context, argument []byte) ([]byte, error) {
		var request streamRequest
		if err := json.Unmarshal(argument, &request); err != nil {
			return nil, fmt.Errorf("decode the argument of %s: %w", streamProcedure, err)
		}
		envelope, err := getGateway().ExportStream(request.CallerID, request.StreamRequest)
		if len(envelope) > maxForwardedStreamSize {
			return nil, fmt.Errorf("stream has %d bytes, maximum %d", len(envelope), maxForwardedStreamSize)
		}
		return envelope, err
	})
	calls := semaphore.NewWeighted(maxStreamCallCount)
	return func(ctx context.Context, request gateway.StreamRequest) ([]byte, error) {
		nodeID := cmp.Or(request.NodeID, findStreamOwner(env, c, request.StoreID, request.Target))
		if nodeID == env.NodeID {
			return nil, errOwnStream
		}
		if err := calls.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer calls.Release(1)
		argument, _ := json.Marshal(streamRequest{request, env.NodeID}) // These types cannot fail.
		return c.CallRaw(ctx, nodeID, streamCallTimeout, streamProcedure, argument)
	}
}

// findStreamOwner assigns consecutive streams to the replicas in turn. It returns this node in place of an unhealthy one.
func findStreamOwner(env *nodeenv.Environment, c *rpc.Calls, storeID string, target blockstream.Range) (nodeID uint64) {
	current, verdict := env.Placement.Load(), env.Health.GetVerdict()
	replicaIDs := slices.Sorted(slices.Values(current.Replicas(current.FindPartition(storeID))))
	if len(replicaIDs) == 0 {
		return env.NodeID
	}
	number, _ := target.GetNumber()
	nodeID = replicaIDs[(xxhash.Sum64String(storeID)>>32+number)%uint64(len(replicaIDs))]
	if slices.Contains(verdict.SilentPeers, nodeID) || slices.Contains(verdict.DegradedPeers, nodeID) || c.IsSuspect(nodeID) {
		return env.NodeID
	}
	return nodeID
}
