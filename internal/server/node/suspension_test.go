package node_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func TestLossIsAcceptedOnlyOnceASuspendedVoterHasResumed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = smallVolumeFS{vfs.Default, config.DataDirectory}
	}})
	appendToReplicas(t, c, "store", "first", 0, 1, 2)
	damagedCopy := suspendNode(t, c)
	waitUntilThirdNodeIsExcluded(c)
	c.Stop(1)
	waitForProblem(c, 0, "2 groups cannot resume")
	_, err := c.Node(0).Recovery.AcceptDataLoss(t.Context(), node.LossRequest{GoneNodes: []uint64{2}, IsConfirmed: true})
	require.ErrorContains(t, err, "the nodes [3] have suspended replication")

	require.NoError(t, os.Remove(damagedCopy))
	acceptDataLoss(c, 0, 2)
	appendToReplicas(t, c, "store", "second", 0, 2)
	require.Equal(t, []string{"first", "second"}, readAgreedLog(t, c, "store", 0, 2))
}
