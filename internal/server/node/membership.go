package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
)

// placementStoreInterval bounds the writes while many replicas move. A node with an old map catches up.
const placementStoreInterval = time.Second

// membership connects the engine's placement manager to the rest of the node.
type membership struct {
	// changed is signaled for a new map, and removed is closed once a map has removed this node.
	changed, removed chan struct{}
	// waiters is used on the loop only. Its keys are request IDs.
	waiters   map[uint64]chan<- placement.Result
	nodeCount atomic.Int64
}

func (n *Node) publishPlacement(current *placement.Map) {
	n.placement.Store(current)
	n.membership.nodeCount.Store(int64(len(current.Nodes())))
}

func newMembership() membership {
	return membership{changed: make(chan struct{}, 1), removed: make(chan struct{}), waiters: map[uint64]chan<- placement.Result{}}
}

// openMembership opens the database and establishes which node of which cluster this is.
func (n *Node) openMembership(ctx context.Context) (startup.Member, error) {
	config := &n.config
	settings := startup.Settings{
		Self: config.describeSelf(), InitialNodes: config.InitialNodes, PartitionCount: config.PartitionCount, ReplicaCount: config.ReplicaCount,
		ClusterName: config.ClusterName, DataDirectory: config.DataDirectory,
	}
	initial, err := settings.BuildInitialMap()
	if err != nil {
		return startup.Member{}, err
	}
	stored, err := n.openStorage(ctx, settings.BuildRebuildRequest(initial))
	if err != nil {
		return startup.Member{}, err
	}
	member, err := settings.Resume(n.db, stored, initial)
	if err != nil || member.Placement != nil {
		return member, err
	}
	response, err := n.askCluster(ctx, settings.BuildJoinRequest(stored))
	if err == nil {
		member, err = startup.CompleteJoin(n.db, response)
	}
	if err != nil {
		return member, fmt.Errorf("join the cluster at %s (--join must name a running node): %w", strings.Join(config.SeedAddresses, ", "), err)
	}
	return member, nil
}

// storePlacements keeps the newest map on disk, so that a restarted node finds its peers.
func (n *Node) storePlacements() {
	for isRunning := true; isRunning; isRunning = n.sleep(placementStoreInterval) {
		if _, err := receiveResult(n.ctx, n, n.membership.changed); err != nil {
			return
		}
		current := n.placement.Load()
		if err := engine.StorePlacement(n.db, current); err != nil {
			n.logger.Error("cannot store the placement", "error", err)
		}
		if startup.IsRemoved(current, n.config.NodeID) {
			n.logger.Warn("this node was removed from the cluster")
			close(n.membership.removed)
			return
		}
	}
}

// Removed returns a channel that is closed once an operator has removed this node. It should then shut down.
func (n *Node) Removed() <-chan struct{} { return n.membership.removed }

// ChangeNode applies action to a node and returns it as the cluster then knows it. A
// refusal wraps placement.ErrInvalid. After backend.ErrUnavailable the call may be repeated.
func (n *Node) ChangeNode(ctx context.Context, action placement.Action, target placement.Node) (placement.Node, error) {
	result, err := n.changeMembership(ctx, action, target)
	if err != nil {
		return placement.Node{}, err
	}
	changed, _ := result.Map.FindNode(result.NodeID)
	return changed, nil
}

func (n *Node) changeMembership(ctx context.Context, action placement.Action, target placement.Node) (placement.Result, error) {
	if action == placement.ActionJoin && len(n.config.InitialNodes) == 1 {
		return placement.Result{}, fmt.Errorf("restart node %d first: %w", n.config.NodeID, startup.ErrFounderNeedsSeeds)
	}
	results, requestID := make(chan placement.Result, 1), n.lastID.Add(1)
	n.inbox.add(func(time.Time) {
		n.membership.waiters[requestID] = results
		n.engine.Manager.Submit(requestID, placement.Request{Action: action, Node: target})
	})
	result, err := receiveResult(ctx, n, results)
	if errors.Is(result.Err, placement.ErrUnavailable) {
		return result, fmt.Errorf("%w: %w", result.Err, backend.ErrUnavailable)
	}
	return result, cmp.Or(err, result.Err)
}
