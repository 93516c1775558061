package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/replication/replicationpb"
)

// SetTarget names the nodes that should hold group. A replica without a leader
// probes them. If shouldReconcile, a leader changes the membership, one replica at
// a time, until it matches.
func (h *Host) SetTarget(group uint64, nodeIDs []uint64, shouldReconcile bool) {
	if r := h.replicas.get(group); r != nil && (!slices.Equal(r.target, nodeIDs) || r.shouldReconcile != shouldReconcile) {
		r.target, r.shouldReconcile = nodeIDs, shouldReconcile
		h.markDirty(r)
	}
}

// reconcileMembers proposes the next step from the membership towards the target.
// A voter leaves only once its replacement has caught up.
func (h *Host) reconcileMembers(r *replica) {
	l := r.leader
	if !l.isReady || r.applied.Index < l.changeIndex {
		return
	}
	var surplusVoter, readyLearner *follower
	isComplete := true
	for _, f := range l.followers {
		isTarget := slices.Contains(r.target, f.peer.nodeID)
		switch {
		case !isTarget && !f.isVoter:
			h.proposeChange(r, raftpb.ConfChangeRemoveNode, f.id)
			return
		case !isTarget && (surplusVoter == nil || !f.isResponsive):
			surplusVoter = f
		case !f.isVoter && r.isCloseToLeader(f):
			readyLearner = f
		}
		isComplete = isComplete && f.isVoter
	}
	for _, nodeID := range r.target {
		if nodeID != h.nodeID && l.findFollower(nodeID) == nil {
			h.proposeChange(r, raftpb.ConfChangeAddLearnerNode, makeReplicaID(r.log.last.Index+1, nodeID))
			return
		}
	}
	hasExtraVoter := len(r.members.voters) > len(r.target)
	switch {
	case surplusVoter != nil && (hasExtraVoter || (readyLearner != nil && !surplusVoter.isResponsive)) && r.canRemove(surplusVoter):
		// A failed voter leaves before the promotion: in a group of four it would
		// raise the majority to all three of the others.
		// It becomes a learner first, which recovering replicas still ask: until one more
		// entry commits, it can be elected by voters that have not applied this one.
		h.proposeChange(r, raftpb.ConfChangeAddLearnerNode, surplusVoter.id)
	case readyLearner != nil:
		h.proposeChange(r, raftpb.ConfChangeAddNode, readyLearner.id)
	case isComplete && !slices.Contains(r.target, h.nodeID):
		// A leader never removes itself; its successor does.
		_ = slices.ContainsFunc(r.target, func(nodeID uint64) bool { return h.startTransfer(r, nodeID, anyDiskDelay) })
	}
}

// canRemove reports whether a majority of the voters other than removed is up to date.
func (r *replica) canRemove(removed *follower) bool {
	healthyCount := 1
	for _, f := range r.leader.followers {
		if f != removed && f.isVoter && r.isCloseToLeader(f) {
			healthyCount++
		}
	}
	return healthyCount > (len(r.members.voters)-1)/2
}

// inheritPendingDemotion records a demotion that an earlier leader proposed.
func (r *replica) inheritPendingDemotion() {
	for _, id := range r.listPendingMembers() {
		if r.members.hasVoter(replicaID(id)) {
			r.leader.demotedID = replicaID(id)
		}
	}
}

// isAcknowledgingOwnDemotion reports whether m would count a voter towards the commit of
// its own demotion from a group of three. The change could then be on only one of
// the two remaining voters, and if that disk rolled back, neither could be elected.
func (r *replica) isAcknowledgingOwnDemotion(m *replicationpb.RaftMessage) bool {
	l := r.leader
	return l != nil && l.demotedID == replicaID(m.From) && len(r.members.voters) == 3 && r.members.hasVoter(l.demotedID) &&
		raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject && m.Index >= l.changeIndex
}

// proposeChange must directly follow the processing of Raft's output, so that r.log.last is exact.
func (h *Host) proposeChange(r *replica, changeType raftpb.ConfChangeType, id replicaID) {
	change := &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: new(uint64(id))}}}
	if r.raft.ProposeConfChange(change) == nil {
		r.leader.changeIndex, r.leader.demotedID = r.log.last.Index+1, 0
		if r.members.hasVoter(id) {
			r.leader.demotedID = id
		}
		h.expectResponses(r)
		h.markDirty(r)
	}
}

// applyMembershipChange applies a committed change and returns the new configuration.
func (h *Host) applyMembershipChange(r *replica, entry *raftpb.Entry) *raftpb.ConfState {
	state := r.raft.ApplyConfChange(decodeMembershipChange(entry))
	r.log.confState = state
	h.setMembers(r, makeMembership(getEntryID(entry), state))
	if r.leader != nil {
		h.counters.MembershipChangeCount++
		h.updateFollowers(r)
		h.stepLocal(r, raftpb.MsgBeat)
		h.expectResponses(r)
	}
	return state
}
