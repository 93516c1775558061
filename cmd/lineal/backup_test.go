package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func newClusterFixture(t *testing.T, directory string, options testcluster.Options) *clientFixture {
	options.IsInMemory = true
	return &clientFixture{Cluster: testcluster.Start(t, options), t: t, directory: directory}
}

// openDevice keeps one storage file for each name.
func (f *clientFixture) openDevice(clientID string) *client.Store {
	device, err := client.Open(client.Options{
		StoreID: "crew", ClientID: clientID, Storage: client.SQLite(filepath.Join(f.directory, clientID+".db")),
		Server: client.Server{URLs: f.URLs()}, Reduce: func(client.Transaction, *client.Event) error { return nil },
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, device.Close()) })
	return device
}

func (f *clientFixture) commitEvents(device *client.Store, eventCount int) {
	for range eventCount {
		_, err := device.Commit(client.Event{Type: "noted", Data: []byte("1")})
		require.NoError(f.t, err)
	}
}

func (f *clientFixture) waitForSeq(device *client.Store, expectedSeq uint64) {
	f.t.Helper()
	waitUntil(f.t, func(t *assert.CollectT) {
		status := device.Status()
		assert.True(t, status.Cursor.Seq == expectedSeq && status.PendingCount == 0, "%+v", status)
	})
}

func (f *clientFixture) waitForStop(device *client.Store, expectedCode string, expectedPendingCount int) {
	f.t.Helper()
	waitUntil(f.t, func(t *assert.CollectT) { assert.Equal(t, client.StateStopped, device.Status().State) })
	assert.ErrorContains(f.t, device.Status().LastError, expectedCode)
	assert.EqualValues(f.t, expectedPendingCount, device.Status().PendingCount)
}

func TestDevicesAheadOfARestoredLogGetAMismatchAndRecover(t *testing.T) {
	t.Parallel()
	old := newClusterFixture(t, t.TempDir(), testcluster.Options{})
	tablet, phone := old.openDevice("tablet"), old.openDevice("phone")
	old.commitEvents(tablet, 60)
	old.waitForSeq(tablet, 60)
	assert.Contains(t, old.mustRun("", "backup", "nightly"), "Backed up 60 events")
	old.commitEvents(tablet, 30)
	old.commitEvents(phone, 10)
	old.waitForSeq(tablet, 100)
	old.waitForSeq(phone, 100)
	tablet.GoOffline()
	old.commitEvents(tablet, 3)
	require.NoError(t, tablet.Close())
	require.NoError(t, phone.Close())
	lostLog := old.mustRun("", "export", "crew")

	f := newClusterFixture(t, old.directory, testcluster.Options{NodeCount: 1, PartitionCount: 3})
	assert.Contains(t, f.mustRun("", "restore", "nightly"), "Restored 1 of 1 stores")
	tablet = f.openDevice("tablet")
	f.waitForStop(tablet, wire.CodeHistoryMismatch, 3)
	// The phone's sequence number exists again, in another history.
	f.mustRun(strings.Repeat(`{"type":"later","data":2}`+"\n", 60), "push", "crew", "--run-id=later")
	phone = f.openDevice("phone")
	f.waitForStop(phone, wire.CodeHistoryMismatch, 0)

	require.NoError(t, tablet.Recover(t.Context()))
	f.waitForSeq(tablet, 153)
	require.NoError(t, phone.Recover(t.Context()))
	f.waitForSeq(phone, 163)
	newLog := removeCommitTimes(f.mustRun("", "export", "crew"))
	for line := range strings.Lines(removeCommitTimes(lostLog)) {
		_, event, _ := strings.Cut(line, ",")
		assert.Equal(t, 1, strings.Count(newLog, event), event)
	}
}

func TestBackupAndRestoreModesAndFailures(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 5), "import", "crew")
	var result map[string]any
	require.NoError(t, json.Unmarshal([]byte(f.mustRun("", "backup", "nightly", "--dry-run", "--json")), &result))
	assert.Subset(t, result, map[string]any{"is_dry_run": true, "event_count": 5.0, "store_count": 1.0})
	assert.NoDirExists(t, filepath.Join(f.directory, "nightly"))
	f.requireFailure("not a complete backup", "", "restore", "nightly")
	f.requireFailure("--parallelism is 0", "", "backup", "nightly", "--parallelism=0")
	f.mustRun("", "backup", "nightly")
	f.requireFailure("already holds a backup", "", "backup", "nightly")
	f.requireFailure("is not empty", "", "backup", ".")

	target := newClusterFixture(t, f.directory, testcluster.Options{NodeCount: 1})
	assert.Contains(t, target.mustRun("", "restore", "nightly", "--dry-run"), "is intact: 5 events")
	assert.Empty(t, target.mustRun("", "export", "crew"))
	target.mustRun("", "push", "crew", "--type=a", "--data=1")
	output, err := target.run("", "restore", "nightly", "--json")
	require.ErrorContains(t, err, "1 stores are not restored")
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	assert.Subset(t, result, map[string]any{"is_dry_run": false, "conflict_count": 1.0})

	damagedPath := filepath.Join("nightly", "partitions", "00000", "packs", "000000000000-00000000-00000")
	require.NoError(t, os.Truncate(filepath.Join(f.directory, damagedPath), 40))
	target.requireFailure(damagedPath, "", "restore", "nightly")
}

func TestDeletedStoreNeverReturns(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{})
	f.mustRun(formatLines(1, 2000), "import", "crew")
	f.mustRun("", "push", "other", "--type=a", "--data=1")
	f.mustRun("", "backup", "before")
	connected, stale := f.openDevice("tablet"), f.openDevice("phone")
	f.waitForSeq(connected, 2000)
	f.waitForSeq(stale, 2000)
	stale.GoOffline()
	f.commitEvents(stale, 2)
	fetchPath := func(index int, path string) *http.Response {
		response, err := http.Get(f.URL(index) + path)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	var blockPath string
	for index := range 3 {
		response := fetchPath(index, "/v1/stores/crew/next-block") //nolint:bodyclose // The cleanup closes it.
		require.Equal(t, http.StatusOK, response.StatusCode)
		blockPath = response.Request.URL.Path
	}
	stream := fetchPath(1, "/v1/stores/crew/stream?after_seq=2000") //nolint:bodyclose // The cleanup closes it.
	f.Stop(2)

	f.requireFailure("has 2000 events; pass --yes", "", "admin", "delete-store", "crew", "--retry-timeout=1m")
	for range 2 {
		assert.Contains(t, f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m"), "is deleted")
	}
	f.waitForStop(connected, wire.CodeStoreDeleted, 0)
	streamed, _ := io.ReadAll(stream.Body) // Only the content matters.
	assert.Contains(t, string(streamed), "store_deleted")
	f.Restart(2)
	f.WaitUntilReady()
	stale.GoOnline()
	f.waitForStop(stale, wire.CodeStoreDeleted, 2)
	f.requireFailure("store_deleted", "", "push", "crew", "--type=a", "--data=1")
	f.requireFailure("store_deleted", formatLines(1, 5), "import", "crew")
	assert.Contains(t, f.mustRun("", "restore", "before"), `Store "crew" is deleted in the cluster, and stays deleted`)

	checkReplicas := func() {
		for index := range 3 {
			f.WaitUntil(func(ctx context.Context) error {
				if replica, err := f.Node(index).Status.DescribeReplica(ctx, "crew"); err != nil || !replica.IsDeleted || replica.SizeBytes > 0 {
					return fmt.Errorf("node %d has %+v, error %v", index+1, replica, err) //nolint:errorlint // err may be nil.
				}
				return nil
			})
			_, err := f.Node(index).Backend.ReadLocalBlocks(t.Context(), eventlog.LogID{StoreID: "crew"}, 0, 1)
			assert.ErrorIs(t, err, backend.ErrStoreDeleted)
			for _, path := range []string{blockPath, "/v1/stores/crew/blocks", "/v1/stores/crew/events", "/v1/stores/crew/events?local=true", "/v1/stores/crew/stream"} {
				waitUntil(t, func(t *assert.CollectT) {
					status := fetchPath(index, path).StatusCode //nolint:bodyclose // The cleanup closes it.
					if assert.NotEqual(t, http.StatusServiceUnavailable, status) {
						assert.Equal(f.t, http.StatusGone, status, "%s on node %d", path, index+1)
					}
				})
			}
		}
	}
	checkReplicas()
	f.CutPower(0, 1, 2)
	for index := range 3 {
		f.Restart(index)
	}
	checkReplicas()
	assert.NotEmpty(t, f.mustRun("", "export", "other"))
}
