package main

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
)

// extractReleasedData unpacks the files that testdata/4a471a4/README.md describes.
func (f *clientFixture) extractReleasedData() {
	output, err := exec.CommandContext(f.t.Context(), "tar", "-xzf", "testdata/4a471a4/data.tar.gz", "-C", f.directory).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// checkReleasedData compares the cluster at url with what the release served, and appends testEventLine to each store.
func (f *clientFixture) checkReleasedData(url string) {
	connect := func(arguments ...string) []string { return append(arguments, "--url", url, "--retry-timeout=1m") }
	for storeID, eventCount := range map[string]int{"pushed": 2010, "imported": 1000, "in-wal": 5, "tombstones": 1, "tombstones-in-wal": 1} {
		expected := f.readFile(storeID + ".jsonl")
		results := f.mustRun(expected+testEventLine, connect("push", storeID)...)
		assert.Equal(f.t, eventCount, strings.Count(results[:strings.Index(results, `{"id":"a"`)], `"duplicate":true`), storeID)
		added, hasPrefix := strings.CutPrefix(f.mustRun("", connect("tail", storeID, "--after-seq=0", "--no-follow")...), expected)
		require.True(f.t, hasPrefix, "store %q has other events or cursors", storeID)
		assert.Regexp(f.t, fmt.Sprintf(`^\{"seq":%d,"client_id":"cli","id":"a",.*\n$`, eventCount+1), added, storeID)
	}
	f.requireFailure("event_id_conflict", `{"client_id":"c","id":"e.2","type":"t","data":0}`, connect("push", "pushed")...)
	for _, suffix := range []string{"", "-in-wal"} {
		f.requireFailure("event_dropped", "", connect("push", "tombstones"+suffix, "tombstones"+suffix+".dropped")...)
		f.requireFailure("store_deleted", testEventLine, connect("push", "deleted"+suffix)...)
	}
	response, err := http.Get(url + "/v1/stores/pushed/next-block")
	require.NoError(f.t, err)
	defer response.Body.Close()
	assert.Equal(f.t, http.StatusOK, response.StatusCode, "the store has a sealed block")
}

func TestReleasedNodeDataOpens(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	f.extractReleasedData()
	// The second start opens what the first one has migrated and written.
	for nodeIndex := range 2 {
		nodes, stop := startDev(f, port)
		f.checkReleasedData(nodes[nodeIndex].URL)
		stop()
		// A repair from the peers would hide data that a node cannot read.
		for _, started := range nodes {
			log := f.readFile(filepath.Join("dev", filepath.Base(started.DataDirectory)+".log"))
			assert.Contains(t, log, "node started")
			assert.NotContains(t, log, "damaged")
		}
	}
}

func TestReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{})
	f.extractReleasedData()
	f.mustRun("", "restore", "backup")
	f.checkReleasedData(f.URL(0))
	require.NoError(t, f.Node(0).Maintenance.VerifyReplicas(t.Context()))
}
