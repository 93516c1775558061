package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

func newAPIClient(t *testing.T, urls []string) *apiclient.Client {
	api, err := apiclient.New(apiclient.Config{URLs: urls})
	require.NoError(t, err)
	return api
}

// countConfirmed returns reduceSlots with a counter of the confirmed events.
func countConfirmed(eventCount *atomic.Int64) client.Reducer {
	return func(transaction client.Transaction, event *client.Event) error {
		if client.IsConfirmedCall(transaction) {
			eventCount.Add(1)
		}
		return reduceSlots(transaction, event)
	}
}

func TestDeviceDownloadsOnlyWhatIsCheaper(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	first := f.publishSnapshot(1)
	var reducedCount atomic.Int64
	syncDevice := func() int64 {
		device := f.openDevice(client.Options{Reduce: countConfirmed(&reducedCount)})
		f.checkView(device)
		require.NoError(t, device.Close())
		return reducedCount.Swap(0)
	}
	f.withholdsLog.Store(true)
	require.EqualValues(t, 1, syncDevice())
	require.Greater(t, len(f.takeRequests("/snapshot-parts/")), 3)

	confirm(t, f.writer, newSlotEvents(minTestBacklog-1, 1)...)
	require.EqualValues(t, minTestBacklog, syncDevice())
	require.Empty(t, f.takeRequests("/stores/"), "a short backlog needs no request")

	confirm(t, f.writer, newSlotEvents(400, 1)...)
	require.Less(t, f.publishSnapshot(1).UploadedSize, first.UploadedSize/2)
	f.withholdsLog.Store(true)
	require.EqualValues(t, 1, syncDevice())
	require.Len(t, f.takeRequests("/snapshot-parts/"), 1, "the other parts are unchanged")
	require.EqualValues(t, 1, syncDevice())

	confirm(t, f.writer, newNotes(2*minTestBacklog)...)
	f.publishSnapshot(1)
	require.EqualValues(t, 2*minTestBacklog+1, syncDevice())
	require.Empty(t, f.takeRequests("/snapshot-parts/"), "the log is smaller")
}

func TestPendingEventsKeepTheirOutcomesAcrossASnapshot(t *testing.T) {
	f := newSnapshotFixture(t)
	device := f.openDevice(client.Options{StartOffline: true})
	_, err := device.CommitAtomic([]client.Event{newEvent("stamp", 0), newClaim(1, "device")})
	require.NoError(t, err)
	require.NoError(t, device.Close())

	// A copy of the storage pushes the events, so the original lacks their acknowledgement.
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Dir(f.path))))
	clone := openStore(t, f.server.URLs, client.Options{Storage: client.SQLite(filepath.Join(copyDirectory, filepath.Base(f.path)))})
	require.NoError(t, clone.WaitUntilSynced(newContext(t)))
	require.NoError(t, clone.Close())
	confirm(t, f.writer, append(newSlotEvents(600, slotCount), newClaim(2, "writer"))...)
	f.publishSnapshot(1)

	var (
		outcomes     []client.Outcome
		reducedCount atomic.Int64
	)
	device = f.openDevice(client.Options{
		StartOffline: true, Reduce: countConfirmed(&reducedCount), OnOutcome: func(outcome client.Outcome) { outcomes = append(outcomes, outcome) },
	})
	commit(t, device, newClaim(2, "device"))
	hasCommitted := make(chan struct{})
	f.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) == "outcomes" {
			<-hasCommitted
		}
		return false
	})
	f.withholdsLog.Store(true)
	device.GoOnline()
	status := waitForStatus(t, device, func(status client.Status) bool { return status.IsLoadingSnapshot && status.CatchUpProgress == 1 })
	commit(t, device, newClaim(3, "device"))
	close(hasCommitted)
	require.Equal(t, client.StateCatchingUp, status.State)
	f.checkView(device)
	require.NoError(t, device.Close())

	log := readLog(t, f.server)
	require.Len(t, log, 605)
	require.EqualValues(t, 2, reducedCount.Load())
	require.Len(t, outcomes, 4)
	require.Equal(t, client.Outcome{Kind: client.Confirmed, Event: log[0], IsReplaced: true}, outcomes[0])
	require.Equal(t, client.Outcome{Kind: client.Confirmed, Event: log[1]}, outcomes[1])
	require.Equal(t, client.Dropped, outcomes[2].Kind)
	require.Equal(t, log[603], outcomes[3].Event)
	require.Len(t, device.ListOwnEvents(), 3)
}

func TestConsumersGetTheEventsThatASnapshotSkips(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newNotes(10)...)
	var delivered []client.LogEvent
	var isFailing atomic.Bool
	options := client.Options{OnConfirmed: func(records []client.Record) {
		if isFailing.Load() && len(delivered) > 1000 {
			panic("bug")
		}
		for _, record := range records {
			delivered = append(delivered, record.Event)
		}
	}}
	device := f.openDevice(options)
	f.checkView(device)
	var streamed timeline
	streamResult := make(chan error, 1)
	go func() {
		for message, err := range device.Stream(newContext(t), client.StreamOptions{IsLive: true, IncludePending: true}) {
			if err = errors.Join(err, streamed.apply(message)); err != nil || len(streamed.confirmed) == 3612 {
				streamResult <- err
				return
			}
		}
	}()
	device.GoOffline()
	confirm(t, f.writer, append(newSlotEvents(600, slotCount), newNotes(3000)...)...)
	f.publishSnapshot(1)

	isFailing.Store(true)
	f.withholdsLog.Store(true)
	device.GoOnline()
	f.checkView(device)
	status := waitForStatus(t, device, func(status client.Status) bool { return errors.Is(status.LastError, client.ErrCallback) })
	require.NoError(t, receiveValue(t, streamResult))
	require.NoError(t, device.Close())
	require.EqualValues(t, 3612-len(delivered), status.CallbackLag)

	isFailing.Store(false)
	device = f.openDevice(options)
	waitForStatus(t, device, func(status client.Status) bool { return status.CallbackLag == 0 })
	f.checkView(device)
	waitForStatus(t, device, func(status client.Status) bool { return status.CallbackLag == 0 })
	require.NoError(t, device.Close())
	log := readLog(t, f.server)
	require.Equal(t, log, delivered)
	require.Equal(t, log[:3612], streamed.confirmed)
}

func TestSnapshotDownloadResumesAfterARestart(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	f.publishSnapshot(1)
	latest, err := newAPIClient(t, f.server.URLs).FindSnapshot(newContext(t), storeID, 1)
	require.NoError(t, err)
	parts := latest.Snapshot.Parts
	f.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		isHeld := isPartRequest(request) && path.Base(request.URL.Path) != parts[0].ID.String()
		if isHeld {
			<-request.Context().Done()
		}
		return isHeld
	})
	f.withholdsLog.Store(true)
	device := f.openDevice(client.Options{})
	waitForStatus(t, device, func(status client.Status) bool { return status.IsLoadingSnapshot && status.CatchUpProgress > 0 })
	require.NoError(t, device.Close())
	require.Empty(t, readView(device))
	require.Contains(t, f.takeRequests("/snapshot-parts/"), parts[0].ID.String())

	f.setIntercept(nil)
	f.withholdsLog.Store(true)
	f.checkView(f.openDevice(client.Options{}))
	requested := f.takeRequests("/snapshot-parts/")
	require.Contains(t, requested, parts[1].ID.String())
	require.NotContains(t, requested, parts[0].ID.String())
}

func TestDevicePushesDuringASnapshotDownload(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	f.publishSnapshot(1)
	f.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if isPartRequest(request) {
			<-request.Context().Done()
		}
		return isPartRequest(request)
	})
	f.withholdsLog.Store(true)
	var reducedCount atomic.Int64
	device := f.openDevice(client.Options{Reduce: countConfirmed(&reducedCount)})
	waitForStatus(t, device, func(status client.Status) bool { return status.IsLoadingSnapshot })
	commit(t, device, client.Event{Type: "note", Data: []byte("0"), ConflictKeys: []string{}})
	waitForSeq(t, f.writer, 601)
	require.True(t, device.Status().IsLoadingSnapshot)

	// The requests that hang end with the connection.
	device.GoOffline()
	waitForStatus(t, device, func(status client.Status) bool { return !status.IsLoadingSnapshot })
	f.setIntercept(nil)
	f.withholdsLog.Store(true)
	device.GoOnline()
	f.checkView(device)
	require.EqualValues(t, 2, reducedCount.Load())
}

func TestDeviceReadsTheLogWithoutAUsableSnapshot(t *testing.T) {
	redirectToMissing := http.RedirectHandler("/v1/stores/other/missing", http.StatusFound).ServeHTTP
	for name, failure := range map[string]struct {
		resource string
		respond  http.HandlerFunc
	}{
		"server without snapshots": {"/snapshots/", redirectToMissing},
		"vanished part":            {"/snapshot-parts/", redirectToMissing},
		"damaged part": {"/snapshot-parts/", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(viewsnapshot.Part("\x01k\x01v").Compress())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSnapshotFixture(t)
			confirm(t, f.writer, newSlotEvents(600, slotCount)...)
			f.publishSnapshot(1)
			failed := make(chan struct{}, 1)
			f.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
				isMatch := strings.Contains(request.URL.Path, failure.resource)
				if isMatch {
					failure.respond(writer, request)
					select {
					case failed <- struct{}{}:
					default:
					}
				}
				return isMatch
			})
			var reducedCount atomic.Int64
			f.withholdsLog.Store(failure.resource != "/snapshots/")
			f.checkView(f.openDevice(client.Options{Reduce: countConfirmed(&reducedCount)}))
			receiveValue(t, failed)
			require.EqualValues(t, 601, reducedCount.Load())
		})
	}
}

func TestSnapshotDoesNotHideAnotherHistory(t *testing.T) {
	f := newSnapshotFixture(t)
	lostURLs := testcluster.Start(t, testcluster.Options{NodeCount: 1, IsInMemory: true}).URLs()
	old := openStore(t, lostURLs, client.Options{Storage: client.SQLite(f.path), RetainedSize: -1})
	confirm(t, old, newNotes(minTestBacklog)...)
	require.NoError(t, old.Close())
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	f.publishSnapshot(2)

	// The cluster is restored between the device's first request and its search.
	f.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		f.setIntercept(nil)
		http.Redirect(writer, request, lostURLs[0]+request.URL.RequestURI(), http.StatusFound)
		return true
	})
	device := f.openDevice(client.Options{ReducerVersion: 2})
	status := waitForState(t, device, client.StateStopped)
	require.NotEmpty(t, f.takeRequests("/snapshots/"))
	require.ErrorIs(t, status.LastError, client.ErrHistoryMismatch)
	require.Equal(t, old.Status().Cursor, status.Cursor)
}

func TestRebuildStartsFromASnapshot(t *testing.T) {
	for name, isSnapshotAhead := range map[string]bool{"before the cursor": false, "after the cursor": true} {
		t.Run(name, func(t *testing.T) {
			f := newSnapshotFixture(t)
			confirm(t, f.writer, newSlotEvents(600, slotCount)...)
			expectedCount := 1
			if !isSnapshotAhead {
				f.publishSnapshot(2)
				expectedCount += 5
			}
			old := f.openDevice(client.Options{Reduce: withVersion(1, client.Options{}).Reduce, RetainedSize: -1})
			waitForSeq(t, old, confirm(t, f.writer, newNotes(5)...).Seq)
			require.NoError(t, old.Close())
			if isSnapshotAhead {
				confirm(t, f.writer, newNotes(5)...)
				f.publishSnapshot(2)
			}
			var reducedCount atomic.Int64
			for openCount := range 2 {
				device := f.openDevice(client.Options{Reduce: countConfirmed(&reducedCount), ReducerVersion: 2})
				f.checkView(device)
				require.NoError(t, device.Close())
				require.EqualValues(t, expectedCount+openCount, reducedCount.Load())
			}
		})
	}
}

func TestWorkerSurvivesAFailingStoreAndLostParts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	server := client.Server{URLs: cluster.URLs()}
	confirm(t, openStore(t, server.URLs, client.Options{StoreID: "broken"}), append(newNotes(minTestBacklog), newEvent("malformed", 0))...)
	confirm(t, openStore(t, server.URLs, client.Options{StoreID: "short"}), newNotes(minTestBacklog-1)...)
	published, failures := make(chan string, 100), make(chan error, 100)
	options := client.SnapshotWorkerOptions{
		Concurrency: 1,
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			if event.Type == "malformed" {
				panic("bug")
			}
			return reduce(transaction, event)
		},
		OnPublished: func(snapshot client.PublishedSnapshot) { published <- snapshot.StoreID },
		OnError:     func(_ string, err error) { failures <- err },
	}
	stop := startWorker(t, server, options)
	var failure *client.ReducerError
	require.ErrorAs(t, receiveValue(t, failures), &failure)
	confirm(t, openStore(t, server.URLs, client.Options{}), newNotes(minTestBacklog)...)
	require.Equal(t, storeID, receiveValue(t, published))

	api := newAPIClient(t, server.URLs)
	require.NoError(t, api.CallJSON(newContext(t), http.MethodPost, "/v1/admin/mark-event", map[string]any{"store_id": "broken", "seq": failure.Seq}, nil))
	require.Equal(t, "broken", receiveValue(t, published))

	stop()
	latest, err := api.FindSnapshot(newContext(t), storeID, 1)
	require.NoError(t, err)
	partID := latest.Snapshot.Parts[0].ID
	require.NoError(t, filepath.WalkDir(filepath.Join(cluster.DataDirectory(0), "snapshots"), func(name string, _ os.DirEntry, err error) error {
		if strings.Contains(name, partID.String()) {
			return os.Remove(name)
		}
		return err
	}))
	startWorker(t, server, options)
	require.Equal(t, storeID, receiveValue(t, published))
	require.NoError(t, api.ReadSnapshotPart(newContext(t), storeID, partID, func(data []byte) error {
		_, err := viewsnapshot.DecompressPart(partID, data)
		return err
	}))
}

func TestSnapshotNeverTakesTheCheckpointPastACallback(t *testing.T) {
	for _, isDownloadComplete := range []bool{false, true} {
		t.Run(fmt.Sprint("isDownloadComplete=", isDownloadComplete), func(t *testing.T) {
			f := newSnapshotFixture(t)
			confirm(t, f.writer, newSlotEvents(3000, slotCount)...)
			f.publishSnapshot(1)
			isCallbackRunning, maySearch, mayFail := make(chan struct{}), make(chan struct{}), make(chan struct{})
			f.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
				isHeld := isPartRequest(request) && !isDownloadComplete
				if isHeld {
					<-request.Context().Done()
				} else if strings.Contains(request.URL.Path, "/snapshots/") {
					<-maySearch
				}
				return isHeld
			})
			var delivered []client.LogEvent
			addDelivered := func(records []client.Record) {
				for _, record := range records {
					delivered = append(delivered, record.Event)
				}
			}
			announceCallback := sync.OnceFunc(func() { close(isCallbackRunning) })
			device := f.openDevice(client.Options{OnConfirmed: func(records []client.Record) {
				if len(delivered) > 0 {
					announceCallback()
					<-mayFail
					panic("bug")
				}
				addDelivered(records)
			}})
			receiveValue(t, isCallbackRunning)
			require.Eventually(t, func() bool { return !device.HasOpenCheckpoint() }, time.Minute, 10*time.Millisecond)
			close(maySearch)
			// A complete download ends the connection.
			waitForStatus(t, device, func(status client.Status) bool {
				return status.IsLoadingSnapshot && (status.URL == "") == isDownloadComplete
			})
			close(mayFail)
			require.NoError(t, device.Close())

			f.setIntercept(nil)
			device = f.openDevice(client.Options{StartOffline: true, OnConfirmed: addDelivered})
			require.EqualValues(t, len(delivered), device.Status().Cursor.Seq)
			device.GoOnline()
			f.checkView(device)
			waitForStatus(t, device, func(status client.Status) bool { return status.CallbackLag == 0 })
			require.NoError(t, device.Close())
			require.True(t, assert.ObjectsAreEqual(readLog(t, f.server), delivered), "OnConfirmed got %d events", len(delivered))
		})
	}
}

func TestOnlyASharedViewComesFromASnapshot(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newSlotEvents(600, slotCount)...)
	last := confirm(t, f.writer, slices.Repeat([]client.Event{{Type: "note", Data: []byte("0"), ConflictKeys: []string{}}}, 10_000)...)
	f.publishSnapshot(1)
	for _, isViewShared := range []bool{false, true} {
		f.takeRequests("")
		// The reducer of this user ignores all events.
		device := openStore(t, f.proxyURLs, client.Options{IsViewShared: isViewShared, Reduce: func(client.Transaction, *client.Event) error { return nil }})
		if isViewShared {
			require.Eventually(t, func() bool { return len(f.takeRequests("snapshot")) > 0 }, testTimeout, time.Millisecond)
			return
		}
		waitForSeq(t, device, last.Seq)
		require.Empty(t, f.takeRequests("snapshot"))
		require.Empty(t, readView(device))
	}
}
