// Package inspection describes a node, its cluster and their stores for operators, and judges the node's readiness.
package inspection

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/release"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const maxBusyStoreCount = 10

// Status is what a node knows about itself.
type Status struct {
	NodeID          uint64       `json:"node_id"`
	ClusterID       string       `json:"cluster_id"`
	URL             string       `json:"url"`
	Version         string       `json:"version"`
	Commit          string       `json:"commit,omitempty"`
	UptimeSeconds   float64      `json:"uptime_s"`
	IsReady         bool         `json:"is_ready"`
	IsStopping      bool         `json:"is_stopping"`
	ConnectionCount int          `json:"connection_count"`
	Health          HealthStatus `json:"health"`
	// HasOutdatedMap: the peer file shows that the disk is an old copy, and no node has supplied the newer map.
	HasOutdatedMap bool `json:"has_outdated_map,omitempty"`
	IsRestoring    bool `json:"is_restoring,omitempty"`
	// StartID is random, and differs after each start of the node.
	StartID string `json:"start_id"`
	// LedPartitions lists the partitions that this node leads, in contact with a majority that commits.
	LedPartitions []uint64             `json:"led_partitions"`
	Replicas      ReplicaCounts        `json:"replicas"`
	Disk          DiskStatus           `json:"disk"`
	Counters      replication.Counters `json:"counters"`
	// TroubledReplicas lists the replicas that are counted as leaderless, recovering or degraded.
	TroubledReplicas []replication.GroupStatus `json:"troubled_replicas"`
	BusiestStores    []leader.StoreActivity    `json:"busiest_stores"`
	// MapVersion is the version of the placement map, with the quotas and schemas, that this node applies even after a restart.
	MapVersion uint64 `json:"map_version"`
	// QuotaRefusals describes the quotas for which this node has recently refused pushes.
	QuotaRefusals []string `json:"quota_refusals,omitempty"`
	// Archive is nil on a node without one.
	Archive *archive.Status `json:"archive,omitempty"`
	// Eviction is nil on a node that keeps all history.
	Eviction *archiving.EvictionStatus `json:"eviction,omitempty"`
	leader.HistoryStatus
}

// ReplicaCounts summarizes the replicas of a node.
type ReplicaCounts struct {
	Total      int `json:"total"`
	Leaderless int `json:"leaderless"`
	// Recovering replicas may not vote yet, or are far behind their leader.
	Recovering int `json:"recovering"`
	// returning counts the recovering replicas that are catching up with a leader, other than those of a move.
	returning int
	// RebuildCount counts the replicas that this node rebuilds as their leader, which lack UnsentSize bytes of events.
	RebuildCount, UnsentSize uint64 `json:"-"`
	// lacksContact: the node has neither a replica nor contact with the controller, so nothing shows that its peers can reach it.
	lacksContact bool
	// Degraded replicas lead a group that has a missing, unreachable or lagging member, or unreadable stores.
	Degraded int `json:"degraded"`
	// Conflicting replicas have stopped, because their history differs from that of their peers.
	Conflicting int `json:"conflicting,omitempty"`
	// MaxLag is the largest number of entries that a replica has received but not applied.
	MaxLag uint64 `json:"max_lag"`
}

// DiskStatus describes the data directory.
type DiskStatus struct {
	UsedBytes uint64 `json:"used_bytes"`
	FreeBytes uint64 `json:"free_bytes"`
	// Below ReserveBytes the disk IsFull, and pushes to its partitions are refused. If it IsExhausted, its replicas lag instead.
	ReserveBytes uint64 `json:"reserve_bytes"`
	IsFull       bool   `json:"is_full"`
	IsExhausted  bool   `json:"is_exhausted,omitempty"`
	IsSlow       bool   `json:"is_slow"`
	// Damage names a damaged file, if a read has found one.
	Damage string `json:"damage,omitempty"`
	// DamagedCopy is the path of the database that a repair has replaced, if the disk IsFull.
	DamagedCopy string `json:"damaged_copy,omitempty"`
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
	// QuotaBytes adds the tombstones to SizeBytes. MaxBytes is the store's own quota, or 0.
	QuotaBytes uint64 `json:"quota_bytes"`
	MaxBytes   uint64 `json:"max_bytes,omitempty"`
	// DiskBytes estimates the store's share of the tables, without the events that are only in the write-ahead log.
	DiskBytes uint64 `json:"disk_bytes,omitempty"`
	IsDeleted bool   `json:"is_deleted"`
	// Queue is set on the leader.
	Queue *sequencer.Stats `json:"queue,omitempty"`
}

// StatusReporter describes this node, without asking any other.
type StatusReporter struct {
	env       *nodeenv.Environment
	loop      nodeenv.Loop
	archive   *archiving.Uploader
	eviction  *archiving.Eviction
	disk      *datadir.Disk
	replicas  *reads.LocalReader
	gateway   *gateway.Gateway
	startTime time.Time
	readiness readinessCache
	wasReady  atomic.Bool
}

func NewStatusReporter(
	loop nodeenv.Loop, disk *datadir.Disk, replicas *reads.LocalReader, gateway *gateway.Gateway, archive *archiving.Uploader, eviction *archiving.Eviction,
) *StatusReporter {
	return &StatusReporter{
		env: loop.Environment(), loop: loop, archive: archive, eviction: eviction, disk: disk, replicas: replicas, gateway: gateway, startTime: time.Now(),
	}
}

// DescribeNode returns the status of this node.
func (s *StatusReporter) DescribeNode(ctx context.Context) (Status, error) {
	status, err := nodeenv.RunOnLoop(ctx, s.loop, s.describeEngine)
	if err != nil {
		return Status{}, err
	}
	status.NodeID, status.ClusterID, status.URL = s.env.NodeID, s.env.Placement.Load().ClusterID, s.env.URL
	status.Version, status.Commit, status.UptimeSeconds = release.Version, release.GetCommit(), time.Since(s.startTime).Seconds()
	status.IsStopping, status.ConnectionCount = s.env.IsStopping.Load(), s.gateway.ConnectionCount()
	status.StartID, status.IsRestoring = s.env.StartID, s.env.Placement.Load().IsRestoring()
	status.IsReady = s.judgeReadiness(status.Replicas) == nil
	verdict := s.env.Health.GetVerdict()
	status.Health = HealthStatus{State: verdict.State, Reason: verdict.Describe(), Detours: verdict.Detours}
	status.Disk, status.Archive, status.Eviction = s.MeasureDisk(), s.archive.GetStatus(), s.eviction.GetStatus()
	status.Disk.IsSlow = verdict.AvoidsLeadership && verdict.Finding.Resource.IsDisk()
	return status, nil
}

func (s *StatusReporter) describeEngine(now time.Time, core *engine.Engine) Status {
	host := core.DescribeReplicas()
	status := Status{Counters: host.Counters, BusiestStores: core.Leader.ListBusiestStores(now, maxBusyStoreCount)}
	status.HistoryStatus = core.Leader.DescribeHistories()
	status.QuotaRefusals, status.MapVersion = core.ListQuotaRefusals(), s.env.StoredMapVersion.Load()
	status.Replicas, status.TroubledReplicas = s.classifyReplicas(core, host.Groups)
	status.HasOutdatedMap = core.Manager.HasOutdatedMap()
	isStalled := map[uint64]bool{}
	for _, replica := range status.TroubledReplicas {
		isStalled[replica.Group] = replica.IsStalled
	}
	status.LedPartitions = slices.DeleteFunc(core.Leader.ListPartitions(), func(partition uint64) bool { return isStalled[partition] || !isServing(core, partition) })
	return status
}

func (s *StatusReporter) CountReplicas(core *engine.Engine) ReplicaCounts {
	counts, _ := s.classifyReplicas(core, core.DescribeReplicas().Groups)
	return counts
}

// isCatchingUpWithLeader outlasts a failover, during which the node would otherwise become ready for good.
func isCatchingUpWithLeader(group replication.GroupStatus) bool {
	return group.State == replication.StateCatchingUp && (group.Leader != 0 || group.LeaderSilence < startupPeriod)
}

func (s *StatusReporter) classifyReplicas(core *engine.Engine, groups []replication.GroupStatus) (counts ReplicaCounts, troubled []replication.GroupStatus) {
	counts.Total, counts.lacksContact = len(groups), len(groups) == 0 && !core.Manager.HasControllerContact()
	expectedVoterCount := core.Placement().CountExpectedReplicas()
	for _, group := range groups {
		before := counts
		isLeader := group.State == replication.StateLeader
		if group.Leader == 0 || (isLeader && !isServing(core, group.Group)) {
			counts.Leaderless++
		}
		if !isLeader && group.State != replication.StateFollower && group.State != replication.StateElecting {
			counts.Recovering++
		}
		if isCatchingUpWithLeader(group) && core.Placement().IsSettledOn(group.Group, s.env.NodeID) {
			counts.returning++
		}
		if isLeader && (len(group.LaggingNodes)+len(group.Rebuilds) > 0 || group.IsStalled || len(group.Voters) < expectedVoterCount || group.Damage != "") {
			counts.Degraded++
		}
		if group.IsDiverged {
			counts.Conflicting++
		}
		if counts != before {
			troubled = append(troubled, group)
		}
		for _, rebuild := range group.Rebuilds {
			counts.RebuildCount++
			counts.UnsentSize += rebuild.TotalBytes - min(rebuild.SentBytes, rebuild.TotalBytes)
		}
		counts.MaxLag = max(counts.MaxLag, group.LastIndex-min(group.AppliedIndex, group.LastIndex))
	}
	return counts, troubled
}

// MeasureDisk reports 0 for a size that cannot be read.
func (s *StatusReporter) MeasureDisk() DiskStatus {
	usedSize, _ := s.disk.Pebble.DiskUsage()
	usage, _ := s.disk.Directory.GetDiskUsage()
	space := replication.DiskSpace(s.env.DiskSpace.Load())
	status := DiskStatus{
		UsedBytes: usedSize, FreeBytes: usage.AvailBytes, ReserveBytes: pebblekv.ComputeReserve(usage.TotalBytes),
		IsFull: space != replication.DiskSpaceAvailable, IsExhausted: space == replication.DiskSpaceExhausted,
	}
	if damage := s.disk.Pebble.Damage(); damage != nil {
		status.Damage = damage.Error()
	}
	if status.IsFull {
		status.DamagedCopy = s.disk.Directory.FindDamagedCopy()
	}
	return status
}

// DescribeReplica returns the state of this node's copy of a store.
func (s *StatusReporter) DescribeReplica(ctx context.Context, storeID string) (StoreReplica, error) {
	partition := s.env.Placement.Load().FindPartition(storeID)
	replica, err := nodeenv.RunOnLoop(ctx, s.loop, func(_ time.Time, core *engine.Engine) *StoreReplica {
		host := core.Host
		if !host.HasReplica(partition) {
			return nil
		}
		described := &StoreReplica{NodeID: s.env.NodeID, Term: host.Leadership(partition).Term, IsLeader: isServing(core, partition)}
		if described.IsLeader {
			described.Queue = new(core.Leader.GetQueue(partition, storeID))
		}
		return described
	})
	if err != nil {
		return StoreReplica{}, err
	}
	if replica == nil {
		return StoreReplica{}, fmt.Errorf("store %q on node %d: %w", storeID, s.env.NodeID, backend.ErrNoReplica)
	}
	head, err := s.disk.DB.ReadHead(partition, storeID)
	if err != nil {
		return StoreReplica{}, s.replicas.ConvertReadError(partition, err)
	}
	replica.HeadSeq, replica.Cursor, replica.SizeBytes, replica.IsDeleted = head.Seq, head.String(), head.LogSize, head.IsDeleted
	quota, _ := s.env.Placement.Load().Quotas().FindStoreQuota(storeID)
	replica.QuotaBytes, replica.MaxBytes = head.QuotaSize(), quota.MaxBytes
	if head.Seq > 0 {
		replica.DiskBytes, _ = s.disk.DB.EstimateStoreSize(partition, storeID, s.disk.Pebble.EstimateRangeSize) // 0 stands for unknown.
	}
	return *replica, nil
}

func (s *StatusReporter) listOwnDevices(_ context.Context, storeID string) (DeviceList, error) {
	devices := s.gateway.ListDevices(storeID)
	for index := range devices {
		devices[index].NodeID = s.env.NodeID
	}
	list := DeviceList{DeviceCount: len(devices), Devices: devices}
	list.sortAndTruncate()
	return list, nil
}

// HealthStatus is a node's comparison of itself with its peers.
type HealthStatus struct {
	State health.State `json:"state"`
	// Reason continues a sentence that begins with the node. It is empty if the node has no problem.
	Reason  string          `json:"reason,omitempty"`
	Detours []health.Detour `json:"detours,omitempty"`
}

// isServing reports whether this node can commit for group.
func isServing(core *engine.Engine, group uint64) bool {
	return core.Host.Leadership(group).IsReady && core.Host.HasMajorityContact(group)
}
