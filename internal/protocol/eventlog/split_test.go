package eventlog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitYieldsConsecutiveBlocks(t *testing.T) {
	var records []byte
	dataSizes := []int{30, 30, 30, 200, 30, 30, 200}
	for _, size := range dataSizes {
		records = AppendRecord(records, &Event{ClientID: "c", ID: "e", Type: "t", Data: bytes.Repeat([]byte("1"), size)})
	}
	block := NewBlock(StartCursor("store"), records, len(dataSizes))
	for maxSize, expectedCounts := range map[int][]int{100: {2, 1, 1, 2, 1}, len(records) - 1: {6, 1}, len(records): {7}} {
		var eventCounts []int
		cursor := block.Start
		for part := range block.Split(maxSize) {
			require.Equal(t, NewBlock(cursor, part.Data, part.EventCount()), part)
			cursor, eventCounts = part.End, append(eventCounts, part.EventCount())
		}
		require.Equal(t, expectedCounts, eventCounts)
		require.Equal(t, block.End, cursor)
	}
}
