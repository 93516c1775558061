package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

func encodeWholeStoreEvent(eventID string) []byte {
	return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "device", ID: eventID, Type: "noted", Data: []byte("1")})
}

// commitAtSuccessor applies commit as an entry of the current term that no Leader hears of.
func (n *network) commitAtSuccessor(commit eventlog.Commit) {
	command := storage.Command{Term: n.term, Commits: []storage.StoreCommit{{StoreID: testStoreID, Commit: commit}}}
	leaderSide{network: n}.Propose(testPartition, n.term, storage.EncodeCommand(command))
	n.applyEntries()
}

func TestDeposedLeaderRejectsNothing(t *testing.T) {
	retried := encodeWholeStoreEvent("retried")
	committedOutcome := []sequencer.Duplicate{{Outcome: eventlog.Outcome{Seq: 2}}}
	for name, test := range map[string]struct {
		request            sequencer.AppendRequest
		isDropped          bool
		expectedDuplicates []sequencer.Duplicate
	}{
		"committed event": {request: sequencer.AppendRequest{Records: retried}, expectedDuplicates: committedOutcome},
		"tombstone":       {request: sequencer.AppendRequest{Records: retried}, isDropped: true, expectedDuplicates: []sequencer.Duplicate{{}}},
		"turn":            {request: sequencer.AppendRequest{Records: retried, WaitForTurn: true}, expectedDuplicates: committedOutcome},
		"unknown base":    {request: sequencer.AppendRequest{Records: retried, BaseSeq: 2}, expectedDuplicates: committedOutcome},
		"import": {
			request:            sequencer.AppendRequest{Import: new(eventlog.NewBlock(eventlog.StartCursor(testStoreID), retried, 1))},
			expectedDuplicates: committedOutcome,
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.submit(peerwire.NewAppendRequest(testStoreID, sequencer.AppendRequest{Records: encodeWholeStoreEvent("first")}))
			n.run(settleDuration)
			n.electWithoutNotice(2)
			// The Leaders share a database, so the deposed one must decide before the successor's commit.
			result := n.submit(peerwire.NewAppendRequest(testStoreID, test.request))
			n.run(settleDuration)
			require.False(t, result.isDone, "the deposed leader answered %v", result.response)

			commit := eventlog.Commit{Block: eventlog.NewBlock(n.readHead(), retried, 1)}
			if test.isDropped {
				commit = eventlog.Commit{Block: eventlog.NewBlock(n.readHead(), nil, 0), Tombstones: []eventlog.EventKey{{ClientID: "device", ID: "retried"}}}
			}
			n.commitAtSuccessor(commit)
			n.leaders[1].CloseTerm(n.now, testPartition)
			n.run(time.Second)
			require.NoError(t, result.err)
			require.Equal(t, test.expectedDuplicates, result.response.GetAppendResult().Decode().Duplicates)
		})
	}
}

func TestOnlyARejectionWithoutALaterEntryCostsARead(t *testing.T) {
	n := newNetwork(t, 1)
	submit := func(eventID string) *answer {
		return n.submit(peerwire.NewAppendRequest(testStoreID, sequencer.AppendRequest{Records: encodeWholeStoreEvent(eventID)}))
	}
	submit("committed")
	beforeProposal := submit("before the proposal")
	n.run(settleDuration)
	require.Equal(t, sequencer.AppendServerAhead, beforeProposal.response.GetAppendResult().Decode().Status)
	require.Zero(t, n.readCount)

	n.isLogStalled = true
	n.submitAppend(testStoreID, "proposed")
	n.run(settleDuration)
	afterProposal, concurrent := submit("after the proposal"), submit("concurrent")
	n.run(settleDuration)
	n.isLogStalled = false
	n.run(settleDuration)
	for _, rejected := range []*answer{afterProposal, concurrent} {
		require.Equal(t, sequencer.AppendServerAhead, rejected.response.GetAppendResult().Decode().Status)
	}
	require.Equal(t, 1, n.readCount)
}
