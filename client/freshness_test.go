package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestWaitUntilSyncedCoversTheEventsOfASuspension(t *testing.T) {
	urls := startCluster(t).URLs()
	var link network
	store := openStore(t, urls, client.Options{Server: client.Server{Dial: link.dial}})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))

	// A suspended device learns nothing from its socket, which may be dead when it resumes.
	link.silenceConnections()
	last := confirm(t, openStore(t, urls, client.Options{}), newNotes(100)...)
	callTime := time.Now().Truncate(time.Millisecond)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	status := store.Status()
	require.Equal(t, last.Seq, status.Cursor.Seq)
	require.WithinRange(t, status.SyncedAt, callTime, time.Now())
}

func TestWaitUntilSyncedWaitsOnAnIsolatedNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
	leaderIndex := cluster.FindLeader(storeID)
	store := openStore(t, []string{cluster.URL(leaderIndex)}, client.Options{})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))

	cluster.Isolate(leaderIndex)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, store.WaitUntilSynced(ctx), context.DeadlineExceeded)
	last := confirm(t, openStore(t, []string{cluster.URL((leaderIndex + 1) % 3)}, client.Options{}), newEvent("note", 0))
	require.Less(t, store.Status().SyncedAt, time.Now().Add(-300*time.Millisecond))

	cluster.Heal()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.Equal(t, last.Seq, store.Status().Cursor.Seq)
}

func TestLaggingViewIsNotLive(t *testing.T) {
	urls := startCluster(t).URLs()
	var isSlow atomic.Bool
	isSlow.Store(true)
	store := openStore(t, urls, client.Options{OnConfirmed: func([]client.Record) {
		if isSlow.Load() {
			time.Sleep(300 * time.Millisecond)
		}
	}})
	require.NoError(t, store.WaitUntilSynced(newContext(t)))

	// acknowledgementTimes[seq] belongs to the first event that a view at seq lacks.
	var acknowledgementTimes []time.Time
	writer := openStore(t, urls, client.Options{})
	for status := store.Status(); status.State != client.StateCatchingUp || status.Lag == 0; status = store.Status() {
		if seq := int(status.Cursor.Seq); seq < len(acknowledgementTimes) {
			require.Less(t, status.SyncedAt, acknowledgementTimes[seq])
			require.True(t, status.State != client.StateLive || time.Since(acknowledgementTimes[seq]) < 6*time.Second, "status %+v", status)
		}
		confirm(t, writer, newEvent("note", 0))
		acknowledgementTimes = append(acknowledgementTimes, time.Now())
		time.Sleep(20 * time.Millisecond) // sets the rate of the load
	}
	isSlow.Store(false)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.EqualValues(t, len(acknowledgementTimes), store.Status().Cursor.Seq)
	waitForState(t, store, client.StateLive)
}

func TestBlockedCallbackMakesTheStoreStale(t *testing.T) {
	urls := startCluster(t).URLs()
	released := make(chan struct{})
	store := openStore(t, urls, client.Options{OnConfirmed: func([]client.Record) { <-released }})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	confirm(t, openStore(t, urls, client.Options{}), newEvent("note", 0))
	waitForState(t, store, client.StateStale)
	release()
	waitForState(t, store, client.StateLive)
}

func TestSyncedAtSurvivesARestart(t *testing.T) {
	urls, storage := startCluster(t).URLs(), client.SQLite(newPath(t))
	store := openStore(t, urls, client.Options{Storage: storage, StartOffline: true})
	require.Zero(t, store.Status().SyncedAt)
	store.GoOnline()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	require.NoError(t, store.Close())
	require.NotZero(t, store.Status().SyncedAt)
	require.Equal(t, store.Status().SyncedAt, openStore(t, nil, client.Options{Storage: storage}).Status().SyncedAt)
}
