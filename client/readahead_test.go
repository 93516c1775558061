package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestDecompressedBlockStaysPartial(t *testing.T) {
	plain := eventlog.NewBlock(Cursor{}, eventlog.AppendRecord(nil, &LogEvent{ClientID: "client", ID: "e", Type: "note", Data: []byte("1")}), 1)
	message := &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: wire.EncodeBlock(plain.Compress())}}
	message.GetBlock().IsPartial = true
	decompressBlocks([]*wire.ServerMessage{message})
	require.Equal(t, plain, message.GetBlock().Decode())
	require.True(t, message.GetBlock().GetIsPartial())
}
