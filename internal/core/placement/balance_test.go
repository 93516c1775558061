package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddedNodesTakeReplicasFromNodesThatAvoidLeadership(t *testing.T) {
	for _, addedCount := range []int{1, 3} {
		t.Run(fmt.Sprint("added=", addedCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 24})
			for _, n := range c.Nodes {
				n.Host.SetAvoidLeadership(true)
			}
			c.joinNodes(addedCount)
			status, _ := c.waitUntilSettled()
			low, high := findRange(status, getReplicaCount)
			require.LessOrEqual(t, high-low, 3)
			c.requirePlacementHolds()
		})
	}
}

func TestAddedNodeThatAvoidsLeadershipGetsNoReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 24})
	c.joinNodes(1)
	c.GetNode(4).Host.SetAvoidLeadership(true)
	status, _ := c.waitUntilSettled()
	require.Zero(t, status.Nodes[3].ReplicaCount)
}
