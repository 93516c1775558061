package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestPendingEventsOfASnapshotAreNotDecidedOnAnEmptyView(t *testing.T) {
	cluster := startCluster(t)
	for job, keys := range [][]string{nil, {}, {"unrelated"}} {
		confirm(t, openStore(t, cluster.URLs(), client.Options{}), append(newNotes(3000), newClaim(job, "Alice"))...)
		release := jobs.NewEvent(jobs.Released, jobs.Payload{Job: job, Technician: "Alice"})
		release.ClientID, release.ID, release.ConflictKeys = "tablet", fmt.Sprint("release-", job), keys
		start := &client.Snapshot{Pending: []client.LogEvent{release.ToLogEvent()}}
		store := openStore(t, cluster.URLs(), client.Options{ClientID: "tablet", Start: start})
		log := checkConvergence(t, client.Server{URLs: cluster.URLs()}, store)
		require.Equal(t, jobs.Released, log[len(log)-1].Type, "conflict keys %v", keys)
	}
}

func TestReleasedStorageKeepsItsOwnRetainedEvents(t *testing.T) {
	store := openStore(t, nil, client.Options{Storage: copyStorage(t, "4a471a4/device.db")})
	var expected []syncstate.OwnEvent
	for _, record := range store.RetainedEvents() {
		if record.ClientID == store.ClientID() {
			expected = append(expected, syncstate.OwnEvent{Seq: record.Seq, Record: record.Bytes})
		}
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, store.ListOwnEvents())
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

func startNode(t *testing.T) []string {
	return testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
}

// copyStorage returns a copy of the file at name in testdata.
func copyStorage(t *testing.T, name string) client.Storage {
	path := newPath(t)
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	return client.SQLite(path)
}

// recoverStore opens a storage whose history the node at urls lacks, and recovers it.
func recoverStore(t *testing.T, urls []string, options client.Options) *client.Store {
	store := openStore(t, urls, options)
	require.ErrorIs(t, store.WaitUntilSynced(newContext(t)), client.ErrHistoryMismatch)
	require.NoError(t, store.Recover(newContext(t)))
	return store
}

func listUnresolvedIDs(store *client.Store) (ids []string) {
	for _, unresolved := range store.UnresolvedEvents() {
		ids = append(ids, unresolved.Event.ID)
	}
	return ids
}

func newRelease(job int) client.Event {
	return jobs.NewEvent(jobs.Released, jobs.Payload{Job: job, Technician: "Alice"})
}

func TestUnresolvedEventsAreStoredRetriedAndDiscarded(t *testing.T) {
	t.Parallel()
	oldURLs, urls, options := startNode(t), startNode(t), client.Options{Storage: client.SQLite(newPath(t))}
	confirm(t, openStore(t, oldURLs, client.Options{}), newClaim(1, "Alice"), newClaim(2, "Alice"), newClaim(3, "Alice"))
	store := openStore(t, oldURLs, options)
	first := confirm(t, store, newRelease(1))
	group, err := store.CommitAtomic([]client.Event{newEvent("note", "atomic"), newRelease(2)})
	require.NoError(t, errors.Join(err, store.WaitUntilSynced(newContext(t)), store.Close()))

	store = openStore(t, urls, options)
	waitForState(t, store, client.StateStopped)
	pending := commit(t, store, newRelease(3))
	require.NoError(t, store.Recover(newContext(t)))
	require.EqualValues(t, 1, confirm(t, store, newEvent("note", "later")).Seq)
	require.Equal(t, client.Unresolved, waitForOutcome(t, pending).Kind)
	require.NoError(t, store.Close())

	store = openStore(t, nil, options)
	require.Equal(t, []string{first.ID, group[0].ID, group[1].ID, pending.ID}, listUnresolvedIDs(store))
	require.Equal(t, "job 1 is not claimed by Alice", store.UnresolvedEvents()[0].Reason)
	require.ErrorIs(t, store.DiscardUnresolved(first.ID, "other"), client.ErrInvalid)
	require.NoError(t, errors.Join(store.DiscardUnresolved(group[1].ID), store.Close()))
	require.ErrorIs(t, store.DiscardUnresolved(first.ID), client.ErrClosed)

	store = openStore(t, urls, options)
	require.Equal(t, []string{first.ID, pending.ID}, listUnresolvedIDs(store))
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Alice"), newClaim(2, "Alice"), newClaim(3, "Alice"))
	waitForStatus(t, store, func(status client.Status) bool { return status.UnresolvedCount == 0 })
	log := checkConvergence(t, client.Server{URLs: urls}, store)
	require.Len(t, log, 6)
	require.Equal(t, []string{first.ID, pending.ID}, []string{log[4].ID, log[5].ID})
}

func TestOnOutcomeCanDiscardAnUnresolvedEvent(t *testing.T) {
	t.Parallel()
	oldURLs, options := startNode(t), client.Options{Storage: client.SQLite(newPath(t))}
	store := openStore(t, oldURLs, options)
	waitForSeq(t, store, confirm(t, openStore(t, oldURLs, client.Options{}), newClaim(1, "Alice")).Seq)
	store.GoOffline()
	commit(t, store, newRelease(1))
	require.NoError(t, store.Close())

	var opened atomic.Pointer[client.Store]
	results := make(chan error, 1)
	options.OnOutcome = func(outcome client.Outcome) { results <- opened.Load().DiscardUnresolved(outcome.Event.ID) }
	opened.Store(openStore(t, startNode(t), options))
	waitForState(t, opened.Load(), client.StateStopped)
	require.NoError(t, errors.Join(opened.Load().Recover(newContext(t)), <-results, opened.Load().Close()))
	status := openStore(t, nil, options).Status()
	require.Zero(t, status.UnresolvedCount+status.PendingCount)
}

func TestRepeatedRecoveriesKeepDropsAndRestartTheCallback(t *testing.T) {
	t.Parallel()
	var seqs []uint64
	urls, options := startNode(t), client.Options{Storage: client.SQLite(newPath(t)), OnConfirmed: func(records []client.Record) {
		for _, record := range records {
			seqs = append(seqs, record.Seq)
		}
	}}
	confirm(t, openStore(t, urls, client.Options{}), newClaim(1, "Bob"))
	store := openStore(t, urls, options)
	dropped := commit(t, store, newClaim(1, "Alice"))
	note := confirm(t, store, newEvent("note", 1))
	require.Equal(t, client.Dropped, waitForOutcome(t, dropped).Kind)
	for range 2 {
		require.NoError(t, store.Close())
		seqs, urls = nil, startNode(t)
		// The recovery is durable on return, and needs no network.
		store = openStore(t, urls, options)
		waitForState(t, store, client.StateStopped)
		store.GoOffline()
		require.NoError(t, errors.Join(store.Recover(newContext(t)), store.Close()))
		store = openStore(t, urls, options)
		log := checkConvergence(t, client.Server{URLs: urls}, store)
		require.NoError(t, store.Close())
		require.Len(t, log, 1)
		require.Equal(t, note.ID, log[0].ID)
		require.Equal(t, []uint64{1}, seqs)
	}
}

func TestStoragesOfAnEarlierRecoveryLoseNoEvent(t *testing.T) {
	t.Parallel()
	server := client.Server{URLs: startNode(t)}
	recovering := openStore(t, server.URLs, client.Options{Storage: copyStorage(t, "02d9d12f-recovery/recovering.db")})
	require.Len(t, checkConvergence(t, server, recovering), 2)
	require.Len(t, recovering.UnresolvedEvents(), 1)

	options := client.Options{Storage: copyStorage(t, "02d9d12f-recovery/abandoned.db")}
	require.NoError(t, recoverStore(t, nil, options).Close())
	abandoned := openStore(t, server.URLs, options)
	require.NoError(t, abandoned.WaitUntilSynced(newContext(t)))
	confirm(t, openStore(t, server.URLs, client.Options{}), newClaim(1, "Alice"))
	for _, store := range []*client.Store{recovering, abandoned} {
		waitForStatus(t, store, func(status client.Status) bool { return status.Cursor.Seq == 5 && status.UnresolvedCount == 0 })
	}
	var payloads []string
	for _, event := range checkConvergence(t, server, recovering, abandoned) {
		payloads = append(payloads, strings.TrimPrefix(string(event.Data), `{"job":1,"technician":"Alice"}`))
	}
	require.Equal(t, []string{`"confirmed"`, `"new"`, `"late"`, "", ""}, payloads)
}
