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
	host  *Host
	group uint64
	id    replicaID
	raft  raftNode
	log   *raftLog
	// hardState is Raft's latest. A change of the commit index alone is not written.
	hardState        *raftpb.HardState
	isHardStateDirty bool
	// members is as of the last entry that Raft handed over for applying.
	members  membership
	isMember bool
	applied  storage.EntryID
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
	election   election

	// transferTime is the earliest time for another handover after one that failed.
	transferTime time.Duration

	recovery  recovery
	logCopy   logCopy
	dataState replicationpb.DataState
	// reset is set while the replica applies the rest of its log for Host.ResetGroup.
	reset *Reset
	// isResetSource: Host.ResetGroup has created the replica.
	isResetSource bool
	// promotion is the last order of Host.StartPromotion, or nil.
	promotion       *promotion
	reconfiguration reconfiguration
	// replicatedIndex is an index up to which every replica has the log.
	replicatedIndex uint64
	// lag measures how far the log is behind leaderCommit, from the leader's last message.
	leaderCommit uint64
	lag          lagMeter

	pendingWriteCount int
	// pendingRecordCount counts those of the pending writes that store dataState.
	pendingRecordCount int
	pendingApplies     []*applyItem
	isFetching         bool
	incoming           *incomingSnapshot
	checkpoint         checkpoint
	// damage is the first that was found while the replica was the only voter.
	damage error
}

// isEmpty reports whether r has no log. Such a replica writes nothing: after a
// restart it is recreated by a peer's message and compares like any other.
func (r *replica) isEmpty() bool { return r.log.last.Index == 0 }

// createReplica starts a replica from its durable state. It begins by comparing.
func (h *Host) createReplica(group uint64, id replicaID, log *raftLog, applied storage.EntryID, dataState replicationpb.DataState) *replica {
	r := &replica{
		host: h, group: group, id: id, log: log, hardState: log.hardState, dataState: dataState,
		applied: applied, hasData: applied.Index > 0, reported: Leadership{Group: group},
		appendTime: -busyDuration,
	}
	r.raft = newRaftNode(id, log, applied.Index, raftLogger{h.logger, group}, r.markDirty)
	r.recovery = recovery{replica: r, isComparing: true, nonce: h.DrawNonce(), startTime: h.now, probeTime: h.scheduleScan(h.now)}
	r.election.replica, r.reconfiguration.replica, r.checkpoint.replica, r.logCopy.replica = r, r, r, r
	if isWiped := applied.Index <= initialEntry.Index; (isWiped && planted.IsActive(planted.VoteWithWipedDisk)) || (!isWiped && planted.IsActive(planted.VoteWithOldDisk)) {
		r.recovery.isComparing = false
	}
	h.replicas.insert(group, r)
	h.cacheSize += log.cacheSize
	r.setMembers(makeMembership(applied, log.confState))
	r.markDirty()
	return r
}

func (r *replica) setMembers(members membership) {
	r.host.countSharedGroup(r.members, -1)
	r.members, r.isMember = members, members.hasVoter(r.id) || members.hasLearner(r.id)
	r.host.countSharedGroup(r.members, 1)
}

func (h *Host) countSharedGroup(members membership, difference int) {
	for _, nodeID := range listNodes(members.listReplicas()) {
		if nodeID != h.nodeID {
			h.peers.getPeer(nodeID).sharedGroupCount += difference
		}
	}
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.dirtyReplicas = append(r.host.dirtyReplicas, r)
	}
}

// process turns the pending effects of r into messages, disk work and events.
func (r *replica) process() {
	if r.leader != nil && !r.isClosed {
		r.leader.startReads()
	}
	for !r.isClosed && r.raft.HasReady() {
		r.election.skipTerms()
		r.processReady(r.raft.Ready())
	}
	if r.isClosed {
		return
	}
	if r.reset != nil {
		r.advanceReset()
		return
	}
	if !r.isMember && r.members.hasRemoved(r.id) {
		r.remove()
		return
	}
	if r.log.missingIndex != 0 {
		r.host.taskQueues.queueFetch(r)
	}
	if r.leader != nil {
		r.leader.advance()
	} else {
		r.lag.update(r.host.now, r.log.last.Index, r.leaderCommit)
	}
	if r.leaderID == 0 {
		r.logCopy.sendRequest()
		r.advancePromotion()
	}
	if !r.recovery.isComparing && r.recovery.answers != nil && r.isCaughtUp() {
		r.recovery.finish()
	}
	if r.dataState != dataComplete && r.isCaughtUp() && !r.isEmpty() {
		r.setDataState(dataComplete)
	}
	r.reportLeadership()
}

func (r *replica) processReady(ready raft.Ready) {
	isNewTerm := false
	if ready.HardState != nil {
		isNewTerm = ready.GetTerm() != r.hardState.GetTerm()
		r.hardState, r.isHardStateDirty = ready.HardState, true
	}
	write := writeItem{replica: r, update: storage.RaftUpdate{Group: r.group, Entries: ready.Entries}, shouldSync: ready.MustSync}
	r.host.cacheSize -= r.log.cacheSize
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.beginSnapshotWrite(ready.Snapshot, &write)
	}
	if len(ready.Entries) > 0 {
		r.log.appendEntries(ready.Entries)
		r.appendTime = r.host.now
		if r.leader != nil {
			// A timer that ran between the proposal and now has found the group quiescent.
			r.leader.expectResponses()
		}
	}
	r.host.cacheSize += r.log.cacheSize
	if ready.SoftState != nil || isNewTerm {
		r.election.updateRole()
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
			if r.leader != nil {
				if r.leader.isRedundantAppend(message) {
					continue
				}
				r.leader.shortenProbe(message)
			}
			r.sendRaftMessage(message)
		case raftpb.MsgSnap:
			r.host.snapshotSender.queue(r, replicaID(message.GetTo()))
		default:
			r.sendRaftMessage(message)
		}
	}
	if r.leaderID == 0 {
		r.election.postponeAfterVote(write.responses)
	}
	r.host.taskQueues.queueWrite(write)
	r.host.taskQueues.queueApplies(r, ready.CommittedEntries)
	if r.leader != nil && !r.isClosed {
		r.leader.confirmReads(ready.ReadStates)
	}
}

func (r *replica) reportLeadership() {
	if leadership := r.getLeadership(); leadership != r.reported {
		r.reported = leadership
		r.host.output.Leaderships = append(r.host.output.Leaderships, leadership)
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

// HasIntactReplica reports whether the node has a replica of group that does not count as lost, and would not after a restart.
func (h *Host) HasIntactReplica(group uint64) bool {
	r := h.replicas.get(group)
	return r != nil && r.isDurablyComplete()
}

// evictEntries drops from memory the applied entries that no live follower is about to need.
func (r *replica) evictEntries(minimumIndex uint64) {
	index := r.applied.Index
	if r.leader != nil && r.log.cacheSize < maxGroupCacheSize && r.host.cacheSize < r.host.tuning.CacheSize {
		for _, f := range r.leader.followers {
			if f.peer.isLive && f.isResponsive {
				index = min(index, f.matchIndex)
			}
		}
	}
	r.host.cacheSize -= r.log.cacheSize
	r.log.evictEntries(max(index, minimumIndex), r.host.tuning.RetainedLogSize)
	r.host.cacheSize += r.log.cacheSize
}

// truncateBusyLog truncates up to checkpointIndex at once, before storage moves those entries
// to its tables. Beyond it the steps are large, because each makes storage write its buffered state.
func (r *replica) truncateBusyLog(checkpointIndex uint64) {
	if checkpointIndex > r.log.truncated.Index && checkpointIndex <= r.replicatedIndex {
		r.truncateEntries(checkpointIndex)
	}
	if len(r.log.retentionMarks) > 0 && r.log.retentionMarks[0] <= max(r.replicatedIndex, r.log.findRetentionLimit(retentionMarkCount)) {
		r.truncateLog(1)
	} else {
		r.truncateLog(r.host.tuning.TruncationEntryCount)
	}
}

func (r *replica) truncateIdleLog() {
	if r.host.now-r.appendTime >= r.host.tuning.IdleHeartbeatInterval/4 {
		r.truncateLog(1)
	}
}

// truncateLog deletes the applied entries that every replica has, or that exceed
// the retained size, if there are at least minimumCount.
func (r *replica) truncateLog(minimumCount int) {
	index := min(r.findTruncationLimit(), max(r.replicatedIndex, r.log.findRetentionLimit(retentionMarkCount)))
	if index >= r.log.truncated.Index+uint64(minimumCount) {
		r.truncateEntries(index)
	}
}

func (r *replica) truncateEntries(index uint64) {
	r.evictEntries(index)
	r.log.truncateEntries(index)
	r.host.taskQueues.queueWrite(writeItem{replica: r, update: storage.RaftUpdate{Group: r.group, Truncate: r.log.truncated}})
}
