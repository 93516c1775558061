package sequencer

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestTurnIsValidAfterALongWait(t *testing.T) {
	store := newTestStore()
	runLine := func(format string, arguments ...any) string {
		command, commandArguments, err := datadriven.ParseLine(fmt.Sprintf(format, arguments...))
		require.NoError(t, err)
		return store.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: commandArguments})
	}
	runLine("append client=first events=(e)")
	// Each of these misses its turn, so the request of "last" waits through two sweeps of idle clients.
	absentCount := int(2*idleTimeout/defaultTurnTimeout) + 1
	for index := range absentCount {
		runLine("append client=absent%d events=(e) wait", index)
	}
	runLine("append client=last events=(e) wait")
	// The newest requests go between the oldest.
	for index := range absentCount {
		runLine("append client=later%d events=(e) wait", index)
	}
	require.Contains(t, runLine("sleep ms=%d", int64(2*absentCount-1)*defaultTurnTimeout.Milliseconds()), "queue [last/turn]")
	require.Contains(t, runLine("append client=last base=1 events=(e) turn"), "last: committed")
}

func TestTurnHoldersTogetherStayWithinTheSizeOfACommit(t *testing.T) {
	const holderCount, eventCount = 6, 4
	store := newTestStore()
	appendEvents := func(holder int, baseSeq uint64, firstCounter, dataSize int) {
		name := fmt.Sprint("holder", holder)
		var records []byte
		for counter := range eventCount {
			records = eventlog.AppendRecord(records, &eventlog.Event{
				ClientID: name, ID: fmt.Sprint("e.", firstCounter+counter), Type: "t", Data: make([]byte, dataSize), ConflictKeys: eventlog.Scope{name},
			})
		}
		store.sequencer.Append(store.now, store.getOrigin(name), AppendRequest{Records: records, BaseSeq: baseSeq, WaitForTurn: true, Turn: store.turns[name]})
	}
	// The second push of each holder is stale, and gets a turn.
	for _, firstCounter := range []int{0, eventCount} {
		for holder := range holderCount {
			appendEvents(holder, 0, firstCounter, 1)
			store.flush(t, true)
		}
	}
	require.Len(t, store.turns, holderCount)
	for holder := range holderCount {
		appendEvents(holder, store.head.Seq, eventCount, 1_000_000)
	}
	store.flush(t, false)
	proposedCount := 0
	for _, commit := range store.outstanding {
		require.LessOrEqual(t, commit.Block.PlainSize, eventlog.MaxPlainSize)
		proposedCount += commit.Block.EventCount()
	}
	require.Equal(t, holderCount*eventCount, proposedCount)
}

func TestSuspendedTurnsEndWithTheCommitOfTheLastHolder(t *testing.T) {
	s := newTestStore()
	s.runLine(t, "append client=first events=(e)")
	s.runLine(t, "append client=holder events=(e) wait")
	s.runLine(t, "append client=next events=(e) wait")
	s.sequencer.SuspendTurns(true)
	require.True(t, s.sequencer.HasTurnInUse())
	s.runLine(t, "append client=holder base=1 events=(e) turn hold")
	require.True(t, s.sequencer.HasTurnInUse(), "the push is not confirmed")
	require.NotContains(t, s.runLine(t, "confirm"), "has_turn=true")
	require.False(t, s.sequencer.HasTurnInUse())
	s.sequencer.SuspendTurns(false)
	require.Contains(t, s.runLine(t, "confirm"), "next: server_ahead first_seq=0 head=2 duplicates=[] has_turn=true")
}
