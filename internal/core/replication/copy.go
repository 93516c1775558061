package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/storage"
)

// logCopy fetches a more complete log from another replica while the group has no leader, because
// an election may need the vote of a replica that must catch up first (recovery.go).
//
// A more complete log, in Raft's order, has every committed entry of a less complete one. So the source needs
// neither a term of its own nor an intact disk. It sends entries, or a snapshot if it has truncated them.
type logCopy struct {
	replica *replica
	// position is the last entry received. isRequestDue is set by an answer and by each round of probes.
	position     storage.EntryID
	isRequestDue bool
}

// findSource returns the peer to copy from, or nil.
func (c *logCopy) findSource() *peer {
	r := c.replica
	if order := r.getPromotion(); order != nil && r.isCaughtUp() {
		return r.host.peers.get(order.Source)
	}
	if r.recovery.isComparing || r.isCaughtUp() {
		return nil
	}
	var source *peer
	best := r.log.last
	for _, p := range r.host.peers.values {
		if last := getLastEntry(r.recovery.answers[p.nodeID]); p.isLive && isBehind(best, last) {
			source, best = p, last
		}
	}
	return source
}

// sendRequest waits for the replica's writes, so that a request also acknowledges its term and position.
func (c *logCopy) sendRequest() {
	r := c.replica
	if !c.isRequestDue || r.pendingWriteCount > 0 {
		return
	}
	c.isRequestDue = false
	source := c.findSource()
	if source == nil || r.leaderID != 0 {
		return
	}
	if commit := r.hardState.GetCommit(); c.position.Index < commit || r.log.findTerm(c.position.Index) != c.position.Term {
		c.position = storage.EntryID{Index: commit, Term: r.log.findTerm(commit)}
	}
	outbox := r.host.peers.reserveOutbox(source, 0)
	outbox.CopyRequests = append(outbox.CopyRequests, &replicationpb.CopyRequest{
		Group: r.group, ReplicaId: uint64(r.id), Term: r.hardState.GetTerm(), Index: c.position.Index, LogTerm: c.position.Term,
		IsPromoting: r.getPromotion() != nil && r.getPromotion().Source == source.nodeID,
	})
}

func (h *Host) receiveCopyRequest(p *peer, request *replicationpb.CopyRequest) {
	r := h.replicas.get(request.Group)
	if r == nil || replicaID(request.ReplicaId).nodeID() != p.nodeID {
		return
	}
	if r.process(); r.isClosed || r.leaderID != 0 || !r.hasData {
		return
	}
	if r.getPromotion() != nil && request.IsPromoting && request.Term == r.hardState.GetTerm() {
		r.promotion.requests[p.nodeID] = request
		r.markDirty()
	}
	r.answerCopyRequest(request)
}

func (r *replica) answerCopyRequest(request *replicationpb.CopyRequest) {
	switch first := r.log.getFirstCachedIndex(); {
	case request.Index < r.log.truncated.Index:
		r.host.snapshotSender.queueCopy(r, replicaID(request.ReplicaId), max(request.Term, r.hardState.GetTerm()))
	case r.log.findTerm(request.Index) != request.LogTerm:
		r.sendCopy(request, nil)
	case request.Index+1 < first:
		r.host.taskQueues.fetches = append(r.host.taskQueues.fetches, &fetchItem{replica: r, group: r.group, low: request.Index + 1, high: first, request: request})
	case request.Index < r.log.last.Index:
		entries, _ := r.log.Entries(request.Index+1, r.log.last.Index+1, maxMessageSize) // They are in the cache.
		r.sendCopy(request, entries)
	}
}

// sendCopy sends entries, which follow the position of request. Without any, it reports a different entry there.
func (r *replica) sendCopy(request *replicationpb.CopyRequest, entries []*raftpb.Entry) {
	reply := &replicationpb.CopyReply{LastIndex: r.log.last.Index, LastTerm: r.log.last.Term, Append: &replicationpb.RaftMessage{
		Group: r.group, Type: int32(raftpb.MsgApp), To: request.ReplicaId, Term: r.hardState.GetTerm(),
		Index: request.Index, LogTerm: r.log.findTerm(request.Index), Commit: r.hardState.GetCommit(), Entries: encodeEntries(entries),
	}}
	outbox := r.host.peers.reserveOutbox(r.host.peers.getPeer(replicaID(request.ReplicaId).nodeID()), measureEntries(reply.Append.Entries))
	outbox.CopyReplies = append(outbox.CopyReplies, reply)
}

func (h *Host) receiveCopyReply(reply *replicationpb.CopyReply) {
	m := reply.GetAppend()
	r := h.replicas.get(m.GetGroup())
	if r == nil || uint64(r.id) != m.GetTo() {
		return
	}
	r.process()
	c, last := &r.logCopy, storage.EntryID{Index: reply.LastIndex, Term: reply.LastTerm}
	if r.isClosed || r.leaderID != 0 || r.recovery.isComparing || m.Index != c.position.Index || !isBehind(r.log.last, last) || r.stopIfAppendConflicts(m) {
		return
	}
	if len(m.Entries) == 0 || r.log.findTerm(m.Index) != m.LogTerm {
		c.position = storage.EntryID{}
		return
	}
	entries := decodeRaftMessage(m).Entries
	r.raft.appendCopy(max(last.Term, r.hardState.GetTerm()), storage.EntryID{Index: m.Index, Term: m.LogTerm}, entries, m.Commit)
	c.position, c.isRequestDue = getEntryID(entries[len(entries)-1]), true
}

// queueCopy starts a snapshot for a replica without a leader. It ends once r has one.
func (s *snapshotSender) queueCopy(r *replica, to replicaID, term uint64) {
	if !slices.ContainsFunc(slices.Concat(s.waiting, s.outgoing), func(t *outgoingSnapshot) bool { return t.replica == r && t.to.id == to }) {
		receiver := &follower{id: to, peer: s.host.peers.getPeer(to.nodeID())}
		s.waiting = append(s.waiting, &outgoingSnapshot{id: s.host.DrawNonce(), replica: r, to: receiver, term: term})
	}
}
