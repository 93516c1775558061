package client_test

import (
	"context"
	"crypto/sha512"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	minTestBacklog           = 100
	slotCount, slotValueSize = 64, 16 << 10
)

// getSlotKey gives every eighth slot a checksum that ends a part, so that a small view has several.
func getSlotKey(index int) string {
	for suffix := 0; ; suffix++ {
		key := fmt.Sprintf("slot%02d-%d", index, suffix)
		if checksum := crc32.ChecksumIEEE([]byte(key)); (index%8 == 7 && checksum < 1<<25) || (index%8 != 7 && checksum > 1<<27) {
			return key
		}
	}
}

// reduceSlots extends reduce with large values, which compress well and are often overwritten.
func reduceSlots(transaction client.Transaction, event *client.Event) error {
	if strings.HasPrefix(event.Type, "slot") {
		transaction.Set(event.Type, slices.Repeat(event.Data, slotValueSize/len(event.Data)))
	}
	return reduce(transaction, event)
}

// newSlotEvents returns events of about 500 compressed bytes.
func newSlotEvents(eventCount, usedSlotCount int) (events []client.Event) {
	for index := range eventCount {
		var data []byte
		for offset := range 8 {
			data = fmt.Appendf(data, "%x", sha512.Sum512(fmt.Append(nil, eventCount, index, offset)))
		}
		events = append(events, newEvent(getSlotKey(index%usedSlotCount), string(data)))
	}
	return events
}

// snapshotFixture is a node behind a proxy that watches and changes a device's traffic.
type snapshotFixture struct {
	t         *testing.T
	server    client.Server
	proxyURLs []string
	path      string
	writer    *client.Store
	// withholdsLog keeps a catch-up from overtaking a snapshot. It applies to the connections before the first request for a part.
	withholdsLog atomic.Bool

	mutex    sync.Mutex
	requests []string
	// intercept reports whether it has answered the request.
	intercept func(http.ResponseWriter, *http.Request) bool
}

func newSnapshotFixture(t *testing.T) *snapshotFixture {
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	f := &snapshotFixture{t: t, server: client.Server{URLs: urls}, path: newPath(t)}
	f.writer = openStore(t, urls, client.Options{Reduce: reduceSlots, Rebase: rebase, MinSnapshotBacklog: -1})
	var withheldConnections sync.Map
	// Without hasWithheld, a late request of a closed device would end withholdsLog for the next device.
	var hasWithheld atomic.Bool
	socketURL := startProxy(t, urls[0], proxyRules{forwardDown: func(connectionNumber int64, message *wire.ServerMessage) bool {
		if f.withholdsLog.Load() && message.GetWelcome() != nil {
			withheldConnections.Store(connectionNumber, true)
			hasWithheld.Store(true)
		}
		_, isWithheld := withheldConnections.Load(connectionNumber)
		return !isWithheld || (message.GetBlock() == nil && message.GetFrame() == nil)
	}})[0]
	proxy := &httputil.ReverseProxy{ErrorHandler: func(http.ResponseWriter, *http.Request, error) {}, Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(map[bool]string{true: socketURL, false: urls[0]}[request.In.URL.Path == wire.Path])
		request.SetURL(target)
	}}
	f.proxyURLs = []string{startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.mutex.Lock()
		f.requests = append(f.requests, request.URL.Path)
		intercept := f.intercept
		f.mutex.Unlock()
		if isPartRequest(request) && hasWithheld.Swap(false) {
			f.withholdsLog.Store(false)
		}
		if intercept == nil || !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))}
	return f
}

func isPartRequest(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "/snapshot-parts/")
}

func (f *snapshotFixture) setIntercept(intercept func(http.ResponseWriter, *http.Request) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.intercept = intercept
}

// takeRequests returns the last segment of each path since the previous call that contains text.
func (f *snapshotFixture) takeRequests(text string) (names []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, request := range f.requests {
		if strings.Contains(request, text) {
			names = append(names, path.Base(request))
		}
	}
	f.requests = nil
	return names
}

func (f *snapshotFixture) openDevice(options client.Options) *client.Store {
	options.Storage, options.Rebase, options.MinSnapshotBacklog = client.SQLite(f.path), rebase, minTestBacklog
	if options.Reduce == nil {
		options.Reduce = reduceSlots
	}
	return openStore(f.t, f.proxyURLs, options)
}

// checkView compares device with the writer, which has read every event.
func (f *snapshotFixture) checkView(device *client.Store) {
	f.t.Helper()
	err := device.WaitUntilSynced(newContext(f.t))
	require.NoError(f.t, err, "status: %+v, withholdsLog: %v", device.Status(), f.withholdsLog.Load())
	waitForSeq(f.t, device, confirm(f.t, f.writer, newEvent("note", 0)).Seq)
	// require.Equal would print megabytes.
	require.True(f.t, assert.ObjectsAreEqual(readView(f.writer), readView(device)), "the views differ")
}

// startWorker returns the function that stops the worker.
func startWorker(t testing.TB, server client.Server, options client.SnapshotWorkerOptions) (stop func()) {
	cluster, err := client.NewCluster(server)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	options.MinEventCount = minTestBacklog
	worker.Go(func() { assert.ErrorIs(t, cluster.RunSnapshotWorker(ctx, options), context.Canceled) })
	stop = func() { cancel(); worker.Wait(); cluster.Close() }
	t.Cleanup(stop)
	return stop
}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-newContext(t).Done():
		require.FailNow(t, "timeout")
	}
	return value
}

// publishSnapshot runs a worker until its first snapshot.
func (f *snapshotFixture) publishSnapshot(reducerVersion int) client.PublishedSnapshot {
	published := make(chan client.PublishedSnapshot, 1)
	defer startWorker(f.t, f.server, client.SnapshotWorkerOptions{
		Reduce: reduceSlots, ReducerVersion: reducerVersion, OnPublished: func(snapshot client.PublishedSnapshot) { published <- snapshot },
	})()
	return receiveValue(f.t, published)
}
