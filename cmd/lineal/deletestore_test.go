package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/objectstore"
)

func TestDeletionWithoutACopyNeedsConsent(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 3, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	f.waitForOutput("is intact", "verify", testArchiveURL)
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	for _, storeID := range []string{"crew", "obsolete"} {
		f.mustRun(formatLines(1, 5), "import", storeID)
	}
	f.requireFailure("--without-copy", "", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
	f.mustRun(formatLines(1, 10), "import", "crew")
	f.mustRun("", "admin", "delete-store", "obsolete", "--yes", "--without-copy", "--retry-timeout=1m")
	f.requireFailure("store_deleted", "", "export", "obsolete")

	server.InjectFaults(nil)
	f.waitForOutput("is deleted", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
	f.mustRun("", "restore", testArchiveURL, "--store=crew", "--retry-timeout=1m")
	f.requireStored("crew", formatLines(1, 10))
	f.waitForOutput("has none of its events", "restore", testArchiveURL, "--store=obsolete")
}

func TestRestoreReportsADeletionWithoutACopy(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	for _, storeID := range []string{"crew", "whole"} {
		f.mustRun(formatLines(1, 1), "import", storeID)
	}
	f.mustRun("", "admin", "delete-store", "whole", "--yes", "--retry-timeout=1m")
	f.waitForOutput("has 1 events", "restore", testArchiveURL, "--store=crew", "--dry-run")
	server.InjectFaults(func(request *http.Request) (fault testbucket.Fault) {
		if request.Method == http.MethodPut {
			fault.Status = http.StatusForbidden
		}
		return fault
	})
	f.mustRun(formatLines(1, 5), "import", "crew")
	f.mustRun("", "admin", "delete-store", "crew", "--yes", "--without-copy", "--retry-timeout=1m")
	assert.Contains(t, f.mustRun("", "restore", testArchiveURL, "--store=crew", "--as=early"), "may lack changes")
	server.InjectFaults(nil)
	f.waitForOutput("2 deletion markers", "verify", testArchiveURL)
	assert.Contains(t, f.mustRun("", "restore", testArchiveURL, "--store=crew"), "may lack changes")
	assert.NotContains(t, f.mustRun("", "restore", testArchiveURL, "--store=whole"), "may lack changes")
}

func TestCancellationEndsTheDeletionOnEveryNode(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	outage, endOutage := context.WithCancel(t.Context())
	defer endOutage()
	server.InjectFaults(func(*http.Request) testbucket.Fault {
		<-outage.Done()
		return testbucket.Fault{}
	})
	f.mustRun(formatLines(1, 5), "import", "crew")
	results := make(chan error, 1)
	go func() {
		_, err := f.run("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
		results <- err
	}()
	f.waitForOutput("until its deletion ends", "status")
	// This is the step of another node whose upload has failed.
	_, err := f.Node(0).Backend.RunDeletionStep(t.Context(), eventlog.LogID{StoreID: "crew"}, &peerwire.Deletion{Step: peerwire.Deletion_STEP_CANCEL})
	require.NoError(t, err)
	endOutage()
	require.ErrorContains(t, <-results, "is not deleted")
	f.mustRun(formatLines(1, 10), "import", "crew")
	f.requireStored("crew", formatLines(1, 10))
}

func TestLateDeletionLeavesARevivedStore(t *testing.T) {
	f := startClientFixture(t, nil)
	postAdmin := func(path, body string) (status int, _ string) {
		response, err := http.Post(f.URL(0)+"/v1/admin/"+path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(content)
	}
	f.mustRun(formatLines(1, 5), "import", "crew")
	f.mustRun("", "backup", "nightly")
	_, deletion := postAdmin("prepare-deletion", `{"store_id": "crew"}`)
	for range 2 {
		status, body := postAdmin("delete-store", deletion)
		require.Equal(t, http.StatusOK, status, body)
	}
	f.mustRun("", "restore", "nightly", "--store=crew")
	_, body := postAdmin("delete-store", deletion)
	assert.Contains(t, body, "state_changed")
	f.requireStored("crew", formatLines(1, 5))
}

func TestDeletedStoreReturnsEmptyOnlyIfItWasOrOnRequest(t *testing.T) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{Interval: time.Hour})
	f.mustRun("", "push", "imported", "--type=wrong", "--data=1")
	for storeID, flags := range map[string][]string{"mistyped": nil, "imported": {"--until=1999-01-01T00:00:00Z"}} {
		f.mustRun("", "admin", "delete-store", storeID, "--yes", "--retry-timeout=1m")
		f.mustRun("", append([]string{"restore", directory, "--store", storeID, "--retry-timeout=1m"}, flags...)...)
		f.mustRun(formatLines(1, 5), "import", storeID)
		f.requireStored(storeID, formatLines(1, 5))
	}
}

func TestNodeWithoutAnArchiveUploadsADeletedStore(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{PartitionCount: 12, Configure: func(config *node.Config) {
		if config.NodeID > 1 {
			config.Archive = archive.Config{Bucket: objectstore.OpenDirectory(directory), Interval: time.Minute}
		}
	}})
	storeID := "crew"
	for index := 0; f.FindLeader(storeID) == 0; index++ {
		storeID = fmt.Sprint("crew-", index)
	}
	f.mustRun(formatLines(1, 5), "import", storeID)
	// The deletion is refused if node 1 has become the leader meanwhile.
	if _, err := f.run("", "admin", "delete-store", storeID, "--yes", "--url", f.URL(0), "--retry-timeout=1m"); err == nil {
		f.mustRun("", "restore", directory, "--store", storeID, "--retry-timeout=1m")
	}
	f.requireStored(storeID, formatLines(1, 5))
}

func TestLateCopyOfARefusedDeletionDoesNothing(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	f.mustRun(formatLines(1, 5), "import", "crew")
	request := f.requireCode("ok", "/v1/admin/prepare-deletion", `{"store_id":"crew"}`)
	sendRequest := func(expectedCode string) {
		waitUntil(t, func(t *assert.CollectT) {
			code, text := f.callStore("/v1/admin/delete-store", request)
			assert.Equal(t, expectedCode, code, text)
		})
		f.requireStored("crew", formatLines(1, 5))
	}
	sendRequest(apiwire.CodeUploadFailed)

	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{} })
	f.waitForOutput("5 events", "verify", testArchiveURL)
	sendRequest(apiwire.CodeUploadFailed)
	// A new term does not know the earlier cancellations.
	f.Stop(0)
	f.Restart(0)
	f.WaitUntilReady()
	sendRequest(apiwire.CodeStateChanged)
	f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
}
