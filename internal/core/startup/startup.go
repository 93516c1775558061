// Package startup establishes which node of which cluster a process is, before its engine runs.
//
// The node and the simulator take the same steps: Settings.BuildInitialMap, open the database,
// Load, and Settings.Resume. If that gives no map, they send Settings.BuildJoinRequest to a
// running node and pass its answer to CompleteJoin. The package uses no socket and reads no clock.
package startup

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

var (
	// ErrRemoved means that the node has left its cluster for good.
	ErrRemoved = errors.New("was removed from its cluster")
	// ErrFounderNeedsSeeds prevents two histories: with an empty disk and its old settings,
	// the node that created a cluster alone would create it again and elect itself.
	ErrFounderNeedsSeeds = fmt.Errorf("a node that created its cluster alone must run with --join and the peer addresses of the other, present or future, nodes: %w", placement.ErrInvalid)
)

// Settings is what an operator has said about a node.
type Settings struct {
	// Self has no ID on a node that lets the cluster choose one.
	Self placement.Node
	// InitialNodes is empty on a node that joins.
	InitialNodes                 []placement.Node
	PartitionCount, ReplicaCount int
	ClusterName                  string
	// DataDirectory is for error messages.
	DataDirectory string
	// HasGrown: a record outside the data directory shows that nodes have joined the cluster of InitialNodes.
	HasGrown bool
}

// Stored is what a database knows of its node. It is zero in a new one.
type Stored struct {
	Identity  storage.Identity
	Placement *placement.Map
}

// Member holds engine.Config.NodeID and engine.Config.Placement.
type Member struct {
	NodeID    uint64         `json:"node_id,omitempty"`
	Placement *placement.Map `json:"placement,omitempty"`
}

// BuildInitialMap returns nil on a node that joins.
func (s Settings) BuildInitialMap() (*placement.Map, error) {
	if len(s.InitialNodes) == 0 {
		return nil, nil
	}
	initial, err := placement.NewInitialMap(s.InitialNodes, s.PartitionCount, s.ReplicaCount)
	if err == nil && s.ClusterName != "" {
		initial.ClusterID = s.ClusterName + "-" + initial.ClusterID
	}
	return initial, err
}

// MatchesClusterName reports whether a node with Settings.ClusterName name may be in the cluster with clusterID.
// An empty name matches every cluster, because a node that joins needs none.
func MatchesClusterName(clusterID, name string) bool {
	digest, hasPrefix := strings.CutPrefix(clusterID, name+"-")
	return name == "" || (hasPrefix && !strings.Contains(digest, "-"))
}

// Load reads what db knows of its node.
func Load(db *storage.DB) (stored Stored, err error) {
	if stored.Identity, _, err = db.ReadIdentity(); err == nil {
		stored.Placement, err = engine.LoadPlacement(db)
	}
	return stored, err
}

// Resume checks stored against the settings. The result has the initial map on an initial node,
// the stored one on a node that has joined, and none on a node that must join.
func (s Settings) Resume(db *storage.DB, stored Stored, initial *placement.Map) (Member, error) {
	identity := stored.Identity
	member := Member{NodeID: cmp.Or(s.Self.ID, identity.NodeID), Placement: cmp.Or(initial, stored.Placement)}
	switch {
	case identity.NodeID == 0:
	case identity.NodeID != member.NodeID:
		return member, fmt.Errorf("data directory %s belongs to node %d, but the node ID is %d", s.DataDirectory, identity.NodeID, member.NodeID)
	case initial != nil && identity.ClusterID != initial.ClusterID:
		return member, fmt.Errorf("data directory %s belongs to cluster %s, but the cluster name, initial nodes, partition count and replica count describe cluster %s; these must never change",
			s.DataDirectory, identity.ClusterID, initial.ClusterID)
	case !MatchesClusterName(identity.ClusterID, s.ClusterName):
		return member, fmt.Errorf("data directory %s belongs to cluster %s, but the cluster name is %q", s.DataDirectory, identity.ClusterID, s.ClusterName)
	case stored.Placement == nil:
	case IsRemoved(stored.Placement, member.NodeID):
		return member, fmt.Errorf("node %d %w; to add this machine again, empty %s and join with a new node ID", member.NodeID, ErrRemoved, s.DataDirectory)
	case len(s.InitialNodes) == 1 && len(stored.Placement.Nodes()) > 1:
		return member, ErrFounderNeedsSeeds
	}
	switch {
	case s.HasGrown && len(s.InitialNodes) == 1:
		return member, ErrFounderNeedsSeeds
	case stored.Placement != nil || initial == nil:
	case s.HasGrown:
		// The initial nodes cannot tell by themselves that their cluster exists.
		member.Placement = nil
	default:
		return member, member.store(db)
	}
	return member, nil
}

func (m Member) store(db *storage.DB) error {
	return errors.Join(db.WriteIdentity(storage.Identity{ClusterID: m.Placement.ClusterID, NodeID: m.NodeID}), engine.StorePlacement(db, m.Placement))
}

// IsRemoved reports whether a node must stop. A removed node keeps running while a group still counts on it.
func IsRemoved(current *placement.Map, nodeID uint64) bool {
	self, _ := current.FindNode(nodeID)
	return self.State == placement.NodeRemoved && len(current.ListGroups(nodeID)) == 0
}
