package client_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func newReverseProxy(t *testing.T, target string) http.Handler {
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(parsed)
}

func TestStreamLeavesTheLinkToPendingEventsBetweenDownloads(t *testing.T) {
	const eventCount, fetchDuration = 3000, 100 * time.Millisecond
	nodeURL := startCluster(t).URL(0)
	writer := openStore(t, []string{nodeURL}, client.Options{ClientID: "writer"})
	confirm(t, writer, newNotes(eventCount)...)
	withoutPushes := startProxy(t, nodeURL, proxyRules{forwardUp: func(_ socket, message *wire.ClientMessage) bool { return message.GetPush() == nil }})
	node, sockets := newReverseProxy(t, nodeURL), newReverseProxy(t, withoutPushes[0])
	var mutex sync.Mutex
	var fetchTimes []time.Time
	proxyURL := startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == wire.Path {
			sockets.ServeHTTP(response, request)
			return
		}
		if strings.HasSuffix(request.URL.Path, "/blocks") {
			mutex.Lock()
			fetchTimes = append(fetchTimes, time.Now())
			mutex.Unlock()
			time.Sleep(fetchDuration)
		}
		node.ServeHTTP(response, request)
	}))
	store := openStore(t, []string{proxyURL}, client.Options{RetainedSize: -1})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	commit(t, store, newNotes(1)...)

	var view timeline
	pullStream(t, &view, store.Stream(newContext(t), client.StreamOptions{}))(client.MessageCaughtUp)
	require.Len(t, view.confirmed, eventCount)
	mutex.Lock()
	defer mutex.Unlock()
	require.GreaterOrEqual(t, fetchTimes[1].Sub(fetchTimes[0]), 4*fetchDuration)
}

// On a link with less than twice the store's rate, such a stream never reaches the head.
func TestKnownBugStreamBeyondItsBacklogDownloadsNoEventTwice(t *testing.T) {
	knownbug.ExpectFailure(t, "K28", "the events that the stream delivers offline")
	store := openStore(t, startCluster(t).URLs(), client.Options{Storage: client.SQLite(newPath(t))})
	var view timeline
	readUntil := pullStream(t, &view, store.Stream(newContext(t), client.StreamOptions{IsLive: true}))
	readUntil(client.MessageCaughtUp)
	const eventCount = 40
	for range eventCount {
		confirm(t, store, newEvent("note", strings.Repeat("a", 1_000_000)))
	}
	store.GoOffline()
	readUntil(client.MessageStale)
	require.Equal(t, eventCount, len(view.confirmed), "the events that the stream delivers offline") //nolint:testifylint // Len would print 40 MB.
}
