package gateway

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/rawsocket"
)

var startCursor = eventlog.StartCursor(testStoreID)

func TestCatchUpPushAndLeaderChange(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(500, 100)...)
	writer, reader := f.connect(f.backend.getHead(), ""), f.connect(f.backend.cursors[7], "")
	writer.send(newPush(f.backend.newRecords(50, 10_000)...))
	f.waitUntil(func() bool { return f.backend.getHead().Seq == 550 })
	writer.waitUntilLive()
	reader.waitUntilLive()

	f.backend.getListener().OnStatus(backend.ErrUnavailable)
	reader.receiveUntil(func(message *wire.ServerMessage) bool {
		return message.GetHeartbeat() != nil && !message.GetHeartbeat().GetIsCurrent()
	})
	f.backend.setReadError(backend.ErrUnavailable)
	f.backend.commit(true, f.backend.newRecords(40, 100)...)
	require.Zero(t, writer.waitForRestart().GetChain())
	f.backend.setReadError(nil)
	writer.waitUntilLive()
	reader.waitUntilLive()

	require.NoError(t, writer.conn.Close(websocket.StatusNormalClosure, ""))
	f.waitUntil(func() bool { return f.backend.disconnectCount.Load() == 1 })
}

func TestStalledDeviceFallsBackToCursor(t *testing.T) {
	startTLS := func(server *httptest.Server) {
		server.Listener = rawsocket.WrapListenerForTLS(server.Listener)
		server.StartTLS()
	}
	for name, startServer := range map[string]func(*httptest.Server){"tcp": (*httptest.Server).Start, "tls": startTLS} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureWith(t, Config{}, startServer)
			stalled, healthy := f.connect(startCursor, ""), f.connect(startCursor, "")
			for testutil.ToFloat64(f.gateway.metrics.lags) == 0 || f.backend.getHead().Seq < 500 {
				f.backend.commit(false, f.backend.newRecords(4, 4000)...)
				healthy.waitUntilLive()
				require.Less(t, f.gateway.queuedSize.Load(), int64(3*maxLiveQueuedSize))
			}
			stalled.waitUntilLive()
		})
	}
}

func TestOnlyLongBacklogsWaitForLane(t *testing.T) {
	registry := prometheus.NewRegistry()
	f := startFixture(t, Config{Registerer: registry})
	f.backend.commit(false, f.backend.newRecords(logread.MaxShortBacklogCount+100, 1)...)
	defer f.exhaust(admission.ClassCatchUp)()

	device := f.connect(f.backend.cursors[logread.MaxShortBacklogCount], "")
	device.waitUntilLive()
	f.backend.commit(true, f.backend.newRecords(100, 1)...)
	device.waitUntilLive()

	f.connect(startCursor, "")
	f.waitUntil(func() bool { return countWaiters(t, registry, admission.ClassCatchUp) == 1 })

	// Only the large first push of a device is a backlog.
	headCursor := f.backend.cursors[len(f.backend.cursors)-1]
	live, returning := f.connect(headCursor, ""), f.connect(headCursor, "")
	returning.send(newPush(f.backend.newRecords(maxLivePushCount+1, 1)...))
	f.waitUntil(func() bool { return countWaiters(t, registry, admission.ClassCatchUp) == 2 })
	require.Equal(t, wire.CodeOverloaded, returning.waitForDeferral().GetCode())
	live.waitUntilLive()
	live.send(newPush(f.backend.newRecords(maxLivePushCount, 1)...), newPush(f.backend.newRecords(maxLivePushCount+1, 1)...))
	live.receiveUntil(func(*wire.ServerMessage) bool { return live.cursor.Seq == headCursor.Seq+2*maxLivePushCount+1 })
}

func TestMessageOvertakesBacklog(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(500, 100)...)
	device := f.connect(startCursor, "")
	for device.cursor.Seq < 32 {
		device.receive()
	}
	f.backend.getListener().OnMessage(1, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: &wire.Offer{Number: 7}}})
	require.EqualValues(t, 7, device.receive().GetOffer().GetNumber(), "without Progress, no third block is sent")
}

func TestHelloVerifiesCursor(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(40, 10)...)
	expectRefusal := func(cursor eventlog.Cursor, code string) {
		device := f.dial()
		device.send(newHello(cursor, ""))
		device.expectError(code)
	}
	for _, seq := range []uint64{0, 5, 16, 40, 41} {
		expectRefusal(eventlog.Cursor{Seq: seq, Hash: 1}, wire.CodeHistoryMismatch)
	}
	f.backend.setReadError(backend.ErrUnavailable)
	expectRefusal(eventlog.Cursor{Seq: 41, Hash: 1}, wire.CodeUnavailable)
}

func TestBadInputAffectsOnlyItsConnection(t *testing.T) {
	f := startFixture(t, Config{})
	bystander := f.connect(startCursor, "")
	expectError := func(code string, send func(*testDevice)) {
		t.Helper()
		device := f.connect(startCursor, "")
		send(device)
		device.expectError(code)
	}
	sendData := func(messageType websocket.MessageType, data []byte) func(*testDevice) {
		return func(device *testDevice) { require.NoError(t, device.conn.Write(f.ctx, messageType, data)) }
	}
	sendMessage := func(message *wire.ClientMessage) func(*testDevice) {
		return func(device *testDevice) { device.send(message) }
	}
	pushEvent := func(clientID string, data []byte) func(*testDevice) {
		return sendMessage(newPush(eventlog.AppendRecord(nil, &eventlog.Event{ClientID: clientID, ID: "1", Type: "note", Data: data})))
	}
	expectError(wire.CodeInvalidRequest, sendData(websocket.MessageText, []byte("{}")))
	expectError(wire.CodeInvalidRequest, sendData(websocket.MessageBinary, []byte{0x0a, 0x7f, 1}))
	expectError(wire.CodeInvalidRequest, sendData(websocket.MessageBinary, []byte{0x0a, 0x01, 0xff}))
	expectError(wire.CodeInvalidRequest, sendMessage(&wire.ClientMessage{}))
	expectError(wire.CodeInvalidRequest, sendMessage(newHello(startCursor, "")))
	expectError(wire.CodeInvalidRequest, pushEvent("device", []byte("{")))
	expectError(wire.CodeInvalidRequest, pushEvent("another device", []byte("1")))
	expectError(wire.CodeTooLarge, pushEvent("device", bytes.Repeat([]byte("1"), eventlog.MaxDataSize+1)))
	expectError(wire.CodeTooLarge, sendMessage(newPush(make([][]byte, 100_000)...)))
	expectError(wire.CodeTooLarge, sendData(websocket.MessageBinary, make([]byte, wire.MaxClientEnvelopeSize+1<<20)))

	for _, first := range [][]*wire.ClientMessage{nil, {newPush()}, {{Body: &wire.ClientMessage_Hello{Hello: &wire.Hello{}}}}} {
		device := f.dial()
		device.send(first...)
		device.expectError(wire.CodeInvalidRequest)
	}
	response, err := http.Get(f.server.URL)
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)

	require.Zero(t, f.backend.getHead().Seq)
	wholeShare := f.gateway.memory.incoming.NewReservation(testStoreID)
	f.waitUntil(func() bool { return wholeShare.GrowTo(defaultMemorySize/2) == nil })
	defer wholeShare.Release()
	bystander.send(newPush(f.backend.newRecords(1, 10)...))
	bystander.receiveUntil(func(*wire.ServerMessage) bool { return bystander.cursor.Seq == 1 })

	expectError(wire.CodeOverloaded, sendMessage(newPush(f.backend.newRecords(1, smallEnvelopeSize)...)))
}

func TestTokens(t *testing.T) {
	config := auth.Config{Secret: bytes.Repeat([]byte("s"), auth.MinSecretSize)}
	authenticator, err := auth.New(t.Context(), config)
	require.NoError(t, err)
	f := startFixture(t, Config{Authenticator: authenticator})
	mintToken := func(right auth.Right, storeID, clientID string, lifetime time.Duration) string {
		permissions := auth.Permissions{Rules: []auth.Rule{{Right: right, Store: storeID}}, ClientIDs: []string{clientID}}
		token, err := auth.Mint(config, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(lifetime)})
		require.NoError(t, err)
		return token
	}
	refresh := func(device *testDevice, token string) {
		device.send(&wire.ClientMessage{Body: &wire.ClientMessage_RefreshToken{RefreshToken: &wire.RefreshToken{Token: token}}})
	}
	for token, code := range map[string]string{
		"": wire.CodeUnauthenticated,
		mintToken(auth.Write, testStoreID, "device", -time.Hour): wire.CodeUnauthenticated,
		mintToken(auth.Write, "other", "device", time.Hour):      wire.CodeForbidden,
	} {
		device := f.dial()
		device.send(newHello(startCursor, token))
		device.expectError(code)

		device = f.connect(startCursor, mintToken(auth.Read, testStoreID, "device", time.Hour))
		refresh(device, token)
		device.expectError(code)
	}
	for _, token := range []string{mintToken(auth.Read, testStoreID, "device", time.Hour), mintToken(auth.Write, testStoreID, "other", time.Hour)} {
		device := f.connect(startCursor, token)
		device.send(newPush(f.backend.newRecords(1, 10)...))
		require.Equal(t, wire.CodeForbidden, device.waitForRestart().GetCode())
	}
	require.Zero(t, f.backend.getHead().Seq)

	shortToken := mintToken(auth.Read, testStoreID, "device", 4*time.Second)
	refreshed, expiring := f.connect(startCursor, shortToken), f.connect(startCursor, shortToken)
	refresh(refreshed, mintToken(auth.Write, testStoreID, "device", time.Hour))
	accepted := refreshed.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetTokenAccepted() != nil })
	require.Greater(t, accepted.GetTokenAccepted().GetTokenLifetimeMs(), uint64(3_000_000))
	expiring.expectError(wire.CodeUnauthenticated)
	refreshed.send(newPush(f.backend.newRecords(1, 10)...))
	refreshed.receiveUntil(func(*wire.ServerMessage) bool { return refreshed.cursor.Seq == 1 })
}

func TestRateLimitDefersPushes(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 0.1})
	device := f.connect(startCursor, "")
	device.send(newPush(f.backend.newRecords(10, 10)...), newPush(f.backend.newRecords(1, 10)...))
	deferral := device.waitForDeferral()
	require.Equal(t, wire.CodeRateLimited, deferral.GetCode())
	require.EqualValues(t, 1, deferral.GetChain())
	require.EqualValues(t, 10, f.backend.getHead().Seq)
	require.Positive(t, f.gateway.AdmitPush(testStoreID, "device", 1, 1), "HTTP shares the limit")
}

func (f *fixture) expectRefusedUpgrade() {
	_, response, err := websocket.Dial(f.ctx, f.server.URL, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial closes it
	require.Error(f.t, err)
	require.Equal(f.t, http.StatusServiceUnavailable, response.StatusCode)
	require.NotEmpty(f.t, response.Header.Get("Retry-After"))
}

func TestConnectionLimitAndDrain(t *testing.T) {
	f := startFixture(t, Config{MaxConnectionCount: 2})
	first, second := f.connect(startCursor, ""), f.connect(startCursor, "")
	f.expectRefusedUpgrade()
	require.NoError(t, first.conn.CloseNow())
	f.waitUntil(func() bool { return f.gateway.ConnectionCount() == 1 })
	first = f.connect(startCursor, "")

	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	go f.gateway.Drain(ctx, time.Hour)
	f.waitUntil(func() bool { return f.gateway.ConnectionCount() == 1 })
	f.expectRefusedUpgrade()
	cancel()
	first.expectError(wire.CodeUnavailable)
	second.expectError(wire.CodeUnavailable)
}

func TestLimitListenerClosesExcessSockets(t *testing.T) {
	f := startFixtureWith(t, Config{}, func(server *httptest.Server) {
		server.Listener.(*limitedListener).maxCount = 1
		server.Start()
	})
	device := f.connect(startCursor, "")
	excess, err := net.Dial("tcp", f.server.Listener.Addr().String())
	require.NoError(t, err)
	defer excess.Close()
	_, err = excess.Read(make([]byte, 1))
	require.Error(t, err)

	require.NoError(t, device.conn.CloseNow())
	f.waitUntil(func() bool { return f.server.Listener.(*limitedListener).openCount.Load() == 0 })
	f.connect(startCursor, "")
}

func TestSheddingPrecedesSubscription(t *testing.T) {
	f := startFixture(t, Config{})
	defer f.exhaust(admission.ClassHandshake)()
	device := f.dial()
	device.send(newHello(startCursor, ""))
	require.Positive(t, device.expectError(wire.CodeOverloaded).GetRetryAfterMs())
	require.Zero(t, f.backend.lastID.Load())
}

type fixedSteering struct {
	Steering
	replicaURL, catchUpURL string
	// backlogURL is a replica that grants nothing.
	backlogURL string
}

func (s fixedSteering) FindReplicaURL(string, URLFilter) string { return s.backlogURL }

func (s fixedSteering) RequestReplica(string, URLFilter) string                { return s.replicaURL }
func (fixedSteering) ListFailoverURLs(string, bool, URLFilter) []string        { return nil }
func (fixedSteering) GetOwnURL() string                                        { return "http://own.test" }
func (s fixedSteering) FindCatchUpURL(string, time.Duration, URLFilter) string { return s.catchUpURL }

func TestOnlyLongBacklogsMoveWithConsent(t *testing.T) {
	f := startFixture(t, Config{Steering: fixedSteering{catchUpURL: "http://idle.test"}})
	f.backend.commit(false, f.backend.newRecords(logread.MaxShortBacklogCount+100, 1)...)
	f.connect(startCursor, "").waitUntilLive()
	connectSteerable := func(cursor eventlog.Cursor) *testDevice {
		device, hello := f.dial(), newHello(cursor, "")
		hello.GetHello().AcceptsRedirect, device.cursor = true, cursor
		device.send(hello)
		require.NotNil(t, device.receive().GetWelcome())
		return device
	}
	require.Equal(t, "http://idle.test", connectSteerable(startCursor).expectError(wire.CodeRedirect).GetRedirectUrl())
	for device := connectSteerable(f.backend.cursors[200]); ; {
		message := device.receive()
		require.Nil(t, message.GetError())
		if message.GetBlock() != nil {
			break
		}
	}
}

func TestRedirectNeedsConsent(t *testing.T) {
	f := startFixture(t, Config{Steering: fixedSteering{replicaURL: "http://replica.test"}})
	f.connect(startCursor, "")
	device, hello := f.dial(), newHello(startCursor, "")
	hello.GetHello().AcceptsRedirect = true
	device.send(hello)
	require.Equal(t, "http://replica.test", device.expectError(wire.CodeRedirect).GetRedirectUrl())
}

func TestFeedFailureEndsConnections(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	f.backend.getListener().OnUpdate(&wire.Update{HeadSeq: 99})
	device.expectError(wire.CodeUnavailable)

	device = f.connect(startCursor, "")
	f.backend.getListener().OnStatus(backend.ErrStoreDeleted)
	device.expectError(wire.CodeStoreDeleted)
}

func TestFollower(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(100, 10)...)
	cursor := f.backend.cursors[7]
	follower, err := f.gateway.Follow(testLogID, cursor)
	require.NoError(t, err)
	defer follower.Close()
	admitAll := func(eventlog.Block) error { return nil }
	readBatch := func() Batch {
		batch, err := follower.Peek(f.ctx, admitAll)
		require.NoError(t, err)
		require.Equal(t, cursor, batch.Block.Start)
		cursor = cursor.Advance(batch.Block.Data, batch.Block.EventCount())
		follower.Advance(batch)
		return batch
	}
	for _, isReset := range []bool{false, true, false} {
		f.backend.commit(isReset, f.backend.newRecords(20, 10)...)
		for readBatch(); cursor != f.backend.getHead(); {
			readBatch()
		}
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Millisecond)
	defer cancel()
	_, err = follower.Peek(ctx, admitAll)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	f.backend.getListener().OnStatus(backend.ErrUnavailable)
	require.Equal(t, Batch{Block: eventlog.Block{Start: cursor, End: cursor}, HeadSeq: 160, IsStale: true}, readBatch())
	f.backend.getListener().OnStatus(nil)
	require.True(t, readBatch().IsCaughtUp)

	f.gateway.Close()
	_, err = follower.Peek(f.ctx, admitAll)
	require.ErrorIs(t, err, backend.ErrUnavailable)
}

func TestFollowerDoesNotReadBlockThatItCannotAdmit(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(3, 10)...)
	follower, err := f.gateway.Follow(testLogID, startCursor)
	require.NoError(t, err)
	defer follower.Close()
	errRefused := errors.New("refused")
	refuseAll := func(eventlog.Block) error { return errRefused }
	_, err = follower.Peek(f.ctx, refuseAll)
	require.ErrorIs(t, err, errRefused)

	f.backend.setReadError(errors.New("unexpected read"))
	_, err = follower.Peek(f.ctx, refuseAll)
	require.ErrorIs(t, err, errRefused)

	f.backend.setReadError(nil)
	batch, err := follower.Peek(f.ctx, func(eventlog.Block) error { return nil })
	require.NoError(t, err)
	require.Equal(t, 3, batch.Block.EventCount())
}
