package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
)

const maxBusyStoreCount = 10

// Status is what a node knows about itself.
type Status struct {
	NodeID          uint64       `json:"node_id"`
	ClusterID       string       `json:"cluster_id"`
	URL             string       `json:"url"`
	Version         string       `json:"version"`
	UptimeSeconds   float64      `json:"uptime_s"`
	IsReady         bool         `json:"is_ready"`
	IsStopping      bool         `json:"is_stopping"`
	ConnectionCount int          `json:"connection_count"`
	Health          HealthStatus `json:"health"`
	// LedPartitions lists the partitions that this node leads, in contact with a majority.
	LedPartitions []uint64             `json:"led_partitions"`
	Replicas      ReplicaCounts        `json:"replicas"`
	Disk          DiskStatus           `json:"disk"`
	Counters      replication.Counters `json:"counters"`
	// TroubledReplicas lists the replicas that are counted as leaderless, recovering or degraded.
	TroubledReplicas []replication.GroupStatus `json:"troubled_replicas"`
	BusiestStores    []leader.StoreActivity    `json:"busiest_stores"`
}

// ReplicaCounts summarizes the replicas of a node.
type ReplicaCounts struct {
	Total      int `json:"total"`
	Leaderless int `json:"leaderless"`
	// Recovering replicas may not vote yet.
	Recovering int `json:"recovering"`
	// Degraded replicas lead a group that has a missing, unreachable or lagging member.
	Degraded int `json:"degraded"`
	// MaxLag is the largest number of entries that a replica has received but not applied.
	MaxLag uint64 `json:"max_lag"`
}

// DiskStatus describes the data directory.
type DiskStatus struct {
	UsedBytes uint64 `json:"used_bytes"`
	FreeBytes uint64 `json:"free_bytes"`
	IsFull    bool   `json:"is_full"`
	IsSlow    bool   `json:"is_slow"`
	// Damage names a damaged file, if a read has found one.
	Damage string `json:"damage,omitempty"`
}

// StoreReplica describes one node's copy of a store.
type StoreReplica struct {
	NodeID uint64 `json:"node_id"`
	// Error is set, and nothing below, if the node did not answer or has no copy.
	Error    string `json:"error,omitempty"`
	IsLeader bool   `json:"is_leader"`
	Term     uint64 `json:"term"`
	HeadSeq  uint64 `json:"head_seq"`
	Cursor   string `json:"cursor,omitempty"`
	// SizeBytes is the size of the events before compression.
	SizeBytes uint64 `json:"size_bytes"`
	// DiskBytes estimates the store's share of the tables, without the events that are only in the write-ahead log.
	DiskBytes uint64 `json:"disk_bytes,omitempty"`
	IsDeleted bool   `json:"is_deleted"`
	// Queue is set on the leader.
	Queue *sequencer.Stats `json:"queue,omitempty"`
}

// DescribeNode returns the status of this node without asking any other.
func (n *Node) DescribeNode(ctx context.Context) (Status, error) {
	status, err := runOnLoop(ctx, n, n.describeEngine)
	if err != nil {
		return Status{}, err
	}
	status.NodeID, status.ClusterID, status.URL = n.config.NodeID, n.placement.Load().ClusterID, n.config.URL
	status.Version, status.UptimeSeconds = GetVersion(), time.Since(n.startTime).Seconds()
	status.IsStopping, status.ConnectionCount = n.isStopping.Load(), n.clients.gateway.ConnectionCount()
	status.IsReady = n.judgeReadiness(status.Replicas) == nil
	verdict := n.health.verdict.Load()
	status.Health = HealthStatus{State: verdict.State, Reason: verdict.Describe(), Detours: verdict.Detours}
	status.Disk = n.measureDisk()
	status.Disk.IsSlow = verdict.AvoidsLeadership && verdict.Finding.Resource == health.Disk
	return status, nil
}

func (n *Node) describeEngine(now time.Time) Status {
	host := n.engine.DescribeReplicas()
	status := Status{Counters: host.Counters, BusiestStores: n.engine.Leader.ListBusiestStores(now, maxBusyStoreCount)}
	status.Replicas, status.TroubledReplicas = n.classifyReplicas(host.Groups)
	status.LedPartitions = slices.DeleteFunc(n.engine.Leader.ListPartitions(), func(partition uint64) bool { return !n.isServing(partition) })
	return status
}

// isServing reports whether this node can commit for group. It must run on the loop.
func (n *Node) isServing(group uint64) bool {
	return n.engine.Host.Leadership(group).IsReady && n.engine.Host.HasMajorityContact(group)
}

// countReplicas must run on the loop.
func (n *Node) countReplicas() ReplicaCounts {
	counts, _ := n.classifyReplicas(n.engine.DescribeReplicas().Groups)
	return counts
}

func (n *Node) classifyReplicas(groups []replication.GroupStatus) (counts ReplicaCounts, troubled []replication.GroupStatus) {
	counts.Total = len(groups)
	expectedVoterCount := min(n.engine.Placement().ReplicaCount, len(n.engine.Placement().Nodes()))
	for _, group := range groups {
		before := counts
		isLeader := group.State == replication.StateLeader
		if group.Leader == 0 || (isLeader && !n.isServing(group.Group)) {
			counts.Leaderless++
		}
		if !isLeader && group.State != replication.StateFollower && group.State != replication.StateElecting {
			counts.Recovering++
		}
		if isLeader && (len(group.LaggingNodes) > 0 || len(group.Voters) < expectedVoterCount) {
			counts.Degraded++
		}
		if counts != before {
			troubled = append(troubled, group)
		}
		counts.MaxLag = max(counts.MaxLag, group.LastIndex-min(group.AppliedIndex, group.LastIndex))
	}
	return counts, troubled
}

// measureDisk reports 0 for a size that cannot be read.
func (n *Node) measureDisk() DiskStatus {
	usedSize, _ := n.pebble.DiskUsage()
	usage, _ := n.config.FileSystem.GetDiskUsage(n.config.DataDirectory)
	status := DiskStatus{UsedBytes: usedSize, FreeBytes: usage.AvailBytes, IsFull: n.isDiskFull.Load()}
	if damage := n.pebble.Damage(); damage != nil {
		status.Damage = damage.Error()
	}
	return status
}

// DescribeReplica returns the state of this node's copy of a store.
func (n *Node) DescribeReplica(ctx context.Context, storeID string) (StoreReplica, error) {
	partition := n.placement.Load().FindPartition(storeID)
	replica, err := runOnLoop(ctx, n, func(time.Time) *StoreReplica {
		host := n.engine.Host
		if !host.HasReplica(partition) {
			return nil
		}
		described := &StoreReplica{NodeID: n.config.NodeID, Term: host.Leadership(partition).Term, IsLeader: n.isServing(partition)}
		if described.IsLeader {
			described.Queue = new(n.engine.Leader.GetQueue(partition, storeID))
		}
		return described
	})
	if err != nil {
		return StoreReplica{}, err
	}
	if replica == nil {
		return StoreReplica{}, fmt.Errorf("store %q on node %d: %w", storeID, n.config.NodeID, backend.ErrNoReplica)
	}
	head, err := n.db.ReadHead(partition, storeID)
	if err != nil {
		return StoreReplica{}, n.replicas.convertReadError(partition, err)
	}
	replica.HeadSeq, replica.Cursor, replica.SizeBytes, replica.IsDeleted = head.Seq, head.String(), head.LogSize, head.IsDeleted
	if head.Seq > 0 {
		replica.DiskBytes, _ = n.db.EstimateStoreSize(partition, storeID, n.pebble.EstimateRangeSize) // 0 stands for unknown.
	}
	return *replica, nil
}

// GetVersion returns the version of the running program.
func GetVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
