package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

// oldNumbers has an event of each kind of ID.
var oldNumbers = []int{21, 22}

func formatEvent(number int) string {
	// Every second ID has no counter.
	id := fmt.Sprint("e-", number)
	if number%2 == 0 {
		id = fmt.Sprint("e.", number/2)
	}
	return fmt.Sprintf(`{"id":"%s","type":"t","data":"%0300d","conflict_keys":["k%d"]}`+"\n", id, number, number)
}

// startEvictingCluster pushes 1,200 events to the store crew. Each start of a node reads *bucket.
func startEvictingCluster(t *testing.T, options testcluster.Options, bucket *objectstore.Bucket) *clientFixture {
	options.PartitionCount, options.Configure = 2, func(config *node.Config) {
		config.Storage = storage.Options{BlockSize: 8 << 10, SpanSize: 32 << 10, IndexFlushEventCount: 64}
		if *bucket != nil {
			config.Archive, config.LocalHistorySize = archive.Config{Bucket: *bucket, Interval: 100 * time.Millisecond}, 1
		}
	}
	f := newClusterFixture(t, t.TempDir(), options)
	for batch := range 30 {
		var lines strings.Builder
		for number := range 40 {
			lines.WriteString(formatEvent(40*batch + number + 1))
		}
		f.mustRun(lines.String(), "push", "crew", "--client-id=c")
	}
	return f
}

// waitForEviction waits until each of the first nodeCount nodes has evicted most events.
func (f *clientFixture) waitForEviction(nodeCount int) {
	for index := range nodeCount {
		waitForEvictedSize(f.t, f.URL(index), 300_000)
	}
}

func waitForEvictedSize(t *testing.T, url string, minSize float64) {
	waitUntil(t, func(t *assert.CollectT) {
		response, err := http.Get(url + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		_, rest, _ := strings.Cut(string(metrics), "\nlineal_evicted_bytes_total ")
		var size float64
		_, _ = fmt.Sscan(rest, &size)
		assert.GreaterOrEqual(t, size, minSize)
	})
}

func TestEvictedHistoryKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "production")
	f := startEvictingCluster(t, testcluster.Options{SpareNodeCount: 1}, &bucket)
	f.variables = server.ListVariables()
	expected := f.mustRun("", "export", "crew")
	readFirstBlock := func(index int) []byte {
		response, err := http.Get(f.URL(index) + "/v1/stores/crew/next-block?after_seq=0")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.True(t, err == nil && response.StatusCode == http.StatusOK, "%v: %s", err, body)
		return body
	}
	expectedBlock := readFirstBlock(0)
	f.waitForEviction(3)
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	for index := range 3 {
		f.Restart(index) // That empties the caches.
		f.WaitUntilReady()
	}

	// During the outage, new events commit, and a retry of an old one gets no guess.
	late := f.mustRun("", "push", "crew", "--client-id=c", "--id=new", "--conflict-key=new", "--type=t", "--data=1")
	assert.Contains(t, late, `"seq":1201`)
	assert.Contains(t, f.mustRun("", "export", "crew", "--after-seq=1200"), `"seq":1201`)
	for _, number := range oldNumbers {
		f.requireFailure("archive is unavailable", formatEvent(number), "push", "crew", "--client-id=c", "--retry-timeout=5s")
	}
	f.requireFailure("Access Denied", "", "export", "crew", "--retry-timeout=1s")
	f.requireFailure("server_ahead", "", "push", "crew", "--base-seq=1", "--conflict-key=k3", "--type=t", "--data=1")
	f.mustRun("", "push", "crew", "--base-seq=3", "--conflict-key=k3", "--client-id=c", "--id=e.5000", "--type=t", "--data=1")
	for index := range 3 {
		require.NoError(t, f.Node(index).Maintenance.VerifyReplicas(t.Context()))
	}

	server.InjectFaults(nil)
	for _, number := range oldNumbers {
		assert.Contains(t, f.mustRun(formatEvent(number), "push", "crew", "--client-id=c"), fmt.Sprintf(`"seq":%d,"duplicate":true`, number))
	}
	f.requireFailure("event_id_conflict", "", "push", "crew", "--client-id=c", "--id=e-21", "--type=other", "--data=1")
	f.waitForSeq(f.openDevice("tablet"), 1202)
	f.Restart(3)
	f.mustRun("", "admin", "drain", "1", "--retry-timeout=1m")
	f.waitForOutput("drained", "status")
	// The first node has no replica, and gets the headers from the others.
	for index := range 4 {
		assert.Equal(t, expected, f.mustRun("", "export", "crew", "--until-seq=1200", "--url", f.URL(index)))
		assert.Equal(t, expectedBlock, readFirstBlock(index))
		require.NoError(t, f.Node(index).Maintenance.VerifyReplicas(t.Context()))
	}
	assert.Equal(t, expected, f.mustRun("", "export", "crew", "--until-seq=1200", "--since=2001-01-01T00:00:00Z"))
	assert.Contains(t, f.mustRun("", "backup", "full"), "Backed up 1202 events")
}

func TestHangingArchiveDelaysOnlyWhatNeedsIt(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "production")
	f := startEvictingCluster(t, testcluster.Options{NodeCount: 1}, &bucket)
	f.waitForEviction(1)
	f.Restart(0)
	f.WaitUntilReady()
	isReleased := make(chan struct{})
	release := sync.OnceFunc(func() { close(isReleased) })
	defer release()
	server.InjectFaults(func(*http.Request) testbucket.Fault {
		<-isReleased
		return testbucket.Fault{}
	})
	pushEvent := func(event string) (status int, answer string) {
		response, err := http.Post(f.URL(0)+"/v1/stores/crew/events", "application/json", strings.NewReader(`{"client_id":"c","base_seq":1200,"events":[`+event+`]}`))
		if !assert.NoError(t, err) {
			return 0, ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	readStores := func(storeIDs ...string) string {
		response, err := http.Post(f.URL(0)+"/v1/store-events", "application/json", strings.NewReader(`{"stores":[{"store_id":"`+strings.Join(storeIDs, `"},{"store_id":"`)+`"}]}`))
		if !assert.NoError(t, err) {
			return ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	// These share their lookups with the new events, whose IDs have no counter.
	var retries sync.WaitGroup
	for number := range 2 * leader.MaxStoreReadCount {
		retries.Go(func() {
			status, answer := pushEvent(formatEvent(number + 21))
			for ; status == http.StatusServiceUnavailable; status, answer = pushEvent(formatEvent(number + 21)) {
				time.Sleep(10 * time.Millisecond)
			}
			assert.Contains(t, answer, fmt.Sprintf(`"seq":%d,"duplicate":true`, number+21))
		})
	}
	for number := range 200 {
		status, answer := pushEvent(formatEvent(2001 + 2*number))
		require.Equal(t, http.StatusOK, status, answer)
	}
	assert.Contains(t, f.mustRun("", "tail", "crew", "--no-follow"), `"seq":1400`)
	f.mustRun("", "push", "warm", "--type=t", "--data=1")
	assert.Contains(t, readStores("crew", "warm"), `"store_id":"warm"`)
	release()
	retries.Wait()
	waitUntil(t, func(t *assert.CollectT) { assert.Contains(t, readStores("crew"), `"seq":1,`) })
}

func TestNodeWithEvictedEventsRefusesAnotherArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	original, copied := filepath.Join(directory, "original"), filepath.Join(directory, "copied")
	bucket := objectstore.OpenDirectory(original)
	f := startEvictingCluster(t, testcluster.Options{NodeCount: 1}, &bucket)
	expected := f.mustRun("", "export", "crew")
	f.waitForEviction(1)
	f.mustRun("", "backup", filepath.Join(directory, "backup"))
	for _, bucket = range []objectstore.Bucket{nil, objectstore.OpenDirectory(copied), objectstore.OpenDirectory(filepath.Join(directory, "backup"))} {
		err := f.TryRestart(0)
		require.ErrorContains(t, err, `old events of store "crew" are only in the archive`)
		require.ErrorContains(t, err, original)
	}
	require.NoError(t, os.Rename(original, copied))
	bucket = objectstore.OpenDirectory(copied)
	f.Restart(0)
	assert.Equal(t, expected, f.mustRun("", "export", "crew"))

	// A node must still serve the rest if the archive is lost, start no second one in its location, and accept a new location once no store needs the lost one.
	f.Stop(0)
	require.NoError(t, os.RemoveAll(copied))
	f.Restart(0)
	f.mustRun("", "push", "crew", "--type=t", "--data=1")
	f.mustRun("", "push", "other", "--type=t", "--data=1")
	f.waitForOutput("delete the stores that need it", "status")
	assert.NoDirExists(t, copied)
	f.mustRun("", "admin", "delete-store", "crew", "--yes", "--without-copy", "--retry-timeout=1m")
	bucket = objectstore.OpenDirectory(original)
	f.Restart(0)
	f.waitForOutput("is intact: 1 events", "verify", "file://"+filepath.ToSlash(original))
}

func TestRestoreEvictsBeforeItEnds(t *testing.T) {
	t.Parallel()
	const eventCount = 10_000
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	f.mustRun(formatLines(1, eventCount), "import", "crew")
	f.waitForOutput(fmt.Sprintf("is intact: %d events", eventCount), "verify", testArchiveURL)
	f.Stop(0)

	// The restore cannot end, because one of the other partitions is unreadable from the takeover on.
	var isBlocked, isTakenOver atomic.Bool
	isBlocked.Store(true)
	blockedKey := fmt.Sprintf("partitions/%05d/manifest", (placement.FindPartition("crew", 4)+1)%4)
	server.InjectFaults(func(request *http.Request) testbucket.Fault {
		if strings.HasSuffix(request.URL.Path, blockedKey) && !isTakenOver.Load() {
			isTakenOver.Store(request.Method == http.MethodPut)
			return testbucket.Fault{}
		}
		for strings.HasSuffix(request.URL.Path, blockedKey) && isBlocked.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		return testbucket.Fault{}
	})
	defer isBlocked.Store(false)
	port := reserveDevPort(t)
	command := f.newCommand("dev", "--nodes=1", "--data-dir=restored", "--port", strconv.Itoa(port), "--from", testArchiveURL, "--take-over", "--allow-partial",
		"--", "--partition-count=4", "--archive", testArchiveURL, "--archive-interval=100ms", "--local-history-size=1MiB")
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() })
	url := "http://" + formatDevAddress(port)
	waitForEvictedSize(t, url, 1)
	f.waitForOutput("serves no client", "status", "--url", url)
	isBlocked.Store(false)
	waitUntil(t, func(t *assert.CollectT) { assert.FileExists(t, filepath.Join(f.directory, "restored", "cluster.json")) })
	assert.Equal(t, eventCount, strings.Count(f.mustRun("", "export", "crew", "--url", url), "\n"))
	assert.NotContains(t, f.mustRun("", "verify", testArchiveURL), "timelines")
}
