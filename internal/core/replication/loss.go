package replication

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

const (
	dataComplete = replicationpb.DataState_DATA_STATE_COMPLETE
	dataLost     = replicationpb.DataState_DATA_STATE_LOST

	// lossLogInterval is the time between two log entries about stopped groups.
	lossLogInterval = time.Minute
)

// CanCommitAlone reports whether count of voterCount voters may have committed an entry without
// the others. Half can be enough, because the voters may be the union of a joint configuration.
func CanCommitAlone(count, voterCount int) bool {
	return voterCount > 0 && 2*count >= voterCount && count >= min(voterCount, 2)
}

// getDataState returns what the replica knows of the replica on nodeID. It is unspecified without an answer.
func (c *recovery) getDataState(nodeID uint64) replicationpb.DataState {
	r := c.replica
	answer := c.answers[nodeID]
	switch {
	case nodeID == r.host.nodeID:
		return r.dataState
	case answer == nil && r.host.peers.isRemovedAndSilent(nodeID):
		return dataLost
	}
	return answer.GetDataState()
}

// findQuorum returns the replicas that are in one of states, or nil if they cannot have committed alone.
func (c *recovery) findQuorum(states ...replicationpb.DataState) []uint64 {
	if c.replica.isAwaitingFirstCommit() {
		return nil
	}
	voters := c.replica.getNewestMembership().voters
	found := slices.DeleteFunc(listNodes(voters), func(nodeID uint64) bool { return !slices.Contains(states, c.getDataState(nodeID)) })
	switch {
	case CanCommitAlone(len(found), len(voters)):
		return found
	case slices.Contains(states, c.replica.dataState):
		return c.findQuorumBehindWatermarks()
	}
	return c.findSubstitutes(states...)
}

// mayLackCommittedEntries reports whether a committed entry may be in no log that the replica has heard of.
// The answers then give no floor, so the replica neither ends its comparison nor lowers the floor that it has.
func (c *recovery) mayLackCommittedEntries() bool {
	return c.findQuorum(dataLost) != nil
}

// listLostVoters returns the voters whose loss has stopped the group of the replica, or nil.
func (c *recovery) listLostVoters() []uint64 {
	r := c.replica
	if r.leaderID != 0 || r.isCaughtUp() {
		return nil
	}
	return c.findQuorum(dataLost)
}

// ListLostNodes returns the nodes whose loss of data has stopped group, or only this node if it has no replica.
func (h *Host) ListLostNodes(group uint64) []uint64 {
	if r := h.replicas.get(group); r != nil {
		return r.recovery.listLostVoters()
	}
	return []uint64{h.nodeID}
}

// mayBeVoter is false for a learner without a pending promotion. No commit relies on such a replica.
func (r *replica) mayBeVoter() bool {
	for _, answer := range r.recovery.answers {
		if slices.Contains(answer.PendingMembers, uint64(r.id)) {
			return true
		}
	}
	newest := r.getNewestMembership()
	// One of two voters may have lost the only other record of a substitution.
	return newest.hasVoter(r.id) ||
		(len(newest.voters) == 2 && slices.ContainsFunc(listNodes(newest.voters), func(nodeID uint64) bool { return !r.recovery.isIntact(nodeID) }))
}

// markComplete records that no commit relies on data that the replica has lost. Its later acknowledgements wait for that write.
func (c *recovery) markComplete() {
	r := c.replica
	if r.dataState == dataComplete {
		return
	}
	if r.dataState = dataComplete; !r.isEmpty() {
		r.host.taskQueues.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Metadata: r.encodeRecord()}})
	}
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
		if lost := r.recovery.listLostVoters(); lost != nil {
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
