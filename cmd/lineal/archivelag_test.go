package main

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/server/archive"
)

func TestArchiveLagSurvivesRestartsAndLeaderChanges(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := startArchivingCluster(t, 3, archive.Config{Bucket: server.OpenBucket(t, "production")})
	f.variables = server.ListVariables()
	f.waitForOutput("is intact", "verify", testArchiveURL)
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	f.mustRun("", "push", "crew", "--type=a", "--data=1")
	commitTime := time.Now()
	waitForLag := func() {
		waitUntil(t, func(collector *assert.CollectT) {
			expectedLag := time.Since(commitTime)
			status, err := f.Node(f.FindLeader("crew")).Status.DescribeNode(t.Context())
			require.NoError(collector, err)
			assert.GreaterOrEqual(collector, status.Archive.LagSeconds, expectedLag.Seconds())
		})
	}
	waitForLag()
	for index := range 3 {
		f.ShutDown(index)
		f.Restart(index)
		f.WaitUntilReady()
	}
	waitForLag()
}
