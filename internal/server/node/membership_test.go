package node_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

func changeNode(c *testcluster.Cluster, askedIndex int, action placement.Action, changedIndex int) {
	c.WaitUntil(func(ctx context.Context) error {
		_, err := c.Node(askedIndex).Membership.ChangeNode(ctx, placement.Request{Action: action, Node: placement.Node{ID: uint64(changedIndex + 1)}})
		return err
	})
}

// waitUntilHeldBy waits until each of the given nodes holds every group, and no other node any.
func waitUntilHeldBy(c *testcluster.Cluster, indexes ...int) {
	c.WaitUntil(func(ctx context.Context) error {
		status := c.Node(indexes[0]).Cluster.DescribeCluster(ctx)
		for _, member := range status.Nodes {
			expectedCount := 0
			if slices.Contains(indexes, int(member.NodeID-1)) {
				expectedCount = status.PartitionCount + 1
			}
			if member.AssignedReplicaCount != expectedCount || (expectedCount > 0 && (member.Status == nil || member.Replicas != inspection.ReplicaCounts{Total: expectedCount, MaxLag: member.Replicas.MaxLag})) {
				return fmt.Errorf("node %d is assigned %d replicas, expected %d; its status is %+v", member.NodeID, member.AssignedReplicaCount, expectedCount, member.Status)
			}
		}
		return nil
	})
}

func TestEveryInitialNodeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{SpareNodeCount: 3}), newLoad()
	_, err := c.Node(0).Membership.ChangeNode(t.Context(), placement.Request{Action: placement.ActionDrain, Node: placement.Node{ID: 1}})
	require.ErrorContains(t, err, "add a node first")
	for index := 3; index < 6; index++ {
		c.Restart(index)
	}
	writes.start(t, listNodes(c, 0, 3, 4, 5)...)
	writes.waitForProgress(c)
	for index := range 3 {
		changeNode(c, 3, placement.ActionDrain, index)
	}
	waitUntilHeldBy(c, 3, 4, 5)
	for index := range 3 {
		changeNode(c, 4, placement.ActionRemove, index)
		<-c.Node(index).Membership.Removed()
		c.ShutDown(index)
	}
	writes.waitForProgress(c)
	writes.stop()
	require.ErrorContains(t, c.TryRestart(0), "node 1 was removed")

	// Node 4's seeds are all gone, so it depends on its stored map.
	for index := 3; index < 6; index++ {
		c.Restart(index)
	}
	writes.verify(t, c, 3, 4, 5)
}

func TestMovesMakeNoPartitionUnavailable(t *testing.T) {
	c, writes := testcluster.Start(t, testcluster.Options{PartitionCount: 32, SpareNodeCount: 1, Configure: tolerateStalls}), newLoad()
	c.Restart(3)
	writes.start(t, listNodes(c, 1, 2, 3)...)
	writes.waitForProgress(c)
	changeNode(c, 1, placement.ActionDrain, 0)
	// WaitUntil would poll too rarely to see a handover.
	for isDrained, start := false, time.Now(); !isDrained; {
		require.Less(t, time.Since(start), testcluster.Timeout)
		status := c.Node(1).Cluster.DescribeCluster(t.Context())
		require.Empty(t, status.UnavailablePartitions)
		isDrained = status.Nodes[0].AssignedReplicaCount == 0
	}
	writes.verify(t, c, 1, 2, 3)
	require.Empty(t, writes.failures)
}

func TestLostNodeIsRebuiltAfterTheDelay(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) { config.RebuildDelay = time.Second }})
	writes := newLoad()
	writes.start(t, listNodes(c, 1, 2)...)
	writes.waitForProgress(c)
	c.Stop(0)
	c.Restart(3)
	waitUntilHeldBy(c, 1, 2, 3)
	changeNode(c, 1, placement.ActionRemove, 0)
	c.Stop(1)
	writes.waitForProgress(c)
	writes.verify(t, c, 2, 3)

	c.Restart(1)
	c.Restart(0)
	c.WaitUntil(func(context.Context) error {
		select {
		case <-c.Node(0).Membership.Removed():
			return nil
		default:
			return errors.New("node 1 has not learned of its removal")
		}
	})
}

func TestSingleNodeGrowsAndNodesKeepTheirIDsWithoutTheirDisks(t *testing.T) {
	t.Parallel()
	hasFounderSeeds := false
	c, writes := startWrittenCluster(t, testcluster.Options{NodeCount: 1, SpareNodeCount: 2, Configure: func(config *node.Config) {
		if config.NodeID == 1 && hasFounderSeeds {
			config.InitialNodes, config.SeedAddresses = nil, []string{config.DialAddresses[2]}
		}
		if len(config.SeedAddresses) > 0 {
			usePeerFile(config)
			config.NodeID = 0
		}
	}})
	require.ErrorContains(t, c.TryRestart(1), "restart node 1 first")
	hasFounderSeeds = true
	startGrowth(t, c)
	c.Restart(1)
	c.Restart(2)
	waitUntilHeldBy(c, 0, 1, 2)
	hasFounderSeeds = false
	require.ErrorContains(t, c.TryRestart(0), "must run with --join")
	hasFounderSeeds = true

	for index := range 2 {
		c.Stop(index)
		require.NoError(t, os.RemoveAll(c.DataDirectory(index)))
		c.Restart(index)
		writes.verify(t, c, index)
		waitUntilHeldBy(c, 0, 1, 2)
	}

	c.Restart(2)
	c.Stop(2)
	damageLargestFile(t, c.DataDirectory(2), "*.sst", truncateHalf)
	c.Restart(2)
	writes.verify(t, c, 0, 1, 2)
	require.Len(t, c.Node(2).Cluster.DescribeCluster(t.Context()).Nodes, 3)
}

func TestEveryNodeKnowsANodeThatWasJustAdded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{IsInMemory: true, PartitionCount: 1})
	callAdmin := func(index int, path string, body any) error {
		client, err := apiclient.New(apiclient.Config{URLs: []string{c.URL(index % 3)}, RetryTimeout: testcluster.Timeout})
		require.NoError(t, err)
		return client.CallJSON(t.Context(), http.MethodPost, apiwire.AdminPrefix+path, body, nil)
	}
	for index := range 6 {
		added := placement.Node{ID: uint64(10 + index), PeerAddress: fmt.Sprint("127.0.0.1:", 1+index)}
		change := adminapi.NodeChange{BaseVersion: math.MaxUint32}
		require.NoError(t, callAdmin(index, "nodes", adminapi.NodeAddition{Node: added, NodeChange: change}))
		require.NoError(t, callAdmin(index+1, fmt.Sprintf("nodes/%d/remove", added.ID), change))
	}
	require.ErrorContains(t, callAdmin(0, "nodes/99/drain", nil), "HTTP 404")
}

func TestJoinWithTheIDOfAnotherNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, Configure: func(config *node.Config) {
		if len(config.SeedAddresses) > 0 {
			config.NodeID = 1
		}
	}})
	require.ErrorContains(t, c.TryRestart(3), "node 1 runs on it at")
}

func TestPartitionsAreAtRiskUntilARemovedNodeIsReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1})
	c.Stop(0)
	changeNode(c, 1, placement.ActionRemove, 0)
	c.WaitUntil(func(ctx context.Context) error {
		status, degradedCount := c.Node(1).Cluster.DescribeCluster(ctx), 0
		for _, member := range status.Nodes {
			// The removed node counts as lagging until it has left its groups.
			if member.Status != nil && !slices.ContainsFunc(member.TroubledReplicas, func(replica replication.GroupStatus) bool { return replica.LaggingNodes != nil }) {
				degradedCount += member.Replicas.Degraded
			}
		}
		if len(status.PartitionsAtRisk) != status.PartitionCount || degradedCount != status.PartitionCount+1 {
			return fmt.Errorf("partitions %v are at risk and %d groups degraded, expected all", status.PartitionsAtRisk, degradedCount)
		}
		return nil
	})
	waitForProblem(c, 1, "The cluster has 2 nodes for 3 replicas")
	c.Restart(3)
	waitUntilHeldBy(c, 1, 2, 3)
}
