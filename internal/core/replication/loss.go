package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

const (
	dataComplete = replicationpb.DataState_DATA_STATE_COMPLETE
	dataLost     = replicationpb.DataState_DATA_STATE_LOST

	// lossLogInterval is the time between two log entries about stopped groups.
	lossLogInterval = time.Minute
)

// MarkDiskOld reports that the disk is known to be an old copy. The call must precede the first Flush.
func (h *Host) MarkDiskOld() {
	h.markReplicasLost("peer file", func(*replica) bool { return true })
}

// markReplicasLost stores the state, because the file that shows the disk to be old may be updated before they have caught up.
func (h *Host) markReplicasLost(fileName string, isOld func(*replica) bool) {
	oldCount := 0
	for _, r := range h.replicas.values {
		if r.dataState == dataComplete && isOld(r) {
			r.setDataState(dataLost)
			oldCount++
		}
	}
	if oldCount > 0 {
		h.logger.Warn("the data directory is older than the "+fileName+", so its replicas count as lost until they have caught up", "replica_count", oldCount)
	}
}

// setDataState stores state. The replica's later votes and acknowledgements wait for that write.
func (r *replica) setDataState(state replicationpb.DataState) {
	r.dataState = state
	write := writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Metadata: r.encodeRecord()}}
	if r.leaderID != 0 && r.leader == nil {
		// In an idle group, the replica's promotion would otherwise wait for the next heartbeat.
		write.responses = []*raftpb.Message{{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(uint64(r.leaderID)), Term: new(r.hardState.GetTerm())}}
	}
	r.host.taskQueues.queueWrite(write)
}

// isDurablyComplete reports whether r counts as intact, and would after a restart.
func (r *replica) isDurablyComplete() bool {
	return r.dataState == dataComplete && r.pendingRecordCount == 0
}

// listStoppingNodes returns the nodes whose loss has stopped the group of the replica, or nil.
func (c *recovery) listStoppingNodes() []uint64 {
	r := c.replica
	if r.leaderID != 0 || r.isCaughtUp() {
		return nil
	}
	state := c.describeComparison()
	if nodeIDs := state.listStoppingNodes(); nodeIDs != nil || c.reachesWatermarks() || len(state.listAwaitedNodes()) > 0 {
		return nodeIDs
	}
	return listNodes(state.members.voters)
}

// Outage says why a group has no leader, as far as one node knows.
type Outage struct {
	// LostNodes have stopped the group by losing their data. A node without a replica names itself.
	LostNodes []uint64
	// AwaitedNodes are out of contact, and the group waits for them although a majority of its replicas may run.
	AwaitedNodes []uint64
}

// DescribeOutage returns a zero Outage if group has a leader, or only lacks a majority.
func (h *Host) DescribeOutage(group uint64) Outage {
	r := h.replicas.get(group)
	if r == nil {
		return Outage{LostNodes: []uint64{h.nodeID}}
	}
	isLive := func(nodeID uint64) bool { return nodeID == h.nodeID || h.peers.getPeer(nodeID).isLive }
	state := r.recovery.describeComparison()
	members := listNodes(state.members.listReplicas())
	switch {
	case r.leaderID != 0 || h.now < h.tuning.PeerTimeout || 2*len(slices.DeleteFunc(slices.Clone(members), isLive)) > len(members):
		return Outage{LostNodes: r.recovery.listStoppingNodes()}
	case r.recovery.isComparing:
		return Outage{r.recovery.listStoppingNodes(), slices.DeleteFunc(state.listAwaitedNodes(), isLive)}
	case len(state.members.learners) > 0:
		return Outage{AwaitedNodes: slices.DeleteFunc(listNodes(state.members.voters), isLive)}
	}
	return Outage{}
}

// lossLog limits the log entries about stopped groups, of which a node may have thousands.
type lossLog struct {
	checkTime time.Duration
	// wasStopped: some group was stopped at the previous check. Answers from a moment ago can be outdated.
	wasStopped bool
}

func (h *Host) logStoppedGroups() {
	if h.now < h.lossLog.checkTime {
		return
	}
	var nodeIDs []uint64
	groupCount := 0
	for _, r := range h.replicas.values {
		if lost := r.recovery.listStoppingNodes(); lost != nil {
			nodeIDs, groupCount = append(nodeIDs, lost...), groupCount+1
		}
	}
	interval := h.tuning.PeerTimeout
	if groupCount > 0 && h.lossLog.wasStopped {
		slices.Sort(nodeIDs)
		interval = lossLogInterval
		h.logger.Error("partitions have stopped because a majority of their replicas have lost their data; restore the data directories of lost_nodes, or see lineal status",
			"group_count", groupCount, "lost_nodes", slices.Compact(nodeIDs))
	}
	h.lossLog = lossLog{checkTime: h.now + interval, wasStopped: groupCount > 0}
}
