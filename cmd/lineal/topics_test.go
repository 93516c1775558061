package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/archive"
)

func TestTopicsThroughEveryCommand(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	admin := "--token=" + f.mintToken("--right=admin")
	f.mustRun(`{"type":"t","data":1,"conflict_keys":[],"topics":["job/1","crew/7"]}`+"\n"+`{"type":"t","data":2,"conflict_keys":["job/2"]}`, "push", "crew", "--run-id=a", admin)
	f.mustRun("", "push", "crew", "--type=t", "--data=3", "--no-conflicts", "--topic=job/3", admin)
	f.requireFailure("topics requires conflict_keys", "", "push", "crew", "--type=t", "--data=4", "--topic=job/3", admin)
	exported := f.mustRun("", "export", "crew", admin)
	require.Contains(t, exported, `"data":1,"conflict_keys":[],"topics":["job/1","crew/7"]`)
	require.Contains(t, exported, `"data":3,"conflict_keys":[],"topics":["job/3"]`)

	mintArguments := []string{"token", "--jwt-secret", rightsSecret, "--store=crew", "--topic=job/2", "--topic-prefix=crew/"}
	limited := "--token=" + strings.TrimSpace(f.mustRun("", mintArguments...))
	f.requireFailure("exclude --all-clients", "", append(mintArguments, "--all-clients")...)
	lines := f.mustRun("", "tail", "crew", "--no-follow", "--topic=job/2", "--topic-prefix=crew/", limited)
	require.Equal(t, 2, strings.Count(lines, "\n"), lines)
	require.NotContains(t, lines, `"data":3`)
	require.Empty(t, f.mustRun("", "tail", "crew", "--no-follow", "-n0", "--topic=job/2", limited))
	f.requireFailure(wire.CodeTopicForbidden, "", "tail", "crew", "--no-follow", "--topic=job/3", limited)
	f.requireFailure(wire.CodeTopicForbidden, "", "export", "crew", limited)

	writer := "--token=" + strings.TrimSpace(f.mustRun("", append(mintArguments, "--right=write", "--client-id=cli")...))
	require.Contains(t, f.mustRun("", "push", "crew", "--type=t", "--data=4", "--conflict-key=job/2", writer), `"seq":4`)
	f.requireFailure(wire.CodeEventRefused, "", "push", "crew", "--type=t", "--data=5", "--conflict-key=job/3", writer)
	exported = f.mustRun("", "export", "crew", admin)

	f.writeFile("crew.jsonl", exported)
	f.mustRun("", "import", "copy", "crew.jsonl", admin)
	f.mustRun("", "backup", "nightly", admin)
	f = startRightsFixture(t, f.directory)
	f.mustRun("", "restore", "nightly", admin)
	for _, storeID := range []string{"crew", "copy"} {
		require.Equal(t, exported, f.mustRun("", "export", storeID, admin))
	}
}

func TestTopicsSurviveTheArchive(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	// Each batch is an upload, so a repack follows, and a takeover leaves its events in the archive.
	for batch := range 20 {
		var lines strings.Builder
		for number := range 10 {
			fmt.Fprintf(&lines, `{"id":"e.%d","type":"t","data":1,"conflict_keys":[],"topics":["job/%d"]}`+"\n", 10*batch+number+1, number)
		}
		f.mustRun(lines.String(), "push", "crew")
		f.waitForOutput(fmt.Sprintf("is intact: %d events", 10*batch+10), "verify", testArchiveURL)
	}
	readers := [][]string{{"export", "crew"}, {"tail", "crew", "--no-follow", "-n200", "--topic=job/3"}}
	var expected []string
	for _, arguments := range readers {
		expected = append(expected, f.mustRun("", arguments...))
		require.Equal(t, 20, strings.Count(expected[len(expected)-1], `"topics":["job/3"]`), arguments)
	}
	response, err := http.Post(f.URL(0)+"/v1/store-events", "application/json", strings.NewReader(`{"stores":[{"store_id":"crew"}]}`))
	require.NoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	require.Equal(t, 20, strings.Count(string(body), `"topics":["job/3"]`))
	f.Stop(0)

	nodeFlags := []string{"--", "--partition-count=4", "--archive", testArchiveURL, "--local-history-size=1GiB"}
	for directory, flags := range map[string][]string{"copy": nil, "takeover": append([]string{"--take-over"}, nodeFlags...)} {
		url, stop := f.startDev(directory, append([]string{"--from", testArchiveURL}, flags...)...)
		for index, arguments := range readers {
			require.Equal(t, expected[index], f.mustRun("", append(arguments, url)...), directory)
		}
		stop()
	}
}

func TestEveryNodeReadsATopicWithoutTheOtherEvictedBlocks(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "production")
	f := startEvictingCluster(t, testcluster.Options{SpareNodeCount: 1}, &bucket)
	f.waitForEviction(3)
	f.Restart(3)
	f.mustRun("", "admin", "drain", "1", "--retry-timeout=1m")
	f.waitForOutput("drained", "status")
	f.waitForOutput(`"seq":1201`, "push", "crew", "--id=last", "--type=t", "--data=1", "--conflict-key=last")
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	// The first node has no replica.
	for index := range 4 {
		f.Restart(index) // That empties the caches.
		f.WaitUntilReady()
		f.waitForOutput(`"seq":1201`, "tail", "crew", "--no-follow", "--after-seq=0", "--topic=last", "--retry-timeout=2s", "--url", f.URL(index))
		device, err := client.Open(client.Options{
			StoreID: "crew", ClientID: "phone", Storage: client.InMemory(),
			Server: client.Server{URLs: []string{f.URL(index)}}, Topics: &client.Topics{Names: []string{"last"}},
		})
		require.NoError(t, err)
		f.waitForSeq(device, 1201)
		require.NoError(t, device.Close())
	}
}
