package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wistera/lineal/internal/storage"
)

// raftNode adds the operations that etcd raft offers only through its own timers, or not at all.
// Each fabricates a message, so each relies on undocumented behavior and has a test in
// raft_node_test.go. No other code may build a message for Step.
type raftNode struct {
	*raft.RawNode
	// markDirty is called after each input.
	markDirty func()
}

func newRaftNode(id replicaID, log *raftLog, appliedIndex uint64, logger raft.Logger, markDirty func()) raftNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(id), Storage: log, Applied: appliedIndex, Logger: logger,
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
	return raftNode{node, markDirty}
}

// step passes on a message that Raft has created, here or on another node.
func (n raftNode) step(message *raftpb.Message) {
	// The only error is a response from a replica that has left the group.
	_ = n.Step(message)
	n.markDirty()
}

// stepLocal names a storage thread as the sender, because Step refuses local messages from any other.
func (n raftNode) stepLocal(messageType raftpb.MessageType) {
	n.step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// startPreVote makes a voter campaign.
func (n raftNode) startPreVote() { n.stepLocal(raftpb.MsgHup) }

// startVote makes a follower campaign without a pre-vote.
func (n raftNode) startVote() { n.stepLocal(raftpb.MsgTimeoutNow) }

func (n raftNode) forgetLeader() { n.stepLocal(raftpb.MsgForgetLeader) }

func (n raftNode) sendHeartbeats() { n.stepLocal(raftpb.MsgBeat) }

// stepDown makes a leader that has other voters a follower of the same term.
func (n raftNode) stepDown() {
	// The first check marks all followers as inactive, so the second one fails.
	n.stepLocal(raftpb.MsgCheckQuorum)
	n.stepLocal(raftpb.MsgCheckQuorum)
}

// adoptTerm makes the node a follower without a leader if term is higher than its own.
func (n raftNode) adoptTerm(term uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
}

// advanceCommit sets the commit index of a node without a leader, and leaves it a follower without one.
func (n raftNode) advanceCommit(index uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.LocalAppendThread), Term: new(n.BasicStatus().GetTerm()), Commit: &index})
	n.forgetLeader()
}

func (n raftNode) isLeader() bool { return n.BasicStatus().RaftState == raft.StateLeader }

// appendCopy appends entries after previous, adopts term and commit, and leaves the node a follower without a leader.
func (n raftNode) appendCopy(term uint64, previous storage.EntryID, entries []*raftpb.Entry, commit uint64) {
	n.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raft.LocalAppendThread), Term: &term, Index: &previous.Index, LogTerm: &previous.Term, Entries: entries, Commit: &commit,
	})
	n.forgetLeader()
}

// retryAppend makes a leader read its log again for a follower that is behind.
func (n raftNode) retryAppend(to replicaID) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(to)), Term: new(n.BasicStatus().GetTerm())})
}

// hasSentEntry reports whether a leader has sent its log up to index to a follower that accepts its appends.
func (n raftNode) hasSentEntry(to replicaID, index uint64) bool {
	progress := n.Status().Progress[uint64(to)]
	return progress.Match >= index || (progress.State == tracker.StateReplicate && progress.Next > index)
}

// isProbing reports whether a leader is searching for the end of the log that it shares with a follower.
func (n raftNode) isProbing(to replicaID) (isProbing bool) {
	n.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || (id == uint64(to) && progress.State == tracker.StateProbe)
	})
	return isProbing
}

// startTransfer makes a leader refuse proposals, and tell the transferee to campaign once that has the whole log.
func (n raftNode) startTransfer(transferee replicaID) {
	n.TransferLeader(uint64(transferee))
	n.markDirty()
}

// offerSnapshot hands over a snapshot whose data has arrived outside of Raft.
func (n raftNode) offerSnapshot(from, term uint64, snapshot *raftpb.Snapshot) {
	n.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &from, Term: &term, Snapshot: snapshot})
}

// reportApplied acknowledges entries, which may be only a part of those in one Ready.
func (n raftNode) reportApplied(entries []*raftpb.Entry) {
	n.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// buildCampaignRequest makes a follower campaign without a pre-vote.
func buildCampaignRequest(to replicaID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(to)), Term: &term}
}

// buildRollbackRejection tells a leader that this follower lacks the entry at index. Unlike
// Raft's own rejections, it answers no append and has no hint.
func buildRollbackRejection(to, term, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: &to, Term: &term, Index: &index, Reject: new(true)}
}
