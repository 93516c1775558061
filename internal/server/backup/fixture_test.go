package backup_test

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/objectstore"
)

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *apiclient.Client
	// beforeRequest, if set, runs before each request of client. Its error fails the request.
	beforeRequest func(*http.Request) error
}

func startFixture(t *testing.T, nodeCount, partitionCount int) *fixture {
	return newFixture(t, testcluster.Options{NodeCount: nodeCount, PartitionCount: partitionCount})
}

func newFixture(t *testing.T, options testcluster.Options) *fixture {
	f := &fixture{t: t, Cluster: testcluster.Start(t, options)}
	f.connect(f.URLs()...)
	return f
}

func (f *fixture) connect(urls ...string) {
	var err error
	f.client, err = apiclient.New(apiclient.Config{URLs: urls, HTTPClient: &http.Client{Transport: f}, RetryTimeout: testcluster.Timeout})
	require.NoError(f.t, err)
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if f.beforeRequest != nil {
		if err := f.beforeRequest(request); err != nil {
			return nil, err
		}
	}
	return http.DefaultTransport.RoundTrip(request)
}

// interceptRequest calls intercept before request number requestNumber, counted from 1.
func (f *fixture) interceptRequest(requestNumber int32, intercept func()) {
	var requestCount atomic.Int32
	f.beforeRequest = func(request *http.Request) error {
		if requestCount.Add(1) == requestNumber {
			intercept()
		}
		return request.Context().Err()
	}
}

func newOptions() backup.Options {
	return backup.Options{Parallelism: 4, EventCounter: &atomic.Uint64{}}
}

func verifySource(ctx context.Context, bucket objectstore.Bucket) (*backup.Source, error) {
	source, err := backup.OpenSource(ctx, bucket)
	if err != nil {
		return nil, err
	}
	inventory, err := backup.Verify(ctx, source, newOptions())
	return source, cmp.Or(err, inventory.Check())
}

func (f *fixture) createBackup() (directory string, manifest *backup.Source) {
	f.t.Helper()
	directory = filepath.Join(f.t.TempDir(), "backup")
	created, err := backup.Create(f.t.Context(), f.client, directory, false, newOptions())
	require.NoError(f.t, err)
	manifest, err = verifySource(f.t.Context(), objectstore.OpenDirectory(directory))
	require.NoError(f.t, err)
	require.Equal(f.t, created.Totals, manifest.Totals)
	return directory, manifest
}

func (f *fixture) restoreBackup(_ string, manifest *backup.Source) backup.Report {
	f.t.Helper()
	report, err := backup.Restore(f.t.Context(), f.client, manifest, false, newOptions())
	require.NoError(f.t, err)
	return report
}

// newEvent returns an event whose payload has about size bytes, half of them random.
func newEvent(eventID string, size int) eventlog.Event {
	var seed [32]byte
	copy(seed[:], eventID)
	data := make([]byte, size/2)
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	return eventlog.Event{ClientID: "device", ID: eventID, Type: "noted", Data: fmt.Appendf(nil, `"%s"`, hex.EncodeToString(data)), ConflictKeys: eventlog.Scope{}}
}

func newTombstone(eventID string) eventlog.Event {
	return eventlog.Event{ClientID: "device", ID: eventID, ConflictKeys: eventlog.Scope{}}
}

// tryAppend makes one attempt to commit events or tombstones through the first node.
func (f *fixture) tryAppend(ctx context.Context, storeID string, events ...eventlog.Event) (sequencer.AppendResult, error) {
	var records []byte
	for index := range events {
		records = eventlog.AppendRecord(records, &events[index])
	}
	return f.Node(0).Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{Records: records})()
}

func (f *fixture) appendEvents(storeID string, events ...eventlog.Event) (result sequencer.AppendResult) {
	f.t.Helper()
	f.WaitUntil(func(ctx context.Context) (err error) {
		if result, err = f.tryAppend(ctx, storeID, events...); err == nil && result.Status > sequencer.AppendDuplicate {
			return fmt.Errorf("append has status %d: %s", result.Status, result.Message)
		}
		return err
	})
	return result
}

// importLargeStore fills a store that takes several pages.
func (f *fixture) importLargeStore(storeID string) {
	importer, err := f.client.NewImporter(f.t.Context(), storeID, 0)
	require.NoError(f.t, err)
	for counter := range 3000 {
		require.NoError(f.t, importer.Add(new(newEvent(fmt.Sprintf("imported.%d", counter), 4000))))
	}
	_, err = importer.Close()
	require.NoError(f.t, err)
}

func (f *fixture) readHead(storeID string) eventlog.Cursor {
	f.t.Helper()
	head, err := f.client.ReadHead(f.t.Context(), storeID)
	require.NoError(f.t, err)
	return head
}
