package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// newFakeNode passes each Hello to answer and then holds the connection open.
func newFakeNode(t *testing.T, answer func(device socket, hello *wire.Hello)) http.Handler {
	return newSocketHandler(t, func(device socket) {
		envelope := new(wire.ClientEnvelope)
		if device.receive(envelope) {
			answer(device, envelope.GetMessages()[0].GetHello())
		}
		for device.receive(envelope) {
		}
	})
}

func newWelcome(heartbeatIntervalMs uint32) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{HeartbeatIntervalMs: heartbeatIntervalMs}}}
}

func newError(failure *wire.Error) *wire.ServerMessage {
	return &wire.ServerMessage{Body: &wire.ServerMessage_Error{Error: failure}}
}

func welcomeDevice(device socket, _ *wire.Hello) { device.send(newWelcome(60_000)) }

func TestRetryAfterDelaysReconnection(t *testing.T) {
	t.Parallel()
	times, requestCount := make(chan time.Time, 100), atomic.Int64{}
	node := newFakeNode(t, func(device socket, _ *wire.Hello) {
		device.send(newError(&wire.Error{Code: wire.CodeOverloaded, RetryAfterMs: 1000}))
	})
	store := openStore(t, []string{startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if times <- time.Now(); requestCount.Add(1) == 1 {
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.ServeHTTP(writer, request)
	}))}, client.Options{})
	first := <-times
	waitForStatus(t, store, func(status client.Status) bool { return status.LastError != nil })
	store.NotifyNetworkAvailable()
	second, third := <-times, <-times
	require.GreaterOrEqual(t, second.Sub(first), time.Second)
	require.GreaterOrEqual(t, third.Sub(second), time.Second)
}

func TestRedirect(t *testing.T) {
	t.Parallel()
	newRedirectingNode := func(url string) http.Handler {
		return newFakeNode(t, func(device socket, hello *wire.Hello) {
			if hello.GetAcceptsRedirect() {
				device.send(newError(&wire.Error{Code: wire.CodeRedirect, RedirectUrl: url}))
			} else {
				welcomeDevice(device, hello)
			}
		})
	}
	broken := startServer(t, http.NotFoundHandler())
	target, fallback := startServer(t, newRedirectingNode(broken)), startServer(t, newRedirectingNode(broken))
	// The device follows two redirects in a row, and declines a third.
	second := startServer(t, newRedirectingNode(target))
	store := openStore(t, []string{startServer(t, newRedirectingNode(second))}, client.Options{})
	require.Equal(t, target, waitForState(t, store, client.StateCatchingUp).URL)

	store = openStore(t, []string{fallback}, client.Options{})
	require.Equal(t, fallback, waitForState(t, store, client.StateCatchingUp).URL)

	// A redirect must not move the token to a connection without TLS.
	secure := httptest.NewTLSServer(newRedirectingNode(target))
	t.Cleanup(secure.Close)
	server := client.Server{TLSConfig: secure.Client().Transport.(*http.Transport).TLSClientConfig}
	store = openStore(t, []string{secure.URL}, client.Options{Server: server})
	require.Equal(t, secure.URL, waitForState(t, store, client.StateCatchingUp).URL)
}

func TestShedRedirectIsFollowedAgain(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int32
	target := startServer(t, newFakeNode(t, func(device socket, hello *wire.Hello) {
		if attemptCount.Add(1) == 1 {
			device.send(newError(&wire.Error{Code: wire.CodeOverloaded}))
		} else {
			welcomeDevice(device, hello)
		}
	}))
	entry := startServer(t, newFakeNode(t, func(device socket, hello *wire.Hello) {
		if hello.GetAcceptsRedirect() {
			device.send(newError(&wire.Error{Code: wire.CodeRedirect, RedirectUrl: target}))
		} else {
			welcomeDevice(device, hello)
		}
	}))
	store := openStore(t, []string{entry}, client.Options{})
	require.Equal(t, target, waitForState(t, store, client.StateCatchingUp).URL)
}

func TestFailoverAndOfflineSwitch(t *testing.T) {
	t.Parallel()
	working := startServer(t, newFakeNode(t, welcomeDevice))
	store := openStore(t, []string{startServer(t, http.NotFoundHandler()), working, startServer(t, http.NotFoundHandler())}, client.Options{})
	for range 3 {
		status := waitForState(t, store, client.StateCatchingUp)
		require.Equal(t, working, status.URL)
		require.NoError(t, status.LastError)
		store.GoOffline()
		require.Equal(t, client.StateOffline, store.Status().State)
		store.GoOnline()
	}
}

func TestSlowMessageIsNotSilence(t *testing.T) {
	t.Parallel()
	var text strings.Builder
	for text.Len() < 200_000 {
		text.WriteString(rand.Text())
	}
	event := newEvent("note", text.String())
	block := eventlog.NewBlock(eventlog.StartCursor(storeID), eventlog.AppendRecord(nil, new(event.ToLogEvent())), 1)
	data, err := proto.Marshal(&wire.ServerEnvelope{Messages: []*wire.ServerMessage{{Body: &wire.ServerMessage_Block{Block: wire.EncodeBlock(block)}}}})
	require.NoError(t, err)
	cursorSeqs := make(chan uint64, 100)
	openStore(t, []string{startServer(t, newFakeNode(t, func(device socket, hello *wire.Hello) {
		cursorSeqs <- hello.GetCursorSeq()
		device.send(newWelcome(1600))
		// The message takes 4 s, about twice the silence that opens a second connection.
		writer, err := device.Writer(device.ctx, websocket.MessageBinary)
		for start := 0; err == nil && start < len(data); start += 10_000 {
			time.Sleep(200 * time.Millisecond)
			_, err = writer.Write(data[start:min(len(data), start+10_000)])
		}
		if err == nil {
			_ = writer.Close()
		}
	}))}, client.Options{})
	require.Equal(t, []uint64{0, 1}, []uint64{<-cursorSeqs, <-cursorSeqs})
}

func TestMalformedEnvelopeEndsOnlyTheConnection(t *testing.T) {
	t.Parallel()
	store := openStore(t, []string{startServer(t, newFakeNode(t, func(device socket, _ *wire.Hello) {
		_ = device.Write(device.ctx, websocket.MessageBinary, []byte{0xff, 0xff})
	}))}, client.Options{})
	status := waitForStatus(t, store, func(status client.Status) bool { return status.LastError != nil })
	require.ErrorContains(t, status.LastError, "decode an envelope")
	require.Equal(t, client.StateConnecting, status.State)
}

func TestDeletedStoreStopsSync(t *testing.T) {
	t.Parallel()
	store := openStore(t, []string{startServer(t, newFakeNode(t, func(device socket, _ *wire.Hello) {
		device.send(newError(&wire.Error{Code: wire.CodeStoreDeleted}))
	}))}, client.Options{})
	_, err := commit(t, store, newEvent("note", 1)).Wait(newContext(t))
	serverErr, _ := errors.AsType[*client.ServerError](err)
	require.Equal(t, &client.ServerError{Code: wire.CodeStoreDeleted}, serverErr)
	require.Equal(t, 1, store.Status().PendingCount)
}

func TestStoreResumesOnceItsDeletionIsUndone(t *testing.T) {
	t.Parallel()
	var answer atomic.Pointer[wire.ServerMessage]
	urls := []string{startServer(t, newFakeNode(t, func(device socket, _ *wire.Hello) { device.send(answer.Load()) }))}
	options := client.Options{Storage: client.SQLite(newPath(t))}
	requireDeleted := func(store *client.Store) {
		require.ErrorContains(t, store.Status().LastError, wire.CodeStoreDeleted)
		_, err := store.Commit(newEvent("note", 1))
		require.ErrorContains(t, err, wire.CodeStoreDeleted)
	}
	deletion := newError(&wire.Error{Code: wire.CodeStoreDeleted})
	answer.Store(deletion)
	store := openStore(t, urls, options)
	waitForState(t, store, client.StateStopped)
	requireDeleted(store)
	answer.Store(newWelcome(60_000))
	require.NoError(t, waitForState(t, store, client.StateCatchingUp).LastError)
	commit(t, store, newEvent("note", 1))

	answer.Store(deletion)
	store.GoOffline()
	store.GoOnline()
	waitForState(t, store, client.StateStopped)
	require.NoError(t, store.Close())
	options.StartOffline = true
	store = openStore(t, urls, options)
	requireDeleted(store)
	answer.Store(newError(&wire.Error{Code: wire.CodeHistoryMismatch}))
	store.GoOnline()
	require.ErrorContains(t, waitForState(t, store, client.StateStopped).LastError, wire.CodeHistoryMismatch)
	commit(t, store, newEvent("note", 2))
}

// The reply timer of a push fires late, often by more than a round trip on loopback.
// It is serial, because a heartbeat that other tests delay by 0.25 s causes a dial too.
func TestAnsweredPushKeepsIdleConnection(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	const deviceCount = 32
	var dialCount atomic.Int64
	server := client.Server{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}}
	for index := range deviceCount {
		store := openStore(t, cluster.URLs(), client.Options{StoreID: fmt.Sprint("idle-", index), Server: server})
		confirm(t, store, newEvent("note", index))
	}
	time.Sleep(7 * time.Second) // a push and its ping take at most 6 s to time out
	require.EqualValues(t, deviceCount, dialCount.Load())
}

func TestUnansweredPushReplacesConnection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	// No heartbeat is due before the test's timeout.
	urls := startProxy(t, cluster.URLs()[0], proxyRules{forwardDown: func(_ int64, message *wire.ServerMessage) bool {
		if welcome := message.GetWelcome(); welcome != nil {
			welcome.HeartbeatIntervalMs = 600_000
		}
		return message.GetHeartbeat() == nil
	}})
	var link network
	store := openStore(t, urls, client.Options{Server: client.Server{Dial: link.dial}})
	confirm(t, store, newEvent("note", "answered"))
	link.silenceConnections()
	confirm(t, store, newEvent("note", "lost"))
}

func TestRetryAfterOfAProxyDoesNotBlockTheOtherURL(t *testing.T) {
	t.Parallel()
	var isProxyAsked atomic.Bool
	proxy := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		isProxyAsked.Store(true)
		writer.Header().Set("Retry-After", "3600")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	working := startServer(t, newFakeNode(t, func(device socket, hello *wire.Hello) {
		if isProxyAsked.Load() {
			welcomeDevice(device, hello)
		} else {
			device.send(newError(&wire.Error{Code: wire.CodeUnavailable}))
		}
	}))
	store := openStore(t, []string{proxy, working}, client.Options{})
	require.Equal(t, working, waitForState(t, store, client.StateCatchingUp).URL)
}
