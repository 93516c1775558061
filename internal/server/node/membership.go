package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/storage"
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

// joinResponse has either a Refusal, which no retry changes, or the other fields.
type joinResponse struct {
	Refusal   string         `json:"refusal,omitempty"`
	NodeID    uint64         `json:"node_id,omitempty"`
	Placement *placement.Map `json:"placement,omitempty"`
}

// errFounderNeedsSeeds prevents two histories: with an empty disk and its old settings,
// the node that created a cluster alone would create it again and elect itself.
var errFounderNeedsSeeds = fmt.Errorf("a node that created its cluster alone must run with --join and the peer addresses of the other, present or future, nodes: %w", placement.ErrInvalid)

// openMembership opens the database and establishes which node of which cluster this is.
// It returns the initial map on an initial node, and else the newest one.
func (n *Node) openMembership(ctx context.Context) (known *placement.Map, err error) {
	config := &n.config
	var expectedClusterID string
	if len(config.InitialNodes) > 0 {
		if known, err = placement.NewInitialMap(config.InitialNodes, config.PartitionCount, config.ReplicaCount); err != nil {
			return nil, err
		}
		if config.ClusterName != "" {
			known.ClusterID = config.ClusterName + "-" + known.ClusterID
		}
		expectedClusterID = known.ClusterID
	}
	stored, err := n.openStorage(ctx, expectedClusterID)
	if err != nil {
		return nil, err
	}
	config.NodeID = cmp.Or(config.NodeID, stored.identity.NodeID)
	if err := n.checkStoredMembership(stored, expectedClusterID); err != nil {
		return nil, err
	}
	if known = cmp.Or(known, stored.placement); known == nil {
		if known, err = n.joinCluster(ctx, stored.identity.ClusterID); err != nil {
			return nil, fmt.Errorf("join the cluster at %s: %w", strings.Join(config.SeedAddresses, ", "), err)
		}
	}
	if stored.placement == nil {
		err = errors.Join(n.db.WriteIdentity(storage.Identity{ClusterID: known.ClusterID, NodeID: config.NodeID}), engine.StorePlacement(n.db, known))
	}
	return known, err
}

// checkStoredMembership accepts any cluster if expectedClusterID is empty.
func (n *Node) checkStoredMembership(stored storedMembership, expectedClusterID string) error {
	config, identity := &n.config, stored.identity
	switch {
	case identity.NodeID == 0:
	case identity.NodeID != config.NodeID:
		return fmt.Errorf("data directory %s belongs to node %d, but the node ID is %d", config.DataDirectory, identity.NodeID, config.NodeID)
	case identity.ClusterID != expectedClusterID && expectedClusterID != "":
		return fmt.Errorf("data directory %s belongs to cluster %s, but the cluster name, initial nodes, partition count and replica count describe cluster %s; these must never change",
			config.DataDirectory, identity.ClusterID, expectedClusterID)
	case stored.placement == nil:
	case n.isRemovedIn(stored.placement):
		return fmt.Errorf("node %d was removed from its cluster; to add this machine again, empty %s and join with a new node ID", config.NodeID, config.DataDirectory)
	case len(config.InitialNodes) == 1 && len(stored.placement.Nodes()) > 1:
		return errFounderNeedsSeeds
	}
	return nil
}

// joinCluster sets the node ID and returns the cluster's map.
func (n *Node) joinCluster(ctx context.Context, clusterID string) (*placement.Map, error) {
	data, err := n.askCluster(ctx, startRequest{Kind: requestJoin, ClusterID: clusterID, Node: n.config.describeSelf()})
	if err != nil {
		return nil, err
	}
	var response joinResponse
	if err := json.Unmarshal(data, &response); err != nil {
		return nil, err
	}
	if response.Placement == nil {
		return nil, fmt.Errorf("%w: %s", peer.ErrRefused, response.Refusal)
	}
	n.config.NodeID = response.NodeID
	return response.Placement, nil
}

// isRemovedIn is false while a group still counts on the removed node: its other replicas wait for it after a restart.
func (n *Node) isRemovedIn(current *placement.Map) bool {
	self, _ := current.FindNode(n.config.NodeID)
	return self.State == placement.NodeRemoved && len(current.ListGroups(self.ID)) == 0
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
		if n.isRemovedIn(current) {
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
		return placement.Result{}, fmt.Errorf("restart node %d first: %w", n.config.NodeID, errFounderNeedsSeeds)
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
