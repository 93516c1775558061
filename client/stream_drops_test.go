package client_test

import (
	"context"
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

func TestRestoredDeviceReportsOnlyItsForgottenDrops(t *testing.T) {
	urls, path := startCluster(t).URLs(), newPath(t)
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Bob"))
	var log timeline
	readOffline := func(events ...client.Event) []client.MessageKind {
		store := openStore(t, nil, client.Options{Storage: client.SQLite(path)})
		_, err := store.CommitAll(events)
		require.NoError(t, err)
		log.kinds = nil
		for _, message := range collectMessages(t, store.Stream(newContext(t), client.StreamOptions{After: log.cursor, IncludePending: true})) {
			require.NoError(t, log.apply(message))
		}
		require.NoError(t, store.Close())
		return slices.DeleteFunc(log.kinds, func(kind client.MessageKind) bool {
			return kind != client.MessageConfirmed && kind != client.MessageDropped
		})
	}
	syncEvents := func(events ...client.Event) {
		store := openStore(t, urls, client.Options{Storage: client.SQLite(path)})
		_, err := store.CommitAll(events)
		require.NoError(t, err)
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
		require.NoError(t, store.Close())
	}
	claims := slices.Repeat([]client.Event{newClaim(1, "Alice")}, eventstream.MaxDropCount+1)
	// The first claim hides the second, whose drop is the one that the storage keeps.
	readOffline(claims[:2]...)
	require.Len(t, log.pending, 1)
	syncEvents(claims...)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []client.MessageKind{client.MessageConfirmed, client.MessageDropped}, readOffline(newNotes(1)...))

	syncEvents()
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.Empty(t, readOffline())
	syncEvents()
	require.Equal(t, []client.MessageKind{client.MessageConfirmed}, readOffline())
}

func TestRestoredDeviceReportsTheDropsOfItsLaterFile(t *testing.T) {
	for name, clientIDs := range map[string][2]string{"random": {}, "chosen": {"tablet", "tablet"}, "replaced": {"", "tablet"}} {
		t.Run(name, func(t *testing.T) {
			urls, path := startCluster(t).URLs(), newPath(t)
			confirm(t, openStore(t, urls, client.Options{}), newClaim(0, "Bob"), newClaim(1, "Bob"))
			options := client.Options{Storage: client.SQLite(path), ClientID: clientIDs[0]}
			require.NoError(t, openStore(t, nil, options).Close())
			backup, err := os.ReadFile(path)
			require.NoError(t, err)
			var log timeline
			readAndClose := func(store *client.Store) []client.MessageKind {
				log.kinds = nil
				for _, message := range collectMessages(t, store.Stream(newContext(t), client.StreamOptions{After: log.cursor, IncludePending: true})) {
					require.NoError(t, log.apply(message))
				}
				require.NoError(t, store.Close())
				return log.kinds[:len(log.kinds)-1]
			}
			store := openStore(t, nil, options)
			commit(t, store, newClaim(1, "Alice"), newEvent("blocked", 1))
			readAndClose(store)

			later := options
			later.ClientID = clientIDs[1]
			store = openStore(t, urls, later)
			require.NoError(t, store.WaitUntilSynced(newContext(t)))
			require.NoError(t, store.Close())

			require.NoError(t, os.WriteFile(path, backup, 0o600))
			require.Equal(t, []client.MessageKind{client.MessageRollback}, readAndClose(openStore(t, nil, options)))
			store = openStore(t, urls, options)
			require.NoError(t, store.WaitUntilSynced(newContext(t)))
			require.Equal(t, []client.MessageKind{client.MessageConfirmed, client.MessageConfirmed, client.MessageDropped, client.MessageRefused}, readAndClose(store))
		})
	}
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
