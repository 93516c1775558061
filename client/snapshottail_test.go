package client_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestEventsBeforeASnapshotAreReadableOffline(t *testing.T) {
	// An event has about 1,100 bytes.
	for retainedSize, eventCount := range map[int]int{0: 650, 200_000: 180, 1 << 30: 650} {
		t.Run(fmt.Sprint(retainedSize), func(t *testing.T) {
			f := newSnapshotFixture(t)
			options, usesSnapshot := client.Options{RetainedSize: retainedSize, ClientID: f.writer.ClientID()}, retainedSize < 1<<30
			syncDevice := func() {
				device := f.openDevice(options)
				waitForOwnBackfill(t, device)
				require.NoError(t, device.Close())
			}
			confirm(t, f.writer, newSlotEvents(50, slotCount)...)
			syncDevice()
			confirm(t, f.writer, newSlotEvents(600, slotCount)...)
			f.publishSnapshot(1)
			f.withholdsLog.Store(usesSnapshot)
			syncDevice()
			require.Equal(t, usesSnapshot, len(f.takeRequests("/snapshot-parts/")) > 0)

			options.StartOffline = true
			device := f.openDevice(options)
			page, err := device.ReadPage(newContext(t), client.PageOptions{Before: client.Head, Limit: eventCount})
			require.NoError(t, err)
			require.Equal(t, eventCount, len(page.Messages))
			require.Equal(t, readLog(t, f.server)[650-eventCount], page.Messages[eventCount-1].Event)
			if usesSnapshot {
				require.Equal(t, 650, len(device.ListOwnEvents()))
			}
		})
	}
}

// newRandomEvents returns events of size bytes that compress only to half.
func newRandomEvents(eventCount, size int) (events []client.Event) {
	data := make([]byte, size/2)
	for range eventCount {
		_, _ = rand.Read(data) // It never fails.
		events = append(events, client.Event{Type: "note", Data: fmt.Appendf(nil, `"%x"`, data)})
	}
	return events
}

func TestSnapshotTailIsBoundedAfterLargerEvents(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newRandomEvents(10_000, 100)...)
	confirm(t, f.writer, newRandomEvents(100, 100_000)...)
	confirm(t, f.writer, newRandomEvents(200, 100)...)
	f.publishSnapshot(1)
	f.withholdsLog.Store(true)
	device := f.openDevice(client.Options{})
	require.NoError(t, device.WaitUntilSynced(newContext(t)))
	// A block has at most 4 MiB of one push.
	require.InDelta(t, 235, len(device.RetainedEvents()), 25)
}

// limitedWriter fails after remainingSize bytes, and then calls onLimit.
type limitedWriter struct {
	http.ResponseWriter
	remainingSize *atomic.Int64
	onLimit       func()
}

func (w limitedWriter) Write(data []byte) (int, error) {
	if w.remainingSize.Add(-int64(len(data))) < 0 {
		w.onLimit()
		return 0, io.ErrClosedPipe
	}
	return w.ResponseWriter.Write(data)
}

func TestSnapshotTailResumesAfterEachBlock(t *testing.T) { checkTailResumes(t, 30, 1000) }

func TestSnapshotTailResumesInsideALargeBlock(t *testing.T) { checkTailResumes(t, 3, 10_000) }

func checkTailResumes(t *testing.T, commitCount, eventSize int) {
	const connectionSize = 400_000
	f := newSnapshotFixture(t)
	for range commitCount {
		// A block consists of whole atomic commits.
		_, err := f.writer.CommitAtomic(newRandomEvents(100, eventSize))
		require.NoError(t, err)
		require.NoError(t, f.writer.WaitUntilSynced(newContext(t)))
	}
	f.publishSnapshot(1)
	f.withholdsLog.Store(true)
	device := f.openDevice(client.Options{StartOffline: true})
	var remainingSize, interruptionCount atomic.Int64
	remainingSize.Store(connectionSize)
	target, err := url.Parse(f.server.URLs[0])
	require.NoError(t, err)
	f.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/blocks") {
			return false
		}
		f.withholdsLog.Store(true)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(limitedWriter{writer, &remainingSize, func() {
			device.GoOffline()
			interruptionCount.Add(1)
			remainingSize.Store(connectionSize)
			device.GoOnline()
		}}, request)
		return true
	})
	device.GoOnline()
	waitForSeq(t, device, uint64(100*commitCount))
	require.Positive(t, interruptionCount.Load())
}

func TestSnapshotTailResumesAfterARestart(t *testing.T) {
	f := newSnapshotFixture(t)
	for range 30 {
		confirm(t, f.writer, newRandomEvents(100, 1000)...)
	}
	f.publishSnapshot(1)
	var seq uint64
	for openCount := 0; seq < 3000; openCount++ {
		require.Less(t, openCount, 30)
		// Each open gets the events of two requests.
		var requestCount atomic.Int64
		f.setIntercept(func(_ http.ResponseWriter, request *http.Request) bool {
			if !request.URL.Query().Has("after_seq") || requestCount.Add(1) <= 2 {
				return false
			}
			<-request.Context().Done()
			return true
		})
		f.withholdsLog.Store(true)
		device := f.openDevice(client.Options{})
		require.Eventually(t, func() bool {
			seq = device.Status().Cursor.Seq
			return seq == 3000 || requestCount.Load() > 2
		}, time.Minute, time.Millisecond)
		require.NoError(t, device.Close())
		require.True(t, openCount > 0 || seq < 3000)
	}
	retained := f.openDevice(client.Options{StartOffline: true}).RetainedEvents()
	require.Greater(t, len(retained), 900)
	for index, expected := range readLog(t, f.server)[3000-len(retained):] {
		require.Equal(t, expected, retained[index].Event)
	}
}

func TestSnapshotIsUsedIfOnlyTheCompressedBacklogFitsRetainedSize(t *testing.T) {
	f := newSnapshotFixture(t)
	for range 30 {
		confirm(t, f.writer, newRandomEvents(200, 1000)...)
	}
	f.publishSnapshot(1)
	// The connections get only one block, so the log cannot overtake the snapshot.
	var blockCount atomic.Int64
	urls := startProxy(t, f.server.URLs[0], proxyRules{forwardDown: func(_ int64, message *wire.ServerMessage) bool {
		return (message.GetBlock() == nil && message.GetFrame() == nil) || blockCount.Add(1) == 1
	}})
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	f.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == wire.Path {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
		}
		return request.URL.Path == wire.Path
	})
	waitForSeq(t, f.openDevice(client.Options{RetainedSize: 5 << 20}), 6000)
}
