package replication

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

const (
	// The appends that wait for all peers together take at most this fraction of Tuning.MaxBacklogSize.
	// Further ones are discarded, and Raft repeats them after a rejection.
	appendQueueDivisor = 4
	// Old entries are read for a peer only within this fraction.
	fetchQueueDivisor = 16
	// maxProbeSize bounds the entries of an append that probes a follower's log.
	maxProbeSize = 16 << 10
)

// appendQueue holds the appends that wait for room in the send window of a peer. The groups get equal
// shares of the link by fair queueing, so the backlog of one does not delay the others.
type appendQueue struct {
	// appends is sorted by finishTag.
	appends []queuedAppend
	size    int
	// groupCount counts the groups that have an append in the queue.
	groupCount int
	// virtualTime counts the bytes that a group with a permanent backlog has been due. It exceeds no queued finishTag.
	virtualTime uint64
}

type queuedAppend struct {
	leader    *leaderState
	to        *follower
	message   *replicationpb.RaftMessage
	size      int
	finishTag uint64
}

func measureEntries(entries []*replicationpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}

// isWindowFull reports whether an append to p would have to wait.
func (p *peer) isWindowFull() bool {
	return p.link.live.getFreeSize() <= p.outboxSize
}

// hasQueueRoom lets the queue of p grow while it is smaller than the free part of the budget, so that slow peers leave room for the others.
func (t *peerTable) hasQueueRoom(p *peer, budgetDivisor int) bool {
	if p.appendQueue.size == 0 {
		return true
	}
	freeSize := t.host.tuning.MaxBacklogSize / budgetDivisor
	for _, other := range t.values {
		freeSize -= other.appendQueue.size
	}
	return p.appendQueue.size < freeSize
}

// shortenProbe removes the entries from a large append that probes a follower's log. Raft repeats a probe
// after every answer to a heartbeat, and so would fill a slow link with copies.
func (l *leaderState) shortenProbe(message *raftpb.Message) {
	size := 0
	for _, entry := range message.Entries {
		size += len(entry.GetData())
	}
	if size > maxProbeSize && l.replica.raft.isProbing(replicaID(message.GetTo())) {
		message.Entries = nil
	}
}

// queueAppend reports whether it has taken message, which otherwise may be sent at once.
func (l *leaderState) queueAppend(p *peer, message *replicationpb.RaftMessage) bool {
	q := &p.appendQueue
	if len(q.appends) == 0 && !p.isWindowFull() {
		return false
	}
	f := l.findFollower(p.nodeID)
	if f == nil {
		return false
	}
	if f.queuedAppendCount > 0 && message.Index < f.queuedIndex {
		// Raft has gone back in the log, and will repeat the rest.
		q.discardAppends(func(queued queuedAppend) bool { return queued.to == f })
	}
	size := measureEntries(message.Entries) + messageOverhead
	if !l.replica.host.peers.hasQueueRoom(p, appendQueueDivisor) && (f.queuedAppendCount > 0 || size > maxProbeSize) {
		return true
	}
	if f.queuedAppendCount == 0 {
		f.finishTag = q.virtualTime
		q.groupCount++
	}
	f.finishTag += uint64(size)
	f.queuedAppendCount, f.queuedIndex = f.queuedAppendCount+1, message.Index+uint64(len(message.Entries))
	index := sort.Search(len(q.appends), func(index int) bool { return q.appends[index].finishTag > f.finishTag })
	q.appends, q.size = slices.Insert(q.appends, index, queuedAppend{l, f, message, size, f.finishTag}), q.size+size
	return true
}

func (q *appendQueue) discardAppends(shouldDiscard func(queuedAppend) bool) {
	q.appends = slices.DeleteFunc(q.appends, func(queued queuedAppend) bool {
		isDiscarded := shouldDiscard(queued)
		if isDiscarded {
			q.releaseAppend(queued)
		}
		return isDiscarded
	})
}

func (q *appendQueue) releaseAppend(queued queuedAppend) {
	q.size -= queued.size
	if queued.to.queuedAppendCount--; queued.to.queuedAppendCount == 0 {
		q.groupCount--
	}
}

// advanceVirtualTime adds one group's share of sent, which must not be released yet. A jump to its
// finishTag would put a new small append behind one large append of every group with a backlog.
func (q *appendQueue) advanceVirtualTime(sent queuedAppend) {
	startTag, share := sent.finishTag-uint64(sent.size), uint64(max(sent.size/q.groupCount, 1))
	q.virtualTime = min(max(q.virtualTime, startTag)+share, sent.finishTag)
}

// sendQueuedAppends fills the send window of p.
func (t *peerTable) sendQueuedAppends(p *peer) {
	q, count := &p.appendQueue, 0
	for ; count < len(q.appends) && !p.isWindowFull(); count++ {
		queued := q.appends[count]
		q.advanceVirtualTime(queued)
		q.releaseAppend(queued)
		if r := queued.leader.replica; r.leader == queued.leader && !r.isClosed {
			t.addRaftMessage(p, queued.message)
		}
	}
	q.appends = slices.Delete(q.appends, 0, count)
}

// canUseFetchedEntries reports whether f may lack entries below highIndex, and they would not just wait in memory.
func (l *leaderState) canUseFetchedEntries(f *follower, highIndex uint64) bool {
	return f.isResponsive && f.matchIndex+1 < highIndex && f.queuedAppendCount == 0 && l.replica.host.peers.hasQueueRoom(f.peer, fetchQueueDivisor)
}
