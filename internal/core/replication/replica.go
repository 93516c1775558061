package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// replica is this node's member of one Raft group.
type replica struct {
	group uint64
	id    replicaID
	raft  *raft.RawNode
	log   *raftLog
	// hardState is Raft's latest. A change of the commit index alone is not written.
	hardState        *raftpb.HardState
	isHardStateDirty bool
	// members is as of the last entry that Raft handed over for applying.
	members membership
	applied storage.EntryID
	// hasData is false until the first snapshot of an empty replica is installed.
	hasData  bool
	isDirty  bool
	isClosed bool

	// leaderID is 0 if the leader is unknown. leader is set while this replica leads.
	leaderID   replicaID
	leaderPeer *peer
	leader     *leaderState
	reported   Leadership
	// leaderTime is the time of the leader's last message, and appendTime of the last new entry.
	leaderTime time.Duration
	appendTime time.Duration
	// Without a leader, the replica campaigns at electionTime and probes at probeTime.
	electionTime  time.Duration
	electionCount int
	probeTime     time.Duration
	probeCount    int

	// transferTime is the earliest time for another handover after one that failed.
	transferTime time.Duration

	recovery  recovery
	dataState replicationpb.DataState
	// reset is set while the replica applies the rest of its log for Host.ResetGroup.
	reset *Reset
	// target lists the nodes that should hold the group, or is nil.
	target          []uint64
	shouldReconcile bool
	// replicatedIndex is an index up to which every replica has the log.
	replicatedIndex uint64

	pendingWriteCount int
	pendingApplies    []*applyItem
	isFetching        bool
	incoming          *incomingSnapshot
	checkpoint        checkpoint
}

// isEmpty reports whether r has no log. Such a replica writes nothing: after a
// restart it is recreated by a peer's message and compares like any other.
func (r *replica) isEmpty() bool { return r.log.last.Index == 0 }

// createReplica starts a replica from its durable state. It begins by comparing.
func (h *Host) createReplica(group uint64, id replicaID, log *raftLog, applied storage.EntryID, dataState replicationpb.DataState) *replica {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(id), Storage: log, Applied: applied.Index, Logger: raftLogger{h.logger, group},
		// Tick is never called: Raft's own timers cannot be seeded.
		ElectionTick: 2, HeartbeatTick: 1,
		MaxSizePerMsg: maxMessageSize, MaxCommittedSizePerReady: maxApplyingSize,
		MaxInflightMsgs: maxInflightMessageCount, MaxInflightBytes: maxInflightSize,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		// NewRawNode reports invalid arguments by panicking.
		panic(err)
	}
	r := &replica{
		group: group, id: id, raft: node, log: log, hardState: log.hardState, dataState: dataState,
		applied: applied, hasData: applied.Index > 0, reported: Leadership{Group: group},
		appendTime: -busyDuration, probeTime: h.scheduleScan(h.now),
		recovery: recovery{isComparing: true, nonce: h.DrawNonce(), startTime: h.now},
	}
	if isWiped := applied.Index <= initialEntry.Index; (isWiped && planted.IsActive(planted.VoteWithWipedDisk)) || (!isWiped && planted.IsActive(planted.VoteWithOldDisk)) {
		r.recovery.isComparing = false
	}
	h.replicas.insert(group, r)
	h.cacheSize += log.cacheSize
	h.setMembers(r, makeMembership(applied, log.confState))
	h.markDirty(r)
	return r
}

func (h *Host) setMembers(r *replica, members membership) {
	h.countSharedGroup(r.members, -1)
	r.members = members
	h.countSharedGroup(r.members, 1)
}

func (h *Host) countSharedGroup(members membership, difference int) {
	for _, nodeID := range listNodes(members.listReplicas()) {
		if nodeID != h.nodeID {
			h.getPeer(nodeID).sharedGroupCount += difference
		}
	}
}

func (h *Host) markDirty(r *replica) {
	if !r.isDirty {
		r.isDirty = true
		h.dirtyReplicas = append(h.dirtyReplicas, r)
	}
}

func (h *Host) stepRaft(r *replica, message *raftpb.Message) {
	// The only error is a response from a replica that has left the group.
	_ = r.raft.Step(message)
	h.markDirty(r)
}

// stepLocal passes Raft a message that its own timers would create.
func (h *Host) stepLocal(r *replica, messageType raftpb.MessageType) {
	h.stepRaft(r, &raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// processReplica turns the pending effects of r into messages, disk work and events.
func (h *Host) processReplica(r *replica) {
	if r.leader != nil && !r.isClosed {
		h.startReads(r)
	}
	for !r.isClosed && r.raft.HasReady() {
		h.processReady(r, r.raft.Ready())
	}
	if r.isClosed {
		return
	}
	if r.reset != nil {
		h.advanceReset(r)
		return
	}
	if r.members.hasRemoved(r.id) {
		h.removeReplica(r)
		return
	}
	if r.log.missingIndex != 0 {
		h.queueFetch(r)
	}
	if r.leader != nil {
		h.advanceLeader(r)
	}
	if !r.recovery.isComparing && r.recovery.answers != nil && r.isCaughtUp() {
		r.recovery.finish()
	}
	if r.dataState != dataComplete && r.isCaughtUp() && !r.isEmpty() {
		h.markComplete(r)
	}
	h.reportLeadership(r)
}

func (h *Host) processReady(r *replica, ready raft.Ready) {
	isNewTerm := false
	if ready.HardState != nil {
		isNewTerm = ready.GetTerm() != r.hardState.GetTerm()
		r.hardState, r.isHardStateDirty = ready.HardState, true
	}
	write := writeItem{replica: r, update: storage.RaftUpdate{Group: r.group, Entries: ready.Entries}, shouldSync: ready.MustSync}
	h.cacheSize -= r.log.cacheSize
	if !raft.IsEmptySnap(ready.Snapshot) {
		h.beginSnapshotWrite(r, ready.Snapshot, &write)
	}
	if len(ready.Entries) > 0 {
		r.log.appendEntries(ready.Entries)
		r.appendTime = h.now
		if r.leader != nil {
			// A timer that ran between the proposal and now has found the group quiescent.
			h.expectResponses(r)
		}
	}
	h.cacheSize += r.log.cacheSize
	if ready.SoftState != nil || isNewTerm {
		h.updateRole(r)
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			write.responses = append(write.responses, message.Responses...)
		case raftpb.MsgStorageApply:
		case raftpb.MsgVote:
			// Recovery relies on a candidate remembering every term in which it asked for votes.
			write.responses = append(write.responses, message)
		case raftpb.MsgApp:
			if r.leader == nil || !r.leader.isRedundantAppend(message) {
				h.sendRaftMessage(r, message)
			}
		case raftpb.MsgSnap:
			h.queueSnapshot(r, replicaID(message.GetTo()))
		default:
			h.sendRaftMessage(r, message)
		}
	}
	if r.leaderID == 0 {
		h.postponeElectionAfterVote(r, write.responses)
	}
	h.queueWrite(write)
	h.queueApplies(r, ready.CommittedEntries)
	if r.leader != nil {
		r.leader.confirmReads(ready.ReadStates)
	}
}

func (h *Host) reportLeadership(r *replica) {
	if leadership := r.getLeadership(); leadership != r.reported {
		r.reported = leadership
		h.output.Leaderships = append(h.output.Leaderships, leadership)
	}
}

func (r *replica) getLeadership() Leadership {
	return Leadership{Group: r.group, Leader: r.leaderID.nodeID(), Term: r.hardState.GetTerm(), IsReady: r.leader != nil && r.leader.isReady}
}

// Leadership returns what this node knows about the leader of group.
func (h *Host) Leadership(group uint64) Leadership {
	if r := h.replicas.get(group); r != nil {
		return r.reported
	}
	return Leadership{Group: group}
}

// HasReplica reports whether local storage holds a committed prefix of group's history.
func (h *Host) HasReplica(group uint64) bool {
	r := h.replicas.get(group)
	return r != nil && r.hasData
}

// evictEntries drops from memory the applied entries that no live follower is about to need.
func (h *Host) evictEntries(r *replica, minimumIndex uint64) {
	index := r.applied.Index
	if r.leader != nil && r.log.cacheSize < maxGroupCacheSize && h.cacheSize < h.tuning.CacheSize {
		for _, f := range r.leader.followers {
			if f.peer.isLive && f.isResponsive {
				index = min(index, f.matchIndex)
			}
		}
	}
	h.cacheSize -= r.log.cacheSize
	r.log.evictEntries(max(index, minimumIndex), h.tuning.RetainedLogSize)
	h.cacheSize += r.log.cacheSize
}

// truncateBusyLog truncates up to checkpointIndex at once, before storage moves those entries
// to its tables. Beyond it the steps are large, because each makes storage write its buffered state.
func (h *Host) truncateBusyLog(r *replica, checkpointIndex uint64) {
	if checkpointIndex > r.log.truncated.Index && checkpointIndex <= r.replicatedIndex {
		h.truncateEntries(r, checkpointIndex)
	}
	if len(r.log.retentionMarks) > 0 && r.log.retentionMarks[0] <= max(r.replicatedIndex, r.log.findRetentionLimit(retentionMarkCount)) {
		h.truncateLog(r, 1)
	} else {
		h.truncateLog(r, h.tuning.TruncationEntryCount)
	}
}

func (h *Host) truncateIdleLog(r *replica) {
	if h.now-r.appendTime >= h.tuning.IdleHeartbeatInterval/4 {
		h.truncateLog(r, 1)
	}
}

// truncateLog deletes the applied entries that every replica has, or that exceed
// the retained size, if there are at least minimumCount.
func (h *Host) truncateLog(r *replica, minimumCount int) {
	markCount := retentionMarkCount
	if h.snapshots.isSending(r) {
		markCount *= 4
	}
	index := min(r.applied.Index, max(r.replicatedIndex, r.log.findRetentionLimit(markCount)))
	if index >= r.log.truncated.Index+uint64(minimumCount) {
		h.truncateEntries(r, index)
	}
}

func (h *Host) truncateEntries(r *replica, index uint64) {
	h.evictEntries(r, index)
	r.log.truncateEntries(index)
	h.queueWrite(writeItem{replica: r, update: storage.RaftUpdate{Group: r.group, Truncate: r.log.truncated}})
}
