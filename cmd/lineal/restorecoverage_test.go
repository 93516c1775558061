package main

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/server/archive"
)

func TestCopyOfAStoreIsCompleteOrFails(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 1, archive.Config{Bucket: server.OpenBucket(t, "production"), Interval: 1000 * time.Hour})
	f.variables = server.ListVariables()
	f.waitForOutput("is intact", "verify", testArchiveURL)
	until := "--until=" + time.Now().Add(time.Hour).Format(time.RFC3339)
	f.pushEventIDs("crew", "first", "second")
	assert.Contains(t, f.mustRun("", "restore", testArchiveURL, "--store=crew", "--as=copy", until, "--retry-timeout=1m"), "Restored 2 events")

	server.InjectFaults(func(request *http.Request) testbucket.Fault {
		if request.Method == http.MethodPut {
			return testbucket.Fault{Status: http.StatusForbidden}
		}
		return testbucket.Fault{}
	})
	f.pushEventIDs("crew", "third")
	restore := []string{"restore", testArchiveURL, "--store=crew", "--as=partial"}
	f.waitForOutput("lacks event 3", slices.Concat(restore, []string{until, "--retry-timeout=1s"})...)
	assert.Contains(t, f.mustRun("", append(restore, "--dry-run")...), "may lack changes since")
	assert.Contains(t, f.mustRun("", append(restore, "--timeline=0")...), "Restored 2 events")
}

func TestTakeoverOmitsRemovedEvents(t *testing.T) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{})
	source := "file://" + directory
	f.pushEventIDs("crew", "first", "second")
	f.mustRun("", "backup", "earlier")
	f.pushEventIDs("crew", "removed")
	f.reviveCrew("earlier")
	f.waitForOutput("is intact: 2 events", "verify", source)
	assert.Contains(t, f.mustRun("", "restore", source, "--store=crew", "--dry-run"), "includes 1 events that an earlier revival")
	expected := f.mustRun("", "export", "crew")
	f.Stop(0)

	url, _ := f.startDev("second", "--from", source, "--take-over",
		"--", "--partition-count=4", "--archive", source, "--archive-interval=100ms", "--local-history-size=1GiB")
	assert.Equal(t, expected, f.mustRun("", "export", "crew", url))
}
