package replication

import (
	"maps"
	"slices"
	"time"
)

// stallTimeout is the time without a commit after which a group with a leader counts as unavailable.
const stallTimeout = 5 * time.Second

// Counters holds totals since the start of the Host.
type Counters struct {
	// ElectionCount counts the elections that this node won, and TransferCount the handovers that it began.
	ElectionCount uint64 `json:"election_count"`
	TransferCount uint64 `json:"transfer_count"`
	// RollbackCount counts the followers that were found to have lost acknowledged entries.
	RollbackCount         uint64 `json:"rollback_count"`
	MembershipChangeCount uint64 `json:"membership_change_count"`
	// ExclusionCount counts the silent voters that this node, as a leader, has demoted.
	ExclusionCount uint64 `json:"exclusion_count"`
	// SnapshotCount counts installed snapshots, and SnapshotByteCount the bytes sent.
	SnapshotCount     uint64 `json:"snapshot_count"`
	SnapshotByteCount uint64 `json:"snapshot_byte_count"`
	// IncrementalSnapshotCount counts the installed snapshots that omitted blocks which the replica had.
	IncrementalSnapshotCount uint64 `json:"incremental_snapshot_count"`
	DamageCount              uint64 `json:"damage_count"`
	DigestMismatchCount      uint64 `json:"digest_mismatch_count"`
	// ConflictCount counts the replicas that have stopped because their history conflicts with that of their peers.
	ConflictCount uint64 `json:"conflict_count"`
}

// ReplicaState summarizes what a replica is doing.
type ReplicaState string

// The states of a replica.
const (
	// StateComparing: it takes no part in Raft until the nodes in GroupStatus.AwaitedNodes answer.
	StateComparing ReplicaState = "comparing"
	// StateStopped: the nodes in GroupStatus.LostNodes may have lost acknowledged events.
	StateStopped ReplicaState = "stopped"
	// StateMissing: the placement assigns the group to the node, which has no replica. A Host never reports it.
	StateMissing ReplicaState = "missing"
	// StateCatchingUp: it lacks entries, a snapshot or its promotion to a voter, and cannot become the leader yet.
	StateCatchingUp ReplicaState = "catching_up"
	// StateDamaged: its data failed a check and has not been replaced yet.
	StateDamaged  ReplicaState = "damaged"
	StateElecting ReplicaState = "electing"
	StateFollower ReplicaState = "follower"
	StateLeader   ReplicaState = "leader"
)

// Status describes a Host for operators.
type Status struct {
	NodeID           uint64        `json:"node_id"`
	AvoidsLeadership bool          `json:"avoids_leadership"`
	CacheSize        int           `json:"cache_size"`
	LivePeers        []uint64      `json:"live_peers"`
	Counters         Counters      `json:"counters"`
	Groups           []GroupStatus `json:"groups"`
}

// GroupStatus describes this node's replica of a group. Members are node IDs.
type GroupStatus struct {
	Group        uint64       `json:"group"`
	State        ReplicaState `json:"state"`
	Leader       uint64       `json:"leader"`
	Term         uint64       `json:"term"`
	LastIndex    uint64       `json:"last_index"`
	LastTerm     uint64       `json:"last_term"`
	AppliedIndex uint64       `json:"applied_index"`
	// LeaderSilence is the time since the last message from a leader, or since the node's start.
	LeaderSilence time.Duration `json:"-"`
	// Voters and Learners are the newest membership that the replica has heard of, as of MembershipIndex.
	Voters          []uint64 `json:"voters"`
	Learners        []uint64 `json:"learners,omitempty"`
	MembershipIndex uint64   `json:"membership_index"`
	// CreationIndex is the index of the entry that added the replica. IsReset: it is the source of a reset that has yet to commit.
	CreationIndex uint64 `json:"creation_index,omitempty"`
	IsReset       bool   `json:"is_reset,omitempty"`
	// IsResetPending: that reset is not durable yet.
	IsResetPending bool `json:"is_reset_pending,omitempty"`
	// JointVoters holds the old and the new voters while the replica is in a joint configuration.
	JointVoters [][]uint64 `json:"joint_voters,omitempty"`
	// PendingChanges and NewestLearner are set without a leader, for the plan of a Promotion. Promotion is the order in progress.
	PendingChanges []PendingChange `json:"pending_changes,omitempty"`
	NewestLearner  uint64          `json:"newest_learner,omitempty"`
	Promotion      *Promotion      `json:"promotion,omitempty"`
	// HasLostData: the replica was empty, damaged or known to be old, and has not caught up since.
	HasLostData bool `json:"has_lost_data,omitempty"`
	// LostNodes lists the replicas that have lost their data, if they are so many that the group has stopped.
	LostNodes []uint64 `json:"lost_nodes,omitempty"`
	// UnreachedWatermark is the node's watermark if the replica's log ends before it.
	UnreachedWatermark Watermark `json:"unreached_watermark,omitzero"`
	// LaggingNodes lists, on the leader, the replicas that are out of contact or far behind.
	LaggingNodes []uint64 `json:"lagging_nodes,omitempty"`
	// Rebuilds describes, on the leader, the replicas that have needed a snapshot and are still behind.
	Rebuilds []RebuildStatus `json:"rebuilds,omitempty"`
	// IsStalled: the leader has had uncommitted entries for stallTimeout, and has committed none. A voter's disk may be stalled.
	IsStalled bool `json:"is_stalled,omitempty"`
	// BlockingNodes lists, on the leader, the nodes without contact that a restarted replica would
	// wait for. CanExclude tells whether the group will stop counting on one if it stays silent.
	BlockingNodes []uint64 `json:"blocking_nodes,omitempty"`
	CanExclude    bool     `json:"can_exclude,omitempty"`
	// AwaitedNodes and WaitSeconds explain StateComparing. CanAssert tells whether
	// Host.AssertDiskIsCurrent would end the wait.
	AwaitedNodes []uint64 `json:"awaited_nodes,omitempty"`
	WaitSeconds  float64  `json:"wait_seconds,omitempty"`
	CanAssert    bool     `json:"can_assert,omitempty"`
	// UnfilledLearners lists the learners that have never had data, if the group has lost one of its two voters.
	UnfilledLearners []uint64 `json:"unfilled_learners,omitempty"`
	// AwaitsMap: the node has been told of peers that its map lacks, so AwaitedNodes may be incomplete.
	AwaitsMap bool `json:"awaits_map,omitempty"`
	// Damage explains StateDamaged. In another state, the group's only voter has some unreadable stores.
	Damage string `json:"damage,omitempty"`
	// DamagedIndex and DamagedTerm are those of the last entry in the log of a replica in StateDamaged.
	DamagedIndex uint64 `json:"damaged_index,omitempty"`
	DamagedTerm  uint64 `json:"damaged_term,omitempty"`
	// IsDiverged: the damage is a conflict with the history of other replicas, so only an operator has it rebuilt.
	IsDiverged bool `json:"is_diverged,omitempty"`
}

func (s *GroupStatus) setDamage(known *remnant) {
	s.Damage, s.IsDiverged = known.damage.Error(), known.isDiverged()
	s.DamagedIndex, s.DamagedTerm = known.last.Index, known.last.Term
}

// Load counts what a leader has proposed in its term.
type Load struct {
	EntryCount uint64
	ByteCount  uint64
}

// LeaderReport describes a group that this node leads, for the placement layer.
type LeaderReport struct {
	GroupStatus
	Load Load
}

// Counters returns the totals since the start of the Host.
func (h *Host) Counters() Counters { return h.counters }

// LeaderCount returns the number of groups that this node leads.
func (h *Host) LeaderCount() int {
	count := 0
	for _, r := range h.replicas.values {
		if r.leader != nil {
			count++
		}
	}
	return count
}

// ListGroups returns the groups of which this node has a replica, in ascending order.
func (h *Host) ListGroups() []uint64 { return slices.Clone(h.replicas.keys) }

// ListLeaderReports describes the groups of which this node is the ready leader.
func (h *Host) ListLeaderReports() []LeaderReport {
	reports := make([]LeaderReport, 0, h.LeaderCount())
	for _, r := range h.replicas.values {
		if r.leader != nil && r.leader.isReady {
			reports = append(reports, LeaderReport{r.describe(), r.leader.load})
		}
	}
	return reports
}

// Status describes the Host and each of its replicas.
func (h *Host) Status() Status {
	status := Status{
		NodeID: h.nodeID, AvoidsLeadership: h.avoidsLeadership,
		CacheSize: h.cacheSize, Counters: h.counters,
	}
	for _, p := range h.peers.values {
		if p.isLive {
			status.LivePeers = append(status.LivePeers, p.nodeID)
		}
	}
	for _, r := range h.replicas.values {
		status.Groups = append(status.Groups, r.describe())
	}
	for _, group := range slices.Sorted(maps.Keys(h.remnants)) {
		// No leader repairs a replica with an unreadable ID once its group has left this node.
		if damage := h.remnants[group].damage; damage != nil && h.replicas.get(group) == nil && (h.remnants[group].isDiverged() || h.findSuccessors == nil || h.findSuccessors(group) == nil) {
			damaged := GroupStatus{Group: group, State: StateDamaged, HasLostData: true}
			damaged.setDamage(h.remnants[group])
			status.Groups = append(status.Groups, damaged)
		}
	}
	return status
}

func (r *replica) describe() GroupStatus {
	members := r.getNewestMembership()
	status := GroupStatus{
		Group: r.group, Leader: r.leaderID.nodeID(), Term: r.hardState.GetTerm(),
		LastIndex: r.log.last.Index, LastTerm: r.log.last.Term, AppliedIndex: r.applied.Index, LeaderSilence: r.host.now - r.leaderTime,
		Voters: listNodes(members.voters), Learners: listNodes(members.learners), MembershipIndex: members.entry.Index,
		CreationIndex: r.id.creationIndex(), IsReset: r.isResetPending() || r.isAwaitingFirstCommit(), IsResetPending: r.isResetPending(),
		HasLostData: r.dataState == dataLost, LostNodes: r.recovery.listStoppingNodes(), CanAssert: r.recovery.canAssert(),
	}
	if mark := r.host.watermarks.Groups[r.group]; !mark.IsReachedBy(r.log.last) {
		status.UnreachedWatermark = mark
	}
	if r.leaderID == 0 {
		status.PendingChanges, status.NewestLearner, status.Promotion = r.describePendingChanges(), members.findNewestLearner(), r.getPromotion()
	}
	if r.isJoint() {
		status.JointVoters = [][]uint64{listNodes(r.log.confState.GetVotersOutgoing()), listNodes(r.log.confState.GetVoters())}
	}
	if known := r.host.remnants[r.group]; known != nil && known.damage != nil {
		status.setDamage(known)
	}
	switch {
	case r.recovery.isComparing && status.LostNodes == nil:
		state := r.recovery.describeComparison()
		status.State, status.AwaitedNodes, status.AwaitsMap = StateComparing, state.listAwaitedNodes(), r.recovery.hasUnknownHolders(state)
		status.WaitSeconds = (r.host.now - r.recovery.startTime).Seconds()
		if state.hasLostVoter() && state.isLastOfTwo() {
			status.UnfilledLearners = state.unfilledLearners
		}
	case status.Damage != "":
		status.State = StateDamaged
	case status.LostNodes != nil:
		status.State = StateStopped
	case !r.isCaughtUp() || !r.hasData || r.awaitsPromotion() || r.isFarBehind():
		status.State = StateCatchingUp
	case r.leader != nil:
		status.State, status.BlockingNodes = StateLeader, r.listBlockingNodes()
		status.Rebuilds = r.leader.describeRebuilds()
		status.CanExclude = status.BlockingNodes != nil && r.canExclude()
		status.IsStalled = r.leader.commitIndex < r.log.last.Index && r.host.now-r.leader.progressTime >= stallTimeout
		for _, f := range r.leader.followers {
			if !r.isCloseToLeader(f) || (status.IsStalled && f.matchIndex <= r.leader.commitIndex) {
				status.LaggingNodes = append(status.LaggingNodes, f.peer.nodeID)
			}
		}
	case r.leaderID != 0:
		status.State = StateFollower
	default:
		status.State = StateElecting
	}
	if r.damage != nil && r.isOnlyVoter() {
		status.Damage = r.damage.Error()
	}
	return status
}

// CountUnreadyReplicas returns the number of local replicas that know no leader or
// could not take over from it yet. A rolling restart waits for it to reach 0.
func (h *Host) CountUnreadyReplicas() int {
	count := 0
	for _, r := range h.replicas.values {
		if r.leaderID == 0 || !r.hasData || !r.isCaughtUp() || r.awaitsPromotion() || (r.leader != nil && !r.leader.isReady) {
			count++
		}
	}
	return count
}
