package backup_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node"
)

func TestRepeatedPageRequestsCrossASlowLinkOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{NodeCount: 2, PartitionCount: 1, Configure: func(config *node.Config) { config.ReplicaCount = 1 }})
	f.appendEvents("crew", newEvent("large", 800<<10))
	leader := f.FindLeader("crew")
	var source backupwire.Source
	require.NoError(t, f.client.CallJSON(t.Context(), http.MethodGet, backupwire.SourcePath, nil, &source))
	f.LimitRate(leader, 1-leader, 200<<10)

	var requests errgroup.Group
	var pages [2][]byte
	for index := range pages {
		requests.Go(func() (err error) {
			pages[index], err = f.Node(1-leader).Backend.ReadBackupPage(t.Context(), &backupwire.PageRequest{ClusterId: source.ClusterID})
			return err
		})
	}
	require.NoError(t, requests.Wait())
	require.Same(t, &pages[0][0], &pages[1][0], "each request has read its own copy of the page")
}
