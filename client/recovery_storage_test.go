package client_test

import (
	"database/sql"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

// deleteProperty leaves the closed file at path as an earlier release would have.
func deleteProperty(t *testing.T, path, name string) {
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	_, err = database.Exec(`DELETE FROM properties WHERE name = ?`, name)
	require.NoError(t, err)
	require.NoError(t, database.Close())
}

func TestLateCommitIsAddedOnceAfterTheRecoveredEventsAreDiscarded(t *testing.T) {
	cluster := startCluster(t)
	for _, isReleasedStorage := range []bool{false, true} {
		var outcomeIDs []string
		path, storeID := newPath(t), fmt.Sprint("late-", isReleasedStorage)
		old := openStore(t, cluster.URLs(), client.Options{StoreID: storeID})
		expectedIDs := []string{confirm(t, old, newNotes(1)...).ID}
		old.GoOffline()
		syncRecovered := func(start *client.Snapshot) {
			recovered := openStore(t, cluster.URLs(), client.Options{
				StoreID: storeID, ClientID: old.ClientID(), Storage: client.SQLite(path), Start: start, RecoverySize: -1, RetainedSize: -1,
				OnOutcome: func(outcome client.Outcome) { outcomeIDs = append(outcomeIDs, outcome.Event.ID) },
			})
			require.NoError(t, recovered.WaitUntilSynced(newContext(t)))
			require.NoError(t, recovered.Close())
		}
		snapshots := []*client.Snapshot{old.RecoverySnapshot()}
		if syncRecovered(snapshots[0]); isReleasedStorage {
			deleteProperty(t, path, "recovered_ids")
		}
		for range 3 {
			expectedIDs = append(expectedIDs, commit(t, old, newNotes(1)...).ID)
			snapshots = append(snapshots, old.RecoverySnapshot())
		}
		for _, index := range []int{2, 2, 0, 1, 3, 2, 3} {
			syncRecovered(snapshots[index])
		}
		require.Equal(t, expectedIDs, outcomeIDs)
	}
}

// syncRecoveredStore recovers old with options, and returns the closed store and the event IDs of its outcomes.
func syncRecoveredStore(t *testing.T, old *client.Store, urls []string, options client.Options) (store *client.Store, outcomeIDs []string) {
	options.ClientID, options.Start = old.ClientID(), old.RecoverySnapshot()
	options.OnOutcome = func(outcome client.Outcome) { outcomeIDs = append(outcomeIDs, outcome.Event.ID) }
	store = openStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())
	return store, outcomeIDs
}

func TestDropStaysFinalForASnapshotThatSkipsARecovery(t *testing.T) {
	old := openStore(t, nil, client.Options{})
	commit(t, old, newNotes(1)...)
	first, _ := syncRecoveredStore(t, old, startCluster(t).URLs(), client.Options{
		Reduce: reduce, Rebase: func(client.View, *client.Event) client.Decision { return client.Drop("conflict") },
	})
	second := openStore(t, nil, client.Options{ClientID: old.ClientID(), Start: first.RecoverySnapshot()})
	urls, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs(), client.Options{Storage: client.SQLite(newPath(t))}
	syncRecoveredStore(t, second, urls, options)
	late := commit(t, old, newNotes(1)...)
	_, outcomeIDs := syncRecoveredStore(t, old, urls, options)
	require.Equal(t, []string{late.ID}, outcomeIDs)
}

func TestLaterSnapshotAddsAConfirmedEventBeforeAKnownOne(t *testing.T) {
	old := openStore(t, nil, client.Options{})
	firstOptions := client.Options{ClientID: old.ClientID(), Storage: client.SQLite(newPath(t)), Start: old.RecoverySnapshot()}
	first := openStore(t, nil, firstOptions)
	own := commit(t, first, newNotes(1)...)
	require.NoError(t, first.Close())
	commit(t, old, newNotes(1)...)
	first, _ = syncRecoveredStore(t, old, startCluster(t).URLs(), firstOptions)
	urls, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs(), client.Options{Storage: client.SQLite(newPath(t))}
	syncRecoveredStore(t, old, urls, options)
	_, outcomeIDs := syncRecoveredStore(t, first, urls, options)
	require.Equal(t, []string{own.ID}, outcomeIDs)
}

func TestStorageWithoutARecoveryRefusesASnapshot(t *testing.T) {
	old, path := openStore(t, nil, client.Options{}), newPath(t)
	commit(t, old, newNotes(1)...)
	options := client.Options{StoreID: storeID, ClientID: old.ClientID(), Storage: client.SQLite(path)}
	require.NoError(t, openStore(t, nil, options).Close())
	options.Start = old.RecoverySnapshot()
	store, err := client.Open(options)
	if err == nil {
		require.NoError(t, store.Close())
	}
	require.ErrorIs(t, err, client.ErrInvalid)

	// Release 0.1.0 did not record that a storage began with a recovery.
	deleteProperty(t, path, "recovered_ids")
	require.NoError(t, openStore(t, nil, options).Close())
}

func TestReleasedStorageWithoutARecoveryTakesASnapshot(t *testing.T) {
	server, oldURLs := client.Server{URLs: startCluster(t).URLs()}, testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	old, path := openStore(t, oldURLs, client.Options{ClientID: "tablet", RecoverySize: 100}), newPath(t)
	confirm(t, old, newNotes(10)...)
	old.GoOffline()
	earlier := old.RecoverySnapshot()
	require.NotEmpty(t, earlier.Pending)
	commit(t, old, newNotes(1)...)

	// This is a recovery of release 0.1.0 that no longer retains its events.
	options := client.Options{
		ClientID: "tablet", Storage: client.SQLite(path), Start: &client.Snapshot{Pending: earlier.Pending[:1]}, RecoverySize: 1, RetainedSize: 1,
	}
	store := openStore(t, server.URLs, options)
	checkConvergence(t, server, store)
	require.NoError(t, store.Close())
	deleteProperty(t, path, "recovered_ids")

	options.Start, options.StartOffline = old.RecoverySnapshot(), true
	for _, expectedCount := range []int{len(earlier.Pending) + 1, 0} {
		store = openStore(t, server.URLs, options)
		require.EqualValues(t, expectedCount, store.Status().PendingCount)
		store.GoOnline()
		require.Len(t, checkConvergence(t, server, store), len(earlier.Pending)+1)
		waitForStatus(t, store, func(status client.Status) bool { return status.UnrecoverableCount == 10-len(earlier.Pending) })
		require.NoError(t, store.Close())
	}
}

func TestRecoveredEventWaitsInAReleasedStorageThatHasReadEvents(t *testing.T) {
	server, oldURLs := client.Server{URLs: startCluster(t).URLs()}, testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	claim := confirm(t, openStore(t, oldURLs, client.Options{}), newClaim(1, "Alice"))
	old, office, path := openStore(t, oldURLs, client.Options{ClientID: "tablet"}), openStore(t, server.URLs, client.Options{}), newPath(t)
	waitForSeq(t, old, claim.Seq)
	confirm(t, old, jobs.NewEvent(jobs.Released, jobs.Payload{Job: 1, Technician: "Alice"}))

	options := client.Options{ClientID: "tablet", Storage: client.SQLite(path)}
	store := openStore(t, server.URLs, options)
	waitForSeq(t, store, confirm(t, office, newNotes(1)...).Seq)
	require.NoError(t, store.Close())
	deleteProperty(t, path, "recovered_ids")

	options.Start = old.RecoverySnapshot()
	store = openStore(t, server.URLs, options)
	status := waitForStatus(t, store, func(status client.Status) bool {
		return status.State == client.StateRecovering || status.PendingCount == 0
	})
	require.EqualValues(t, 1, status.PendingCount)
	confirm(t, office, newClaim(1, "Alice"))
	require.Len(t, checkConvergence(t, server, store), 3)
}

func TestRecoveryKeepsARandomClientIDReplaceable(t *testing.T) {
	for _, clientID := range []string{"", "AliceTablet1"} {
		old := openStore(t, nil, client.Options{ClientID: clientID})
		options := client.Options{StoreID: storeID, ClientID: old.ClientID(), Storage: client.SQLite(newPath(t)), Start: old.RecoverySnapshot()}
		require.NoError(t, openStore(t, nil, options).Close())
		stranger := openStore(t, nil, client.Options{})
		_, err := client.Open(client.Options{StoreID: storeID, ClientID: stranger.ClientID(), Storage: options.Storage, Start: stranger.RecoverySnapshot()})
		require.ErrorIs(t, err, client.ErrInvalid)

		replaced, err := client.Open(client.Options{StoreID: storeID, ClientID: "tablet", Storage: options.Storage})
		if clientID != "" {
			require.ErrorIs(t, err, client.ErrInvalid)
			continue
		}
		require.NoError(t, err)
		require.NoError(t, replaced.Close())
		commit(t, old, newNotes(1)...)
		options.Start = old.RecoverySnapshot()
		reopened := openStore(t, nil, options)
		require.Equal(t, "tablet", reopened.ClientID())
		require.Equal(t, 1, reopened.Status().PendingCount)
	}
}

func TestMigratedStorageKeepsAChosenClientID(t *testing.T) {
	for _, test := range []struct {
		storedID      string
		firstOptions  []string
		isReplaceable bool
	}{
		{"alice-tablet", nil, false},
		{"00A0C914C829", nil, false},
		{"AliceTablet1", []string{"AliceTablet1"}, false},
		{"q3Zk_0aB9xYw", nil, true},
		{"q3zk_0ab9xyw", []string{""}, true},
	} {
		path := newPath(t)
		options := client.Options{StoreID: storeID, ClientID: test.storedID, Storage: client.SQLite(path)}
		require.NoError(t, openStore(t, nil, options).Close())
		deleteProperty(t, path, "identity")
		for _, options.ClientID = range test.firstOptions {
			require.NoError(t, openStore(t, nil, options).Close())
		}
		options.ClientID = "bob"
		store, err := client.Open(options)
		if test.isReplaceable {
			require.NoError(t, err, test.storedID)
			require.NoError(t, store.Close())
		} else {
			require.ErrorIs(t, err, client.ErrInvalid, test.storedID)
		}
	}
}

func TestFormerEventsDoNotWaitForAHeadThatARestoreHasRemoved(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, openStore(t, f.server.URLs, client.Options{StoreID: "longer"}), newNotes(5)...)
	var hasAnswered atomic.Bool
	f.mutex.Lock()
	f.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/head") && !hasAnswered.Swap(true) {
			request.URL.Path = strings.Replace(request.URL.Path, storeID, "longer", 1)
		}
		return false
	}
	f.mutex.Unlock()
	_, replaced := commitAndCopy(t, nil)
	store := openStore(t, f.proxyURLs, replaced)
	require.Equal(t, 3, waitForState(t, store, client.StateLive).PendingCount)
	store.GoOffline()
	store.GoOnline()
	require.Len(t, checkConvergence(t, f.server, store), 3)
}

func TestKnownBugMigratedStorageKeepsAMixedCaseClientID(t *testing.T) {
	knownbug.ExpectFailure(t, "K114")
	path := newPath(t)
	require.NoError(t, openStore(t, nil, client.Options{ClientID: "AliceTablet1", Storage: client.SQLite(path)}).Close())
	deleteProperty(t, path, "identity")
	store, err := client.Open(client.Options{StoreID: storeID, ClientID: "bob", Storage: client.SQLite(path)})
	if err == nil {
		require.NoError(t, store.Close())
	}
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestLateCommitWaitsForTheEventsThatItsViewHad(t *testing.T) {
	urls := startCluster(t).URLs()
	for _, ownCount := range []int{0, 1} {
		// The second store stands for the restored one.
		oldID, restoredID := fmt.Sprint("old-", ownCount), fmt.Sprint("restored-", ownCount)
		office := openStore(t, urls, client.Options{StoreID: oldID})
		old := openStore(t, urls, client.Options{StoreID: oldID})
		for range ownCount {
			confirm(t, old, newNotes(1)...)
		}
		waitForSeq(t, old, confirm(t, office, newClaim(1, "office")).Seq)
		old.GoOffline()
		var kinds []client.OutcomeKind
		options := client.Options{
			StoreID: restoredID, ClientID: old.ClientID(), Storage: client.SQLite(newPath(t)), Start: old.RecoverySnapshot(),
			OnOutcome: func(outcome client.Outcome) { kinds = append(kinds, outcome.Kind) },
			Reduce:    reduce,
			Rebase: func(view client.View, event *client.Event) client.Decision {
				if event.Type == "completion" && jobs.GetOwner(view, 1) == "" {
					return client.Drop("the job is not claimed")
				}
				return client.Keep()
			},
		}
		recovered := openStore(t, urls, options)
		confirm(t, recovered, newNotes(1)...)
		require.NoError(t, recovered.Close())

		commit(t, old, newEvent("completion", 1))
		options.Start = old.RecoverySnapshot()
		recovered = openStore(t, urls, options)
		status := waitForStatus(t, recovered, func(status client.Status) bool {
			return status.State == client.StateRecovering || status.PendingCount == 0
		})
		require.Equal(t, client.StateRecovering, status.State)
		openStore(t, urls, client.Options{StoreID: restoredID, ClientID: office.ClientID(), Start: office.RecoverySnapshot()})
		require.NoError(t, recovered.WaitUntilSynced(newContext(t)))
		require.NoError(t, recovered.Close())
		require.Equal(t, slices.Repeat([]client.OutcomeKind{client.Confirmed}, ownCount+2), kinds)
	}
}
