package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestStoredClientIDNeverChanges(t *testing.T) {
	for _, storage := range []client.Storage{client.SQLite(newPath(t)), copyStorage(t, "4a471a4/device.db"), copyStorage(t, "02d9d12f-recovery/random.db")} {
		options := client.Options{StoreID: storeID, Storage: storage}
		store := openStore(t, nil, options)
		require.NoError(t, store.Close())
		options.ClientID = "bob"
		_, err := client.Open(options)
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, fmt.Sprintf(`belongs to client %q, not to client "bob"`, store.ClientID()))
		options.ClientID = store.ClientID()
		require.Equal(t, store.Status().PendingCount, openStore(t, nil, options).Status().PendingCount)
	}
}

// openCopies opens two offline files with the same three pending events. In one, release 0.3.0 has replaced the random client ID.
func openCopies(t *testing.T, urls []string, isReplacedFirst bool, firstOptions client.Options) (first, second *client.Store) {
	names := []string{"random.db", "replaced.db"}
	if isReplacedFirst {
		names[0], names[1] = names[1], names[0]
	}
	firstOptions.Storage, firstOptions.StartOffline = copyStorage(t, "02d9d12f-recovery/"+names[0]), true
	return openStore(t, urls, firstOptions), openStore(t, urls, client.Options{Storage: copyStorage(t, "02d9d12f-recovery/"+names[1]), StartOffline: true})
}

func TestCopyWithAReplacedClientIDAppliesEventsOnce(t *testing.T) {
	t.Parallel()
	for index := range 4 {
		server := client.Server{URLs: startNode(t)}
		first, second := openCopies(t, server.URLs, index%2 == 0, client.Options{})
		if first.GoOnline(); index < 2 {
			checkConvergence(t, server, first)
		}
		second.GoOnline()
		require.Len(t, checkConvergence(t, server, first, second), 3)
	}
}

func TestEventThatACopyHasDroppedStaysDropped(t *testing.T) {
	t.Parallel()
	for _, isReplacedFirst := range []bool{false, true} {
		server := client.Server{URLs: startNode(t)}
		dropping, keeping := openCopies(t, server.URLs, isReplacedFirst, client.Options{
			Reduce: reduce, Rebase: func(client.View, *client.Event) client.Decision { return client.Drop("locked") },
		})
		for _, store := range []*client.Store{dropping, keeping} {
			store.GoOnline()
			require.Empty(t, checkConvergence(t, server, store))
		}
	}
}

func TestRecoveryFindsTheEventsThatACopyHasPushed(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"random.db", "replaced.db"}, {"replaced.db", "random.db"}} {
		server := client.Server{URLs: startNode(t)}
		checkConvergence(t, server, openStore(t, server.URLs, client.Options{Storage: copyStorage(t, "02d9d12f-recovery/"+names[0])}))
		options := client.Options{Storage: copyStorage(t, "02d9d12f-recovery/"+names[1])}
		lost := openStore(t, startNode(t), options)
		confirm(t, lost, newNotes(1)...)
		require.NoError(t, lost.Close())
		require.Len(t, checkConvergence(t, server, recoverStore(t, server.URLs, options)), 4)
	}
}

func TestSnapshotSkipsNoEventThatACopyHasPushed(t *testing.T) {
	f := newSnapshotFixture(t)
	require.NoError(t, openStore(t, f.server.URLs, client.Options{Storage: copyStorage(t, "02d9d12f-recovery/replaced.db")}).WaitUntilSynced(newContext(t)))
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	f.publishSnapshot(1)
	original := openStore(t, f.proxyURLs, client.Options{
		Storage: copyStorage(t, "02d9d12f-recovery/random.db"), Reduce: reduceSlots, MinSnapshotBacklog: minTestBacklog,
	})
	require.NoError(t, original.WaitUntilSynced(newContext(t)))
	require.Len(t, readLog(t, f.server), 603)
}

func TestReopenedDevicePushesEventsWithoutConflictsDuringCatchUp(t *testing.T) {
	for _, scope := range [][]string{{}, {"job"}} {
		t.Run(fmt.Sprint(scope), func(t *testing.T) {
			f, options := newSnapshotFixture(t), client.Options{Storage: client.SQLite(newPath(t))}
			store := openStore(t, nil, options)
			commit(t, store, client.Event{Type: "note", Data: []byte("1"), ConflictKeys: scope})
			require.NoError(t, store.Close())
			confirm(t, f.writer, client.Event{Type: "note", Data: []byte("2"), ConflictKeys: []string{"other"}})
			f.withholdsLog.Store(true)
			openStore(t, f.proxyURLs, options)
			waitForSeq(t, f.writer, 2)
		})
	}
}

// The SDKs of release 0.3.0 make this request before they push the events of an earlier open.
func TestNodeNamesTheAuthorsOfAnIDPrefix(t *testing.T) {
	t.Parallel()
	urls := startNode(t)
	prefix, _, _ := strings.Cut(confirm(t, openStore(t, urls, client.Options{ClientID: "phone"}), newNotes(1)...).ID, ".")
	request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, urls[0]+"/v1/stores/"+storeID+"/authors/unused,"+prefix, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.JSONEq(t, `{"client_ids": ["phone"]}`, string(body))
}
