package node_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

// unmountDisks restarts the nodes at indexes together, without their data directories. They need contact with a running node.
func unmountDisks(t *testing.T, c *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.Stop(index)
		require.NoError(t, os.RemoveAll(c.DataDirectory(index)+".unmounted"))
		require.NoError(t, os.Rename(c.DataDirectory(index), c.DataDirectory(index)+".unmounted"))
	}
	c.Heal()
	for _, index := range indexes {
		c.Restart(index)
	}
}

func mountDisk(t *testing.T, c *testcluster.Cluster, index int) {
	c.Stop(index)
	require.NoError(t, os.RemoveAll(c.DataDirectory(index)))
	require.NoError(t, os.Rename(c.DataDirectory(index)+".unmounted", c.DataDirectory(index)))
	c.Restart(index)
}

func waitForProblem(c *testcluster.Cluster, askedIndex int, expected string) {
	c.WaitUntil(func(ctx context.Context) error {
		if problems := strings.Join(c.Node(askedIndex).Cluster.DescribeCluster(ctx).Problems, "\n"); !strings.Contains(problems, expected) {
			return fmt.Errorf("problems are %q, expected %q", problems, expected)
		}
		return nil
	})
}

// acceptDataLoss repeats the command until all partitions are available, as a node may still be starting.
func acceptDataLoss(c *testcluster.Cluster, askedIndex int, goneNodes ...uint64) {
	c.WaitUntil(func(ctx context.Context) error {
		if err := confirmDataLoss(ctx, c.Node(askedIndex), goneNodes...); err != nil {
			return err
		}
		if status := c.Node(askedIndex).Cluster.DescribeCluster(ctx); len(status.UnavailablePartitions)+len(status.Losses) > 0 {
			return fmt.Errorf("partitions %v are unavailable: %v", status.UnavailablePartitions, status.Problems)
		}
		return nil
	})
}

func TestMajorityOfMissingDisksStopsPartitionsUntilTheyReturn(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{}), newLoad()
	c.Isolate(2)
	writes.start(t, listNodes(c, 0, 1)...)
	writes.waitForProgress(c)
	writes.stop()
	unmountDisks(t, c, 0, 1)
	for index := range 3 {
		c.Restart(index)
		waitForProblem(c, 2, "The nodes [1 2] have lost their data")
	}
	c.WaitUntil(func(ctx context.Context) error {
		_, _, err := tryAppend(ctx, c.Node(2), "store-0", "early")
		if require.Error(t, err); !strings.Contains(err.Error(), "because the nodes [1 2] have lost their data") {
			return err
		}
		return nil
	})
	mountDisk(t, c, 0)
	writes.verify(t, c, 0, 1, 2)
}

// splitByReplica returns the indexes of the nodes with and without a replica of testStoreID.
func splitByReplica(t *testing.T, c *testcluster.Cluster) (replicaIndexes, otherIndexes []int) {
	replicas := c.Node(0).Cluster.DescribeStore(t.Context(), testStoreID).Replicas
	for index := range c.URLs() {
		if slices.Contains(replicas, uint64(index+1)) {
			replicaIndexes = append(replicaIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	return replicaIndexes, otherIndexes
}

func startWithSmallBlocks(t *testing.T, nodeCount int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, PartitionCount: 1, Configure: func(config *node.Config) { config.Storage.BlockSize = 1 }})
}

func readFirstBlock(ctx context.Context, c *testcluster.Cluster, index int) ([]eventlog.Block, error) {
	history, err := c.Node(index).Backend.ReadHistory(ctx, testStoreID)
	if err != nil {
		return nil, err
	}
	return c.Node(index).Backend.ReadBlocks(ctx, eventlog.LogID{StoreID: testStoreID, Generation: history.Generation}, 0, 1)
}

// appendAndRead appends three events through a node, and reads the log through it once the first block is sealed.
func appendAndRead(t *testing.T, c *testcluster.Cluster, index int, prefix string) string {
	for number := range 3 {
		appendEvent(c, index, fmt.Sprint(prefix, number))
	}
	c.WaitUntil(func(ctx context.Context) error {
		if blocks, err := readFirstBlock(ctx, c, index); err != nil || !blocks[0].IsCompressed {
			return fmt.Errorf("the first block is not sealed: %w", err)
		}
		return nil
	})
	code, body := sendRequest(t, http.MethodGet, c.URL(index)+"/v1/stores/"+testStoreID+"/events", "")
	require.Equal(t, http.StatusOK, code, body)
	return body
}

func TestAcceptedLossLeavesNoLostEventInACache(t *testing.T) {
	t.Parallel()
	for name, hasHigherTerm := range map[string]bool{"equal terms": false, "higher term before the second loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startWithSmallBlocks(t, 4)
			replicaIndexes, otherIndexes := splitByReplica(t, c)
			readerIndex := otherIndexes[0]
			require.Contains(t, appendAndRead(t, c, readerIndex, "first"), "first0")
			for _, prefixes := range [][2]string{{"first", "second"}, {"second", "third"}} {
				unmountDisks(t, c, replicaIndexes...)
				waitForProblem(c, readerIndex, "have lost their data, which has stopped 1 partitions")
				if acceptDataLoss(c, readerIndex); hasHigherTerm {
					c.WaitUntilReady()
					for range 3 {
						c.Restart(c.FindLeader(testStoreID))
						c.WaitUntilReady()
					}
				}
				body := appendAndRead(t, c, readerIndex, prefixes[1])
				require.Contains(t, body, prefixes[1]+"0")
				require.NotContains(t, body, prefixes[0])
			}
		})
	}
}

func TestDiskThatReturnsAfterAnAcceptedLossServesNoLostEvent(t *testing.T) {
	t.Parallel()
	c := startWithSmallBlocks(t, 4)
	replicaIndexes, otherIndexes := splitByReplica(t, c)
	returningIndex, readerIndex := replicaIndexes[0], otherIndexes[0]
	appendAndRead(t, c, returningIndex, "lost")
	unmountDisks(t, c, replicaIndexes...)
	waitForProblem(c, readerIndex, "have lost their data, which has stopped 1 partitions")
	acceptDataLoss(c, readerIndex)
	appendAndRead(t, c, readerIndex, "new")
	c.WaitUntilReady()
	// The returning node reaches only the reader, and so does not learn from a replica that its own is obsolete.
	for _, index := range replicaIndexes[1:] {
		c.Cut(index, returningIndex)
		c.Cut(returningIndex, index)
	}
	mountDisk(t, c, returningIndex)
	for range 50 {
		blocks, err := readFirstBlock(t.Context(), c, readerIndex)
		require.NoError(t, err)
		records, err := blocks[0].AppendRecords(nil, 0)
		require.NoError(t, err)
		require.Equal(t, "new0", records[0].ID)
	}
}

func TestEveryNodeServesAPartitionWhoseReplicasAreAllGone(t *testing.T) {
	t.Parallel()
	c := startWithSmallBlocks(t, 7)
	replicaIndexes, otherIndexes := splitByReplica(t, c)
	var goneNodes []uint64
	for _, index := range replicaIndexes {
		c.Stop(index)
		goneNodes = append(goneNodes, uint64(index+1))
	}
	acceptDataLoss(c, otherIndexes[0], goneNodes...)
	for _, index := range otherIndexes {
		prefix := fmt.Sprint("node", index, "-")
		require.Contains(t, appendAndRead(t, c, index, prefix), prefix+"0")
	}
}

func TestLossIsAcceptedOnlyWithAnAnswerFromEveryNodeThatIsNotGone(t *testing.T) {
	t.Parallel()
	c, writes := startWrittenCluster(t, testcluster.Options{SpareNodeCount: 2})
	writes.verify(t, c, 0, 1, 2)
	c.Stop(0)
	c.Stop(1)
	err := confirmDataLoss(t.Context(), c.Node(2), 1)
	require.ErrorContains(t, err, "node 2 may hold newer data but does not answer")
	err = confirmDataLoss(t.Context(), c.Node(2), 1, 2, 3)
	require.ErrorContains(t, err, "node 3 is named as gone, but it answers")
	acceptDataLoss(c, 2, 1, 2)
	writes.verify(t, c, 2)
	for index := range 2 {
		c.Restart(3 + index)
	}
	for index := range 2 {
		changeNode(c, 2, placement.ActionRemove, index)
	}
	waitUntilHeldBy(c, 2, 3, 4)
	writes.verify(t, c, 2, 3, 4)
}

// startWithJoinedNodes returns a cluster in which joined nodes have replaced the first joinedCount of three.
func startWithJoinedNodes(t *testing.T, joinedCount int) (*testcluster.Cluster, *load) {
	c, writes := startWrittenCluster(t, testcluster.Options{SpareNodeCount: joinedCount})
	for index := range joinedCount {
		c.Restart(3 + index)
		changeNode(c, 2, placement.ActionDrain, index)
	}
	waitUntilHeldBy(c, joinedCount, joinedCount+1, joinedCount+2)
	for index := range joinedCount {
		changeNode(c, 2, placement.ActionRemove, index)
		c.Stop(index)
	}
	return c, writes
}

func TestWipedJoinedNodeStartsWhileTheMetadataGroupWaitsForIt(t *testing.T) {
	t.Parallel()
	c, writes := startWithJoinedNodes(t, 1)
	c.Stop(3)
	c.Restart(1)
	unmountDisks(t, c, 3)
	writes.verify(t, c, 1, 2, 3)
}

func TestLossOfTwoJoinedNodesCanBeAccepted(t *testing.T) {
	t.Parallel()
	c, writes := startWithJoinedNodes(t, 2)
	unmountDisks(t, c, 3, 4)
	waitForProblem(c, 2, "The nodes [4 5] have lost their data")
	acceptDataLoss(c, 3)
	writes.verify(t, c, 2, 3, 4)
	changeNode(c, 4, placement.ActionActivate, 4)
}

func TestRestartedNodeDoesNotWaitForARemovedOne(t *testing.T) {
	t.Parallel()
	c, writes := startWrittenCluster(t, testcluster.Options{NodeCount: 5, PartitionCount: 64})
	c.Stop(0)
	changeNode(c, 2, placement.ActionRemove, 0)
	c.Restart(1)
	c.WaitUntil(func(ctx context.Context) error {
		if status := c.Node(2).Cluster.DescribeCluster(ctx); len(status.UnavailablePartitions)+len(status.PartitionsAtRisk) > 0 {
			return fmt.Errorf("partitions %v are unavailable and %v at risk: %v", status.UnavailablePartitions, status.PartitionsAtRisk, status.Problems)
		}
		return nil
	})
	writes.start(t, c.Node(1))
	writes.waitForProgress(c)
	writes.stop()
}

func TestConfirmationCoversNoLaterLossOfTheSameProcesses(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{IsInMemory: true, PartitionCount: 1})
	c.Isolate(0)
	request := recovery.LossRequest{GoneNodes: []uint64{2, 3}}
	earlier, err := c.Node(0).Recovery.AcceptDataLoss(t.Context(), request)
	require.NoError(t, err)
	require.NotEmpty(t, earlier.Losses)
	c.Heal()
	appendEvent(c, 0, "later")
	readAgreedLog(t, c, testStoreID, 0, 1, 2)
	c.Isolate(0)
	request.IsConfirmed, request.StartIDs, request.LossID = true, earlier.StartIDs, earlier.LossID
	_, err = c.Node(0).Recovery.AcceptDataLoss(t.Context(), request)
	require.ErrorIs(t, err, placement.ErrStateChanged)
}

func TestStatusExplainsTheWaitOfAWipedNodeOfTwo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 2, PartitionCount: 1})
	unmountDisks(t, c, 0)
	waitForProblem(c, 1, "Node 1 has lost its data, and 2 of its replicas wait because their only other replica")
	waitForProblem(c, 1, "lineal admin assert-disk-current")
}
