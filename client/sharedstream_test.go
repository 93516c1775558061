package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// openStalledReader starts a catch-up that never reports progress.
func openStalledReader(t *testing.T, url string) {
	//nolint:bodyclose // websocket.Dial owns the body.
	conn, _, err := websocket.Dial(newContext(t), url+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}})
	require.NoError(t, err)
	t.Cleanup(func() { closeSocket(conn) })
	conn.SetReadLimit(-1)
	hello := &wire.Hello{StoreId: storeID, ClientId: "stalled", AcceptsPartialBlocks: true, StructureVersion: structure.Version}
	data, err := proto.Marshal(&wire.ClientEnvelope{Messages: []*wire.ClientMessage{{Body: &wire.ClientMessage_Hello{Hello: hello}}}})
	require.NoError(t, err)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, data))
	for envelope := new(wire.ServerEnvelope); len(envelope.GetMessages()) == 0 || envelope.GetMessages()[0].GetBlock() == nil; {
		require.True(t, socket{newContext(t), conn}.receive(envelope))
	}
}

func TestDeviceInACrowdSkipsKnownEventsAndKeepsCommitsWhole(t *testing.T) {
	const commitSize, knownCount, eventCount = 250, 6000, 18_000
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	writer := openStore(t, urls, client.Options{})
	writeUntil := func(seq int) {
		for int(writer.Status().Cursor.Seq) < seq {
			receipts, err := writer.CommitAtomic(newNotes(commitSize))
			require.NoError(t, err)
			waitForSeq(t, writer, waitForOutcome(t, receipts[commitSize-1]).Event.Seq)
		}
	}
	var hasKnownBlock, hasPartialBlock atomic.Bool
	proxyURLs := startProxy(t, urls[0], proxyRules{forwardDown: func(connectionNumber int64, message *wire.ServerMessage) bool {
		if block := message.GetBlock(); block != nil && connectionNumber > 1 {
			hasKnownBlock.CompareAndSwap(false, block.GetStartSeq() < knownCount)
			hasPartialBlock.CompareAndSwap(false, block.GetEndSeq()%commitSize != 0)
		}
		return true
	}})
	device := openStore(t, proxyURLs, client.Options{OnConfirmed: func(records []client.Record) {
		if seq := records[len(records)-1].Seq; seq%commitSize != 0 {
			t.Errorf("the device shows a part of the commit with seq %d", seq)
		}
	}})
	writeUntil(knownCount)
	waitForSeq(t, device, knownCount)
	device.GoOffline()
	writeUntil(eventCount)
	for range 16 {
		openStalledReader(t, urls[0])
	}
	device.GoOnline()
	waitForSeq(t, device, eventCount)
	require.Equal(t, writer.Status().Cursor, device.Status().Cursor)
	require.True(t, hasKnownBlock.Load() && hasPartialBlock.Load())
}
