package inspection

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// storeQueryTimeout is short, because a store is inspected while its nodes fail.
	storeQueryTimeout = time.Second
	// firstRequeryDelay is about the duration of a handover.
	firstRequeryDelay = 20 * time.Millisecond
)

// ClusterStatus combines what all reachable nodes know.
type ClusterStatus struct {
	ClusterID      string         `json:"cluster_id"`
	PartitionCount int            `json:"partition_count"`
	Nodes          []MemberStatus `json:"nodes"`
	// UnavailablePartitions have had no reachable leader for longer than a handover takes.
	// PartitionsAtRisk have one, but a replica is missing, lags or has no space for events.
	UnavailablePartitions []uint64               `json:"unavailable_partitions"`
	PartitionsAtRisk      []uint64               `json:"partitions_at_risk"`
	BusiestStores         []leader.StoreActivity `json:"busiest_stores"`
	// UnknownPartitions may be led by a node that runs, but whose answer was late.
	UnknownPartitions []uint64 `json:"unknown_partitions,omitempty"`
	// Losses lists the partitions that have stopped because a majority of their replicas have lost their data.
	Losses []outage.Loss `json:"losses,omitempty"`
	// ResumableGroupCount counts the groups that lineal admin assert-disk-current would resume, and
	// ExcludingGroupCount those that are about to exclude a silent node from their quorum.
	ResumableGroupCount int `json:"resumable_group_count,omitempty"`
	ExcludingGroupCount int `json:"excluding_group_count,omitempty"`
	// Refusal describes the groups that wait for silent nodes, and that the command cannot resume.
	Refusal *outage.Refusal `json:"refusal,omitempty"`
	leader.HistoryStatus
	// Problems explains, one sentence each, what needs an operator's attention.
	Problems []string `json:"problems"`
}

// MemberStatus describes one node of the cluster. Either Error or Status is set.
type MemberStatus struct {
	NodeID        uint64              `json:"node_id"`
	PeerAddress   string              `json:"peer_address"`
	FailureDomain string              `json:"failure_domain,omitempty"`
	State         placement.NodeState `json:"state"`
	// SetID names the node's replica set, or is 0.
	SetID uint64 `json:"set_id,omitempty"`
	// AssignedReplicaCount includes arriving and leaving replicas. A node is drained at 0.
	AssignedReplicaCount int    `json:"assigned_replica_count"`
	Error                string `json:"error,omitempty"`
	*Status
}

// StoreStatus describes a store and its replicas.
type StoreStatus struct {
	StoreID   string `json:"store_id"`
	Partition uint64 `json:"partition"`
	// Leader is a node ID, or 0 if no leader answered.
	Leader   uint64   `json:"leader"`
	Replicas []uint64 `json:"replicas"`
	// HeadSeq is the highest head among the replicas that answered.
	HeadSeq uint64         `json:"head_seq"`
	Copies  []StoreReplica `json:"copies"`
}

// ClusterInspector combines what the nodes report about themselves.
type ClusterInspector struct {
	env             *nodeenv.Environment
	loop            nodeenv.Loop
	marks           *eventmarks.Service
	peerTimeout     time.Duration
	describeNode    rpc.Procedure[struct{}, Status]
	describeReplica rpc.Procedure[string, StoreReplica]
	listNodeDevices rpc.Procedure[string, DeviceList]
}

// NewClusterInspector takes the replication.Tuning.PeerTimeout of the node.
func NewClusterInspector(loop nodeenv.Loop, calls *rpc.Calls, own *StatusReporter, marks *eventmarks.Service, peerTimeout time.Duration) *ClusterInspector {
	return &ClusterInspector{
		env: loop.Environment(), loop: loop, peerTimeout: peerTimeout, marks: marks,
		describeNode:    rpc.Register(calls, "describe_node", func(ctx context.Context, _ struct{}) (Status, error) { return own.DescribeNode(ctx) }),
		describeReplica: rpc.Register(calls, "describe_replica", own.DescribeReplica),
		listNodeDevices: rpc.Register(calls, "list_devices", own.listOwnDevices),
	}
}

// DescribeStore asks the replicas of a store.
func (c *ClusterInspector) DescribeStore(ctx context.Context, storeID string) StoreStatus {
	ctx, cancel := context.WithTimeoutCause(ctx, storeQueryTimeout, fmt.Errorf("no answer within %v", storeQueryTimeout))
	defer cancel()
	current := c.env.Placement.Load()
	status := StoreStatus{StoreID: storeID, Partition: current.FindPartition(storeID)}
	status.Replicas = slices.Sorted(slices.Values(current.Replicas(status.Partition)))
	status.Copies = nodeenv.MapConcurrently(status.Replicas, func(nodeID uint64) StoreReplica {
		replica, err := c.describeReplica(ctx, nodeID, storeID)
		if err != nil {
			return StoreReplica{NodeID: nodeID, Error: err.Error()}
		}
		return replica
	})
	var leaderTerm uint64
	for _, replica := range status.Copies {
		status.HeadSeq = max(status.HeadSeq, replica.HeadSeq)
		if replica.IsLeader && replica.Term > leaderTerm {
			status.Leader, leaderTerm = replica.NodeID, replica.Term
		}
	}
	return status
}

// DescribeCluster asks every node. Those that do not answer are reported as such.
func (c *ClusterInspector) DescribeCluster(ctx context.Context) ClusterStatus {
	status := c.describeClusterWithout(ctx, 0)
	c.qualifyUnavailability(ctx, &status)
	return status
}

func (c *ClusterInspector) describeClusterWithout(ctx context.Context, omittedID uint64) ClusterStatus {
	current := c.env.Placement.Load()
	status := ClusterStatus{
		ClusterID: current.ClusterID, PartitionCount: current.PartitionCount(),
		UnavailablePartitions: []uint64{}, PartitionsAtRisk: []uint64{}, BusiestStores: []leader.StoreActivity{}, Problems: []string{},
	}
	members := slices.DeleteFunc(current.Nodes(), func(member placement.Node) bool { return member.ID == omittedID })
	for _, member := range members {
		status.Nodes = append(status.Nodes, MemberStatus{NodeID: member.ID, PeerAddress: member.PeerAddress, FailureDomain: member.FailureDomain, State: member.State})
	}
	isLed, isTroubled, isExhausted := c.queryMembers(ctx, current, status.Nodes), map[uint64]bool{}, map[uint64]bool{}
	assignedCounts := countAssignedReplicas(current)
	for index, member := range status.Nodes {
		status.Nodes[index].AssignedReplicaCount, status.Nodes[index].SetID = assignedCounts[member.NodeID], current.FindSetID(member.NodeID)
		status.Problems = append(status.Problems, member.listProblems(status.Nodes)...)
		if member.Status == nil {
			continue
		}
		for _, replica := range member.TroubledReplicas {
			isTroubled[replica.Group] = true
		}
		isExhausted[member.NodeID] = member.Disk.IsExhausted
		status.BusiestStores = append(status.BusiestStores, member.BusiestStores...)
	}
	status.Problems = append(append(status.Problems, describeRebuilds(status.Nodes)...), describeQuotaRefusals(status.Nodes)...)
	status.Problems = append(status.Problems, describeArchiveProblems(status.Nodes)...)
	for partition := range uint64(status.PartitionCount) {
		if !isLed[partition] {
			status.UnavailablePartitions = append(status.UnavailablePartitions, partition)
		} else if isTroubled[partition] || slices.ContainsFunc(current.Replicas(partition), func(nodeID uint64) bool { return isExhausted[nodeID] }) {
			status.PartitionsAtRisk = append(status.PartitionsAtRisk, partition)
		}
	}
	if nodeCount := len(current.Nodes()); nodeCount < current.CountExpectedReplicas() {
		status.Problems = append(status.Problems, fmt.Sprintf("The cluster has %d nodes for %d replicas. Add nodes to replace the removed ones.", nodeCount, current.ReplicaCount))
	}
	status.explainOutages(current)
	status.explainHistories()
	if current.IsRestoring() {
		status.Problems = append(status.Problems, "The cluster "+nodeenv.RestoreExplanation+".")
	}
	slices.SortFunc(status.BusiestStores, leader.CompareActivity)
	status.BusiestStores = status.BusiestStores[:min(len(status.BusiestStores), maxBusyStoreCount)]
	return status
}

// queryMembers sets the Status or the Error of each member, and reports which partitions had a
// leader. Nodes answer at different times, and a partition has no leader during a handover,
// so the replicas of such a partition are asked again for as long as a handover may take.
func (c *ClusterInspector) queryMembers(ctx context.Context, current *placement.Map, members []MemberStatus) (isLed map[uint64]bool) {
	isLed = map[uint64]bool{}
	var queried []*MemberStatus
	for index := range members {
		queried = append(queried, &members[index])
	}
	endTime := time.Now().Add(cmp.Or(c.peerTimeout, replication.DefaultPeerTimeout))
	for delay := time.Duration(0); len(queried) > 0; delay = max(2*delay, firstRequeryDelay) {
		time.Sleep(min(delay, time.Until(endTime)))
		// A node that does not answer can make the first round outlast endTime.
		isLastRound := delay > 0 && !time.Now().Before(endTime)
		for _, ledPartitions := range nodeenv.MapConcurrently(queried, func(member *MemberStatus) []uint64 { return c.queryMember(ctx, member) }) {
			for _, partition := range ledPartitions {
				isLed[partition] = true
			}
		}
		mayLead := map[uint64]bool{}
		for partition := range uint64(current.PartitionCount()) {
			for _, nodeID := range current.Replicas(partition) {
				mayLead[nodeID] = mayLead[nodeID] || !isLed[partition]
			}
		}
		queried = slices.DeleteFunc(queried, func(member *MemberStatus) bool { return isLastRound || member.Status == nil || !mayLead[member.NodeID] })
	}
	return isLed
}

// queryMember returns the partitions that member leads.
func (c *ClusterInspector) queryMember(ctx context.Context, member *MemberStatus) []uint64 {
	own, err := c.describeNode(ctx, member.NodeID, struct{}{})
	if member.Status = &own; err != nil {
		member.Status, member.Error = nil, err.Error()
	}
	return own.LedPartitions
}

// qualifyUnavailability keeps a fault of this node, or a late answer, from being reported as an outage of the cluster.
func (c *ClusterInspector) qualifyUnavailability(ctx context.Context, status *ClusterStatus) {
	if len(status.UnavailablePartitions) == 0 {
		return
	}
	livePeers, _ := nodeenv.RunOnLoop(ctx, c.loop, func(_ time.Time, core *engine.Engine) []uint64 { return core.Host.Status().LivePeers }) // After an error, nobody reads status.
	c.markUnknownPartitions(status, livePeers)
}

func (c *ClusterInspector) markUnknownPartitions(status *ClusterStatus, livePeers []uint64) {
	verdict, current, isLate := c.env.Health.GetVerdict(), c.env.Placement.Load(), map[uint64]bool{}
	for _, member := range status.Nodes {
		isLate[member.NodeID] = member.Status == nil && (verdict.AvoidsLeadership || slices.Contains(livePeers, member.NodeID))
	}
	status.UnavailablePartitions = slices.DeleteFunc(status.UnavailablePartitions, func(partition uint64) bool {
		isUnknown := slices.ContainsFunc(current.Replicas(partition), func(nodeID uint64) bool { return isLate[nodeID] })
		if isUnknown {
			status.UnknownPartitions = append(status.UnknownPartitions, partition)
		}
		return isUnknown
	})
	if count := len(status.UnknownPartitions); count > 0 {
		status.Problems = slices.Insert(status.Problems, 0,
			fmt.Sprintf("The state of %d partitions is unknown, because node %d got no answer in time from their replicas. Ask another node.", count, c.env.NodeID))
	} else if verdict.State == health.CutOff {
		status.Problems = append(status.Problems,
			fmt.Sprintf("This is the view of node %d, which is cut off. If other nodes run, they may serve these partitions.", c.env.NodeID))
	}
}

// CheckRebuild returns nil if the other nodes hold every event that damagedID holds.
func (c *ClusterInspector) CheckRebuild(ctx context.Context, damagedID uint64, salvage *outage.Salvage) error {
	return c.checkRebuild(c.describeClusterWithout(ctx, damagedID), damagedID, salvage)
}

func (c *ClusterInspector) checkRebuild(others ClusterStatus, damagedID uint64, salvage *outage.Salvage) error {
	return others.buildSurvey(c.env.Placement.Load()).CheckRebuild(damagedID, salvage, others.UnavailablePartitions)
}

// CanRebuild reports whether this running node should replace its database now. Until
// then it serves what is intact. Of several damaged nodes, the lowest ID goes first.
func (c *ClusterInspector) CanRebuild(salvage *outage.Salvage) bool {
	others := c.describeClusterWithout(c.env.Context, c.env.NodeID)
	return c.checkRebuild(others, c.env.NodeID, salvage) == nil && !slices.ContainsFunc(others.Nodes, func(other MemberStatus) bool {
		return other.NodeID < c.env.NodeID && other.Status != nil && other.Disk.Damage != ""
	})
}

func countAssignedReplicas(current *placement.Map) map[uint64]int {
	counts := map[uint64]int{}
	for _, nodeID := range current.Replicas(replication.MetadataGroup) {
		counts[nodeID]++
	}
	for partition := range uint64(current.PartitionCount()) {
		for _, nodeID := range current.Replicas(partition) {
			counts[nodeID]++
		}
	}
	return counts
}

// GetStartIDs returns the start IDs of the nodes that have answered.
func (s *ClusterStatus) GetStartIDs() map[uint64]string {
	startIDs := map[uint64]string{}
	for _, member := range s.Nodes {
		if member.Status != nil {
			startIDs[member.NodeID] = member.StartID
		}
	}
	return startIDs
}
