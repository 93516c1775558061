package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
)

const (
	maxConcurrentQueryCount = 64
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
	// PartitionsAtRisk have one, but not all their replicas.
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
	// Problems explains, one sentence each, what needs an operator's attention.
	Problems []string `json:"problems"`
}

// MemberStatus describes one node of the cluster. Either Error or Status is set.
type MemberStatus struct {
	NodeID        uint64              `json:"node_id"`
	PeerAddress   string              `json:"peer_address"`
	FailureDomain string              `json:"failure_domain,omitempty"`
	State         placement.NodeState `json:"state"`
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

// operations holds the functions that one node can run on another.
type operations struct {
	describeNode    procedure[struct{}, Status]
	describeReplica procedure[string, StoreReplica]
	assertDisk      procedure[struct{}, int]
	surveyNode      procedure[struct{}, nodeSurvey]
	resetGroups     procedure[outage.Order, int]
	listMarks       procedure[string, []uint64]
	listDevices     procedure[string, DeviceList]
	evictStore      procedure[string, struct{}]
}

func registerOperations(n *Node) operations {
	n.procedures[backupPageProcedure] = n.replicas.serveBackupPage
	return operations{
		listMarks:       registerProcedure(n, "list_marks", n.replicas.listMarks),
		listDevices:     registerProcedure(n, "list_devices", n.listOwnDevices),
		evictStore:      registerProcedure(n, "evict_store", n.evictStore),
		describeNode:    registerProcedure(n, "describe_node", func(ctx context.Context, _ struct{}) (Status, error) { return n.DescribeNode(ctx) }),
		surveyNode:      registerProcedure(n, "survey_node", n.surveyNode),
		resetGroups:     registerProcedure(n, "reset_groups", n.resetGroups),
		describeReplica: registerProcedure(n, "describe_replica", n.DescribeReplica),
		assertDisk:      registerProcedure(n, "assert_disk_is_current", func(ctx context.Context, _ struct{}) (int, error) { return n.AssertDiskIsCurrent(ctx) }),
	}
}

// AssertDiskIsCurrent states that this node's disk is not a restored copy, so that its
// replicas stop waiting for peers that are gone. It returns the number of those replicas.
func (n *Node) AssertDiskIsCurrent(ctx context.Context) (int, error) {
	return runOnLoop(ctx, n, func(time.Time) int {
		count := n.engine.Host.AssertDiskIsCurrent()
		n.logger.Warn("an operator asserted that the disk is current", "replica_count", count)
		return count
	})
}

// TransferLeadership starts to hand the partition of a store, which this node must lead, to another replica.
func (n *Node) TransferLeadership(ctx context.Context, storeID string, nodeID uint64) error {
	partition := n.placement.Load().FindPartition(storeID)
	refusal, err := runOnLoop(ctx, n, func(time.Time) error { return n.engine.Host.TransferLeadership(partition, nodeID) })
	return cmp.Or(err, refusal)
}

// mapConcurrently returns the result of query for each of inputs.
func mapConcurrently[I, R any](inputs []I, query func(I) R) []R {
	results := make([]R, len(inputs))
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueryCount)
	for index, queried := range inputs {
		queries.Go(func() error {
			results[index] = query(queried)
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	return results
}

// DescribeStore asks the replicas of a store.
func (n *Node) DescribeStore(ctx context.Context, storeID string) StoreStatus {
	ctx, cancel := context.WithTimeoutCause(ctx, storeQueryTimeout, fmt.Errorf("no answer within %v", storeQueryTimeout))
	defer cancel()
	current := n.placement.Load()
	status := StoreStatus{StoreID: storeID, Partition: current.FindPartition(storeID)}
	status.Replicas = slices.Sorted(slices.Values(current.Replicas(status.Partition)))
	status.Copies = mapConcurrently(status.Replicas, func(nodeID uint64) StoreReplica {
		replica, err := n.operations.describeReplica(ctx, nodeID, storeID)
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
func (n *Node) DescribeCluster(ctx context.Context) ClusterStatus {
	status := n.describeClusterWithout(ctx, 0)
	n.qualifyUnavailability(ctx, &status)
	return status
}

func (n *Node) describeClusterWithout(ctx context.Context, omittedID uint64) ClusterStatus {
	current := n.placement.Load()
	status := ClusterStatus{
		ClusterID: current.ClusterID, PartitionCount: current.PartitionCount(),
		UnavailablePartitions: []uint64{}, PartitionsAtRisk: []uint64{}, BusiestStores: []leader.StoreActivity{}, Problems: []string{},
	}
	members := slices.DeleteFunc(current.Nodes(), func(member placement.Node) bool { return member.ID == omittedID })
	for _, member := range members {
		status.Nodes = append(status.Nodes, MemberStatus{NodeID: member.ID, PeerAddress: member.PeerAddress, FailureDomain: member.FailureDomain, State: member.State})
	}
	isLed, isTroubled := n.queryMembers(ctx, current, status.Nodes), map[uint64]bool{}
	assignedCounts := countAssignedReplicas(current)
	for index, member := range status.Nodes {
		status.Nodes[index].AssignedReplicaCount = assignedCounts[member.NodeID]
		status.Problems = append(status.Problems, member.listProblems()...)
		if member.Status == nil {
			continue
		}
		for _, replica := range member.TroubledReplicas {
			isTroubled[replica.Group] = true
		}
		status.BusiestStores = append(status.BusiestStores, member.BusiestStores...)
	}
	for partition := range uint64(status.PartitionCount) {
		if !isLed[partition] {
			status.UnavailablePartitions = append(status.UnavailablePartitions, partition)
		} else if isTroubled[partition] {
			status.PartitionsAtRisk = append(status.PartitionsAtRisk, partition)
		}
	}
	status.explainOutages(current)
	slices.SortFunc(status.BusiestStores, leader.CompareActivity)
	status.BusiestStores = status.BusiestStores[:min(len(status.BusiestStores), maxBusyStoreCount)]
	return status
}

// queryMembers sets the Status or the Error of each member, and reports which partitions had a
// leader. Nodes answer at different times, and a partition has no leader during a handover,
// so the replicas of such a partition are asked again for as long as a handover may take.
func (n *Node) queryMembers(ctx context.Context, current *placement.Map, members []MemberStatus) (isLed map[uint64]bool) {
	isLed = map[uint64]bool{}
	var queried []*MemberStatus
	for index := range members {
		queried = append(queried, &members[index])
	}
	endTime := time.Now().Add(cmp.Or(n.config.Replication.PeerTimeout, replication.DefaultPeerTimeout))
	for delay := time.Duration(0); len(queried) > 0; delay = max(2*delay, firstRequeryDelay) {
		time.Sleep(min(delay, time.Until(endTime)))
		// A node that does not answer can make the first round outlast endTime.
		isLastRound := delay > 0 && !time.Now().Before(endTime)
		for _, ledPartitions := range mapConcurrently(queried, func(member *MemberStatus) []uint64 { return n.queryMember(ctx, member) }) {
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
func (n *Node) queryMember(ctx context.Context, member *MemberStatus) []uint64 {
	own, err := n.operations.describeNode(ctx, member.NodeID, struct{}{})
	if member.Status = &own; err != nil {
		member.Status, member.Error = nil, err.Error()
	}
	return own.LedPartitions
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

func (m *MemberStatus) listProblems() (problems []string) {
	report := func(format string, arguments ...any) {
		problems = append(problems, fmt.Sprintf("Node %d ", m.NodeID)+fmt.Sprintf(format, arguments...))
	}
	if m.Status == nil {
		report("does not answer (%s).", m.Error)
		return problems
	}
	if m.Disk.IsFull {
		report("has only %d MiB of free disk space. It hands over its leaderships and stops when the disk is full.", m.Disk.FreeBytes>>20)
	}
	if m.Disk.Damage != "" {
		report("has a damaged file, and replaces its database once the other nodes hold all its data (%.300q).", m.Disk.Damage)
	}
	if m.Health.Reason != "" {
		report("%s.", m.Health.Reason)
	}
	for _, detour := range m.Health.Detours {
		report("cannot reach node %d directly, and sends through node %d.", detour.To, detour.Via)
	}
	counts, awaited := map[replication.ReplicaState]int{}, map[uint64]bool{}
	damage := ""
	for _, replica := range m.TroubledReplicas {
		counts[replica.State]++
		for _, nodeID := range replica.AwaitedNodes {
			awaited[nodeID] = true
		}
		damage = cmp.Or(damage, replica.Damage)
	}
	if count := counts[replication.StateComparing]; count > 0 {
		report("has restarted, and %d of its replicas wait for the nodes %v, because they cannot tell their disk from an older copy of it. Start those nodes.",
			count, slices.Sorted(maps.Keys(awaited)))
	}
	if count := counts[replication.StateDamaged]; count > 0 {
		report("has %d damaged replicas, which it rebuilds from its peers (%.300q).", count, damage)
	}
	if count := counts[replication.StateMissing]; count > 0 {
		report("has no data yet for %d of its replicas.", count)
	}
	if count := counts[replication.StateCatchingUp]; count > 0 {
		report("has %d replicas that are catching up and may not vote yet.", count)
	}
	return problems
}
