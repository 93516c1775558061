package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
)

// extractReleasedArchive unpacks the cluster with evicted events that testdata/README.md describes, and returns its archive's URL.
func (f *clientFixture) extractReleasedArchive() string {
	f.extractFixture("2bc2600/evicted.tar.gz")
	return "file://" + filepath.Join(f.directory, "archive")
}

// checkServedEvents compares a store with the lines that the release served, and resumes at their last cursor.
func (f *clientFixture) checkServedEvents(url, storeID, fileName string, flags ...string) {
	tail := func(start string) string {
		return f.mustRun("", append([]string{"tail", storeID, start, "--no-follow", "--url", url, "--retry-timeout=1m"}, flags...)...)
	}
	expected := f.readFile(fileName)
	require.True(f.t, removeSignatures(tail("--after-seq=0")) == removeSignatures(expected), "store %q has other events or cursors than %s", storeID, fileName)
	assert.Empty(f.t, tail("--cursor="+findLastCursor(expected)))
}

func TestReleasedNodeDataWithEvictedEventsOpens(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	archiveURL := f.extractReleasedArchive()
	f.variables = []string{"LINEAL_ARCHIVE=" + archiveURL, "LINEAL_ARCHIVE_INTERVAL=1s", "LINEAL_ARCHIVE_GRACE_PERIOD=876000h", "LINEAL_LOCAL_HISTORY_SIZE=1MiB"}
	// The second start opens what the first one has migrated and written.
	for nodeIndex := range 2 {
		nodes, stop := startDev(f, port)
		url := nodes[nodeIndex].URL
		f.checkServedEvents(url, "evicted", "evicted.jsonl")
		f.checkServedEvents(url, "evicted", "evicted-topic.jsonl", "--topic=crew/1")
		f.checkServedEvents(url, "revived", "revived.jsonl")
		assert.Equal(t, 2000, strings.Count(f.mustRun("", "push", "evicted", "evicted.jsonl", "--url", url, "--retry-timeout=1m"), `"duplicate":true`))
		f.mustRun("", "restore", archiveURL, "--store=deleted", "--url", url)
		f.checkServedEvents(url, "deleted", "deleted.jsonl")
		f.mustRun(testEventLine, "push", "added", "--url", url)
		waitUntil(t, func(t *assert.CollectT) {
			_, err := f.run("", "restore", archiveURL, "--store=added", "--as=copy", "--url", url)
			assert.NoError(t, err, "the upgraded cluster continues its archive")
		})
		stop()
	}
	f.mustRun("", "verify", archiveURL)
}

func TestReleasedArchiveRestores(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{})
	archiveURL := f.extractReleasedArchive()
	f.mustRun("", "verify", archiveURL)
	f.mustRun("", "restore", archiveURL)
	f.requireFailure("store_deleted", testEventLine, "push", "deleted")
	f.mustRun("", "restore", archiveURL, "--store=deleted")
	for _, storeID := range []string{"evicted", "revived", "deleted"} {
		f.checkServedEvents(f.URL(0), storeID, storeID+".jsonl")
	}
}
