package gateway

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	testStoreID = "store"
	testTimeout = 30 * time.Second
)

var testLogID = eventlog.LogID{StoreID: testStoreID}

// testBackend is one store that confirms every push at once.
type testBackend struct {
	backend.Backend
	lastID, disconnectCount, receiptCount atomic.Uint64
	lastReplay                            atomic.Pointer[wire.Replay]
	withholdsReceipts                     atomic.Bool
	// blockEventCount may change before the first read.
	blockEventCount int
	// hasMetadata lets devices have subscriptions. It may change before the first commit.
	hasMetadata bool
	// sealsBlocks lets the cache hold the full blocks, and onRead precedes each read. They may change between reads.
	sealsBlocks bool
	onRead      func()

	mutex    sync.Mutex
	listener backend.Listener
	term     uint64
	records  [][]byte
	cursors  []eventlog.Cursor // by seq
	readErr  error
	random   *rand.ChaCha8
}

func (b *testBackend) getHead() eventlog.Cursor {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.cursors[len(b.records)]
}

func (b *testBackend) getListener() backend.Listener {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.listener
}

func (b *testBackend) setReadError(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readErr = err
}

// commit publishes records, or with isReset only the head after them.
func (b *testBackend) commit(isReset bool, records ...[]byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var changes tentative.ChangeList
	head := b.cursors[len(b.records)]
	for _, record := range records {
		head = head.Advance(record, 1)
		b.records, b.cursors = append(b.records, record), append(b.cursors, head)
		changes.AddConfirmRecords(record)
	}
	update := &wire.Update{HeadSeq: head.Seq, HeadHash: head.Hash, Changes: changes.Take()}
	if isReset {
		b.term++
		update.ResetTerm, update.Changes = b.term, nil
	} else if b.hasMetadata {
		update.Metadata = eventlog.NewMetadata(len(records), 1)
	}
	if b.listener != nil {
		b.listener.OnUpdate(update)
	}
}

// newRecords returns records that compress to about size bytes each.
func (b *testBackend) newRecords(recordCount, size int) (records [][]byte) {
	for range recordCount {
		data := make([]byte, size)
		_, _ = b.random.Read(data)
		event := eventlog.Event{ClientID: "device", ID: fmt.Sprint(b.random.Uint64()), Type: "note", Data: []byte(`"` + hex.EncodeToString(data) + `"`)}
		records = append(records, eventlog.AppendRecord(nil, &event))
	}
	return records
}

func (b *testBackend) Subscribe(_ string, listener backend.Listener) func() {
	setListener := func(listener backend.Listener) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.listener != nil && listener != nil {
			panic("second subscription to one store")
		}
		b.listener = listener
	}
	setListener(listener)
	b.commit(true)
	return func() { setListener(nil) }
}

func (*testBackend) FindLeaderID(string) uint64  { return 0 }
func (b *testBackend) NewConnectionID() uint64   { return b.lastID.Add(1) }
func (b *testBackend) Disconnect(string, uint64) { b.disconnectCount.Add(1) }

func (b *testBackend) Send(_ string, _ backend.Connection, message *wire.ClientMessage, onReceipt backend.ReceiptFunc) {
	if onReceipt != nil && !b.withholdsReceipts.Load() {
		b.receiptCount.Add(1)
		defer onReceipt(sequencer.ReceiptCommitted)
	}
	b.lastReplay.Store(message.GetReplay())
	for _, version := range message.GetPush().GetVersions() {
		b.commit(false, version.GetRecord())
	}
}

func (b *testBackend) ReadLogHead(context.Context, eventlog.LogID) (eventlog.Cursor, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.cursors[len(b.records)], b.readErr
}

func (b *testBackend) ReadHistory(ctx context.Context, storeID string) (backend.History, error) {
	head, err := b.ReadLogHead(ctx, eventlog.LogID{StoreID: storeID})
	return backend.History{Head: head}, err
}

func (*testBackend) ReportLoss(context.Context, string, uint64, eventlog.EpochKey) error {
	return backend.ErrUnavailable
}

func (b *testBackend) ReadBlocks(_ context.Context, _ eventlog.LogID, afterSeq uint64, _ int) ([]eventlog.Block, error) {
	if b.onRead != nil {
		b.onRead()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blockEventCount := b.blockEventCount
	start := int(afterSeq) / blockEventCount * blockEventCount
	records := b.records[start:min(start+blockEventCount, len(b.records))]
	block := eventlog.NewBlock(b.cursors[start], slices.Concat(records...), len(records))
	if b.hasMetadata {
		block.Metadata = eventlog.NewMetadata(len(records), 1)
	}
	if len(records) == blockEventCount {
		block = block.Compress()
		block.IsSealed = b.sealsBlocks
	}
	return []eventlog.Block{block}, b.readErr
}

type fixture struct {
	t       *testing.T
	ctx     context.Context
	backend *testBackend
	gateway *Gateway
	server  *httptest.Server
}

func startFixture(t *testing.T, config Config) *fixture {
	return startFixtureWith(t, config, (*httptest.Server).Start)
}

func startFixtureWith(t *testing.T, config Config, startServer func(*httptest.Server)) *fixture {
	t.Parallel()
	return startFixtureOn(t, config, httptest.NewUnstartedServer, startServer)
}

func startFixtureOn(t *testing.T, config Config, newServer func(http.Handler) *httptest.Server, startServer func(*httptest.Server)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	f := &fixture{t: t, ctx: ctx}
	f.backend = &testBackend{blockEventCount: 16, cursors: []eventlog.Cursor{eventlog.StartCursor(testStoreID)}, random: rand.NewChaCha8([32]byte{})}
	f.gateway = New(f.backend, config)
	initialFreeSize, _ := f.gateway.Memory().GetStats()
	f.server = newServer(f.gateway)
	f.server.Listener = f.gateway.LimitListener(f.server.Listener)
	startServer(f.server)
	t.Cleanup(func() {
		cancel()
		f.gateway.Close()
		f.server.Close()
		require.Nil(t, f.backend.getListener())
		require.Zero(t, f.gateway.ConnectionCount())
		f.waitUntil(func() bool { return f.gateway.queuedSize.Load() == 0 })
		f.waitUntil(func() bool {
			freeSize, _ := f.gateway.Memory().GetStats()
			return freeSize == initialFreeSize
		})
	})
	return f
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, time.Millisecond)
}

// testDevice fails the test on any event that does not follow its cursor.
type testDevice struct {
	*fixture
	conn    *websocket.Conn
	inbox   []*wire.ServerMessage
	decoder wire.FrameDecoder
	queue   tentative.Queue
	cursor  eventlog.Cursor
}

func (f *fixture) dial() *testDevice {
	//nolint:bodyclose // Dial closes it
	conn, _, err := websocket.Dial(f.ctx, f.server.URL, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}, HTTPClient: f.server.Client()})
	require.NoError(f.t, err)
	conn.SetReadLimit(-1)
	f.t.Cleanup(func() { _ = conn.CloseNow() })
	return &testDevice{fixture: f, conn: conn}
}

func newHello(cursor eventlog.Cursor, token string) *wire.ClientMessage {
	hello := &wire.Hello{StoreId: testStoreID, ClientId: "device", CursorSeq: cursor.Seq, CursorHash: cursor.Hash, Token: token, AcceptsPartialBlocks: true}
	return &wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: hello}}
}

func newPush(records ...[]byte) *wire.ClientMessage {
	push := &wire.Push{Chain: 1}
	for _, record := range records {
		push.Versions = append(push.Versions, &wire.Version{Record: record})
	}
	return &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}}
}

func (f *fixture) connect(cursor eventlog.Cursor, token string) *testDevice {
	device := f.dial()
	device.cursor = cursor
	device.send(newHello(cursor, token))
	message := device.receive()
	require.NotNil(f.t, message.GetWelcome(), "received %v", message)
	return device
}

func (d *testDevice) send(messages ...*wire.ClientMessage) {
	envelope, err := proto.Marshal(&wire.ClientEnvelope{Messages: messages})
	require.NoError(d.t, err)
	require.NoError(d.t, d.conn.Write(d.ctx, websocket.MessageBinary, envelope))
}

func (d *testDevice) readEnvelope() []*wire.ServerMessage {
	_, data, err := d.conn.Read(d.ctx)
	require.NoError(d.t, err)
	envelope := &wire.ServerEnvelope{}
	require.NoError(d.t, proto.Unmarshal(data, envelope))
	return envelope.GetMessages()
}

// receive applies and returns the next message.
func (d *testDevice) receive() *wire.ServerMessage {
	for len(d.inbox) == 0 {
		d.inbox = d.readEnvelope()
	}
	message := d.inbox[0]
	d.inbox = d.inbox[1:]
	if message.GetBlock() != nil {
		block, err := d.decoder.DecodeBlock(message.GetBlock())
		require.NoError(d.t, err)
		// A stream may start before the cursor.
		if d.queue = (tentative.Queue{}); block.End.Seq >= d.cursor.Seq || !message.GetBlock().GetEncoding().IsStream() {
			block, err = block.SliceAfter(d.cursor.Seq)
			require.NoError(d.t, err)
			require.Equal(d.t, d.cursor, block.Start)
			d.cursor = block.End
		}
	} else if message.GetFrame() != nil {
		update, err := d.decoder.Decode(message.GetFrame())
		require.NoError(d.t, err)
		require.True(d.t, update.GetResetTerm() == 0 || update.Head() == d.cursor)
		_, err = d.queue.Apply(update, nil)
		require.NoError(d.t, err)
		d.cursor = d.queue.Head
	}
	return message
}

// receiveUntil reports progress and returns the first message for which isDone holds.
func (d *testDevice) receiveUntil(isDone func(*wire.ServerMessage) bool) *wire.ServerMessage {
	for {
		message := d.receive()
		if message.GetBlock() != nil {
			d.send(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: d.cursor.Seq}}})
		}
		if isDone(message) {
			return message
		}
		require.Nil(d.t, message.GetError())
	}
}

func (d *testDevice) waitUntilLive() {
	head := d.backend.getHead()
	d.receiveUntil(func(*wire.ServerMessage) bool { return d.queue.Head == head })
}

func (d *testDevice) waitForRestart() *wire.Restart {
	return d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetRestart() != nil }).GetRestart()
}

// expectError also waits for the end of the connection.
func (d *testDevice) expectError(code string) *wire.Error {
	d.t.Helper()
	failure := d.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetError() != nil }).GetError()
	require.Equal(d.t, code, failure.GetCode(), failure.GetMessage())
	_, _, err := d.conn.Read(d.ctx)
	require.Error(d.t, err)
	require.NoError(d.t, d.ctx.Err())
	return failure
}
