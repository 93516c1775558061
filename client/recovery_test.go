package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func TestPendingEventsOfASnapshotAreNotDecidedOnAnEmptyView(t *testing.T) {
	cluster := startCluster(t)
	for job, keys := range [][]string{nil, {}, {"unrelated"}} {
		old := openStore(t, cluster.URLs(), client.Options{RecoverySize: -1})
		confirm(t, old, append(newNotes(3000), newClaim(job, "Alice"))...)
		old.GoOffline()
		release := jobs.NewEvent(jobs.Released, jobs.Payload{Job: job, Technician: "Alice"})
		release.ConflictKeys = keys
		commit(t, old, release)
		start := &client.Snapshot{Pending: old.RecoverySnapshot().Pending}
		store := openStore(t, cluster.URLs(), client.Options{ClientID: old.ClientID(), Start: start})
		log := checkConvergence(t, client.Server{URLs: cluster.URLs()}, store)
		require.Equal(t, jobs.Released, log[len(log)-1].Type, "conflict keys %v", keys)
	}
}

func TestReleasedStorageKeepsItsOwnRetainedEvents(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/4a471a4")))
	store := openStore(t, nil, client.Options{Storage: client.SQLite(filepath.Join(directory, "device.db"))})
	var expected []client.LogEvent
	for _, record := range store.RetainedEvents() {
		if record.Seq = 0; record.ClientID == store.ClientID() {
			expected = append(expected, record.Event)
		}
	}
	require.NotEmpty(t, expected)
	require.Subset(t, store.RecoverySnapshot().Pending, expected)
}

func TestCallbackPanicSkipsNoEvent(t *testing.T) {
	cluster := startCluster(t)
	for index := range 4 {
		usesOnOutcome, shouldRestart := index%2 == 1, index >= 2
		var (
			seqs       []uint64
			isRepaired atomic.Bool
		)
		receive := func(event client.LogEvent) {
			if !isRepaired.Load() {
				panic("the export is down")
			}
			seqs = append(seqs, event.Seq)
		}
		options := client.Options{StoreID: fmt.Sprint("panic-", index), Storage: client.SQLite(newPath(t))}
		if usesOnOutcome {
			options.OnOutcome = func(outcome client.Outcome) { receive(outcome.Event) }
		} else {
			options.OnConfirmed = func(records []client.Record) {
				for _, record := range records {
					receive(record.Event)
				}
			}
		}
		store := openStore(t, cluster.URLs(), options)
		commit(t, store, newNotes(2)...)
		status := waitForStatus(t, store, func(status client.Status) bool { return errors.Is(status.LastError, client.ErrCallback) })
		require.ErrorContains(t, status.LastError, "the export is down")
		commit(t, store, newNotes(1)...)
		if shouldRestart {
			require.NoError(t, store.Close())
		}
		if isRepaired.Store(true); shouldRestart {
			store = openStore(t, cluster.URLs(), options)
		}
		require.NoError(t, store.WaitUntilSynced(newContext(t)))
		require.NotErrorIs(t, store.Status().LastError, client.ErrCallback)
		require.Equal(t, []uint64{1, 2, 3}, seqs)
	}
}

func TestClientIDReplacesARandomOne(t *testing.T) {
	t.Parallel()
	config := auth.Config{Secret: []byte(strings.Repeat("test secret ", 4))}
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Configure: func(c *node.Config) { c.Auth = config }})
	var boundID atomic.Pointer[string]
	boundID.Store(new("phone"))
	server := client.Server{URLs: cluster.URLs(), Token: func(context.Context) (string, error) {
		permissions := auth.AllPermissions()
		permissions.Rules[0].Right, permissions.ClientIDs = auth.Write, []string{*boundID.Load()}
		return auth.Mint(config, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(time.Hour)})
	}}
	// The panic keeps the confirmed event pending in the storage, as a crash would.
	options := client.Options{StoreID: storeID, Storage: client.SQLite(newPath(t)), Server: server, OnConfirmed: func([]client.Record) { panic("crash") }}
	random := openStore(t, server.URLs, options)
	commit(t, random, newEvent("note", "accepted"))
	require.ErrorContains(t, waitForState(t, random, client.StateForbidden).LastError, random.ClientID())
	boundID.Store(new(random.ClientID()))
	waitForStatus(t, random, func(status client.Status) bool { return errors.Is(status.LastError, client.ErrCallback) })
	require.NoError(t, random.Close())
	// A commit in that store would have stored its view, and so the confirmation.
	options.StartOffline = true
	random = openStore(t, nil, options)
	commit(t, random, newEvent("note", "never pushed"))
	require.NoError(t, random.Close())

	boundID.Store(new("phone"))
	options.ClientID, options.OnConfirmed, options.StartOffline = "phone", nil, false
	corrected := openStore(t, nil, options)
	require.Equal(t, 2, corrected.Status().PendingCount)
	require.NoError(t, corrected.Close())
	corrected = openStore(t, server.URLs, options)
	log := checkConvergence(t, server, corrected)
	require.Len(t, log, 2)
	require.Equal(t, []string{random.ClientID(), "phone"}, []string{log[0].ClientID, log[1].ClientID})
	require.NoError(t, corrected.Close())

	options.ClientID = "other"
	_, err := client.Open(options)
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestLaterSnapshotAddsItsNewEventsToTheRecoveredStorage(t *testing.T) {
	cluster := startCluster(t)
	old := openStore(t, nil, client.Options{})
	options := client.Options{ClientID: old.ClientID(), Storage: client.SQLite(newPath(t))}
	// The second claim is dropped, and must not become pending again.
	for _, events := range [][]client.Event{{newClaim(1, "Alice")}, append(newNotes(2), newClaim(1, "Bob")), nil} {
		_, err := old.CommitAll(events)
		require.NoError(t, err)
		options.Start = old.RecoverySnapshot()
		recovered := openStore(t, nil, options)
		require.Equal(t, len(events), recovered.Status().PendingCount)
		require.NoError(t, recovered.Close())
		options.Start = nil
		recovered = openStore(t, cluster.URLs(), options)
		checkConvergence(t, client.Server{URLs: cluster.URLs()}, recovered)
		require.NoError(t, recovered.Close())
	}
	require.Len(t, readLog(t, client.Server{URLs: cluster.URLs()}), 3)
}
