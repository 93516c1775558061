package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/node/inspection"
)

func TestCommandsAddressUnusualStoreIDs(t *testing.T) {
	f := startClientFixture(t, nil)
	f.writeFile("input.jsonl", formatLines(1, 2))
	for _, storeID := range []string{"/", "//", ".", "..", "-", "a/", "a/../b", "%2F", " a+b?c#d ", "מחסן"} {
		f.mustRun("", "import", "--", storeID, "input.jsonl")
		assert.Equal(t, formatLines(1, 2), f.mustRun("", "export", "--", storeID), storeID)
		assert.Contains(t, f.mustRun("", "push", "--type=last", "--data=1", "--", storeID), `"seq":3`, storeID)
		assert.Contains(t, f.mustRun("", "tail", "--no-follow", "--", storeID), `"type":"last"`, storeID)
		assert.Contains(t, f.mustRun("", "status", "--", storeID), fmt.Sprintf("Store %q: partition 0, head 3", storeID))
		f.requireFailure("has 3 events", "", "admin", "delete-store", "--", storeID)
		f.mustRun("", "admin", "delete-store", "--yes", "--", storeID)
		assert.Contains(t, f.mustRun("", "status", "--", storeID), "deleted", storeID)
	}
}

func TestOperatorCommandsPassASilentNodeBehindALoadBalancer(t *testing.T) {
	f := startClientFixture(t, nil)
	target, err := url.Parse(f.URL(0))
	require.NoError(t, err)
	for _, arguments := range [][]string{{"status"}, {"admin", "delete-store", "crew", "--yes"}, {"admin", "mark-event", "depot", "1"}} {
		var requestCount atomic.Int64
		balancer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 2 {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			<-request.Context().Done()
		}))
		t.Cleanup(balancer.Close)
		if _, err := f.run("", append(arguments, "--url", balancer.URL)...); err != nil {
			require.ErrorContains(t, err, "has no event with seq 1")
		}
	}
}

func TestStatusShowsTheSizeOnDisk(t *testing.T) {
	f := startClientFixture(t, nil)
	f.writeFile("input.jsonl", formatLines(1, 20_000))
	f.mustRun("", "import", "crew", "input.jsonl")
	// A restart moves the events from the write-ahead log into tables.
	f.Stop(0)
	f.Restart(0)
	f.WaitUntilReady()
	var status inspection.StoreStatus
	waitUntil(t, func(t *assert.CollectT) {
		require.NoError(t, json.Unmarshal([]byte(f.mustRun("", "status", "crew", "--json")), &status))
		replica := status.Copies[0]
		assert.Positive(t, replica.DiskBytes)
		assert.Less(t, replica.DiskBytes, replica.SizeBytes/4)
		assert.Regexp(t, "ON DISK +UNCOMPRESSED.*\n.* "+humanize.IBytes(replica.DiskBytes)+" +"+humanize.IBytes(replica.SizeBytes), f.mustRun("", "status", "crew"))
	})
}
