package replication

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// Two histories of one group exist only after a fault beyond the model, such as old copies of most of its disks.
// Both may hold acknowledged events, so a replica that meets the other one stops and keeps its data, across restarts too.
// Only an operator gives that up: by Host.DiscardConflict, or by a reset, whose later epoch conflicts with nothing.

var errDiverged = errors.New("the committed history differs from that of other replicas")

// Skips shrink as an epoch's terms approach skippedTermLimit, so that millions of starts stay below half a ResetGap.
const (
	skippedTermLimit = ResetGap / 4
	termSkipDivisor  = 1 << 11
	minTermSkipLimit = 1 << 10
)

// skipTerms moves a replica's first campaign to a random term, unless a running replica has had a leader. All disks may be
// old copies whose next terms another history has used, and Raft takes entries with the same index and term to be equal.
func (e *election) skipTerms() {
	r := e.replica
	if e.hasFreshTerm {
		return
	}
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateCandidate {
		remainingCount := skippedTermLimit - min(status.GetTerm()%ResetGap, skippedTermLimit)
		r.raft.adoptTerm(status.GetTerm() + 1 + hashPair(r.host.incarnation, r.group)%max(remainingCount/termSkipDivisor, minTermSkipLimit))
		r.raft.startVote()
		e.hasFreshTerm = true
	}
}

// contradicts reports whether no log can hold both entry and the replica's committed entries.
func (r *replica) contradicts(entry storage.EntryID) bool {
	index := max(min(entry.Index, r.hardState.GetCommit()), r.log.truncated.Index)
	term := r.log.findTerm(index)
	if entry.Term == 0 || term == 0 || GetEpochStart(term) != GetEpochStart(entry.Term) {
		return false
	}
	return (entry.Index <= index && entry.Term > term) || (entry.Index >= index && entry.Term < term)
}

// stopIfContradicted reports whether it has stopped r. entry is committed, or in a log that must include all of r's commits.
func (r *replica) stopIfContradicted(entry storage.EntryID) bool {
	if !r.contradicts(entry) {
		return false
	}
	r.stopDiverged(fmt.Errorf("a peer has term %d at index %d of group %d: %w", entry.Term, entry.Index, r.group, errDiverged))
	return true
}

// isFromConflictingStart reports whether reply comes from a replica that has just started on another history.
// That one stops itself, and must not stop the running replicas too, which may be a majority.
func (h *Host) isFromConflictingStart(reply *replicationpb.ProbeReply) bool {
	r := h.replicas.get(reply.Group)
	return r != nil && r.election.hasFreshTerm && !reply.HasFreshTerm && r.contradicts(decodeMembership(reply.Membership).entry)
}

// stopIfAppendConflicts checks the last entry of an append that r has committed. Raft would not notice a difference there.
func (r *replica) stopIfAppendConflicts(m *replicationpb.RaftMessage) bool {
	entry := storage.EntryID{Index: m.Index, Term: m.LogTerm}
	if raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat {
		entry.Index = m.Commit
	} else if index := min(r.hardState.GetCommit(), m.Index+uint64(len(m.Entries))); index > m.Index {
		entry = storage.EntryID{Index: index, Term: m.Entries[index-m.Index-1].Term}
	}
	return r.stopIfContradicted(entry)
}

// stopIfChangeConflicts reports whether it has stopped r, because Raft would panic on the committed change in entry. Two
// histories with equal terms pass the checks above, so such a change can follow a membership that r has never had.
func (r *replica) stopIfChangeConflicts(entry *raftpb.Entry) bool {
	err := checkChange(r.log.confState, decodeMembershipChange(entry))
	if err != nil {
		r.stopDiverged(fmt.Errorf("the membership change at index %d of group %d is impossible (%w): %w", entry.GetIndex(), r.group, err, errDiverged))
	}
	return err != nil
}

// checkChange applies change to a copy of state, as reconfiguration.applyChange would.
func checkChange(state *raftpb.ConfState, change *raftpb.ConfChangeV2) (err error) {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	copied := &changer.Tracker
	copied.Config, copied.Progress, err = confchange.Restore(changer, state)
	if err == nil && (change.LeaveJoint() || (isPromotion(change) && len(state.GetVotersOutgoing()) > 0)) {
		copied.Config, copied.Progress, err = changer.LeaveJoint()
	}
	switch autoLeave, isEntering := change.EnterJoint(); {
	case err != nil || change.LeaveJoint():
	case isEntering:
		_, _, err = changer.EnterJoint(autoLeave, change.GetChanges()...)
	default:
		_, _, err = changer.Simple(change.GetChanges()...)
	}
	return err
}

func (r *replica) stopDiverged(cause error) {
	record := &replicationpb.ReplicaRecord{Version: formatVersion, ReplicaId: uint64(r.id), IsDiverged: true}
	r.host.taskQueues.queueWrite(writeItem{replica: r, shouldSync: true, update: storage.RaftUpdate{Group: r.group, Metadata: mustMarshal(record)}})
	r.discard(cause)
}

// IsDiverged reports whether the stored events of group are from a conflicting history,
// until a rebuild has replaced them. Any goroutine may call it.
func (h *Host) IsDiverged(group uint64) bool {
	_, isDiverged := h.taskQueues.divergedGroups.Load(group)
	return isDiverged
}

func (known *remnant) isDiverged() bool { return known != nil && errors.Is(known.damage, errDiverged) }

// mayCreateReplica reports whether an empty replica with id may take the place of what the node has left of group.
func (h *Host) mayCreateReplica(group uint64, id replicaID) bool {
	known := h.remnants[group]
	return id.nodeID() == h.nodeID && id > known.getRemovedID() && (!known.isDiverged() || HasResetBetween(known.last.Index, id.creationIndex()))
}

// DiscardConflict lets the peers refill a replica that has diverged, or whose watermark they do not reach.
func (h *Host) DiscardConflict(group uint64) {
	if known := h.remnants[group]; known.isDiverged() {
		known.damage = errors.New("an operator has given up its conflicting history")
	}
	delete(h.watermarks.Groups, group)
	h.watermarks.isChanged = true
	if r := h.replicas.get(group); r != nil {
		r.recovery.evaluateAnswers()
	}
}
