package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

const (
	// streamProcedure takes a streamRequest in JSON, and returns the result of Gateway.ExportStream as it is.
	streamProcedure = "export_stream"
	// streamCallTimeout is short, because the owner answers at once and the caller can do without it.
	streamCallTimeout = time.Second
	// Together these keep the replies to a node within half of the bulk connection's queue.
	maxStreamCallCount, maxForwardedStreamSize = maxCallCount / 4, 2 * maxForwardedReadSize
)

var errOwnStream = errors.New("no other node encodes this stream")

type streamRequest struct {
	StoreID string
	Target  blockstream.Range
}

// registerStreamProcedure lets the replicas of a store divide the encoding of its catch-up streams.
func registerStreamProcedure(c *peerCalls, getGateway func() *gateway.Gateway) gateway.StreamFetcher {
	c.procedures[streamProcedure] = func(_ context.Context, argument []byte) ([]byte, error) {
		var request streamRequest
		if err := json.Unmarshal(argument, &request); err != nil {
			return nil, fmt.Errorf("decode the argument of %s: %w", streamProcedure, err)
		}
		envelope, err := getGateway().ExportStream(request.StoreID, request.Target)
		if len(envelope) > maxForwardedStreamSize {
			return nil, fmt.Errorf("stream has %d bytes, maximum %d", len(envelope), maxForwardedStreamSize)
		}
		return envelope, err
	}
	calls := semaphore.NewWeighted(maxStreamCallCount)
	return func(ctx context.Context, storeID string, target blockstream.Range) ([]byte, error) {
		ownerID := c.findStreamOwner(storeID, target)
		if ownerID == c.config.NodeID {
			return nil, errOwnStream
		}
		if err := calls.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer calls.Release(1)
		argument, _ := json.Marshal(streamRequest{storeID, target}) // These types cannot fail.
		call := &peerwire.Call{Body: &peerwire.Call_Procedure{Procedure: &peerwire.Procedure{Name: streamProcedure, Argument: argument}}}
		reply, err := c.callPeer(ctx, ownerID, streamCallTimeout, call)
		return reply.GetResult(), err
	}
}

// findStreamOwner assigns consecutive streams to the replicas in turn. It returns this node in place of an unhealthy one.
func (c *peerCalls) findStreamOwner(storeID string, target blockstream.Range) (nodeID uint64) {
	current, verdict := c.placement.Load(), c.health.verdict.Load()
	replicaIDs := slices.Sorted(slices.Values(current.Replicas(current.FindPartition(storeID))))
	if len(replicaIDs) == 0 {
		return c.config.NodeID
	}
	number, _ := target.GetNumber()
	nodeID = replicaIDs[(xxhash.Sum64String(storeID)>>32+number)%uint64(len(replicaIDs))]
	if slices.Contains(verdict.SilentPeers, nodeID) || slices.Contains(verdict.DegradedPeers, nodeID) || c.isSuspect(nodeID) {
		return c.config.NodeID
	}
	return nodeID
}
