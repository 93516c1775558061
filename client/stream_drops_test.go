package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/eventstream"
)

// readFinalKinds resumes log on store, closes that, and returns the kinds of the messages but the last.
func readFinalKinds(t *testing.T, log *timeline, store *client.Store) []client.MessageKind {
	log.kinds = nil
	for _, message := range collectMessages(t, store.Stream(newContext(t), client.StreamOptions{After: log.cursor, IncludePending: true})) {
		require.NoError(t, log.apply(message))
	}
	require.NoError(t, store.Close())
	return log.kinds[:len(log.kinds)-1]
}

func openSyncedStore(t *testing.T, urls []string, options client.Options) *client.Store {
	store := openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	return store
}

func TestForgottenRefusalIsNotReportedAsDropped(t *testing.T) {
	urls, options := startCluster(t).URLs(), client.Options{Storage: client.SQLite(newPath(t)), StartOffline: true}
	confirm(t, openStore(t, urls, client.Options{}), newClaim(0, "Bob"))
	var log timeline
	store := openStore(t, urls, options)
	commit(t, store, newEvent("blocked", 1))
	pullStream(t, &log, store.Stream(newContext(t), client.StreamOptions{IncludePending: true}))(client.MessagePending)
	commit(t, store, slices.Repeat([]client.Event{newClaim(0, "Alice")}, eventstream.MaxDropCount+1)...)
	store.GoOnline()
	require.NoError(t, errors.Join(store.WaitUntilSynced(newContext(t)), store.Close()))
	require.Equal(t, []client.MessageKind{client.MessageRollback, client.MessageConfirmed}, readFinalKinds(t, &log, openStore(t, nil, options)))
	options.StartOffline = false
	require.Equal(t, []client.MessageKind{client.MessageRefused}, readFinalKinds(t, &log, openSyncedStore(t, urls, options)))
}

func TestRestoredDeviceEndsTheEventsOfItsLaterFile(t *testing.T) {
	urls, path := startCluster(t).URLs(), newPath(t)
	confirm(t, openStore(t, urls, client.Options{}), newClaim(0, "Bob"), newClaim(1, "Bob"))
	options := client.Options{Storage: client.SQLite(path)}
	require.NoError(t, openStore(t, nil, options).Close())
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	var log timeline
	store := openStore(t, nil, options)
	commit(t, store, newClaim(1, "Alice"), newEvent("blocked", 1))
	readFinalKinds(t, &log, store)
	require.NoError(t, errors.Join(openSyncedStore(t, urls, options).Close(), os.WriteFile(path, backup, 0o600)))
	store = openStore(t, nil, options)
	commit(t, store, newEvent("note", "never pushed"))
	readFinalKinds(t, &log, store)

	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.Equal(t, []client.MessageKind{client.MessageRollback}, readFinalKinds(t, &log, openStore(t, nil, options)))
	store = openSyncedStore(t, urls, options)
	expected := []client.MessageKind{client.MessageConfirmed, client.MessageConfirmed, client.MessageDropped, client.MessageRefused, client.MessageUnknown}
	require.Equal(t, expected, readFinalKinds(t, &log, store))
	require.Equal(t, store.Status().Cursor.String(), log.cursor, "the cursor still names an event")
}

func TestLiveStreamContinuesDuringDropLookup(t *testing.T) {
	urls, path := startCluster(t).URLs(), newPath(t)
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Bob"), newClaim(2, "Bob"))
	options := client.Options{Storage: client.SQLite(path), ClientID: "tablet"}
	store := openStore(t, nil, options)
	commit(t, store, newClaim(1, "Alice"), newClaim(2, "Alice"))
	var logs [2]timeline
	for index := range logs {
		readUntil := pullStream(t, &logs[index], store.Stream(newContext(t), client.StreamOptions{IncludePending: true}))
		for range index + 1 {
			readUntil(client.MessagePending)
		}
	}
	require.NoError(t, store.Close())
	store = openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())

	delay, endDelay := context.WithCancel(t.Context())
	defer endDelay()
	var requestCount atomic.Int32
	proxy := newReverseProxy(t, urls[0])
	proxyURL := startServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/drops") {
			requestCount.Add(1)
			<-delay.Done()
		}
		proxy.ServeHTTP(w, r)
	}))
	store = openStore(t, []string{proxyURL}, client.Options{ClientID: "tablet"})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	var readers []func(client.MessageKind) client.Message
	for index := range logs {
		readUntil := pullStream(t, &logs[index], store.Stream(newContext(t), client.StreamOptions{After: logs[index].cursor, IncludePending: true, IsLive: true}))
		readUntil(client.MessageCaughtUp)
		confirm(t, store, newEvent("note", 1))
		readUntil(client.MessageConfirmed)
		readers = append(readers, readUntil)
	}
	require.LessOrEqual(t, requestCount.Load(), int32(1), "a stream has waited for a timeout, or started a concurrent lookup")
	endDelay()
	for _, readUntil := range readers {
		readUntil(client.MessageDropped)
	}
}
