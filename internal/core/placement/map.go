package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// A new cluster has partitionsPerNode partitions for each node, within these bounds. Each busy partition costs a
	// Raft entry in every epoch, and the lower bound lets three nodes grow to about thirty: journal/replica-sets.md.
	partitionsPerNode                                  = 16
	minDefaultPartitionCount, MaxDefaultPartitionCount = 96, 1024
	// MaxPartitionCount bounds the memory and the timer scans of a node that holds every partition.
	MaxPartitionCount = 1 << 14
	// DefaultReplicaCount tolerates the loss of one node.
	DefaultReplicaCount = 3
	// MaxReplicaCount tolerates the loss of three nodes.
	MaxReplicaCount = 7

	// placementSalt makes the order of nodes for placement independent of their order in elections.
	placementSalt = 1 << 16
)

// ErrInvalid marks a configuration or request that is refused as given.
var ErrInvalid = errors.New("invalid placement request")

// NodeState is the operator's intent for a node.
type NodeState string

// The states of a node.
const (
	NodeActive NodeState = "active"
	// NodeDraining gives up its replicas and gets no new ones.
	NodeDraining NodeState = "draining"
	// NodeRemoved has left for good. Its ID is never used again.
	NodeRemoved NodeState = "removed"
)

// Node is a member of the cluster.
type Node struct {
	ID          uint64 `json:"id"`
	PeerAddress string `json:"peer_address"`
	// URL is where devices reach the node, if it is known.
	URL string `json:"url,omitempty"`
	// FailureDomain names the nodes that may fail together. Empty means a domain of its own.
	FailureDomain string    `json:"failure_domain,omitempty"`
	State         NodeState `json:"state"`
	// Version is the version of the Map that last changed the node, or answered a request for it.
	Version uint64 `json:"version"`
	// JoinID is the random ID of the data directory that has added the node, or 0. It makes a join idempotent.
	JoinID uint64 `json:"join_id,omitempty,string"`
	// DiskEpoch counts the empty data directories that have taken over the node's ID.
	DiskEpoch uint64 `json:"disk_epoch,omitempty"`
	// HasUpgradeID: the node has stored Map.UpgradeID beside intact replicas of all its groups.
	HasUpgradeID bool `json:"has_upgrade_id,omitempty"`
}

// SharesDomain reports whether n and other may fail together.
func (n Node) SharesDomain(other Node) bool {
	return n.ID == other.ID || (n.FailureDomain != "" && n.FailureDomain == other.FailureDomain)
}

// Creation holds what is fixed when a cluster is created.
type Creation struct {
	// ClusterID has 128 random bits. In a cluster that was created with node data of format 4 or earlier, it is a digest of the flags.
	ClusterID string `json:"cluster_id"`
	// ReplicaCount is the number of replicas that a group has once there are enough failure domains.
	ReplicaCount int `json:"replica_count"`
	// InitRequestID identifies the request that has created the cluster, so that its sender can repeat it.
	InitRequestID string `json:"init_request_id,omitempty"`
	// BackupID identifies the backup with which the cluster starts, if any.
	BackupID string `json:"backup_id,omitempty"`
}

// Map is one version of the cluster's membership and placement.
type Map struct {
	Creation
	// Version is 1 for the initial map and rises by 1 with each change.
	Version uint64
	// UpgradeID is random in a cluster whose ClusterID is not, and otherwise 0; see upgrade.go.
	UpgradeID uint64

	// nodes is sorted by ID.
	nodes []Node
	// groups holds the partitions, followed by the metadata group.
	groups          []assignment
	sets            *replicaSets
	quotas          *Quotas
	schemas         *Schemas
	hasRestoreEnded bool
}

// assignment is the placement of one group.
type assignment struct {
	// Index is the group's index in Map.groups.
	Index int `json:"i"`
	// Replicas holds the group. Target, if not nil, is where it is moving to. Both are sorted.
	Replicas []uint64 `json:"r"`
	Target   []uint64 `json:"t,omitempty"`
	// DestinationEpochs holds, by node, the DiskEpoch with which a move has first chosen it since Replicas last changed.
	DestinationEpochs map[uint64]uint64 `json:"d,omitempty"`
	// SetID names the replica set in which the group belongs, or is 0.
	SetID uint64 `json:"s,omitempty"`
	// UnassignedLeader is the group's leader if a cancelled move has left it outside Replicas and Target, or 0.
	UnassignedLeader uint64 `json:"u,omitempty"`
	// EpochStart is the first term after the group's latest reset, or 0.
	EpochStart uint64 `json:"e,omitempty"`
	// Version is the version of the Map that last changed the assignment.
	Version uint64 `json:"v"`
}

// getDestination returns the nodes that hold the group once any move has finished.
func (a assignment) getDestination() []uint64 {
	if a.Target != nil {
		return a.Target
	}
	return a.Replicas
}

// GetDefaultPartitionCount returns the number of partitions for a cluster that starts with nodeCount nodes.
func GetDefaultPartitionCount(nodeCount int) int {
	return min(max(partitionsPerNode*nodeCount, minDefaultPartitionCount), MaxDefaultPartitionCount)
}

// NewInitialMap returns the map of a new cluster, without its ClusterID. A count of 0 selects the default.
func NewInitialMap(nodes []Node, partitionCount, replicaCount int) (*Map, error) {
	partitionCount, replicaCount = cmp.Or(partitionCount, GetDefaultPartitionCount(len(nodes))), cmp.Or(replicaCount, DefaultReplicaCount)
	switch {
	case partitionCount < 1 || partitionCount > MaxPartitionCount:
		return nil, fmt.Errorf("partition count %d is outside the range 1 to %d: %w", partitionCount, MaxPartitionCount, ErrInvalid)
	case replicaCount < 1 || replicaCount > MaxReplicaCount:
		return nil, fmt.Errorf("replica count %d is outside the range 1 to %d: %w", replicaCount, MaxReplicaCount, ErrInvalid)
	case len(nodes) == 0:
		return nil, fmt.Errorf("a cluster needs at least one node: %w", ErrInvalid)
	}
	m := &Map{Creation: Creation{ReplicaCount: replicaCount}, Version: 1, nodes: slices.Clone(nodes), groups: make([]assignment, partitionCount+1)}
	slices.SortFunc(m.nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	for index, node := range m.nodes {
		if node.ID == 0 || node.ID > replication.MaxNodeID || (index > 0 && node.ID == m.nodes[index-1].ID) {
			return nil, fmt.Errorf("node ID %d is repeated or outside the range 1 to %d: %w", node.ID, replication.MaxNodeID, ErrInvalid)
		}
		m.nodes[index].State, m.nodes[index].Version = NodeActive, m.Version
	}
	if domainCount, requiredCount := countDomains(m.nodes), min(replicaCount, len(nodes)); domainCount < requiredCount {
		return nil, fmt.Errorf("%d replicas need as many failure domains, but the nodes are in %d: %w", requiredCount, domainCount, ErrInvalid)
	}
	m.placeInitialReplicas()
	return m, nil
}

func countDomains(nodes []Node) int {
	domainCount := 0
	for index, node := range nodes {
		if !slices.ContainsFunc(nodes[:index], node.SharesDomain) {
			domainCount++
		}
	}
	return domainCount
}

// placeInitialReplicas gives each group to the set with the fewest for its weight.
func (m *Map) placeInitialReplicas() {
	sets := m.formSets(m.nodes, nil)
	if sets == nil {
		sets = []draftSet{{nodes: m.nodes}}
	}
	groupCounts, weights, replicaCounts := make([]float64, len(sets)), make([]float64, len(sets)), map[uint64]int{}
	for index, set := range sets {
		weights[index] = computeWeight(set.nodes, min(m.ReplicaCount, len(set.nodes)))
	}
	for groupIndex := range m.groups {
		best := 0
		for index := range sets {
			if (groupCounts[index]+0.5)/weights[index] < (groupCounts[best]+0.5)/weights[best] {
				best = index
			}
		}
		groupCounts[best]++
		m.groups[groupIndex] = assignment{
			Index: groupIndex, Version: m.Version, SetID: sets[best].id, Replicas: m.chooseInitialReplicas(groupIndex, sets[best].nodes, replicaCounts),
		}
	}
}

// chooseInitialReplicas gives each replica to the node with the lowest count, in a domain that the group lacks, and raises that count.
func (m *Map) chooseInitialReplicas(groupIndex int, nodes []Node, replicaCounts map[uint64]int) (nodeIDs []uint64) {
	hashNode := func(node Node) uint64 { return replication.HashGroupAndNode(uint64(groupIndex)+placementSalt, node.ID) }
	for nodes = slices.Clone(nodes); len(nodes) > 0 && len(nodeIDs) < m.ReplicaCount; {
		chosen := slices.MinFunc(nodes, func(a, b Node) int {
			return cmp.Or(cmp.Compare(replicaCounts[a.ID], replicaCounts[b.ID]), cmp.Compare(hashNode(a), hashNode(b)))
		})
		replicaCounts[chosen.ID]++
		nodes, nodeIDs = slices.DeleteFunc(nodes, chosen.SharesDomain), append(nodeIDs, chosen.ID)
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// PartitionCount returns the number of partitions, which never changes.
func (m *Map) PartitionCount() int { return len(m.groups) - 1 }

// FindPartition returns the partition, and so the Raft group, of a store.
func (m *Map) FindPartition(storeID string) uint64 { return FindPartition(storeID, m.PartitionCount()) }

// FindPartition returns the partition of a store in a cluster with partitionCount partitions.
func FindPartition(storeID string, partitionCount int) uint64 {
	return eventlog.FindPartition(storeID, partitionCount)
}

// findGroupIndex returns the index of group in m.groups, or -1.
func (m *Map) findGroupIndex(group uint64) int {
	switch {
	case group == replication.MetadataGroup:
		return m.PartitionCount()
	case group < uint64(m.PartitionCount()):
		return int(group)
	}
	return -1
}

func (m *Map) getGroupID(groupIndex int) uint64 {
	if groupIndex == m.PartitionCount() {
		return replication.MetadataGroup
	}
	return uint64(groupIndex)
}

// Replicas returns the nodes that may lead group: those that hold it, followed by those that it is
// moving to, and by a leader that is neither. The caller must not change the result.
func (m *Map) Replicas(group uint64) []uint64 {
	groupIndex := m.findGroupIndex(group)
	if groupIndex < 0 {
		return nil
	}
	nodeIDs := slices.Clip(m.groups[groupIndex].Replicas)
	for _, nodeID := range m.groups[groupIndex].Target {
		if !slices.Contains(nodeIDs, nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	if leaderID := m.groups[groupIndex].UnassignedLeader; leaderID != 0 {
		nodeIDs = append(nodeIDs, leaderID)
	}
	return nodeIDs
}

// GetEpochStart returns the first term after the latest known reset of group, which must exist, or 0.
func (m *Map) GetEpochStart(group uint64) uint64 { return m.groups[m.findGroupIndex(group)].EpochStart }

// ListGroupIDs returns the partitions, followed by the metadata group.
func (m *Map) ListGroupIDs() []uint64 {
	groupIDs := make([]uint64, len(m.groups))
	for groupIndex := range m.groups {
		groupIDs[groupIndex] = m.getGroupID(groupIndex)
	}
	return groupIDs
}

// IsSettledOn reports whether a node holds group, which must exist, and the group is not moving away from it.
func (m *Map) IsSettledOn(group, nodeID uint64) bool {
	assigned := m.groups[m.findGroupIndex(group)]
	return slices.Contains(assigned.Replicas, nodeID) && slices.Contains(assigned.getDestination(), nodeID)
}

// CountPlaceableNodes counts nodeIDs, but in each failure domain only as many as may hold group between
// moves: those that are assigned there, or an equal share of ReplicaCount if that is more.
func (m *Map) CountPlaceableNodes(group uint64, nodeIDs []uint64) (nodeCount int) {
	for index, nodeID := range nodeIDs {
		precedingCount := m.countNodesInDomainOf(nodeID, nodeIDs[:index])
		if precedingCount < max(1, m.countNodesInDomainOf(nodeID, m.groups[m.findGroupIndex(group)].Replicas)) ||
			precedingCount*countDomains(m.Nodes()) < m.ReplicaCount {
			nodeCount++
		}
	}
	return nodeCount
}

func (m *Map) countNodesInDomainOf(nodeID uint64, otherIDs []uint64) (nodeCount int) {
	node, isFound := m.FindNode(nodeID)
	for _, otherID := range otherIDs {
		if other, _ := m.FindNode(otherID); isFound && node.SharesDomain(other) {
			nodeCount++
		}
	}
	return nodeCount
}

// IsMovingTo reports whether nodeID is in the target of a move of group.
func (m *Map) IsMovingTo(group, nodeID uint64) bool {
	return slices.Contains(m.groups[m.findGroupIndex(group)].Target, nodeID)
}

// ListGroups returns the groups that a node holds.
func (m *Map) ListGroups(nodeID uint64) []replication.Group {
	var groups []replication.Group
	for groupIndex, group := range m.groups {
		if slices.Contains(group.Replicas, nodeID) {
			groups = append(groups, replication.Group{ID: m.getGroupID(groupIndex), Nodes: group.Replicas})
		}
	}
	return groups
}

// CountReplicas returns the number of groups that each node ID holds.
func (m *Map) CountReplicas() map[uint64]int {
	replicaCounts := map[uint64]int{}
	for _, group := range m.groups {
		for _, nodeID := range group.Replicas {
			replicaCounts[nodeID]++
		}
	}
	return replicaCounts
}

// Nodes returns the nodes that are not removed, in ascending order of ID.
func (m *Map) Nodes() []Node {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(node Node) bool { return node.State == NodeRemoved })
}

// CountExpectedReplicas returns ReplicaCount once the cluster has had that many nodes, and until then its number of nodes.
func (m *Map) CountExpectedReplicas() int {
	if len(m.nodes) >= m.ReplicaCount {
		return m.ReplicaCount
	}
	return len(m.Nodes())
}

// ListRemovedNodes returns the IDs of the nodes that have left for good, in ascending order.
func (m *Map) ListRemovedNodes() (nodeIDs []uint64) {
	for _, node := range m.nodes {
		if node.State == NodeRemoved {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

// FindNode returns the node with nodeID, which may be a removed one.
func (m *Map) FindNode(nodeID uint64) (Node, bool) {
	if index, isFound := m.findNodeIndex(nodeID); isFound {
		return m.nodes[index], true
	}
	return Node{}, false
}

func (m *Map) findNodeIndex(nodeID uint64) (int, bool) {
	return slices.BinarySearchFunc(m.nodes, nodeID, func(node Node, id uint64) int { return cmp.Compare(node.ID, id) })
}
