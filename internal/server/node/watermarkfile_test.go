package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

const watermarkPartitionCount = 4

func getWatermarkPath(c *testcluster.Cluster, index int) string {
	return c.DataDirectory(index) + node.PeerFileExtension + node.WatermarkFileExtension
}

// waitForWatermarks waits until isExpected accepts the stored watermark of every group on a node.
func waitForWatermarks(c *testcluster.Cluster, index int, isExpected func(replication.Watermark) bool) {
	c.WaitUntil(func(context.Context) error {
		var stored replication.Watermarks
		data, err := os.ReadFile(getWatermarkPath(c, index))
		if err == nil {
			err = json.Unmarshal(data, &stored)
		}
		if err == nil && len(stored.Groups) <= watermarkPartitionCount {
			err = fmt.Errorf("only %d groups have a watermark", len(stored.Groups))
		}
		for group, mark := range stored.Groups {
			if !isExpected(mark) {
				err = fmt.Errorf("group %d has the watermark %+v", group, mark)
			}
		}
		return err
	})
}

// startWithExcludedNode returns a cluster whose third node is stopped and excluded, and earlier copies of the other disks.
func startWithExcludedNode(t *testing.T) (c *testcluster.Cluster, copyPaths []string) {
	c = testcluster.Start(t, testcluster.Options{PartitionCount: watermarkPartitionCount, Configure: usePeerFile})
	appendEvent(c, 0, "copied")
	for index := range 2 {
		c.Stop(index)
		copyPaths = append(copyPaths, t.TempDir())
		require.NoError(t, os.CopyFS(copyPaths[index], os.DirFS(c.DataDirectory(index))))
		c.Restart(index)
		waitUntilHeldBy(c, 0, 1, 2)
	}
	c.Stop(2)
	for index := range 2 {
		waitForWatermarks(c, index, func(mark replication.Watermark) bool { return mark.AppliedIndex > 0 })
	}
	appendEvent(c, 0, "excluded")
	return c, copyPaths
}

func TestWatermarkFileLetsBothVotersRestartAfterALostDisk(t *testing.T) {
	t.Parallel()
	c, _ := startWithExcludedNode(t)
	c.Stop(1)
	wipeDisks(t, c, 0)
	c.Restart(1)
	c.Restart(0)
	appendEvent(c, 0, "restarted")
	require.Equal(t, []string{"copied", "excluded", "restarted"}, readAgreedLog(t, c, testStoreID, 0, 1))
}

func TestWatermarkFilesStopAMajorityOfOldDisks(t *testing.T) {
	t.Parallel()
	c, copyPaths := startWithExcludedNode(t)
	for index, copyPath := range copyPaths {
		restoreDisk(t, c, index, copyPath)
	}
	for index := range 3 {
		c.Restart(index)
	}
	waitForProblem(c, 2, "The nodes [1 2] have lost their data")
	requireNoAcknowledgement(t, c.Node(2))
	_, err := c.Node(2).Recovery.AcceptDataLoss(t.Context(), node.LossRequest{IsConfirmed: true})
	require.NoError(t, err)
	appendEvent(c, 0, "accepted")
	require.Equal(t, []string{"copied", "accepted"}, readAgreedLog(t, c, testStoreID, 0, 1, 2))
}

func TestWatermarkFileThatCannotBeUpdatedIsDeleted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: watermarkPartitionCount, Configure: usePeerFile})
	waitForWatermarks(c, 0, func(mark replication.Watermark) bool { return mark.MembershipIndex > 0 })
	c.WaitUntil(func(context.Context) error { return os.Mkdir(getWatermarkPath(c, 0)+".tmp", 0o700) })
	c.Stop(2)
	c.WaitUntil(func(context.Context) error {
		if _, err := os.Stat(getWatermarkPath(c, 0)); err == nil {
			return os.ErrExist
		}
		return nil
	})
	appendEvent(c, 0, "without a file")
}
