package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	blockReadTimeout = 10 * time.Second
	// blockCallTimeout bounds the attempt at one replica.
	blockCallTimeout  = 2 * time.Second
	minBlockReadDelay = 2 * time.Millisecond
	maxBlockReadDelay = 200 * time.Millisecond
	// maxForwardedReadSize keeps the replies to all of a peer's calls within the bulk connection's queue.
	maxForwardedReadSize = 1 << 20
)

// ReadBlocks implements backend.Backend. Any replica may answer, also one that is
// recovering, because whatever a replica has applied is committed.
func (n *Node) ReadBlocks(ctx context.Context, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	start := time.Now()
	for delay := minBlockReadDelay; ; delay = min(2*delay, maxBlockReadDelay) {
		blocks, err := n.replicas.readBlocks(storeID, afterSeq, maxSize)
		if len(blocks) > 0 || errors.Is(err, backend.ErrStoreDeleted) {
			return blocks, err
		}
		for _, nodeID := range n.listRemoteReplicas(n.placement.Load().FindPartition(storeID)) {
			blocks, err = n.readRemoteBlocks(ctx, nodeID, storeID, afterSeq, maxSize)
			if len(blocks) > 0 || errors.Is(err, backend.ErrStoreDeleted) {
				return blocks, err
			}
		}
		if time.Since(start) >= blockReadTimeout {
			return nil, errors.Join(fmt.Errorf("no reachable replica of store %q has seq %d: %w", storeID, afterSeq+1, backend.ErrUnavailable), err)
		}
		if _, err := receiveResult(ctx, n, time.After(delay)); err != nil {
			return nil, err
		}
	}
}

// listRemoteReplicas returns the other replicas of a partition in random order, but
// those that have failed a call recently last. It omits the silent ones: after a failover,
// the events that only the old leader had applied soon appear on the others.
func (n *Node) listRemoteReplicas(partition uint64) []uint64 {
	var healthy, suspect []uint64
	for _, nodeID := range n.placement.Load().Replicas(partition) {
		switch {
		case nodeID == n.config.NodeID || slices.Contains(n.health.verdict.Load().SilentPeers, nodeID):
		case n.calls.isSuspect(nodeID):
			suspect = append(suspect, nodeID)
		default:
			healthy = slices.Insert(healthy, rand.IntN(len(healthy)+1), nodeID)
		}
	}
	return append(healthy, suspect...)
}

func (n *Node) readRemoteBlocks(ctx context.Context, nodeID uint64, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	reply, err := n.callPeer(ctx, nodeID, blockCallTimeout, &peerwire.Call{Body: &peerwire.Call_ReadBlocks{
		ReadBlocks: &peerwire.ReadBlocks{StoreId: storeID, AfterSeq: afterSeq, MaxSize: uint64(maxSize)},
	}})
	var blocks []eventlog.Block
	for _, block := range reply.GetBlocks() {
		blocks = append(blocks, block.Decode())
	}
	return blocks, err
}

// ReadLocalHead returns the applied head of this node's own replica.
func (n *Node) ReadLocalHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	if err := n.checkReplica(ctx, storeID); err != nil {
		return eventlog.Cursor{}, err
	}
	return n.replicas.readHead(storeID)
}

// ReadLocalBlocks is ReadBlocks on this node's own replica. At its head it returns no blocks.
func (n *Node) ReadLocalBlocks(ctx context.Context, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	if err := n.checkReplica(ctx, storeID); err != nil {
		return nil, err
	}
	return n.replicas.readBlocks(storeID, afterSeq, maxSize)
}

func (n *Node) checkReplica(ctx context.Context, storeID string) error {
	partition := n.placement.Load().FindPartition(storeID)
	hasReplica, err := runOnLoop(ctx, n, func(time.Time) bool { return n.engine.Host.HasReplica(partition) })
	if err == nil && !hasReplica {
		err = fmt.Errorf("store %q on node %d: %w", storeID, n.config.NodeID, backend.ErrNoReplica)
	}
	return err
}
