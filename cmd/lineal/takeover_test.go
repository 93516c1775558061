package main

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/server/archive"
)

func TestTakeoverLeavesTheEventsInTheArchive(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "production")
	f := startArchivingCluster(t, 1, archive.Config{Bucket: bucket})
	f.variables = server.ListVariables()
	// Each batch is an upload, so a repack follows.
	const batchCount = 20
	for batch := range batchCount {
		var lines strings.Builder
		for number := range 10 {
			lines.WriteString(formatEvent(10*batch + number + 1))
		}
		f.mustRun(lines.String(), "push", "crew", "--client-id=c")
		f.waitForOutput(fmt.Sprintf("is intact: %d events", 10*batch+10), "verify", testArchiveURL)
	}
	f.mustRun("", "admin", "mark-event", "crew", "7", "--yes", "--retry-timeout=1m")
	f.mustRun("", "push", "quiet", "--type=a", "--data=1")
	f.mustRun("", "admin", "delete-store", "former", "--yes", "--retry-timeout=1m")
	f.waitForOutput("is intact: 201 events and 1 tombstones in 2 stores, and 1 deletion markers", "verify", testArchiveURL)
	expected := f.mustRun("", "export", "crew")
	f.Stop(0)

	nodeFlags := []string{"--", "--partition-count=4", "--archive", testArchiveURL, "--archive-interval=100ms", "--local-history-size=1GiB"}
	takeover := slices.Concat([]string{"--from", testArchiveURL, "--take-over"}, nodeFlags)
	prefix := fmt.Sprintf("partitions/%05d/packs/", placement.FindPartition("crew", 4))
	var packKeys []string
	for key, err := range bucket.List(t.Context(), prefix, "") {
		require.NoError(t, err)
		packKeys = append(packKeys, key)
	}
	// The first pack has the events of the repack.
	pack, _, err := bucket.Get(t.Context(), packKeys[0])
	require.NoError(t, err)
	require.NoError(t, bucket.Delete(t.Context(), packKeys[:1]))
	f.requireFailure(packKeys[0], "", slices.Concat([]string{"dev", "--nodes=1", "--data-dir=second", "--port", strconv.Itoa(reserveDevPort(t))}, takeover)...)
	require.NoError(t, bucket.Put(t.Context(), packKeys[0], pack))

	// The same command resumes.
	url, stop := f.startDev("second", takeover...)
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	assert.Contains(t, f.mustRun(formatEvent(201)+formatEvent(202), "push", "crew", "--client-id=c", url), `"seq":202`)
	f.requireFailure("Access Denied", "", "export", "crew", "--retry-timeout=1s", url)
	server.InjectFaults(nil)
	for _, number := range []int{21, 22, 199, 200} {
		assert.Contains(t, f.mustRun(formatEvent(number), "push", "crew", "--client-id=c", url), fmt.Sprintf(`"seq":%d,"duplicate":true`, number))
	}
	f.requireFailure("server_ahead", "", "push", "crew", "--base-seq=1", "--conflict-key=k3", "--type=t", "--data=1", url)
	f.requireFailure("store_deleted", "", "export", "former", url)
	assert.Equal(t, expected, f.mustRun("", "export", "crew", "--until-seq=200", url))
	expected = f.mustRun("", "export", "crew", url)
	f.waitForOutput("is intact: 203 events and 1 tombstones", "verify", testArchiveURL)
	stop()

	url, _ = f.startDev("third", takeover...)
	assert.Equal(t, expected, f.mustRun("", "export", "crew", url))
	assert.NotContains(t, f.mustRun("", "verify", testArchiveURL), "timelines")
}
