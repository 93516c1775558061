package main

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/storage"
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

func TestBackupDoesNotWaitForEachReplicaOfAHangingArchive(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "production")
	f := startEvictingCluster(t, testcluster.Options{}, &bucket)
	f.waitForEviction(3)
	isReleased := make(chan struct{})
	defer close(isReleased)
	server.InjectFaults(func(*http.Request) testbucket.Fault {
		<-isReleased
		return testbucket.Fault{}
	})
	var source backupwire.Source
	response, err := http.Get(f.URL(0) + backupwire.SourcePath)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&source))
	// A follower that lags would pass the read to the other replicas.
	_, err = f.Node(f.FindLeader("crew")).Backend.ReadBackupPage(t.Context(), &backupwire.PageRequest{ClusterId: source.ClusterID, Partition: placement.FindPartition("crew", source.PartitionCount)})
	require.ErrorIs(t, err, storage.ErrArchiveUnavailable)
	assert.NotContains(t, err.Error(), "\n", "the error has the timeouts of the other replicas")
}

func TestShutdownWithoutAMajorityOutlastsThrottling(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 3, PartitionCount: 1, Configure: func(config *node.Config) {
		config.Archive = archive.Config{Bucket: server.OpenBucket(t, "production"), Interval: time.Hour}
	}})
	f.variables = server.ListVariables()
	f.waitForOutput("is intact", "verify", testArchiveURL)
	f.mustRun("", "push", "crew", "--type=a", "--data=1")
	leaderIndex := f.FindLeader("crew")
	f.Stop((leaderIndex + 1) % 3)
	f.Stop((leaderIndex + 2) % 3)
	// The S3 library makes 4 attempts.
	var requestCount atomic.Int64
	server.InjectFaults(func(request *http.Request) testbucket.Fault {
		if request.Method == http.MethodPut && requestCount.Add(1) <= 4 {
			return testbucket.Fault{Status: http.StatusServiceUnavailable}
		}
		return testbucket.Fault{}
	})
	f.ShutDown(leaderIndex)
	assert.Contains(t, f.mustRun("", "verify", testArchiveURL), "is intact: 1 event")
}
