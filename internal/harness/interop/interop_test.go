package interop

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/harness/typescript"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	storeID = "mixed"
	// deviceCount is the number of devices of each SDK.
	deviceCount  = 3
	drainTimeout = 3 * time.Minute
)

var (
	loadDuration = flag.Duration("load", 8*time.Second, "duration of the load in each conflict scope")
	seed         = flag.Uint64("seed", 1, "seed of the commits")
)

func TestTypeScriptAndGoDevicesUnderFaults(t *testing.T) {
	typescript.RequireSDK(t)
	t.Run("store", func(t *testing.T) { runMixedDevices(t, false) })
	t.Run("keys", func(t *testing.T) { runMixedDevices(t, true) })
}

func runMixedDevices(t *testing.T, isKeyed bool) {
	cluster := testcluster.Start(t, testcluster.Options{IsInMemory: true})
	store := new(history.Recorder).OpenStore(storeID, history.Preload{})
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration+drainTimeout)
	defer cancel()
	load, endLoad := context.WithCancel(ctx)
	defer endLoad()

	var devices errgroup.Group
	startDevice := func(index int, runSteps func([]step) error, drain func() error) {
		devices.Go(func() error {
			for random := rand.New(rand.NewPCG(*seed, uint64(index))); load.Err() == nil; {
				if err := runSteps(generateSteps(random, isKeyed)); err != nil {
					return err
				}
			}
			return drain()
		})
	}
	var goDevices []*goDevice
	var typeScriptDevices []typeScriptDevice
	for index := range deviceCount {
		native, err := openGoDevice(storeID, fmt.Sprint("go-", index), cluster.URLs(), store)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, native.Close()) })
		startDevice(index, native.runSteps, func() error { return native.WaitUntilSynced(ctx) })
		process := typeScriptDevice{StoreID: storeID, ClientID: fmt.Sprint("typescript-", index), URLs: cluster.URLs(), Directory: t.TempDir()}
		startDevice(deviceCount+index, func(steps []step) error {
			loaded := process
			loaded.Steps = steps
			return loaded.runProcess(ctx)
		}, func() error { return process.runProcess(ctx) })
		goDevices, typeScriptDevices = append(goDevices, native), append(typeScriptDevices, process)
	}
	injectFaults(cluster, time.Now().Add(*loadDuration))
	endLoad()
	require.NoError(t, devices.Wait())

	api, err := apiclient.New(apiclient.Config{URLs: cluster.URLs()})
	require.NoError(t, err)
	head, err := api.ReadHead(ctx, storeID)
	require.NoError(t, err)
	for index, process := range typeScriptDevices {
		process.MinSeq = head.Seq
		require.NoError(t, process.runProcess(ctx))
		require.Equal(t, isKeyed, process.recordReport(t, store) > 0, "rebase ran on the confirmed view")
		require.NoError(t, goDevices[index].finish(ctx, head.Seq))
		require.Equal(t, isKeyed, goDevices[index].checkCount > 0, "rebase ran on the confirmed view")
		require.Zero(t, goDevices[index].Status().StaleDecisionCount)
	}
	for _, url := range cluster.URLs() {
		log := store.BeginLog(url, false)
		cluster.WaitUntil(func(ctx context.Context) error { return readReplica(ctx, url, head.Seq, log) })
		log.Finish()
	}

	snapshot := store.Snapshot()
	result := checker.CheckStore(snapshot)
	require.Empty(t, result.Violations)
	for _, rule := range []string{checker.P1, checker.P2, checker.P3, checker.P4, checker.P5, checker.P6, checker.P7, checker.ConflictRule} {
		require.Positive(t, result.Verdicts[rule].CheckCount, rule)
	}
	for _, actor := range snapshot.Actors {
		t.Logf("%s: %d commits, %d steps, head %d", actor.Name, len(actor.Commits), len(actor.Steps), head.Seq)
	}
}

// injectFaults applies each kind of fault at least once, and ends with a healthy cluster.
func injectFaults(cluster *testcluster.Cluster, endTime time.Time) {
	for isFirst := true; isFirst || time.Now().Before(endTime); isFirst = false {
		time.Sleep(1500 * time.Millisecond)
		leaderIndex := cluster.FindLeader(storeID)
		cluster.CutPower(leaderIndex)
		time.Sleep(time.Second)
		cluster.Restart(leaderIndex)

		time.Sleep(time.Second)
		cluster.Isolate(cluster.FindLeader(storeID))
		time.Sleep(2 * time.Second)
		cluster.Heal()

		time.Sleep(time.Second)
		cluster.CutPower(0, 1, 2)
		for index := range cluster.URLs() {
			cluster.Restart(index)
		}
		cluster.WaitUntilReady()
		time.Sleep(1500 * time.Millisecond)
	}
}

// readReplica continues log with the events that the node at url has applied.
func readReplica(ctx context.Context, url string, headSeq uint64, log *history.LogRecorder) error {
	api, err := apiclient.New(apiclient.Config{URLs: []string{url}})
	if err != nil {
		return err
	}
	for block, err := range api.ReadBlocks(ctx, storeID, apiwire.Query{AfterSeq: new(log.AfterSeq()), IsLocal: true}) {
		if err != nil {
			return err
		}
		records, err := block.AppendRecords(nil, block.Start.Seq)
		if err != nil {
			return err
		}
		for index := range records {
			log.Add(&records[index].Event)
		}
	}
	if log.AfterSeq() < headSeq {
		return fmt.Errorf("replica %s ends at seq %d, expected %d", url, log.AfterSeq(), headSeq)
	}
	return nil
}
