package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func runWorkerChild(urls []string) error {
	cluster, err := client.NewCluster(client.Server{URLs: urls})
	if err != nil {
		return err
	}
	var once sync.Once
	return cluster.RunSnapshotWorker(context.Background(), client.SnapshotWorkerOptions{
		MinEventCount: minTestBacklog,
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			once.Do(func() { fmt.Println("reducing") })
			return reduceSlots(transaction, event)
		},
	})
}

// runSnapshotChild commits an event, and prints its ID once it loads a snapshot or is live.
func runSnapshotChild(path string, urls []string) error {
	store, err := client.Open(client.Options{
		StoreID: storeID, Storage: client.SQLite(path), Server: client.Server{URLs: urls}, MinSnapshotBacklog: minTestBacklog, Reduce: reduceSlots,
		// The delay lets the search overtake the log.
		OnConfirmed: func([]client.Record) { time.Sleep(20 * time.Millisecond) },
	})
	if err != nil {
		return err
	}
	// An event without conflicts is pushed during the catch-up, so the next snapshot includes it.
	receipt, err := store.Commit(client.Event{Type: "note", Data: []byte("0"), ConflictKeys: []string{}})
	if err != nil {
		return err
	}
	for status := range store.Changes(context.Background()) {
		if status.IsLoadingSnapshot || status.State == client.StateLive {
			fmt.Println(receipt.ID, status.IsLoadingSnapshot)
			select {}
		}
	}
	return nil
}

func TestSnapshotsSurviveKills(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, IsInMemory: true})
	path, random := newPath(t), rand.New(rand.NewPCG(3, 4))
	f := &snapshotFixture{t: t, server: client.Server{URLs: cluster.URLs()}, proxyURLs: cluster.URLs(), path: path}
	f.writer = openStore(t, cluster.URLs(), client.Options{Reduce: reduceSlots, MinSnapshotBacklog: -1})
	killChild := func(mode string) []string {
		return runChildProcess(t, mode, time.Duration(1+random.IntN(60))*time.Millisecond, append([]string{path}, cluster.URLs()...)...)
	}
	var committedIDs []string
	downloadCount := 0
	for round := range 10 {
		confirm(t, f.writer, newSlotEvents(2000+round, slotCount)...)
		killChild("worker")
		confirm(t, f.writer, newNotes(minTestBacklog)...)
		f.publishSnapshot(1)

		var lines []string
		var child sync.WaitGroup
		powerLossDelay := time.Duration(random.IntN(80)) * time.Millisecond
		child.Go(func() { lines = killChild("snapshot") })
		if round%3 == 0 {
			time.Sleep(powerLossDelay)
			cluster.CutPower(round / 3 % 3)
			cluster.Restart(round / 3 % 3)
		}
		child.Wait()
		id, isLoading, _ := strings.Cut(lines[0], " ")
		if committedIDs = append(committedIDs, id); isLoading == "true" {
			downloadCount++
		}
	}
	require.Positive(t, downloadCount)
	f.checkView(f.openDevice(client.Options{}))
	var loggedIDs []string
	for _, event := range readLog(t, f.server) {
		if event.ClientID != f.writer.ClientID() {
			loggedIDs = append(loggedIDs, event.ID)
		}
	}
	require.Equal(t, committedIDs, loggedIDs)
	t.Logf("%d of %d kills followed the start of a download", downloadCount, len(committedIDs))
}
