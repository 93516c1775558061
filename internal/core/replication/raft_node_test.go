package replication

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/storage"
)

// These tests state what this package assumes of etcd raft beyond its documentation.

// contractNode is replica 1 of three, with a disk that is done at once.
type contractNode struct {
	raftNode
	log       *raftLog
	committed []*raftpb.Entry
	snapshot  *raftpb.Snapshot
}

func newFollower() *contractNode {
	log := &raftLog{
		truncated: initialEntry, last: initialEntry, confState: membership{voters: []uint64{1, 2, 3}}.buildConfState(),
		hardState: &raftpb.HardState{Term: new(initialEntry.Term), Commit: new(initialEntry.Index)},
	}
	log.appendEntries([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1))}, {Index: new(uint64(3)), Term: new(uint64(1))}})
	return &contractNode{raftNode: newRaftNode(1, log, initialEntry.Index, raftLogger{slog.New(slog.DiscardHandler), 0}, func() {}), log: log}
}

// newLeader returns the leader of term 2. Its log ends at index 4, which replica 2 has acknowledged.
func newLeader(t *testing.T) *contractNode {
	n := newFollower()
	n.startVote()
	require.Equal(t, []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVote}, n.takeMessages())
	n.receive(raftpb.MsgVoteResp, 2, 0)
	n.receive(raftpb.MsgAppResp, 2, 4)
	n.requireStatus(t, raft.StateLeader, 2, 1)
	return n
}

func (n *contractNode) receive(messageType raftpb.MessageType, from, index uint64) {
	n.step(&raftpb.Message{Type: &messageType, From: &from, Term: new(n.BasicStatus().GetTerm()), Index: &index})
	n.takeMessages()
}

// takeMessages returns the types of the pending messages for the other replicas.
func (n *contractNode) takeMessages() (types []raftpb.MessageType) {
	for n.HasReady() {
		ready := n.Ready()
		if len(ready.Entries) > 0 {
			n.log.appendEntries(ready.Entries)
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			n.snapshot = ready.Snapshot
			return types
		}
		n.committed = append(n.committed, ready.CommittedEntries...)
		messages := ready.Messages
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend {
				messages = append(messages, message.Responses...)
			}
		}
		for _, message := range messages {
			if message.GetTo() == 1 {
				n.step(message)
			} else if !raft.IsLocalMsgTarget(message.GetTo()) {
				types = append(types, message.GetType())
			}
		}
	}
	return types
}

func (n *contractNode) requireStatus(t *testing.T, state raft.StateType, term, leaderID uint64) {
	t.Helper()
	status := n.BasicStatus()
	require.Equal(t, []any{state, term, leaderID}, []any{status.RaftState, status.GetTerm(), status.Lead})
}

func TestRaftStartsAPreVoteWithoutTicks(t *testing.T) {
	n := newFollower()
	n.startPreVote()
	require.Equal(t, []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgPreVote}, n.takeMessages())
	n.requireStatus(t, raft.StatePreCandidate, 1, 0)
}

func TestRaftSendsHeartbeatsWithoutTicks(t *testing.T) {
	n := newLeader(t)
	n.sendHeartbeats()
	require.Equal(t, []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeat}, n.takeMessages())
}

func TestRaftStepsDownInItsTermDespiteAnActiveMajority(t *testing.T) {
	n := newLeader(t)
	n.stepDown()
	n.requireStatus(t, raft.StateFollower, 2, 0)
	require.EqualValues(t, 1, n.BasicStatus().GetVote())
}

func TestRaftAdoptsOnlyAHigherTerm(t *testing.T) {
	n := newLeader(t)
	for _, term := range []uint64{0, 1, 2} {
		n.adoptTerm(term)
		n.requireStatus(t, raft.StateLeader, 2, 1)
	}
	n.adoptTerm(7)
	n.requireStatus(t, raft.StateFollower, 7, 0)
	require.Empty(t, n.takeMessages())
}

func TestRaftCommitsWithoutALeaderAndAcceptsPartialApplies(t *testing.T) {
	n := newFollower()
	n.startPreVote()
	n.takeMessages()
	n.advanceCommit(3)
	require.Empty(t, n.takeMessages())
	n.requireStatus(t, raft.StateFollower, 1, 0)
	require.Len(t, n.committed, 2)
	for _, entry := range n.committed {
		n.reportApplied([]*raftpb.Entry{entry})
		require.Equal(t, entry.GetIndex(), n.BasicStatus().Applied)
	}
}

func TestRaftRetriesAnAppendAfterACacheMissAndSendsNoSnapshot(t *testing.T) {
	n := newLeader(t)
	entries := n.log.listEntriesAfter(0)
	n.log.evictEntries(4, 1<<20)
	n.retryAppend(3)
	require.Empty(t, n.takeMessages())
	require.EqualValues(t, 4, n.log.missingIndex)
	n.log.missingIndex, n.log.fetched = 0, entries
	n.retryAppend(3)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgApp}, n.takeMessages())
}

func TestRaftReportsTheEntriesThatItHasSent(t *testing.T) {
	n := newLeader(t)
	require.NoError(t, n.Propose([]byte("entry 5")))
	n.takeMessages()
	require.True(t, n.hasSentEntry(2, 5))
	require.False(t, n.hasSentEntry(2, 6))
	require.False(t, n.hasSentEntry(3, 4), "replica 3 may reject its first append")
}

func TestRaftFollowsACampaignRequestOnlyOnce(t *testing.T) {
	n, request := newFollower(), buildCampaignRequest(1, 1)
	request.From = new(uint64(2))
	for range 2 {
		n.step(request)
		n.takeMessages()
		n.requireStatus(t, raft.StateCandidate, 2, 0)
	}
}

func TestRaftAcceptsOnlyASnapshotBeyondItsLog(t *testing.T) {
	n := newFollower()
	for _, index := range []uint64{3, 9} {
		n.offerSnapshot(2, 1, buildSnapshot(storage.EntryID{Index: index, Term: 1}, n.log.confState))
		n.takeMessages()
		require.Equal(t, index == 9, n.snapshot != nil, "index %d", index)
	}
}

func TestRaftKeepsTheMatchIndexAfterARollbackRejection(t *testing.T) {
	for followerID, expectedMatch := range map[uint64]uint64{2: 4, 3: 0} {
		for _, index := range []uint64{3, 4} {
			n := newLeader(t)
			rejection := buildRollbackRejection(1, 2, index)
			rejection.From = &followerID
			n.step(rejection)
			// Raft ignores it unless it matches the pending probe. Then it falls back to a snapshot.
			var expectedMessages []raftpb.MessageType
			if followerID == 3 && index == 3 {
				expectedMessages = []raftpb.MessageType{raftpb.MsgSnap}
			}
			require.Equal(t, expectedMessages, n.takeMessages())
			n.requireStatus(t, raft.StateLeader, 2, 1)
			require.Equal(t, expectedMatch, n.Status().Progress[followerID].Match, "follower %d, index %d", followerID, index)
		}
	}
}
