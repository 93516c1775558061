package backup_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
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
			pages[index], err = f.Node(1-leader).Backend.ReadBackupPage(t.Context(), &backupwire.PageRequest{ClusterId: source.ClusterID, RequestId: "a"})
			return err
		})
		// The partition is busy, so the repetition has a later barrier.
		time.Sleep(100 * time.Millisecond)
		event := newEvent(fmt.Sprint("small-", index), 2)
		_, err := f.Node(leader).Backend.StartAppend(t.Context(), "depot", sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &event)})()
		require.NoError(t, err)
	}
	require.NoError(t, requests.Wait())
	require.Same(t, &pages[0][0], &pages[1][0], "each request has read its own copy of the page")
}
