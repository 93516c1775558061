package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/membership"
)

const watermarkPartitionCount = 4

var checksumPattern = regexp.MustCompile(`"checksum":\d+,`)

func getWatermarkPath(c *testcluster.Cluster, index int) string {
	return c.DataDirectory(index) + membership.PeerFileExtension + membership.WatermarkFileExtension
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

func TestWatermarkFileOfAnEarlierClusterHasNoEffect(t *testing.T) {
	t.Parallel()
	const eventCount = 20
	options := testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: usePeerFile}
	earlier, c := testcluster.Start(t, options), testcluster.Start(t, options)
	for index := range eventCount {
		appendEvent(earlier, 0, fmt.Sprint("earlier-", index))
	}
	waitForWatermarkIndex(earlier, eventCount)
	data, err := os.ReadFile(getWatermarkPath(earlier, 0))
	require.NoError(t, err)

	c.Stop(0)
	require.NoError(t, os.WriteFile(getWatermarkPath(c, 0), data, 0o600))
	c.Restart(0)
	appendEvent(c, 0, "first")
}

func TestDamagedWatermarkFileHasNoEffect(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: usePeerFile})
	appendEvent(c, 0, "first")
	waitForWatermarkIndex(c, 1)
	c.Stop(0)
	data, err := os.ReadFile(getWatermarkPath(c, 0))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getWatermarkPath(c, 0), regexp.MustCompile(`"applied":\d`).ReplaceAll(data, []byte(`"applied":99`)), 0o600))
	c.Restart(0)
	appendEvent(c, 0, "second")
}

func TestSingleNodeCreatesNoClusterOnAnUnmountedVolume(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: func(config *node.Config) {
		usePeerFile(config)
		config.ClusterID, config.InitialNodes = "", nil
	}})
	waitForWatermarkIndex(c, 1)
	wipeDisks(t, c, 0)
	c.Restart(0)
	appendEvent(c, 0, "first")

	// The directory's own path becomes its mount point, as if the node had run on a volume.
	wipeDisks(t, c, 0)
	data, err := os.ReadFile(getWatermarkPath(c, 0))
	require.NoError(t, err)
	data = regexp.MustCompile(`"mount_point":"[^"]+"`).ReplaceAll(data, fmt.Appendf(nil, `"mount_point":%q`, c.DataDirectory(0)))
	require.NoError(t, os.WriteFile(getWatermarkPath(c, 0), checksumPattern.ReplaceAll(data, nil), 0o600))
	require.ErrorContains(t, c.TryRestart(0), "the data was on a volume at "+c.DataDirectory(0))
}

// waitForWatermarkIndex waits until the first node's file has minIndex for the first partition.
func waitForWatermarkIndex(c *testcluster.Cluster, minIndex uint64) {
	c.WaitUntil(func(context.Context) error {
		var stored replication.Watermarks
		data, readErr := os.ReadFile(getWatermarkPath(c, 0))
		err := errors.Join(readErr, json.Unmarshal(data, &stored))
		if err == nil && stored.Groups[0].Index < minIndex {
			return fmt.Errorf("the watermark is %+v, expected index %d", stored.Groups[0], minIndex)
		}
		return err
	})
}

// The restored disk does not know the epoch of the first acceptance. Only the watermark file does.
func TestSecondRestoreOfOneCopyStartsALaterEpoch(t *testing.T) {
	t.Parallel()
	const lostEventCount = 20
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: usePeerFile})
	appendEvent(c, 0, "copied")
	c.Stop(0)
	copyPath := t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(c.DataDirectory(0))))
	c.Restart(0)
	for epoch := range uint64(2) {
		for index := range lostEventCount {
			appendEvent(c, 0, fmt.Sprint("lost-", index))
		}
		waitForWatermarkIndex(c, epoch*replication.ResetGap+lostEventCount)
		restoreDisk(t, c, 0, copyPath)
		c.Restart(0)
		waitForProblem(c, 0, "The nodes [1] have lost their data")
		acceptDataLoss(c, 0)
	}
	c.Stop(0)
	c.Restart(0)
	appendEvent(c, 0, "restarted")
	require.Equal(t, []string{"copied", "restarted"}, readAgreedLog(t, c, testStoreID, 0))
}

// The peer file has a map version of a later epoch if the cluster's nodes have changed since an acceptance.
func TestAcceptedLossExceedsTheEpochOfThePeerFile(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Configure: usePeerFile})
	appendEvent(c, 0, "copied")
	waitForPeerFiles(c, 0, 1, 2)
	for index := range 3 {
		c.Stop(index)
		path := c.DataDirectory(index) + membership.PeerFileExtension
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data = regexp.MustCompile(`"map_version": *\d+`).ReplaceAll(data, fmt.Append(nil, `"map_version":`, replication.ResetGap+1000))
		data = checksumPattern.ReplaceAll(data, nil)
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	for index := range 3 {
		c.Restart(index)
	}
	waitForProblem(c, 0, "have lost their data")
	acceptDataLoss(c, 0)
	c.WaitUntil(func(ctx context.Context) error {
		status, err := c.Node(0).Status.DescribeNode(ctx)
		if err == nil && status.HasOutdatedMap {
			return errors.New("HasOutdatedMap is true, so the next start would count the disk as lost")
		}
		return err
	})
}
