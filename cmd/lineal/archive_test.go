package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const testArchiveURL = "s3://" + testbucket.BucketName + "/production"

func startArchivingCluster(t *testing.T, nodeCount int, config archive.Config) *clientFixture {
	if config.Interval == 0 {
		config.Interval = 100 * time.Millisecond
	}
	return newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: nodeCount, PartitionCount: 4, Configure: func(nodeConfig *node.Config) { nodeConfig.Archive = config }})
}

func startDirectoryArchive(t *testing.T, nodeCount int, config archive.Config) (_ *clientFixture, directory string) {
	t.Parallel()
	directory = filepath.Join(t.TempDir(), "archive")
	config.Bucket = objectstore.OpenDirectory(directory)
	return startArchivingCluster(t, nodeCount, config), directory
}

func (f *clientFixture) waitForOutput(expected string, arguments ...string) {
	f.t.Helper()
	waitUntil(f.t, func(t *assert.CollectT) {
		output, err := f.run("", arguments...)
		assert.Contains(t, fmt.Sprint(output, err), expected)
	})
}

// startDev returns the flag that selects the cluster.
func (f *clientFixture) startDev(directory string, arguments ...string) (urlFlag string, stop func()) {
	port := reserveDevPort(f.t)
	command := f.newCommand(append([]string{"dev", "--nodes=1", "--data-dir", directory, "--port", strconv.Itoa(port)}, arguments...)...)
	command.Stderr, command.Cancel = os.Stderr, func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(f.t, command.Start())
	stop = func() { _, _ = command.Cancel(), command.Wait() }
	f.t.Cleanup(stop)
	waitUntil(f.t, func(t *assert.CollectT) { assert.FileExists(t, filepath.Join(f.directory, directory, "cluster.json")) })
	return "--url=http://" + formatDevAddress(port), stop
}

func TestArchiveIsRestoredWrittenAndRestoredAgain(t *testing.T) {
	for name, startServer := range map[string]func(*testing.T) testbucket.Endpoint{
		"SeaweedFS": func(t *testing.T) testbucket.Endpoint { return testbucket.StartSeaweedFS(t) },
		"faults": func(t *testing.T) testbucket.Endpoint {
			server := testbucket.StartServer(t)
			server.InjectFaults(func(*http.Request) testbucket.Fault {
				// The commands fail after four failures of one request, so every 16th is the most that they always survive.
				faults := map[int64]testbucket.Fault{0: {Status: http.StatusInternalServerError}, 16: {LosesResponse: true}, 32: {Delay: 50 * time.Millisecond}}
				return faults[server.RequestCount.Load()%48]
			})
			return server.Endpoint
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endpoint := startServer(t)
			f := startArchivingCluster(t, 3, archive.Config{Bucket: endpoint.OpenBucket(t, "production")})
			f.variables = endpoint.ListVariables()
			f.mustRun(formatLines(1, 3000), "import", "crew")
			f.mustRun("", "admin", "mark-event", "crew", "7", "--yes", "--retry-timeout=1m")
			f.Stop(f.FindLeader("crew"))
			f.variables = append(f.variables, "LINEAL_URL="+strings.Join(f.URLs(), ","))
			f.mustRun("", "push", "quiet", "--type=a", "--data=1")
			f.mustRun("", "admin", "delete-store", "former", "--yes", "--retry-timeout=1m")
			f.waitForOutput("is intact: 3001 events and 1 tombstones in 2 stores, and 1 deletion markers", "verify", testArchiveURL)

			// A restore test that has the same --archive only reads it.
			nodeFlags := []string{"--", "--partition-count=4", "--archive", testArchiveURL, "--archive-interval=100ms"}
			testURL, stopTest := f.startDev("test", append([]string{"--from", testArchiveURL}, nodeFlags...)...)
			assert.Equal(t, f.mustRun("", "export", "crew"), f.mustRun("", "export", "crew", testURL))
			f.mustRun("", "push", "quiet", "--type=test", "--data=1", testURL)
			f.waitForOutput("belongs to cluster", "status", testURL)
			stopTest()
			f.mustRun("", "push", "quiet", "--type=b", "--data=2")
			f.waitForOutput("is intact: 3002 events", "verify", testArchiveURL)

			secondURL, stopSecond := f.startDev("second", append([]string{"--from", testArchiveURL, "--take-over"}, nodeFlags...)...)
			f.mustRun("", "push", "quiet", "--type=fenced", "--data=3")
			f.waitForOutput("belongs to cluster", "status")
			f.mustRun("", "push", "quiet", "--type=c", "--data=3", secondURL)
			f.mustRun(formatLines(1, 3100), "import", "crew", secondURL)
			expected := f.mustRun("", "export", "quiet", secondURL) + f.mustRun("", "export", "crew", secondURL)
			f.waitForOutput("is intact: 3103 events and 1 tombstones", "verify", testArchiveURL)
			stopSecond()

			thirdURL, _ := f.startDev("third", "--from", testArchiveURL, "--", "--partition-count=7")
			assert.Equal(t, expected, f.mustRun("", "export", "quiet", thirdURL)+f.mustRun("", "export", "crew", thirdURL))
			f.requireFailure("store_deleted", "", "export", "former", thirdURL)
			f.requireFailure("no node has", "", "admin", "take-over-archive", testArchiveURL, thirdURL, "--retry-timeout=1m")
			assert.NotContains(t, f.mustRun("", "verify", testArchiveURL), "timelines")
		})
	}
}

func TestArchiveOutageShowsAndConverges(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	server.InjectFaults(func(request *http.Request) testbucket.Fault {
		request.Header.Del("If-Match")
		return testbucket.Fault{}
	})
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	f.waitForOutput("ignores If-Match", "status")
	f.requireFailure("partitions/00000/manifest: the object is missing", "", "verify", testArchiveURL)
	server.InjectFaults(nil)
	f.waitForOutput("is intact: 0 events", "verify", testArchiveURL)

	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	f.mustRun(formatLines(1, 20), "import", "crew")
	// The count of failing partitions varies, because idle ones reread the archive.
	f.waitForOutput("Access Denied", "status")
	assert.Contains(t, f.mustRun("", "status"), "cannot update the archive for")
	assert.Contains(t, f.mustRun("", "admin", "delete-store", "other", "--yes", "--retry-timeout=1m"), "is deleted")
	readLag := func() (lag float64) {
		response, err := http.Get(f.URL(0) + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // The scan fails without it.
		_, value, _ := strings.Cut(string(body), "\nlineal_archive_lag_seconds ")
		_, err = fmt.Sscan(value, &lag)
		require.NoError(t, err)
		return lag
	}
	waitUntil(t, func(t *assert.CollectT) { assert.Greater(t, readLag(), 3.0) })
	server.InjectFaults(func(*http.Request) testbucket.Fault {
		return testbucket.Fault{LosesResponse: rand.IntN(3) == 0, TruncatesResponse: rand.IntN(8) == 0}
	})
	waitUntil(t, func(t *assert.CollectT) { assert.Less(t, readLag(), 3.0) })
	server.InjectFaults(nil)
	f.waitForOutput("is intact: 20 events and 0 tombstones in 1 stores, and 1 deletion", "verify", testArchiveURL)
}

func TestOneStoreIsCopiedExtendedAndRevived(t *testing.T) {
	// Only the deletion and the shutdown upload.
	f, directory := startDirectoryArchive(t, 3, archive.Config{Interval: 1000 * time.Hour})
	source := "file://" + directory
	f.waitForOutput("is intact", "verify", source)
	f.mustRun(formatLines(1, 1999), "import", "crew")
	f.mustRun("", "push", "crew", "--type=last", "--data=1")
	expectedCopy := f.mustRun("", "export", "crew")
	var page struct {
		Events []struct {
			CommittedAt time.Time `json:"committed_at"`
		}
	}
	response, err := http.Get(f.URL(0) + "/v1/stores/crew/events?after_seq=1999")
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&page))
	until := "--until=" + page.Events[0].CommittedAt.Format(time.RFC3339Nano)
	f.mustRun("", "push", "crew", "--type=late", "--data=1")
	dropped := sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, eventlog.EventKey{ClientID: "c", ID: "dropped"})}
	f.WaitUntil(func(ctx context.Context) error {
		_, err := f.Node(0).Backend.StartAppend(ctx, "crew", dropped)()
		return err
	})
	for index := range 3 {
		f.ShutDown(index)
		f.Restart(index)
		f.WaitUntilReady()
	}
	f.waitForOutput("is intact: 2001 events and 1 tombstones", "verify", source)

	assert.Contains(t, f.mustRun("", "restore", source, "--store=crew", until), "rolls nothing back")
	assert.Contains(t, f.mustRun("", "restore", source, "--store=crew", "--as=copy", until), "Restored 2000 events")
	assert.Equal(t, expectedCopy, f.mustRun("", "export", "copy"))
	assert.Contains(t, f.mustRun("", "restore", source, "--store=crew", "--as=copy"), "Restored 2001 events")
	assert.NotContains(t, f.mustRun("", "status"), "need cursors")
	f.mustRun("", "push", "other", "--type=a", "--data=1")
	f.requireFailure("has other content", "", "restore", source, "--store=crew", "--as=other")
	f.requireFailure(`has no store "missing"`, "", "restore", source, "--store=missing")
	f.mustRun("", "admin", "delete-store", "other", "--yes", "--retry-timeout=1m")
	f.requireFailure("has no event up to", "", "restore", source, "--store=other", "--as=early", "--until=1999-01-01T00:00:00Z")
	f.requireFailure("with its zone", "", "restore", source, "--store=crew", "--until=2030-01-01 12:00")
	f.requireFailure("needs --store", "", "restore", source, "--as=copy")
	f.requireFailure("--store", "", "restore", source, "--store=")

	device := f.openDevice("tablet")
	f.commitEvents(device, 1)
	f.waitForSeq(device, 2002)
	require.NoError(t, device.Close())
	expected := f.mustRun("", "export", "crew")
	f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
	f.Stop(2)
	f.requireFailure("its revival needs all nodes", "", "restore", source, "--store=crew", "--retry-timeout=1s")
	f.Restart(2)
	assert.Contains(t, f.mustRun("", "restore", source, "--store=crew", "--retry-timeout=1m"), "Restored 2002 events and 1 tombstones")
	f.CutPower(0, 1, 2)
	for index := range 3 {
		f.Restart(index)
	}
	for index := range 3 {
		assert.Equal(t, expected, f.mustRun("", "export", "crew", "--url", f.URL(index)))
		require.NoError(t, f.Node(index).Maintenance.VerifyReplicas(t.Context()))
	}
	f.requireFailure("event_dropped", `{"id":"dropped","type":"a","data":1}`, "push", "crew", "--client-id=c")
	device = f.openDevice("tablet")
	f.commitEvents(device, 1)
	f.waitForSeq(device, 2003)
}

func TestDeletedStoreLeavesTheArchive(t *testing.T) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{GracePeriod: time.Second})
	findPayload := func(payload string) (isFound bool) {
		paths, _ := filepath.Glob(filepath.Join(directory, "partitions", "*", "packs", "*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path) // A repack may have deleted it.
			isFound = isFound || strings.Contains(string(content), payload)
		}
		return isFound
	}
	for _, storeID := range []string{"secret", "a", "b", "c", "d"} {
		f.mustRun("", "push", storeID, "--type=a", `--data="payload of `+storeID+`"`)
	}
	f.waitForOutput("is intact: 5 events", "verify", directory)
	require.True(t, findPayload("payload of secret"))
	f.mustRun("", "admin", "delete-store", "secret", "--yes", "--retry-timeout=1m")
	f.waitForOutput("has none of its events", "restore", directory, "--store=secret", "--dry-run")
	waitUntil(t, func(t *assert.CollectT) { assert.False(t, findPayload("payload of secret")) })
	assert.Contains(t, f.mustRun("", "verify", directory), "is intact: 4 events")
}

func TestDamagedArchiveIsRestoredOnlyInPartAndOnRequest(t *testing.T) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{})
	for _, storeID := range []string{"secret", "a", "b", "c", "d"} {
		f.mustRun("", "push", storeID, "--type=a", `--data="payload of `+storeID+`"`)
	}
	f.waitForOutput("is intact: 5 events", "verify", directory)
	f.Stop(0)
	paths, err := filepath.Glob(filepath.Join(directory, "partitions", "*", "packs", "*"))
	require.NoError(t, err)
	var damagedPath string
	for _, path := range paths {
		if content, err := os.ReadFile(path); assert.NoError(t, err) && strings.Contains(string(content), "payload of secret") {
			damagedPath = path
			require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), "payload of secret", "payload of sacred", 1)), 0o600))
		}
	}
	target := newClusterFixture(t, f.directory, testcluster.Options{NodeCount: 1})
	for _, arguments := range [][]string{{"verify", directory}, {"restore", directory}, {"restore", directory, "--store=secret"}, {"init", "--from", directory}} {
		target.requireFailure(damagedPath+" is damaged", "", arguments...)
	}
	assert.Empty(t, target.mustRun("", "stores"))
	assert.Contains(t, target.mustRun("", "restore", directory, "--allow-partial"), "Left out: "+damagedPath)
	assert.Equal(t, 4, strings.Count(target.mustRun("", "stores"), "\n"))
}

func TestStatusNamesNodesWithAnotherArchive(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{PartitionCount: 32, Configure: func(config *node.Config) {
		if config.NodeID < 3 {
			config.Archive.Bucket = objectstore.OpenDirectory(t.TempDir())
		}
	}})
	f.waitForOutput("Node 2 writes another archive", "status")
	f.waitForOutput("Node 3 runs without --archive", "status")
}

func TestBusyStoreIsDeletedAndRevivedWithoutALoss(t *testing.T) {
	f, directory := startDirectoryArchive(t, 3, archive.Config{Interval: time.Hour})
	f.waitForOutput("is intact", "verify", directory)
	neighborID := "neighbor"
	for placement.FindPartition(neighborID, 4) != placement.FindPartition("crew", 4) {
		neighborID += "+"
	}
	var mutex sync.Mutex
	acknowledgedIDs := map[uint64]string{}
	waitForMoreEvents := func() {
		mutex.Lock()
		minCount := len(acknowledgedIDs) + 50
		mutex.Unlock()
		waitUntil(t, func(t *assert.CollectT) {
			mutex.Lock()
			defer mutex.Unlock()
			assert.GreaterOrEqual(t, len(acknowledgedIDs), minCount)
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 4 {
		writers.Go(func() {
			for counter := 0; ctx.Err() == nil; counter++ {
				event := eventlog.Event{ClientID: "c", ID: fmt.Sprintf("w%d.%d", writer, counter), Type: "t", Data: []byte("1"), ConflictKeys: eventlog.Scope{}}
				result, err := f.Node(writer%3).Backend.StartAppend(ctx, "crew", sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event)})()
				if err == nil && result.Status == sequencer.AppendCommitted {
					mutex.Lock()
					assert.NotContains(t, acknowledgedIDs, result.FirstSeq)
					acknowledgedIDs[result.FirstSeq] = event.ID
					mutex.Unlock()
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	for range 3 {
		waitForMoreEvents()
		f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
		f.mustRun("", "restore", directory, "--store=crew", "--retry-timeout=1m")
	}
	waitForMoreEvents()
	cancel()
	writers.Wait()
	lines := strings.Split(f.mustRun("", "export", "crew"), "\n")
	for seq, eventID := range acknowledgedIDs {
		require.Contains(t, lines[seq-1], strconv.Quote(eventID))
	}

	// Only the revived store is cut.
	f.mustRun("", "push", neighborID, "--type=t", "--data=1")
	f.mustRun("", "push", neighborID, "--type=t", "--data=2", "--base-seq=1")
	lastSeq := fmt.Sprint("--base-seq=", len(lines)-1)
	f.requireFailure("cursor_required", "", "push", "crew", "--type=t", "--data=1", lastSeq)
	f.mustRun("", "admin", "trust-sequence-numbers", "--retry-timeout=1m")
	f.mustRun("", "push", "crew", "--type=t", "--data=1", lastSeq)
}

func TestInterruptedRevivalStaysClosedAndShowsInTheStatus(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 5), "import", "crew")
	f.mustRun("", "backup", "nightly")
	for _, arguments := range [][]string{{"admin", "delete-store", "crew", "--yes", "--retry-timeout=1m"}, {"restore", "nightly", "--store=crew"}} {
		f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
		response, err := http.Post(f.URL(0)+backupwire.RevivalPath, "application/json", strings.NewReader(`{"store_id": "crew"}`))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		f.CutPower(0)
		f.Restart(0)
		f.requireFailure("store_deleted", "", "push", "crew", "--type=t", "--data=1")
		f.requireFailure("store_deleted", "", "export", "crew")
		f.waitForStop(f.openDevice(arguments[0]), wire.CodeStoreDeleted, 0)
		f.waitForOutput("until its restore ends", "status")
		f.mustRun("", arguments...)
		assert.NotContains(t, f.mustRun("", "status", "--retry-timeout=1m"), "until its")
	}
	f.requireStored("crew", formatLines(1, 5))
}

func TestInterruptedDeletionShowsInTheStatusAndFailsARestore(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	// A deletion then waits for its upload until a timeout. An attempt that misses that period takes another store.
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	var storeID string
	for attempt, status := 0, ""; !strings.Contains(status, "until its deletion ends"); attempt++ {
		require.Less(t, attempt, 20)
		storeID = fmt.Sprint("crew-", attempt)
		f.mustRun(formatLines(1, 5), "import", storeID)
		f.mustRun("", "backup", storeID)
		hasEnded := make(chan struct{})
		go func() {
			defer close(hasEnded)
			if response, err := http.Post(f.URL(0)+"/v1/admin/delete-store", "application/json", strings.NewReader(`{"store_id": "`+storeID+`"}`)); err == nil {
				response.Body.Close()
			}
		}()
		time.Sleep(time.Second)
		f.CutPower(0)
		<-hasEnded
		f.Restart(0)
		f.WaitUntilReady()
		_, _ = f.run("", "export", storeID) // The leader has read the phases when it answers.
		output, err := f.run("", "status")
		status = fmt.Sprint(output, err)
	}
	f.requireFailure("repeat lineal admin delete-store", "", "restore", storeID, "--store", storeID)
	f.mustRun("", "admin", "delete-store", storeID, "--yes", "--without-copy", "--retry-timeout=1m")
	f.mustRun("", "restore", storeID, "--store", storeID)
	f.requireStored(storeID, formatLines(1, 5))
	f.mustRun("", "push", storeID, "--type=t", "--data=1")
}

// startAfterObjectLoss archives the deletion of "secret", removes the last object that matches pattern in its partition, and starts an empty cluster.
func startAfterObjectLoss(t *testing.T, pattern string) (target *clientFixture, directory string) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{})
	f.mustRun("", "push", "secret", "--type=a", "--data=1")
	f.waitForOutput("is intact: 1 events", "verify", directory)
	f.mustRun("", "admin", "delete-store", "secret", "--yes", "--retry-timeout=1m")
	f.waitForOutput("1 deleted stores can still be restored", "verify", directory)
	f.Stop(0)
	paths, err := filepath.Glob(filepath.Join(directory, "partitions", fmt.Sprintf("%05d", placement.FindPartition("secret", 4)), pattern))
	require.NoError(t, err)
	require.NoError(t, os.Remove(slices.Max(paths)))
	return newClusterFixture(t, f.directory, testcluster.Options{NodeCount: 1}), directory
}

func TestPartialRestoreKeepsADeletionWhosePackIsLost(t *testing.T) {
	target, directory := startAfterObjectLoss(t, "packs/*")
	assert.Contains(t, target.mustRun("", "restore", directory, "--allow-partial"), lostDeletionsWarning)
	target.requireFailure("store_deleted", "", "export", "secret")
}

func TestPartialRestoreWarnsOfLostDeletions(t *testing.T) {
	target, directory := startAfterObjectLoss(t, "manifest")
	target.requireFailure(lostDeletionsWarning, "", "restore", directory)
	listPath := filepath.Join(t.TempDir(), "deleted")
	require.NoError(t, os.WriteFile(listPath, []byte("secret\n"), 0o600))
	assert.Contains(t, target.mustRun("", "restore", directory, "--allow-partial", "--deleted-stores", listPath), lostDeletionsWarning)
	target.requireFailure("store_deleted", "", "export", "secret")
}

func TestPartialRestoreKeepsADeletionWhoseManifestIsLost(t *testing.T) {
	target, directory := startAfterObjectLoss(t, "manifest")
	target.mustRun("", "restore", directory, "--allow-partial")
	target.requireFailure("store_deleted", "", "push", "secret", "--type=a", "--data=2")
}
