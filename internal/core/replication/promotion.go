package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// Promotion is an operator's order that the running replicas of a group make a learner a voter. A group that has
// excluded one node and then loses half of its voters cannot do that itself, although a majority of its replicas runs.
//
// The participants have current disks. They include half of each set of voters, so that no quorum exists without them, and
// a majority of all replicas, so that two orders share one. The other replicas may keep running. spec/recovery.pml models the steps.
//
//  1. Every participant stores Term, in which it then votes for nobody.
//  2. The source, whose log is the most complete, appends the promotion in Term. The others copy that log (copy.go).
//  3. Once all have it, it is committed, and they are a majority of the voters.
//
// A restart or a later term abandons the order. Its entry then commits or is overwritten like any other.
type Promotion struct {
	Group uint64 `json:"group"`
	Term  uint64 `json:"term"`
	// Nodes lists the participants. Source is one of them, and its log ends at Last.
	Nodes  []uint64        `json:"nodes"`
	Source uint64          `json:"source"`
	Last   storage.EntryID `json:"last"`
	// Promoted is a voter already if the group only has to leave a joint configuration.
	Promoted uint64 `json:"promoted"`
}

type promotion struct {
	order Promotion
	// requests holds, on the source, the last request of each other participant that has stored the term.
	requests map[uint64]*replicationpb.CopyRequest
}

// StartPromotion must be called on every participant of order.
func (h *Host) StartPromotion(order Promotion) error {
	r := h.replicas.get(order.Group)
	if r != nil {
		r.process()
	}
	if r == nil || r.isClosed || r.leaderID != 0 || r.recovery.isComparing || r.dataState != dataComplete || r.hardState.GetTerm() >= order.Term ||
		isBehind(order.Last, r.log.last) || (order.Source == h.nodeID && r.log.last != order.Last) {
		return fmt.Errorf("promote node %d in group %d on node %d: %w", order.Promoted, order.Group, h.nodeID, ErrStaleOrder)
	}
	r.promotion = &promotion{order: order, requests: map[uint64]*replicationpb.CopyRequest{}}
	r.recovery.termFloor, r.recovery.probeCount, r.logCopy.isRequestDue = order.Term, 0, true
	r.recovery.probeTime = h.scheduleScan(h.now + h.tuning.HeartbeatInterval)
	r.raft.adoptTerm(order.Term)
	r.process()
	return nil
}

// getPromotion returns the order that r executes, or nil.
func (r *replica) getPromotion() *Promotion {
	if p := r.promotion; p != nil && p.order.Term == r.hardState.GetTerm() && r.members.entry.Term < p.order.Term {
		return &p.order
	}
	return nil
}

// advancePromotion takes step 2 or 3 on the source.
func (r *replica) advancePromotion() {
	order := r.getPromotion()
	if order == nil || order.Source != r.host.nodeID || r.pendingWriteCount > 0 {
		return
	}
	var requests []*replicationpb.CopyRequest
	for _, nodeID := range order.Nodes {
		if request := r.promotion.requests[nodeID]; request != nil {
			requests = append(requests, request)
		} else if nodeID != r.host.nodeID {
			return
		}
	}
	promotedID := r.getNewestMembership().findReplica(order.Promoted)
	switch {
	case r.log.last == order.Last && promotedID != 0:
		change := &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{buildChange(raftpb.ConfChangeAddNode, promotedID)}}
		entry := &raftpb.Entry{Index: new(order.Last.Index + 1), Term: new(order.Term), Type: raftpb.EntryConfChangeV2.Enum(), Data: mustMarshal(change)}
		r.raft.appendCopy(order.Term, order.Last, []*raftpb.Entry{entry}, 0)
		r.process()
		for _, request := range requests {
			r.answerCopyRequest(request)
		}
	case r.log.last.Term == order.Term && !slices.ContainsFunc(requests, func(request *replicationpb.CopyRequest) bool { return request.LogTerm != order.Term }):
		r.raft.advanceCommit(r.log.last.Index)
		r.process()
		for _, request := range requests {
			r.host.peers.sendProbeReply(r.host.peers.getPeer(replicaID(request.ReplicaId).nodeID()), r.host.describeGroup(r.group))
		}
		r.election.schedule()
	}
}

// isPromotion reports whether change is the entry of a Promotion. Leaders change voters only by joint consensus.
func isPromotion(change *raftpb.ConfChangeV2) bool {
	return change.GetTransition() == raftpb.ConfChangeTransitionAuto && len(change.GetChanges()) == 1 && change.GetChanges()[0].GetType() == raftpb.ConfChangeAddNode
}

// PendingChange describes a membership change that a replica has not applied.
type PendingChange struct {
	// Voters lists the incoming voters after the change.
	Voters []uint64 `json:"voters"`
	// RemovedNode is the learner that the change removes, or 0.
	RemovedNode uint64 `json:"removed_node,omitempty"`
}

func (r *replica) describePendingChanges() (described []PendingChange) {
	voters := r.log.confState.GetVoters()
	for _, change := range r.listPendingChanges() {
		var removedID uint64
		for _, single := range change.GetChanges() {
			voters = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == single.GetNodeId() })
			if single.GetType() == raftpb.ConfChangeAddNode {
				voters = append(voters, single.GetNodeId())
			} else if single.GetType() == raftpb.ConfChangeRemoveNode {
				removedID = replicaID(single.GetNodeId()).nodeID()
			}
		}
		described = append(described, PendingChange{listNodes(voters), removedID})
	}
	return described
}

// findNewestLearner returns the node of the member that was added last if it is a learner, or 0.
func (m membership) findNewestLearner() uint64 {
	if len(m.learners) == 0 || slices.Max(m.learners) < slices.Max(m.voters) {
		return 0
	}
	return replicaID(slices.Max(m.learners)).nodeID()
}
