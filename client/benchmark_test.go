package client_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/apiclient"
)

const benchmarkEventCount = 1_000_000

// startLoadedCluster imports a depot's events and returns the head and the depot's app.
func startLoadedCluster(b *testing.B) (urls []string, head client.Cursor, depot *app.Store) {
	urls = testcluster.Start(b, testcluster.Options{NodeCount: 3}).URLs()
	definition, err := workload.Load("../workloads/depot.json")
	require.NoError(b, err)
	definition.Groups[0].PreloadEvents = workload.NewConstant(benchmarkEventCount)
	depot = app.NewStore(workload.NewGenerator(definition).NewStore(0, 0), storeID, app.StoreScope)
	api, err := apiclient.New(apiclient.Config{URLs: urls})
	require.NoError(b, err)
	importer, err := api.NewImporter(b.Context(), storeID, 0)
	require.NoError(b, err)
	_, err = depot.Preload(b.Context(), importer.AddRecords)
	require.NoError(b, err)
	head, err = importer.Close()
	require.NoError(b, err)
	return urls, head, depot
}

// newJSONReducer parses each payload and writes one key.
func newJSONReducer(isKeyedByEvent bool) client.Reducer {
	return func(transaction client.Transaction, event *client.Event) error {
		var payload struct {
			ID    string `json:"id"`
			JobID string `json:"job_id"`
		}
		if err := json.Unmarshal(event.Data, &payload); err != nil {
			return err
		}
		if isKeyedByEvent {
			transaction.Set("job/"+payload.JobID+"/"+payload.ID, []byte(event.Type))
		} else {
			transaction.Set("job/"+payload.JobID+"/"+event.Type, event.Data)
		}
		return nil
	}
}

// BenchmarkCatchUp times a new device from Open until Close has made the head durable.
func BenchmarkCatchUp(b *testing.B) {
	urls, head, depot := startLoadedCluster(b)
	depotApp := depot.NewDevice(0, nil)
	for _, test := range []struct {
		name   string
		reduce client.Reducer
	}{
		{"depot app", func(transaction client.Transaction, event *client.Event) error {
			numbered := event.ToLogEvent()
			numbered.Seq = transaction.GetSeq()
			return depotApp.Reduce(transaction, &numbered)
		}},
		{"JSON, key per job and type", newJSONReducer(false)},
		{"JSON, key per event", newJSONReducer(true)},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				var reduceDuration time.Duration
				options := client.Options{Storage: client.SQLite(newPath(b)), Start: &client.Snapshot{View: depot.NewDevice(0, nil).NewStartView()}}
				options.Reduce = func(transaction client.Transaction, event *client.Event) error {
					start := time.Now()
					defer func() { reduceDuration += time.Since(start) }()
					return test.reduce(transaction, event)
				}
				store := openStore(b, urls, options)
				require.NoError(b, store.WaitUntilSynced(newContext(b)))
				closeStart := time.Now()
				require.NoError(b, store.Close())
				b.ReportMetric(time.Since(closeStart).Seconds(), "s/close")
				b.ReportMetric(reduceDuration.Seconds(), "s/reduce")
				b.StopTimer()
				reopened := openStore(b, nil, options)
				require.Equal(b, head, reopened.Status().Cursor)
				require.True(b, maps.EqualFunc(readView(store), readView(reopened), bytes.Equal))
				b.StartTimer()
			}
			b.ReportMetric(float64(b.N)*benchmarkEventCount/b.Elapsed().Seconds(), "events/s")
		})
	}
	b.Run("reader", func(b *testing.B) {
		for b.Loop() {
			var last client.Message
			var err error
			for last, err = range newReader(b, client.Server{URLs: urls}).Stream(newContext(b), client.StreamOptions{}) {
			}
			require.NoError(b, err)
			require.Equal(b, head.String(), last.Cursor)
		}
		b.ReportMetric(float64(b.N)*benchmarkEventCount/b.Elapsed().Seconds(), "events/s")
	})
}

func BenchmarkCommit(b *testing.B) {
	for _, writerCount := range []int{1, 64} {
		b.Run(strconv.Itoa(writerCount)+" writers", func(b *testing.B) {
			store := openStore(b, nil, client.Options{Storage: client.SQLite(newPath(b))})
			var writers errgroup.Group
			writers.SetLimit(writerCount)
			for range b.N {
				writers.Go(func() error {
					_, err := store.Commit(newEvent("note", 0))
					return err
				})
			}
			require.NoError(b, writers.Wait())
			require.Equal(b, b.N, store.Status().PendingCount)
		})
	}
}

// BenchmarkIdleStore reports the memory of a connected device, including the node's end.
func BenchmarkIdleStore(b *testing.B) {
	const storeCount = 2000
	urls := testcluster.Start(b, testcluster.Options{NodeCount: 1}).URLs()
	measureMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for b.Loop() {
		initialSize := measureMemory()
		for range storeCount {
			waitForState(b, openStore(b, urls, client.Options{}), client.StateLive)
		}
		b.ReportMetric((measureMemory()-initialSize)/storeCount, "B/store")
	}
}
