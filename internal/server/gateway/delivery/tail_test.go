package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestTailBlocksStayValidWhileItChanges(t *testing.T) {
	leader, now := newTestLeader(1), startTime
	var recent tail
	var blocks []eventlog.Block
	for step := range 2000 {
		start := leader.getHead()
		records := make([]eventlog.Record, 1+leader.random.IntN(3))
		for index := range records {
			records[index].Bytes = leader.newRecord()
			leader.confirm(records[index].Bytes)
		}
		recent.add(now, start, leader.getHead(), records, nil)
		if now = now.Add(time.Millisecond); step%700 == 0 {
			now = now.Add(maxTailAge)
		}
		recent.trim(now)
		require.LessOrEqual(t, len(recent.data), maxTailSize)
		require.LessOrEqual(t, cap(recent.data), maxCapacityFactor*len(recent.data))

		seq := leader.random.Uint64N(leader.getHead().Seq + 1)
		block, isFound := recent.readAfter(seq)
		require.Equal(t, len(recent.segments) > 0 && seq >= recent.segments[0].start.Seq && seq < leader.getHead().Seq, isFound)
		if isFound {
			require.True(t, block.Start.Seq <= seq && seq < block.End.Seq)
			require.True(t, block.End == leader.getHead() || block.PlainSize >= eventlog.TargetBlockSize)
			require.Less(t, block.PlainSize, 2*eventlog.TargetBlockSize)
			blocks = append(blocks, block)
			_ = append(block.Data, 0) // a reader's append must not reach the tail
		}
	}
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		records := leader.records[block.Start.Seq:block.End.Seq]
		require.Equal(t, eventlog.NewBlock(leader.cursors[block.Start.Seq], slices.Concat(records...), len(records)), block)
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { recent.readAfter(recent.segments[0].start.Seq) }))

	recent.trim(now.Add(2 * maxTailAge))
	require.Zero(t, cap(recent.data), "an idle feed retains no records")
}
