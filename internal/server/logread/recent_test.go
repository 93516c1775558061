package logread

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestLaggingReadersShareCompressedBlocks(t *testing.T) {
	newBlock := func(startSeq, endSeq uint64) eventlog.Block {
		data := make([]byte, (endSeq-startSeq)<<10)
		return eventlog.Block{Start: eventlog.Cursor{Seq: startSeq}, End: eventlog.Cursor{Seq: endSeq}, Data: data, PlainSize: len(data)}
	}
	reader := New(nil, nil, memory.NewAccount(1<<30), 1<<20)
	first := reader.CompressRecent(eventlog.LogID{StoreID: "a"}, 100, newBlock(100, 200))
	require.True(t, first.IsCompressed)
	require.Equal(t, first, reader.CompressRecent(eventlog.LogID{StoreID: "a"}, 120, newBlock(120, 230)))

	require.EqualValues(t, 190, reader.CompressRecent(eventlog.LogID{StoreID: "a"}, 190, newBlock(190, 300)).Start.Seq, "the reader has most of the first block")
	require.EqualValues(t, 90, reader.CompressRecent(eventlog.LogID{StoreID: "a"}, 90, newBlock(90, 210)).Start.Seq, "the first block starts too late")
	require.EqualValues(t, 120, reader.CompressRecent(eventlog.LogID{StoreID: "b"}, 120, newBlock(120, 230)).Start.Seq, "another store")
	require.False(t, reader.CompressRecent(eventlog.LogID{StoreID: "a"}, 400, newBlock(400, 401)).IsCompressed, "a small block")
}
