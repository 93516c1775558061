package client_test

import (
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestOpenRefusesInvalidOptions(t *testing.T) {
	foreignEvent := client.LogEvent{ClientID: "other", ID: "a.1", Type: "note", Data: []byte("1")}
	for expected, options := range map[string]client.Options{
		"store ID is empty":  {Storage: client.InMemory()},
		"Storage must be":    {StoreID: storeID},
		"is not of the form": {StoreID: storeID, Storage: client.InMemory(), Server: client.Server{URLs: []string{"node:7400"}}},
		"belongs to client":  {StoreID: storeID, Storage: client.InMemory(), Start: &client.Snapshot{Pending: []client.LogEvent{foreignEvent}}},
	} {
		_, err := client.Open(options)
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestCommitRefusesInvalidEvents(t *testing.T) {
	store := openStore(t, nil, client.Options{MaxPendingSize: 1000})
	for _, test := range []struct {
		event    client.Event
		expected error
	}{
		{client.Event{Data: []byte("1")}, client.ErrInvalid},
		{client.Event{Type: "note"}, client.ErrInvalid},
		{client.Event{Type: "note", Data: []byte("{")}, client.ErrInvalid},
		{client.Event{ID: "mine", Type: "note", Data: []byte("1")}, client.ErrInvalid},
		{client.Event{Type: "note", Data: []byte("1"), ConflictKeys: []string{""}}, client.ErrInvalid},
		{client.Event{Type: "note", Data: []byte(strings.Repeat("[", 65) + strings.Repeat("]", 65))}, client.ErrTooLarge},
		{newEvent("note", strings.Repeat("x", 1<<20)), client.ErrTooLarge},
		{newEvent("note", strings.Repeat("x", 1000)), client.ErrTooManyPending},
	} {
		_, err := store.CommitAll([]client.Event{newEvent("note", "valid"), test.event})
		require.ErrorIs(t, err, test.expected)
	}
	require.Zero(t, store.Status().PendingCount)
	receipt := commit(t, store, newEvent("note", 1))
	require.Regexp(t, `^[\w-]{11}\.1$`, receipt.ID)

	require.NoError(t, store.Close())
	_, err := receipt.Wait(t.Context())
	require.ErrorIs(t, err, client.ErrClosed)
	_, err = store.Commit(newEvent("note", 2))
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestWatchYieldsChangedResults(t *testing.T) {
	store := openStore(t, nil, client.Options{})
	next, stop := iter.Pull(client.Watch(newContext(t), store, func(view client.View) string { return jobs.GetOwner(view, 1) }))
	defer stop()
	owner, _ := next()
	require.Empty(t, owner)
	commit(t, store, newClaim(1, "Alice"))
	owner, _ = next()
	require.Equal(t, "Alice", owner)
	store.QueryConfirmed(func(view client.View, _ client.Cursor) { require.Empty(t, jobs.GetOwner(view, 1)) })

	commit(t, store, newClaim(2, "Bob"))
	require.NoError(t, store.Close())
	_, hasResult := next()
	require.False(t, hasResult)
}

func TestOutcomesFollowCommitOrderAcrossRestart(t *testing.T) {
	cluster := startCluster(t)
	var outcomes []client.Outcome
	options := client.Options{
		Storage: client.SQLite(newPath(t)), StartOffline: true,
		OnOutcome: func(outcome client.Outcome) { outcomes = append(outcomes, outcome) },
	}
	store := openStore(t, cluster.URLs(), options)
	commit(t, store, newClaim(0, "Bob"), newEvent("stamp", 0), newEvent("blocked", 0), newEvent("note", 0))
	require.NoError(t, store.Close())
	confirm(t, openStore(t, cluster.URLs(), client.Options{}), newClaim(0, "Alice"))

	for range 2 {
		store = openStore(t, cluster.URLs(), options)
		store.GoOnline()
		checkConvergence(t, client.Server{URLs: cluster.URLs()}, store)
		require.NoError(t, store.Close())
	}
	var summaries []string
	for _, outcome := range outcomes {
		summaries = append(summaries, fmt.Sprintln(outcome.Event.Type, outcome.Kind, outcome.Event.Seq, outcome.IsReplaced))
	}
	require.Equal(t, []string{
		"job_claimed dropped 0 false\n", "stamp confirmed 2 true\n", "blocked refused 0 false\n", "note confirmed 3 false\n",
	}, summaries)
	require.Equal(t, "job 0 is already claimed by Alice", outcomes[0].Reason)
}

func TestConcurrentWritersSurviveLeaderFailure(t *testing.T) {
	cluster := startCluster(t)
	var stores []*client.Store
	var writers sync.WaitGroup
	for deviceIndex := range 4 {
		var lastSeq uint64
		store := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(newPath(t)), OnConfirmed: func(records []client.Record) {
			for _, record := range records {
				lastSeq++
				assert.Equal(t, lastSeq, record.Seq)
			}
		}})
		stores = append(stores, store)
		for range 3 {
			writers.Go(func() {
				for index := range 10 {
					receipts, err := store.CommitAll([]client.Event{newEvent("note", index), newClaim(index, fmt.Sprint(deviceIndex))})
					if assert.NoError(t, err) {
						_, err = receipts[1].Wait(newContext(t))
						assert.NoError(t, err)
					}
				}
			})
		}
	}
	waitForSeq(t, stores[0], 20)
	cluster.Stop(cluster.FindLeader(storeID))
	writers.Wait()
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, stores...), 4*3*10+10)
}

func TestStartFromSnapshot(t *testing.T) {
	cluster := startCluster(t)
	writer := openStore(t, cluster.URLs(), client.Options{})
	confirm(t, writer, newNotes(50)...)
	start := &client.Snapshot{Cursor: writer.Status().Cursor, View: readView(writer)}
	confirm(t, writer, newEvent("note", "last"))

	store := openStore(t, cluster.URLs(), client.Options{Storage: client.SQLite(newPath(t)), Start: start})
	checkConvergence(t, client.Server{URLs: cluster.URLs()}, store)
	require.Len(t, store.RetainedEvents(), 1)
}

func TestDeviceLeavesIsolatedNode(t *testing.T) {
	cluster := startCluster(t)
	store := openStore(t, cluster.URLs(), client.Options{})
	confirm(t, store, newEvent("note", 1))
	isolatedURL := store.Status().URL
	for index, url := range cluster.URLs() {
		if url == isolatedURL {
			cluster.Isolate(index)
		}
	}
	confirm(t, store, newEvent("note", 2))
	require.NotEqual(t, isolatedURL, store.Status().URL)
}

func TestConflictKeysThatMissAReadAreReported(t *testing.T) {
	urls := startCluster(t).URLs()
	first, second := openStore(t, urls, client.Options{}), openStore(t, urls, client.Options{})
	require.NoError(t, second.WaitUntilSynced(newContext(t)))
	// This device pushes before it has read the first one's claim.
	var isReleased atomic.Bool
	late := openStore(t, startProxy(t, urls[0], proxyRules{forwardDown: func(_ int64, message *wire.ServerMessage) bool {
		return isReleased.Load() || message.GetWelcome() != nil
	}}), client.Options{})
	confirm(t, first, newClaim(1, "Alice"))
	claim := newClaim(1, "Bob")
	claim.ConflictKeys = []string{"technician/Bob"}
	receipt := commit(t, late, claim)
	waitForSeq(t, second, 2)
	isReleased.Store(true)
	late.GoOffline()
	late.GoOnline()

	outcome := waitForOutcome(t, receipt)
	require.Equal(t, client.Confirmed, outcome.Kind)
	require.Contains(t, outcome.Reason, "conflict keys miss a read")
	require.Equal(t, []int{0, 1}, []int{first.Status().StaleDecisionCount, late.Status().StaleDecisionCount})
}
