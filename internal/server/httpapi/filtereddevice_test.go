package httpapi_test

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const phoneID = "phone"

// filteredDevice speaks the device protocol with a subscription, and fails the test on any excerpt that does not continue its cursor.
type filteredDevice struct {
	*fixture
	connection *websocket.Conn
	inbox      []*wire.ServerMessage
	decoder    wire.FrameDecoder
	cursor     eventlog.Cursor
	events     []eventlog.Event
	// header is that of the latest excerpt.
	header *wire.Excerpt
}

// connectFiltered completes hello, which has the masked cursor or none, and sends it.
func (f *fixture) connectFiltered(nodeIndex int, subscription *eventlog.Subscription, hello *wire.Hello) *filteredDevice {
	connection, _, err := websocket.Dial(f.ctx, f.URL(nodeIndex)+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial owns the body.
	require.NoError(f.t, err)
	connection.SetReadLimit(-1)
	f.t.Cleanup(func() { _ = connection.CloseNow() })
	d := &filteredDevice{fixture: f, connection: connection, cursor: eventlog.Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}}
	if d.cursor.Seq == 0 {
		d.cursor = subscription.MaskCursor(eventlog.StartCursor(storeID))
	}
	hello.StoreId, hello.ClientId, hello.Subscription = storeID, phoneID, wire.EncodeSubscription(subscription)
	hello.AcceptsPartialBlocks, hello.StructureVersion = true, structure.Version
	d.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: hello}})
	return d
}

func (d *filteredDevice) sendMessage(message *wire.ClientMessage) {
	envelope, err := (&wire.ClientEnvelope{Messages: []*wire.ClientMessage{message}}).MarshalVT()
	require.NoError(d.t, err)
	require.NoError(d.t, d.connection.Write(d.ctx, websocket.MessageBinary, envelope))
}

func (d *filteredDevice) pushVersions(chain uint64, versions ...*wire.Version) {
	d.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: &wire.Push{Chain: chain, BaseSeq: d.cursor.Seq, Versions: versions}}})
}

func newVersion(index uint64, id string, keys eventlog.Scope, topics ...string) *wire.Version {
	event := eventlog.Event{ClientID: phoneID, ID: id, Type: "noted", Data: []byte("1"), ConflictKeys: keys}
	return &wire.Version{Index: index, Record: eventlog.AppendRecord(nil, &event), Topics: topics}
}

func (d *filteredDevice) receiveMessage() *wire.ServerMessage {
	for len(d.inbox) == 0 {
		_, data, err := d.connection.Read(d.ctx)
		require.NoError(d.t, err)
		envelope := &wire.ServerEnvelope{}
		require.NoError(d.t, envelope.UnmarshalVT(data))
		d.inbox = envelope.GetMessages()
	}
	message := d.inbox[0]
	d.inbox = d.inbox[1:]
	require.Nil(d.t, message.GetFrame())
	require.Nil(d.t, message.GetBlock())
	require.Empty(d.t, message.GetHeartbeat().GetSignedHead())
	require.True(d.t, message.GetWelcome() == nil || message.GetWelcome().GetHasSubscription())
	if frame := message.GetExcerpt(); frame != nil {
		update, err := d.decoder.Decode(frame)
		require.NoError(d.t, err)
		records, err := update.DecodeExcerpt(d.cursor)
		require.NoError(d.t, err)
		for _, record := range records {
			d.events = append(d.events, record.Event)
		}
		if d.cursor, d.header = update.Head(), update.GetExcerpt(); d.header.GetIsCatchUp() {
			d.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: d.cursor.Seq}}})
		}
	}
	return message
}

func (d *filteredDevice) receiveUntil(isDone func(*wire.ServerMessage) bool) *wire.ServerMessage {
	for {
		message := d.receiveMessage()
		if isDone(message) {
			return message
		}
		require.Nil(d.t, message.GetError())
	}
}

func (d *filteredDevice) waitUntilLive() {
	d.receiveUntil(func(*wire.ServerMessage) bool { return d.header != nil && !d.header.GetIsCatchUp() })
}

func (d *filteredDevice) waitForSeq(seq uint64) {
	if d.cursor.Seq < seq {
		d.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_HeadRequest{HeadRequest: &wire.HeadRequest{}}})
		d.receiveUntil(func(*wire.ServerMessage) bool { return d.cursor.Seq >= seq })
	}
}

func (d *filteredDevice) waitForErrorCode() string {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetError() != nil }).GetError().GetCode()
}

func (d *filteredDevice) waitForDropped() *wire.Dropped {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetDropped() != nil }).GetDropped()
}

func TestFilteredDeviceCannotRequestTopics(t *testing.T) {
	f := startFixture(t, 1, nil)
	require.NoError(t, f.importEvents(0, generateTopicEvents(20)))
	device := f.connectFiltered(0, newSubscription(t, []string{"job/1"}, nil), &wire.Hello{})
	device.waitUntilLive()
	device.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_TopicsRequest{TopicsRequest: &wire.TopicsRequest{ClientId: "device-1"}}})
	require.Equal(t, wire.CodeInvalidRequest, device.waitForErrorCode())
}
