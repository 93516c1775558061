package client_test

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/earlyhello"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestStallKeepsConnection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true})
	var isStalled atomic.Bool
	stallEnded := make(chan struct{})
	endStall := sync.OnceFunc(func() { close(stallEnded) })
	defer endStall()
	// The stall lasts until the device has tried a second connection, which never delivers.
	store := openStore(t, startProxy(t, cluster.URLs()[0], proxyRules{forwardDown: func(connectionNumber int64, _ *wire.ServerMessage) bool {
		if isStalled.Load() {
			if connectionNumber > 1 {
				endStall()
			}
			<-stallEnded
		}
		return connectionNumber == 1
	}}), client.Options{})
	waitForState(t, store, client.StateLive)
	isStalled.Store(true)
	confirm(t, store, newEvent("note", 1))
}

func TestFirstConnectionWorksDuringMove(t *testing.T) {
	cluster := startCluster(t)
	welcomed, released := make(chan struct{}), make(chan struct{})
	reportWelcome, release := sync.OnceFunc(func() { close(welcomed) }), sync.OnceFunc(func() { close(released) })
	defer release()
	target := startProxy(t, cluster.URLs()[1], proxyRules{forwardDown: func(int64, *wire.ServerMessage) bool {
		reportWelcome()
		<-released
		return true
	}})[0]
	var move sync.Once
	store := openStore(t, startProxy(t, cluster.URLs()[0], proxyRules{forwardUp: func(device socket, message *wire.ClientMessage) bool {
		if message.GetPush() != nil || message.GetStructured() != nil {
			move.Do(func() {
				device.send(&wire.ServerMessage{Body: &wire.ServerMessage_Move{Move: &wire.Move{RedirectUrl: target}}})
			})
		}
		return true
	}}), client.Options{})
	confirm(t, store, newEvent("note", "before"))
	<-welcomed
	confirm(t, store, newNotes(3)...)
	release()
	waitForStatus(t, store, func(status client.Status) bool {
		require.NotEqual(t, client.StateConnecting, status.State)
		return status.URL == target && status.State == client.StateLive
	})
	confirm(t, store, newEvent("note", "after"))
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, store), 5)
}

func TestNodeAnswersEarlyHello(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}), newContext(t)
	//nolint:bodyclose // websocket.Dial owns the body.
	conn, _, err := websocket.Dial(ctx, cluster.URLs()[0]+wire.Path, &websocket.DialOptions{
		Subprotocols: []string{wire.Subprotocol}, HTTPHeader: earlyhello.Encode(&wire.Hello{StoreId: storeID, ClientId: "phone", AcceptsPartialBlocks: true}),
	})
	require.NoError(t, err)
	defer closeSocket(conn)
	envelope := new(wire.ServerEnvelope)
	require.True(t, socket{ctx, conn}.receive(envelope))
	require.NotNil(t, envelope.GetMessages()[0].GetWelcome())
}

func TestEarlyHelloNeedsItsOwnToken(t *testing.T) {
	t.Parallel()
	target, err := url.Parse(testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()[0])
	require.NoError(t, err)
	tokens := make(chan string, 100)
	proxy := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		tokens <- earlyhello.Decode(request.Header).GetToken()
		request.Header.Set("Authorization", "Bearer proxy")
		tokens <- earlyhello.Decode(request.Header).GetToken()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	server := client.Server{Token: func(context.Context) (string, error) { return "device", nil }}
	confirm(t, openStore(t, []string{proxy}, client.Options{Server: server}), newEvent("note", 1))
	require.Equal(t, []string{"device", ""}, []string{<-tokens, <-tokens})
}
