package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

// longLogEventCount padded events fill many blocks and exceed what a device retains.
const longLogEventCount = 2000

func getCount(view client.View) int {
	value, _ := view.Get("count")
	count, _ := strconv.Atoi(string(value))
	return count
}

// withVersion adds an app whose version 1 ignores a cancellation, which forbids claims.
// Each version counts events in steps of its number, and writes keys of its own.
func withVersion(version int, options client.Options) client.Options {
	options.ReducerVersion = version
	observeEvent := options.Reduce
	options.Reduce = func(transaction client.Transaction, event *client.Event) error {
		if version > 1 || event.Type != "cancelled" {
			transaction.Set(event.Type, nil)
			transaction.Set(fmt.Sprint(version, "/", event.ID), nil)
			transaction.Set("count", []byte(strconv.Itoa(getCount(transaction)+version)))
		}
		if observeEvent != nil {
			return observeEvent(transaction, event)
		}
		return nil
	}
	options.Rebase = func(view client.View, event *client.Event) client.Decision {
		_, isCancelled := view.Get("cancelled")
		return client.Decision{IsDropped: isCancelled && event.Type == "claim"}
	}
	return options
}

func failAfterSeq(seq uint64) client.Options {
	return client.Options{Reduce: func(transaction client.Transaction, _ *client.Event) error {
		if transaction.GetSeq() > seq {
			return errors.New("bug")
		}
		return nil
	}}
}

// versionFixture is a log that ends with a cancellation, and one device's storage.
type versionFixture struct {
	t      *testing.T
	urls   []string
	path   string
	writer *client.Store
}

func newVersionFixture(t *testing.T, eventCount int) *versionFixture {
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()
	f := &versionFixture{t, urls, newPath(t), openStore(t, urls, withVersion(1, client.Options{}))}
	notes := slices.Repeat([]client.Event{newEvent("note", strings.Repeat("x", 2000))}, eventCount-1)
	confirm(t, f.writer, append(notes, newEvent("cancelled", 0))...)
	return f
}

func (f *versionFixture) open(version int, options client.Options) *client.Store {
	options.Storage = client.SQLite(f.path)
	return openStore(f.t, f.urls, withVersion(version, options))
}

// syncAndClose returns the count in the view.
func (f *versionFixture) syncAndClose(version int, options client.Options) (count int) {
	store := f.open(version, options)
	require.NoError(f.t, store.WaitUntilSynced(newContext(f.t)))
	require.NoError(f.t, store.Close())
	store.Query(func(view client.View) { count = getCount(view) })
	return count
}

func (f *versionFixture) runUntilStopped(version int, options client.Options) client.Status {
	store := f.open(version, options)
	status := waitForState(f.t, store, client.StateStopped)
	require.NoError(f.t, store.Close())
	return status
}

func (f *versionFixture) readOffline(version int) (client.Status, map[string][]byte) {
	store := f.open(version, client.Options{StartOffline: true})
	require.NoError(f.t, store.Close())
	return store.Status(), readView(store)
}

func (f *versionFixture) replayLog(version int) map[string][]byte {
	store := openStore(f.t, f.urls, withVersion(version, client.Options{}))
	require.NoError(f.t, store.WaitUntilSynced(newContext(f.t)))
	return readView(store)
}

func (f *versionFixture) checkStoredView(version int) {
	f.t.Helper()
	status, view := f.readOffline(version)
	require.False(f.t, status.IsViewOutdated)
	require.Equal(f.t, f.replayLog(version), view)
}

func TestPendingEventsAreDecidedOnlyOnTheRebuiltView(t *testing.T) {
	f := newVersionFixture(t, longLogEventCount)
	f.syncAndClose(1, client.Options{})
	old := f.open(1, client.Options{StartOffline: true})
	commit(t, old, newEvent("claim", 1))
	require.NoError(t, old.Close())
	confirm(t, f.writer, newEvent("note", 0))

	var (
		seqs  []uint64
		kinds []client.OutcomeKind
	)
	store := f.open(2, client.Options{
		StartOffline: true,
		OnOutcome:    func(outcome client.Outcome) { kinds = append(kinds, outcome.Kind) },
		OnConfirmed: func(records []client.Record) {
			for _, record := range records {
				seqs = append(seqs, record.Seq)
			}
		},
	})
	commit(t, store, newEvent("claim", 2), newEvent("note", 3))
	require.Equal(t, client.Status{
		State: client.StateOffline, Cursor: old.Status().Cursor, HeadSeq: longLogEventCount, HasSynced: true, IsViewOutdated: true, PendingCount: 3,
		SyncedAt: old.Status().SyncedAt,
	}, store.Status())
	store.Query(func(view client.View) { require.Equal(t, longLogEventCount-1+3*2, getCount(view)) })

	var log timeline
	for message, err := range store.Stream(newContext(t), client.StreamOptions{After: client.Head, IsLive: true, IncludePending: true}) {
		require.NoError(t, errors.Join(err, log.apply(message)))
		if store.GoOnline(); len(log.confirmed) == 2 {
			break
		}
	}
	require.NoError(t, errors.Join(store.WaitUntilSynced(newContext(t)), store.Close()))
	require.EqualValues(t, longLogEventCount+1, log.confirmed[0].Seq)
	require.Equal(t, []uint64{longLogEventCount + 1, longLogEventCount + 2}, seqs)
	require.Equal(t, []client.OutcomeKind{client.Dropped, client.Dropped, client.Confirmed}, kinds)
	f.checkStoredView(2)
}

func TestRebuildAppliesPendingEventOnceIfTheLogHasIt(t *testing.T) {
	f := newVersionFixture(t, longLogEventCount)
	f.syncAndClose(1, client.Options{})
	old := f.open(1, client.Options{StartOffline: true})
	commit(t, old, newEvent("claim", 1))
	require.NoError(t, old.Close())
	// A copy pushes the event, so the original is like a device that lost the acknowledgement.
	clone := *f
	clone.path = newPath(t)
	require.NoError(t, os.CopyFS(filepath.Dir(clone.path), os.DirFS(filepath.Dir(f.path))))
	clone.syncAndClose(1, client.Options{})

	var kinds []client.OutcomeKind
	f.syncAndClose(2, client.Options{OnOutcome: func(outcome client.Outcome) { kinds = append(kinds, outcome.Kind) }})
	require.Equal(t, []client.OutcomeKind{client.Confirmed}, kinds)
	f.checkStoredView(2)
}

func TestVersionAfterInterruptedRebuild(t *testing.T) {
	for name, version := range map[string]int{"downgrade": 1, "rollback": 2, "resumption": 3, "upgrade": 4} {
		t.Run(name, func(t *testing.T) {
			f := newVersionFixture(t, longLogEventCount)
			f.syncAndClose(2, client.Options{})
			status := f.runUntilStopped(3, failAfterSeq(longLogEventCount-1))
			require.ErrorAs(t, status.LastError, new(*client.ReducerError))
			require.Greater(t, status.CatchUpProgress, 0.5)

			var reducedCount atomic.Int64
			f.syncAndClose(version, client.Options{Reduce: func(client.Transaction, *client.Event) error {
				reducedCount.Add(1)
				return nil
			}})
			expectedShare := map[int]float64{1: 1, 2: 0, 3: 1 - status.CatchUpProgress, 4: 1}[version]
			require.InDelta(t, expectedShare*longLogEventCount, reducedCount.Load(), 0.1)
			f.checkStoredView(version)
		})
	}
}

// runRebuildChild rebuilds slowly, for a parent that kills it.
func runRebuildChild(path string, urls []string) error {
	store, err := client.Open(withVersion(2, client.Options{
		StoreID: storeID, Storage: client.SQLite(path), Server: client.Server{URLs: urls},
		Reduce: func(transaction client.Transaction, _ *client.Event) error {
			if transaction.GetSeq()%10 == 1 {
				time.Sleep(5 * time.Millisecond)
			}
			return nil
		},
	}))
	if err != nil {
		return err
	}
	if _, err := store.Commit(newEvent("claim", 0)); err != nil {
		return err
	}
	for status := range store.Changes(context.Background()) {
		fmt.Println(status.State)
	}
	return nil
}

func TestRebuildSurvivesKill(t *testing.T) {
	f := newVersionFixture(t, longLogEventCount)
	f.syncAndClose(1, client.Options{RetainedSize: -1})
	for killDelay, isOutdated := time.Millisecond, true; isOutdated; killDelay += 70 * time.Millisecond {
		runChildProcess(t, "rebuild", killDelay, append([]string{f.path}, f.urls...)...)
		store := f.open(2, client.Options{StartOffline: true})
		isOutdated = store.Status().IsViewOutdated
		expectedCount := map[bool]int{true: longLogEventCount - 1, false: 2 * longLogEventCount}[isOutdated]
		store.QueryConfirmed(func(view client.View, _ client.Cursor) { require.Equal(t, expectedCount, getCount(view)) })
		require.NoError(t, store.Close())
	}
	require.Equal(t, 2*longLogEventCount, f.syncAndClose(2, client.Options{}), "a claim was confirmed")
	f.checkStoredView(2)
}

func TestRebuildOfRetainedLogNeedsNoServer(t *testing.T) {
	f := newVersionFixture(t, 3000)
	f.syncAndClose(1, client.Options{RetainedSize: 1 << 30})
	store := f.open(2, client.Options{StartOffline: true})
	waitForStatus(t, store, func(status client.Status) bool { return !status.IsViewOutdated })
	require.NoError(t, store.Close())
	f.checkStoredView(2)
}

func TestRebuildReportsAnotherHistory(t *testing.T) {
	f := newVersionFixture(t, longLogEventCount)
	f.syncAndClose(1, client.Options{})
	other := *f
	other.urls = testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()
	require.ErrorIs(t, other.runUntilStopped(2, client.Options{}).LastError, client.ErrHistoryMismatch)
	f.checkStoredView(1)
}

func TestStartViewOfAnotherVersion(t *testing.T) {
	// The log has 4 events and Start follows the first 3. A count of 1,000 shows where it was used.
	for name, test := range map[string]struct {
		hasStorage                  bool
		startVersion, expectedCount int
	}{
		"rebuild without a version": {true, 0, 8}, "rebuild with the old version": {true, 1, 8}, "rebuild with the new version": {true, 2, 1002},
		"new storage without a version": {false, 0, 1002}, "new storage with the old version": {false, 1, 8},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVersionFixture(t, 3)
			start := &client.Snapshot{Cursor: f.writer.Status().Cursor, View: map[string][]byte{"count": []byte("1000")}}
			confirm(t, f.writer, newEvent("note", 0))
			if test.hasStorage {
				f.syncAndClose(1, client.Options{Start: start})
			}
			start.ReducerVersion = test.startVersion
			require.Equal(t, test.expectedCount, f.syncAndClose(2, client.Options{Start: start}))
			require.Equal(t, test.expectedCount, f.syncAndClose(2, client.Options{}))
		})
	}
}

func TestViewBeforeFirstEventSurvivesRebuild(t *testing.T) {
	f := newVersionFixture(t, 3)
	withCount := func(count string) client.Options {
		return client.Options{Start: &client.Snapshot{View: map[string][]byte{"count": []byte(count)}}}
	}
	f.syncAndClose(1, withCount("1000"))
	require.Equal(t, 1006, f.syncAndClose(2, client.Options{}))
	require.Equal(t, 2009, f.syncAndClose(3, withCount("2000")))
}

func TestNegativeReducerVersionIsRefused(t *testing.T) {
	_, err := client.Open(client.Options{StoreID: storeID, Storage: client.InMemory(), ReducerVersion: -1})
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestPartialViewSaysSoAfterOfflineRestart(t *testing.T) {
	f := newVersionFixture(t, 100)
	checkStatus := func(hasSynced bool, lag uint64, progress float64) {
		t.Helper()
		status, _ := f.readOffline(1)
		require.Equal(t, []any{hasSynced, lag, progress}, []any{status.HasSynced, status.Lag, status.CatchUpProgress})
	}
	checkStatus(false, 0, 0)
	f.runUntilStopped(1, failAfterSeq(25))
	checkStatus(false, 75, 0.25)
	f.syncAndClose(1, client.Options{})
	checkStatus(true, 0, 1)
	confirm(t, f.writer, newNotes(10)...)
	f.runUntilStopped(1, failAfterSeq(100))
	checkStatus(true, 10, 0)
}

func TestReleasedStorageHasVersion1(t *testing.T) {
	f := &versionFixture{t: t, path: newPath(t)}
	require.NoError(t, os.CopyFS(filepath.Dir(f.path), os.DirFS("testdata/4a471a4")))
	status, view := f.readOffline(1)
	require.Equal(t, []bool{false, true}, []bool{status.IsViewOutdated, status.HasSynced})
	require.Contains(t, view, "digest")

	store := f.open(2, client.Options{})
	rebuilt := waitForStatus(t, store, func(status client.Status) bool { return !status.IsViewOutdated })
	require.Equal(t, status.PendingCount, rebuilt.PendingCount)
	store.QueryConfirmed(func(view client.View, at client.Cursor) { require.EqualValues(t, 2*at.Seq, getCount(view)) })
}
