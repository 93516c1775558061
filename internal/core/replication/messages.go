package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// sendRaftMessage queues a message of r for its receiver, which may be r itself.
func (r *replica) sendRaftMessage(message *raftpb.Message) {
	to := replicaID(message.GetTo())
	if to == r.id {
		r.raft.step(message)
		if planted.IsActive(planted.AcknowledgeOnOneReplica) && r.leader != nil && len(r.leader.followers) > 0 && !r.leader.followers[0].peer.isLive {
			r.raft.step(&raftpb.Message{Type: message.Type, From: new(uint64(r.leader.followers[0].id)), Term: message.Term, Index: message.Index})
		}
		return
	}
	p := r.host.peers.get(to.nodeID())
	if p == nil || !p.isLive {
		return
	}
	encoded := &replicationpb.RaftMessage{
		Group: r.group, Type: int32(message.GetType()), From: uint64(r.id), To: uint64(to),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		encoded.ReplicatedIndex, encoded.Entries = r.replicatedIndex, encodeEntries(message.Entries)
		if r.leader != nil && r.leader.queueAppend(p, encoded) {
			return
		}
	case raftpb.MsgHeartbeat:
		encoded.ReplicatedIndex = r.replicatedIndex
		if encoded.LogTerm = r.log.findTerm(encoded.Commit); encoded.LogTerm == 0 {
			encoded.Commit = 0
		}
		if commitIndex := r.hardState.GetCommit(); commitIndex > encoded.Commit {
			encoded.LeaderCommit = commitIndex
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		encoded.Commit, encoded.IsLost = r.hardState.GetCommit(), !r.isDurablyComplete()
	}
	r.host.peers.addRaftMessage(p, encoded)
}

func encodeEntries(entries []*raftpb.Entry) []*replicationpb.Entry {
	encoded := make([]*replicationpb.Entry, len(entries))
	for index, entry := range entries {
		encoded[index] = &replicationpb.Entry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.GetData()}
	}
	return encoded
}

func (t *peerTable) addRaftMessage(p *peer, message *replicationpb.RaftMessage) {
	outbox := t.reserveOutbox(p, measureEntries(message.Entries))
	outbox.RaftMessages = append(outbox.RaftMessages, message)
}

func decodeRaftMessage(m *replicationpb.RaftMessage) *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), From: &m.From, To: &m.To, Term: &m.Term, LogTerm: &m.LogTerm,
		Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	if len(m.Entries) > 0 {
		message.Entries = make([]*raftpb.Entry, len(m.Entries))
		for offset, entry := range m.Entries {
			message.Entries[offset] = &raftpb.Entry{
				Index: new(m.Index + 1 + uint64(offset)), Term: &entry.Term, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
			}
		}
	}
	return message
}

func (h *Host) receiveRaftMessage(p *peer, m *replicationpb.RaftMessage) {
	messageType := raftpb.MessageType(m.Type)
	isRequest := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat ||
		messageType == raftpb.MsgVote || messageType == raftpb.MsgPreVote
	if replicaID(m.From).nodeID() != p.nodeID || m.Term == 0 {
		return
	}
	r := h.findReceiver(p, m.Group, replicaID(m.To), isRequest)
	if r == nil {
		return
	}
	isAccepted := true
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		isAccepted = r.checkLeaderMessage(m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		isAccepted = r.checkFollowerResponse(m)
	case raftpb.MsgPreVote:
		last := storage.EntryID{Index: m.Index, Term: m.LogTerm}
		if isAccepted = r.election.checkPreVote(p) && r.canVote(); isAccepted {
			r.election.resolveConcurrentPreVote(p, m.Term, last)
		}
	case raftpb.MsgVote:
		isAccepted = m.Term > r.recovery.termFloor && r.canVote()
	case raftpb.MsgTimeoutNow:
		isAccepted = r.canCampaign()
	case raftpb.MsgPreVoteResp:
		isAccepted = m.Reject || !r.election.isPreVoteCanceled
	case raftpb.MsgVoteResp:
	default:
		isAccepted = false
	}
	if isAccepted {
		r.raft.step(decodeRaftMessage(m))
	}
}

// findReceiver returns the replica that may handle a message from p, or nil. A
// request creates the replica: it is a new learner, or this node lost its disk.
func (h *Host) findReceiver(p *peer, group uint64, id replicaID, isRequest bool) *replica {
	r := h.replicas.get(group)
	if isRequest && (r == nil || id > r.id) && h.mayCreateReplica(group, id) {
		if r == nil {
			h.createEmptyReplica(group, id)
		} else {
			r.changeID(id)
		}
		r = h.replicas.get(group)
	}
	if r == nil || r.id != id {
		if r != nil && isRequest && id < r.id {
			// After a reset, replicas on disks that have returned may have a leader, and then send no probes.
			h.peers.sendProbeReply(p, h.describeGroup(group))
		}
		return nil
	}
	if r.recovery.isComparing {
		r.recovery.addProbeHint(p.nodeID)
		return nil
	}
	return r
}

// checkLeaderMessage reports whether r may step an append or a heartbeat.
func (r *replica) checkLeaderMessage(m *replicationpb.RaftMessage) bool {
	if m.Term < r.hardState.GetTerm() {
		return true
	}
	if r.stopIfAppendConflicts(m) {
		return false
	}
	r.leaderTime = r.host.now
	r.replicatedIndex, r.leaderCommit = m.ReplicatedIndex, max(m.Commit, m.LeaderCommit)
	r.lag.update(r.host.now, r.log.last.Index, r.leaderCommit)
	if raftpb.MessageType(m.Type) == raftpb.MsgApp {
		return r.canStoreEntries(m)
	}
	// Raft trusts that a follower has what it acknowledged. After a rollback it does
	// not, and would commit a missing or a different entry.
	if m.Commit > r.hardState.GetCommit() && r.log.findTerm(m.Commit) != m.LogTerm {
		r.sendRaftMessage(buildRollbackRejection(m.From, m.Term, m.Commit))
		m.Commit = 0
	}
	r.truncateIdleLog()
	return true
}
