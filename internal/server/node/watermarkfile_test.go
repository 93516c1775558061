package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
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

// waitForWatermarks waits until the file of a node has every entry that its replicas have applied.
func waitForWatermarks(c *testcluster.Cluster, index int) {
	c.WaitUntil(func(ctx context.Context) error {
		var stored replication.Watermarks
		data, readErr := os.ReadFile(getWatermarkPath(c, index))
		if err := errors.Join(readErr, json.Unmarshal(data, &stored)); err != nil {
			return err
		}
		for leaderIndex := range 2 {
			status, err := c.Node(leaderIndex).Status.DescribeNode(ctx)
			if err != nil {
				return err
			}
			for _, replica := range status.TroubledReplicas {
				if mark := stored.Groups[replica.Group]; mark.Index < replica.LastIndex {
					return fmt.Errorf("group %d has the watermark %+v, expected index %d", replica.Group, mark, replica.LastIndex)
				}
			}
		}
		return nil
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
	waitForExclusion(c, 0)
	appendEvent(c, 0, "excluded")
	waitForWatermarks(c, 0)
	waitForWatermarks(c, 1)
	return c, copyPaths
}

func TestWipedVoterOfTwoWaitsForTheExcludedNodeAndThenCopiesTheLog(t *testing.T) {
	t.Parallel()
	c, _ := startWithExcludedNode(t)
	c.Stop(1)
	wipeDisks(t, c, 0)
	c.Restart(1)
	c.Restart(0)
	waitForProblem(c, 1, "cannot resume without the nodes [3]")
	c.WaitUntil(func(ctx context.Context) error {
		if _, _, err := tryAppend(ctx, c.Node(1), testStoreID, "restarted"); err == nil || !strings.Contains(err.Error(), "waits for the nodes [3]") {
			return fmt.Errorf("the push has ended with error=%v, expected one that names the wait", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	c.Restart(2)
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
	err := confirmDataLoss(t.Context(), c.Node(2))
	require.NoError(t, err)
	appendEvent(c, 0, "accepted")
	require.Equal(t, []string{"copied", "accepted"}, readAgreedLog(t, c, testStoreID, 0, 1, 2))
}
