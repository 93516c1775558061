package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/peer"
)

const startRequestInterval = 250 * time.Millisecond

// The kinds of a startRequest.
const (
	// requestJoin asks for membership. The response is a joinResponse.
	requestJoin = "join"
	// requestRebuild asks whether the sender may discard its damaged database.
	requestRebuild = "rebuild"
)

// startRequest is what a node that cannot start by itself asks a running one.
type startRequest struct {
	Kind      string         `json:"kind"`
	ClusterID string         `json:"cluster_id,omitempty"`
	Node      placement.Node `json:"node"`
}

func (n *Node) listSeedAddresses() []string {
	addresses := slices.Clone(n.config.SeedAddresses)
	for _, initial := range n.config.InitialNodes {
		if initial.ID != n.config.NodeID {
			addresses = append(addresses, cmp.Or(n.config.DialAddresses[initial.ID], initial.PeerAddress))
		}
	}
	return addresses
}

// askCluster repeats request until some node accepts it or Config.StartTimeout has passed.
func (n *Node) askCluster(ctx context.Context, request startRequest) ([]byte, error) {
	addresses := n.listSeedAddresses()
	if len(addresses) == 0 {
		return nil, errors.New("no other node is configured")
	}
	data, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.config.StartTimeout)
	defer cancel()
	var failure error
	for attempt := 0; ; attempt++ {
		response, err := peer.SendRequest(ctx, addresses[attempt%len(addresses)], n.config.PeerTLS, data)
		if err == nil {
			return response, nil
		}
		// A node's reason says more than a failure to reach another one.
		if errors.Is(err, peer.ErrRefused) || !errors.Is(failure, peer.ErrRefused) && (failure == nil || ctx.Err() == nil) {
			if failure == nil {
				n.logger.Warn("waiting for the cluster", "request", request.Kind, "error", err)
			}
			failure = err
		}
		if _, err := receiveResult(ctx, n, time.After(startRequestInterval)); err != nil {
			return nil, failure
		}
	}
}

func (h peerHandler) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	var request startRequest
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("decode a starting node's request: %w", err)
	}
	if clusterID := h.placement.Load().ClusterID; request.ClusterID != "" && request.ClusterID != clusterID {
		return nil, fmt.Errorf("node %d belongs to cluster %s, node %d to cluster %s", request.Node.ID, request.ClusterID, h.config.NodeID, clusterID)
	}
	switch request.Kind {
	case requestJoin:
		result, err := h.changeMembership(ctx, placement.ActionJoin, request.Node)
		if errors.Is(err, placement.ErrInvalid) {
			return json.Marshal(joinResponse{Refusal: err.Error()})
		} else if err != nil {
			return nil, err
		}
		return json.Marshal(joinResponse{NodeID: result.NodeID, Placement: result.Map})
	case requestRebuild:
		for _, member := range h.placement.Load().Nodes() {
			if member.ID == request.Node.ID || (request.Node.ID == 0 && member.PeerAddress == request.Node.PeerAddress) {
				return nil, h.checkRebuild(h.describeClusterWithout(ctx, member.ID), member.ID)
			}
		}
		return nil, fmt.Errorf("the cluster has no node with the ID %d or the address %s", request.Node.ID, request.Node.PeerAddress)
	default:
		return nil, fmt.Errorf("unknown request %.32q", request.Kind)
	}
}

// checkRebuild returns nil if the other nodes hold every event that damagedID holds.
// That is so for a group that commits without it, or whose other replicas are all intact.
// Otherwise an empty disk would turn damage that may be repairable into a silent loss.
func (n *Node) checkRebuild(others ClusterStatus, damagedID uint64) error {
	current := n.placement.Load()
	for _, partition := range others.UnavailablePartitions {
		replicas := current.Replicas(partition)
		if !slices.Contains(replicas, damagedID) {
			continue
		}
		if len(replicas) == 1 {
			return fmt.Errorf("partition %d has no other replica", partition)
		}
		for _, member := range others.Nodes {
			if slices.Contains(replicas, member.NodeID) && !member.hasIntactReplica(partition) {
				return fmt.Errorf("partition %d has no leader, and its replica on node %d is unreachable or incomplete", partition, member.NodeID)
			}
		}
	}
	return nil
}

func (m *MemberStatus) hasIntactReplica(group uint64) bool {
	return m.Status != nil && !slices.ContainsFunc(m.TroubledReplicas, func(replica replication.GroupStatus) bool {
		isEmpty := replica.State == replication.StateComparing && !replica.CanAssert
		return replica.Group == group && (isEmpty || replica.Damage != "" || replica.State == replication.StateCatchingUp)
	})
}
