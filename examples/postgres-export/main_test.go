//go:build unix

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const runsMainVariable = "LINEAL_TEST_RUNS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runsMainVariable) != "" {
		main()
	} else {
		m.Run()
	}
}

func queryRows(ctx context.Context, url, query string) ([]string, error) {
	database, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer database.Close(ctx)
	rows, _ := database.Query(ctx, query)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func TestEachEventIsStoredOnceDespiteKills(t *testing.T) {
	const storeCount, writerCount = 60, 4
	database, cluster := startPostgres(t), testcluster.Start(t, testcluster.Options{NodeCount: 4, PartitionCount: 8, IsInMemory: true})
	api, err := apiclient.New(apiclient.Config{URLs: cluster.URLs()})
	require.NoError(t, err)
	var workers []*exec.Cmd
	killWorkers := func() {
		for _, worker := range workers {
			require.NoError(t, worker.Process.Kill())
			require.ErrorContains(t, worker.Wait(), "killed")
		}
		workers = nil
	}
	defer killWorkers()
	startWorkers := func(count int) {
		for index := range count {
			worker := exec.Command(os.Args[0], "-url", strings.Join(cluster.URLs(), ","), "-store=crew/", fmt.Sprint("-shard-index=", index), fmt.Sprint("-shard-count=", count))
			worker.Env, worker.Stderr = []string{runsMainVariable + "=1", "DATABASE_URL=" + database.getURL()}, t.Output()
			require.NoError(t, worker.Start())
			workers = append(workers, worker)
		}
	}
	waitForProgress := func() {
		firstCount := ""
		cluster.WaitUntil(func(ctx context.Context) error {
			counts, err := queryRows(ctx, database.getURL(), "SELECT count(*)::text FROM lineal_events")
			if err != nil {
				return err
			}
			if firstCount == "" || firstCount == counts[0] {
				firstCount = counts[0]
				return fmt.Errorf("the table stays at %s rows", firstCount)
			}
			return nil
		})
	}

	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() error {
			random := rand.New(rand.NewPCG(1, uint64(writerIndex)))
			for index := 0; loadContext.Err() == nil; index++ {
				storeID := fmt.Sprint([]string{"crew/", "other/"}[index%10/9], random.IntN(1+random.IntN(storeCount)))
				event := eventlog.Event{ID: fmt.Sprint("e.", index), Type: "t", Data: fmt.Appendf(nil, `{"n": %d, "text":"<\u0000>"}`, index), ConflictKeys: []string{}}
				if _, err := api.Push(t.Context(), storeID, apiwire.Push{ClientID: fmt.Sprint(writerIndex), Events: []eventlog.Event{event}}); err != nil {
					return err
				}
				time.Sleep(2 * time.Millisecond)
			}
			return nil
		})
	}
	startWorkers(2)
	for round, workerCount := range []int{2, 3, 1} {
		waitForProgress()
		cluster.CutPower(round)
		waitForProgress()
		killWorkers()
		startWorkers(workerCount)
		cluster.Restart(round)
		waitForProgress()
		database.crash()
		database.start()
		cluster.WaitUntilReady()
	}
	// As in a rolling change of their number, these overlap with the running worker.
	startWorkers(2)
	waitForProgress()
	stopLoad()
	require.NoError(t, writers.Wait())
	require.NoError(t, api.CallJSON(t.Context(), "POST", "/v1/admin/delete-store", map[string]string{"store_id": "crew/0"}, nil))

	var expected []string
	for index := 1; index < storeCount; index++ {
		storeID := fmt.Sprint("crew/", index)
		for message, err := range api.Stream(t.Context(), storeID, apiwire.Query{IsUntilHead: true}) {
			require.NoError(t, err)
			if event := message.Event; message.Kind == apiwire.KindEvent {
				expected = append(expected, fmt.Sprintf("%s %d %s %s %s %d", storeID, event.Seq, event.ClientID, event.ID, event.Data, message.CommitTimeMs))
			}
		}
	}
	slices.Sort(expected)
	require.NotEmpty(t, expected)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		actual, err := queryRows(t.Context(), database.getURL(),
			"SELECT concat_ws(' ', store_id, seq, client_id, id, data, (extract(epoch FROM committed_at) * 1000)::bigint) FROM lineal_events")
		require.NoError(collector, err)
		slices.Sort(actual)
		assert.True(collector, slices.Equal(expected, actual), "the table has %d rows that differ from the %d events", len(actual), len(expected))
	}, testcluster.Timeout, 100*time.Millisecond)
}
