package node_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestAcceptedLossKeepsTheReadableStoresOfAMoreRecentDamagedReplica(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	appendToStore := func(storeID, eventID string, replicaIndexes ...int) {
		c.WaitUntil(func(ctx context.Context) error {
			_, _, err := tryAppend(ctx, c.Node(0), storeID, eventID)
			return err
		})
		readAgreedLog(t, c, storeID, replicaIndexes...)
	}
	appendToStore("intact", "first", 0, 1, 2)
	appendToStore("damaged", "first", 0, 1, 2)
	c.Stop(2)
	for _, storeID := range []string{"intact", "damaged", "added"} {
		appendToStore(storeID, "second", 0, 1)
	}
	c.Stop(0)
	c.Stop(1)
	require.NoError(t, os.RemoveAll(c.DataDirectory(0)))
	damageHead(t, c.DataDirectory(1), "damaged")
	c.Restart(1)
	require.ErrorIs(t, c.Node(1).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	c.Restart(0)
	c.Restart(2)
	waitForProblem(c, 2, "The nodes [1 2] have lost their data")
	acceptDataLoss(c, 0)

	appendToStore("intact", "second", 0)
	appendToStore("intact", "third", 0)
	for storeID, expected := range map[string][]string{"intact": {"first", "second", "third"}, "added": {"second"}, "damaged": {"first"}} {
		require.Equal(t, expected, readAgreedLog(t, c, storeID, 0, 1, 2), storeID)
	}
}
