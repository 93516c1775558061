package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// A group that has excluded one node and then loses half of its voters cannot readmit that node,
// although a majority of its replicas runs. On an operator's assertion, those replicas substitute
// for the silent voters until the learner is a voter. No replica changes its ID or deletes data.
//
//  1. The substitutes are intact, and include half of each set of voters and every learner. So one of
//     them holds each committed entry, and any quorum of the voters includes one of them.
//     findOptionalLearner has the only exception.
//  2. A silent voter counts as having voted or acknowledged only when all substitutes have.
//  3. The first commit includes the learner's promotion, and the leader learns of it last. So whichever
//     substitute fails, the others are voters if anyone has applied an entry that the silent voters lack.
//  4. The leader is not ready until the substitutes are a majority of the voters and a new term has begun.
//     Until then the substitution can be abandoned, and so it needs no durable state.
//  5. One of two voters may have been substituted while it did not run, and its peer may have
//     forgotten that. After a start or a pause it therefore also asks the learners. So does a
//     voter of a swap between two pairs, which may have ended before the substitution.

// substitutionContext marks a request for the vote of a learner.
const substitutionContext = "substitution"

// Substitution is an operator's order that this node's replica lead a group without its silent voters.
type Substitution struct {
	Group uint64 `json:"group"`
	// Nodes lists the substitutes, including this node.
	Nodes []uint64 `json:"nodes"`
	// WatermarkIndex, if not 0, replaces the end of the log in PrepareSubstitutions, on a voter that will not lead.
	WatermarkIndex uint64 `json:"watermark_index,omitempty"`
}

// substitution is the state of a replica that executes a Substitution.
type substitution struct {
	replica *replica
	// peerIDs lists the nodes of the other substitutes.
	peerIDs []uint64
	// grants holds the last vote or pre-vote that each of them has granted.
	grants map[uint64]grant
	// committed is the last entry that all substitutes hold. Once they know that, it becomes acknowledged:
	// the last entry that the silent voters count as having acknowledged.
	committed, acknowledged storage.EntryID
}

type grant struct {
	messageType raftpb.MessageType
	term        uint64
}

// StartSubstitution starts order, which is safe if no substitute's disk is an old copy and no silent
// voter runs. It ends without effect if a replica of the group restarts, fails or returns.
func (h *Host) StartSubstitution(order Substitution) error {
	r := h.replicas.get(order.Group)
	if r == nil || r.leaderID != 0 || r.reset != nil || r.dataState != dataComplete || !r.members.hasVoter(r.id) || !r.canSubstitute(order.Nodes) {
		return fmt.Errorf("substitute the nodes %v in group %d on node %d: %w", order.Nodes, order.Group, h.nodeID, ErrStaleOrder)
	}
	h.PrepareSubstitutions(order)
	peerIDs := slices.DeleteFunc(slices.Clone(order.Nodes), func(nodeID uint64) bool { return nodeID == h.nodeID })
	r.substitution = &substitution{replica: r, peerIDs: peerIDs, grants: map[uint64]grant{}}
	r.election.schedule()
	return nil
}

// canSubstitute checks rule 1, and that nodeIDs are exactly the replicas in contact.
func (r *replica) canSubstitute(nodeIDs []uint64) bool {
	optionalID := r.findOptionalLearner()
	learners := slices.DeleteFunc(slices.Clone(r.members.learners), func(id uint64) bool {
		return replicaID(id) == optionalID && !slices.Contains(nodeIDs, optionalID.nodeID())
	})
	members := listNodes(slices.Concat(r.members.voters, learners))
	liveNodes := slices.DeleteFunc(slices.Clone(members), func(nodeID uint64) bool {
		return nodeID != r.host.nodeID && !r.host.peers.getPeer(nodeID).isLive
	})
	outgoing, incoming := r.log.confState.GetVotersOutgoing(), r.log.confState.GetVoters()
	return slices.Equal(liveNodes, nodeIDs) && 2*len(nodeIDs) > len(members) &&
		slices.Equal(r.members.voters, r.getNewestMembership().voters) &&
		countReplicasOn(learners, nodeIDs) == len(learners) &&
		2*countReplicasOn(outgoing, nodeIDs) >= len(outgoing) && 2*countReplicasOn(incoming, nodeIDs) >= len(incoming)
}

// findOptionalLearner returns the learner that a substitution may omit, or 0: the newest member, beside two voters and an older
// learner. Without a pending change, the other voter's membership has that older one too, so it is in the substitutions of both.
func (r *replica) findOptionalLearner() replicaID {
	if len(r.members.voters) != 2 || len(r.members.learners) != 2 || r.isJoint() || len(r.listPendingChanges()) > 0 ||
		!slices.Equal(r.members.listReplicas(), r.getNewestMembership().listReplicas()) {
		return 0
	}
	if newestID := replicaID(slices.Max(r.members.listReplicas())); r.members.hasLearner(newestID) {
		return newestID
	}
	return 0
}

func countReplicasOn(replicaIDs, nodeIDs []uint64) (count int) {
	for _, id := range replicaIDs {
		if slices.Contains(nodeIDs, replicaID(id).nodeID()) {
			count++
		}
	}
	return count
}

func (s *substitution) listSilentVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(s.replica.members.voters), func(id uint64) bool {
		return replicaID(id) == s.replica.id || slices.Contains(s.peerIDs, replicaID(id).nodeID())
	})
}

// amendMessage makes a heartbeat announce s.committed, and sends the learners a copy
// of a request for the first silent voter's vote, because Raft asks only voters.
func (s *substitution) amendMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() == s.committed.Term {
		message.Commit = new(s.committed.Index)
	}
	isRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
	if !isRequest || slices.Index(s.listSilentVoters(), message.GetTo()) != 0 {
		return
	}
	for _, id := range s.replica.members.learners {
		request := proto.CloneOf(message)
		request.To, request.Context = &id, []byte(substitutionContext)
		s.replica.sendRaftMessage(request)
	}
}

// ignoreUncommittedEntries makes a learner judge a candidate by its committed entries only. It cannot lead
// itself, and may have more of the silent leader's last entries than the candidate.
func (r *replica) ignoreUncommittedEntries(request *raftpb.Message) {
	last := storage.EntryID{Index: request.GetIndex(), Term: request.GetLogTerm()}
	if string(request.GetContext()) == substitutionContext && !r.isPossibleLeader() && !isBehind(last, r.members.entry) {
		request.Index, request.LogTerm = new(r.log.last.Index), new(r.log.last.Term)
	}
}

// recordVote applies rule 2 to a response to a vote or pre-vote.
func (s *substitution) recordVote(nodeID uint64, response *raftpb.Message) {
	if response.GetReject() {
		return
	}
	granted := grant{response.GetType(), response.GetTerm()}
	s.grants[nodeID] = granted
	if slices.ContainsFunc(s.peerIDs, func(peerID uint64) bool { return s.grants[peerID] != granted }) {
		return
	}
	for _, id := range s.listSilentVoters() {
		s.replica.raft.respondFor(id, granted.messageType, granted.term, 0)
	}
}

// holdsForAll reports whether isTrue holds for the leader's view of every other substitute.
func (s *substitution) holdsForAll(isTrue func(*follower) bool) bool {
	return !slices.ContainsFunc(s.peerIDs, func(nodeID uint64) bool {
		f := s.replica.leader.findFollower(nodeID)
		return f == nil || !isTrue(f)
	})
}

// advance takes the leader's next step.
func (s *substitution) advance() {
	r := s.replica
	pending := r.listPendingChanges()
	isSettled := len(pending) == 0 && r.applied.Term == r.leader.term
	switch promotedID := s.findReplicaToPromote(pending); {
	case promotedID != 0:
		// The end of a joint configuration must not commit alone, because it makes a substitute a learner.
		if r.isJoint() && len(pending) == 0 {
			r.reconfiguration.proposeChange(&raftpb.ConfChangeV2{})
		}
		r.reconfiguration.proposeVoterChange(promotedID, 0)
	case isSettled && r.isJoint():
		r.reconfiguration.proposeChange(&raftpb.ConfChangeV2{})
	case isSettled:
		s.end()
	default:
		s.commitLog()
	}
}

// findReplicaToPromote returns a substitute that the incoming voters need for a majority, or 0. Its promotion may follow only
// such pending changes as leave those voters unchanged, so that a majority of them is part of every quorum in between.
func (s *substitution) findReplicaToPromote(pending []*raftpb.ConfChangeV2) replicaID {
	r := s.replica
	nodeIDs, voters := append(slices.Clip(s.peerIDs), r.host.nodeID), r.log.confState.GetVoters()
	if 2*countReplicasOn(voters, nodeIDs) > len(voters) {
		return 0
	}
	candidates := slices.DeleteFunc(r.members.listReplicas(), func(id uint64) bool {
		return slices.Contains(voters, id) || !slices.Contains(nodeIDs, replicaID(id).nodeID())
	})
	for _, change := range pending {
		if change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
			return 0
		}
		for _, single := range change.GetChanges() {
			candidates = slices.DeleteFunc(candidates, func(id uint64) bool { return id == single.GetNodeId() })
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	// The source or the destination of a move may share a failure domain with a voter, unlike the excluded replica.
	index := slices.IndexFunc(candidates, func(id uint64) bool { return r.reconfiguration.canAddVoter(replicaID(id).nodeID()) })
	return replicaID(candidates[max(index, 0)])
}

// commitLog applies rules 2 and 3 to the whole log.
func (s *substitution) commitLog() {
	r := s.replica
	last := r.log.last
	switch {
	case s.committed != last:
		if r.pendingWriteCount == 0 && s.holdsForAll(func(f *follower) bool { return f.matchIndex >= last.Index }) {
			s.committed = last
			r.raft.sendHeartbeats()
		}
	case s.acknowledged != last && s.holdsForAll(func(f *follower) bool { return f.commitIndex >= last.Index }):
		s.acknowledged = last
		for _, id := range s.listSilentVoters() {
			r.raft.respondFor(id, raftpb.MsgAppResp, r.leader.term, last.Index)
		}
	}
}

// end makes a leader start a new term, in which Raft has forgotten the substituted acknowledgements.
func (s *substitution) end() {
	r := s.replica
	if r.substitution = nil; r.raft.isLeader() {
		r.election.restartTerm()
	}
}

// listPossibleSubstitutes returns the learners that the replica asks under rule 5, and the other voters.
func (c *recovery) listPossibleSubstitutes() (nodeIDs, otherVoters []uint64) {
	r := c.replica
	newest := r.getNewestMembership()
	if !r.isInVoterPair() || r.dataState != dataComplete {
		return nil, nil
	}
	voters := listNodes(newest.voters)
	// The addition of a learner may be committed without this replica's knowledge.
	nodeIDs = listNodes(slices.Concat(newest.learners, r.listPendingMembers()))
	nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return slices.Contains(voters, nodeID) })
	return nodeIDs, slices.DeleteFunc(voters, func(nodeID uint64) bool { return nodeID == r.host.nodeID })
}

// listAwaitedSubstitutes returns the learners whose answers rule 5 still needs. Another voter would know of a
// substitution if it is intact or has its watermarks, so a silent learner is then skipped: the group must survive its failure.
func (c *recovery) listAwaitedSubstitutes() []uint64 {
	h := c.replica.host
	nodeIDs, otherVoters := c.listPossibleSubstitutes()
	hasUnconfirmedVoter := slices.ContainsFunc(otherVoters, func(voterID uint64) bool { return !c.isIntact(voterID) && !c.hasConfirmedMembership(voterID) })
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool {
		isReportedSilent := slices.ContainsFunc(otherVoters, func(voterID uint64) bool { return slices.Contains(h.peers.getPeer(voterID).silentNodes, nodeID) })
		isSilent := !h.peers.getPeer(nodeID).isLive && (h.now >= c.startTime+h.tuning.PeerTimeout || isReportedSilent)
		return !c.isComparing || c.answers[nodeID] != nil || h.peers.isRemovedAndSilent(nodeID) ||
			(isSilent && (!hasUnconfirmedVoter || planted.IsActive(planted.SkipSubstitute)))
	})
}

func (c *recovery) isIntact(nodeID uint64) bool {
	return c.answers[nodeID] != nil && c.getDataState(nodeID) != dataLost
}

// findSubstitutes returns the other voter and the learners if all of them are in one of states, or nil.
func (c *recovery) findSubstitutes(states ...replicationpb.DataState) []uint64 {
	learners := listNodes(c.replica.getNewestMembership().learners)
	if !c.isComparing || len(learners) == 0 {
		return nil
	}
	_, otherVoters := c.listPossibleSubstitutes()
	nodeIDs := slices.Sorted(slices.Values(slices.Concat(learners, otherVoters)))
	if len(otherVoters) != 1 || c.hasConfirmedMembership(otherVoters[0]) || slices.ContainsFunc(nodeIDs, func(nodeID uint64) bool { return !slices.Contains(states, c.getDataState(nodeID)) }) {
		return nil
	}
	return nodeIDs
}

// advanceClock sets h.now. After a pause of the process, the replicas that rule 5 concerns compare again.
func (h *Host) advanceClock(now time.Time) {
	isAfterPause := now.Sub(h.clock.ConvertToTime(h.now)) > 2*h.tuning.PeerTimeout
	if h.now = h.clock.Advance(now); !isAfterPause {
		return
	}
	for _, r := range slices.Clone(h.replicas.values) {
		if nodeIDs, _ := r.recovery.listPossibleSubstitutes(); len(nodeIDs) > 0 {
			r.recovery.repeatComparison()
		}
	}
}

func (c *recovery) repeatComparison() {
	r := c.replica
	c.isComparing, c.answers, c.nonce, c.startTime = true, nil, r.host.DrawNonce(), r.host.now
	if r.raft.isLeader() {
		r.raft.adoptTerm(r.raft.BasicStatus().GetTerm() + 1)
	}
	r.election.forgetLeader()
	c.probeTime, c.probeCount = r.host.scheduleScan(r.host.now), 0
}
