package client_test

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func waitForOwnBackfill(t *testing.T, device *client.Store) {
	require.NoError(t, device.WaitUntilSynced(newContext(t)))
	require.Eventually(t, func() bool { return !device.NeedsOwnBackfill() }, time.Minute, time.Millisecond)
}

func importEvents(t *testing.T, urls []string, events []client.LogEvent) {
	importer, err := newAPIClient(t, urls).NewImporter(newContext(t), storeID, 0)
	require.NoError(t, err)
	for _, event := range events {
		require.NoError(t, importer.Add(&event))
	}
	_, err = importer.Close()
	require.NoError(t, err)
}

// commitGroups commits 1,500 events. A page has 1,000, so the last begins inside a commit.
func (f *snapshotFixture) commitGroups() {
	for range 10 {
		_, err := f.writer.CommitAtomic(newRandomEvents(150, 100))
		require.NoError(f.t, err)
	}
	require.NoError(f.t, f.writer.WaitUntilSynced(newContext(f.t)))
	confirm(f.t, openStore(f.t, f.server.URLs, client.Options{}), newRandomEvents(500, 1000)...)
	f.publishSnapshot(1)
	f.withholdsLog.Store(true)
}

// syncWithFailingPages syncs the writer's client in f.path. The requests for pages get failure after the first pageCount.
func (f *snapshotFixture) syncWithFailingPages(pageCount int, failure http.HandlerFunc) {
	var requestCount atomic.Int64
	f.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isFailing := strings.HasSuffix(request.URL.Path, "/events") && requestCount.Add(1) > int64(pageCount)
		if isFailing {
			failure(writer, request)
		}
		return isFailing
	})
	device := f.openDevice(client.Options{ClientID: f.writer.ClientID()})
	require.NoError(f.t, device.WaitUntilSynced(newContext(f.t)))
	require.Eventually(f.t, func() bool { return requestCount.Load() > int64(pageCount) }, time.Minute, time.Millisecond)
	require.NoError(f.t, device.Close())
	f.setIntercept(nil)
}

// recoverDevice recovers f.path on a node with the first restoredCount events of the log.
func (f *snapshotFixture) recoverDevice(restoredCount int) (logCount, unrecoverableCount int) {
	urls := startNode(f.t)
	importEvents(f.t, urls, readLog(f.t, f.server)[:restoredCount])
	device := recoverStore(f.t, urls, client.Options{ClientID: f.writer.ClientID(), Storage: client.SQLite(f.path), Reduce: reduceSlots})
	require.NoError(f.t, device.WaitUntilSynced(newContext(f.t)))
	return len(readLog(f.t, client.Server{URLs: urls})), device.Status().UnrecoverableCount
}

func answerUnavailable(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func answerNever(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestRecoveryAfterASnapshotPushesOrCountsTheEventsOfAnEarlierStorage(t *testing.T) {
	// An event has about 1,050 bytes.
	for recoverySize, expectedCount := range map[int]int{0: 3000, 600_000: 600} {
		t.Run(fmt.Sprint(recoverySize), func(t *testing.T) {
			f := newSnapshotFixture(t)
			for range 300 {
				_, err := f.writer.CommitAtomic(newRandomEvents(10, 1000))
				require.NoError(t, err)
			}
			require.NoError(t, f.writer.WaitUntilSynced(newContext(t)))
			confirm(t, openStore(t, f.server.URLs, client.Options{}), newNotes(5)...)
			f.publishSnapshot(1)
			f.withholdsLog.Store(true)
			options := client.Options{ClientID: f.writer.ClientID(), RecoverySize: recoverySize}
			device := f.openDevice(options)
			waitForOwnBackfill(t, device)
			require.NoError(t, device.Close())
			pageCount := len(f.takeRequests("/events"))

			urls := startNode(t)
			options.Storage, options.Reduce = client.SQLite(f.path), reduceSlots
			device = recoverStore(t, urls, options)
			require.NoError(t, device.WaitUntilSynced(newContext(t)))
			log := readLog(t, client.Server{URLs: urls})
			require.Equal(t, 3000, len(log)+device.Status().UnrecoverableCount)
			require.NotEmpty(t, log)
			require.Equal(t, readLog(t, f.server)[2999].ID, log[len(log)-1].ID)
			require.Zero(t, len(log)%10, "a commit is split")
			if recoverySize == 0 {
				require.Len(t, log, expectedCount)
			} else {
				require.LessOrEqual(t, len(log), expectedCount)
				require.Equal(t, 1, pageCount, "the events beyond RecoverySize are downloaded")
			}
		})
	}
}

func TestSnapshotCountsTheOwnEventsThatCannotBeRead(t *testing.T) {
	for pageCount, keptCount := range []int{0, 900} {
		t.Run(fmt.Sprint(pageCount), func(t *testing.T) {
			f := newSnapshotFixture(t)
			f.commitGroups()
			f.syncWithFailingPages(pageCount, answerUnavailable)
			logCount, unrecoverableCount := f.recoverDevice(0)
			require.Equal(t, []int{keptCount, 1500 - keptCount}, []int{logCount, unrecoverableCount})
		})
	}
}

func TestOwnEventsAreReadAfterTheSnapshotAndAcrossRestarts(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{"outage": answerUnavailable, "slow link": answerNever} {
		t.Run(name, func(t *testing.T) {
			f := newSnapshotFixture(t)
			f.commitGroups()
			f.syncWithFailingPages(1, failure)
			f.takeRequests("")
			device := f.openDevice(client.Options{ClientID: f.writer.ClientID()})
			waitForOwnBackfill(t, device)
			require.NoError(t, device.Close())
			require.Len(t, f.takeRequests("/events"), 1, "the pages after the restart")
			logCount, unrecoverableCount := f.recoverDevice(0)
			require.Equal(t, []int{1500, 0}, []int{logCount, unrecoverableCount})
		})
	}
}

func TestOwnEventsBeforeUnreadOnesAreKept(t *testing.T) {
	// The device holds the first 50 events, and has not read the next 1,500.
	for restoredCount, expected := range map[int][]int{0: {50, 1500}, 350: {350, 1200}} {
		t.Run(fmt.Sprint(restoredCount), func(t *testing.T) {
			f := newSnapshotFixture(t)
			confirm(t, f.writer, newNotes(50)...)
			device := f.openDevice(client.Options{ClientID: f.writer.ClientID()})
			require.NoError(t, errors.Join(device.WaitUntilSynced(newContext(t)), device.Close()))
			f.commitGroups()
			f.syncWithFailingPages(0, answerUnavailable)
			logCount, unrecoverableCount := f.recoverDevice(restoredCount)
			require.Equal(t, expected, []int{logCount, unrecoverableCount})
		})
	}
}

func TestReleasedStorageRecoversOwnEventsBeforeItsRetainedLog(t *testing.T) {
	t.Parallel()
	path := copyDatabase(t, "testdata/4a471a4/device.db")
	// Later events of other clients would have displaced these.
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	_, err = database.Exec(`DELETE FROM confirmed`)
	require.NoError(t, errors.Join(err, database.Close()))
	var state observedState
	stateJSON, err := os.ReadFile("testdata/4a471a4/state.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(stateJSON, &state)))
	urls, options := startNode(t), client.Options{Storage: client.SQLite(path)}
	importEvents(t, urls, state.Retained)
	store := openStore(t, urls, options)
	waitForOwnBackfill(t, store)
	require.NoError(t, store.Close())
	ownCount := 0
	for _, event := range readLog(t, client.Server{URLs: urls}) {
		if event.ClientID == store.ClientID() {
			ownCount++
		}
	}

	urls = startNode(t)
	store = recoverStore(t, urls, options)
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	status := store.Status()
	require.Equal(t, ownCount, int(status.Cursor.Seq)+status.UnresolvedCount)
	require.Zero(t, status.UnrecoverableCount)
}
