package placement_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
)

var largeNodeCount = flag.Int("nodes", 40, "cluster size for TestLargeCluster; 300 and 1000 take minutes")

// TestLargeCluster runs real Hosts and Managers: the cluster grows by a fifth, loses a twentieth and drains a tenth.
func TestLargeCluster(t *testing.T) {
	t.Parallel()
	nodeCount := *largeNodeCount
	partitionCount := min(4*nodeCount, placement.MaxDefaultPartitionCount)
	c := startCluster(t, 1, clusterSize{nodeCount: nodeCount * 4 / 5, partitionCount: partitionCount, domainCount: 5})
	stopWrites := c.StartWrites(20*time.Millisecond, c.groups...)
	settle := func(step string) *placement.ClusterStatus {
		status, duration := c.waitUntilSettled()
		c.requireBalance(status)
		lowReplicas, highReplicas := findRange(status, getReplicaCount)
		lowLeaders, highLeaders := findRange(status, getLeaderCount)
		t.Logf("%s: settled after %v; replicas %d to %d, leaders %d to %d", step, duration.Round(time.Second), lowReplicas, highReplicas, lowLeaders, highLeaders)
		return status
	}
	c.joinNodes(nodeCount - len(c.Nodes))
	settle("grow")
	// All lost nodes are in one failure domain.
	for index := range nodeCount / 20 {
		c.Nodes[5*index].Crash(false)
	}
	c.Run(rebuildDelay)
	settle("lose")
	var requests []placement.Request
	for _, n := range c.Nodes[len(c.Nodes)-nodeCount/10:] {
		requests = append(requests, placement.Request{Action: placement.ActionDrain, Node: placement.Node{ID: n.ID}})
	}
	for _, result := range c.submitAll(requests...) {
		require.NoError(t, result.Err, fmt.Sprint("drain node ", result.NodeID))
	}
	settle("drain")
	stopWrites()
	c.requirePlacementHolds()

	c.Run(15 * time.Second)
	envelopeCount, byteCount := c.EnvelopeCount, c.ByteCount
	c.Run(20 * time.Second)
	t.Logf("idle, per node and second: %d envelopes, %d bytes", (c.EnvelopeCount-envelopeCount)/20/uint64(nodeCount), (c.ByteCount-byteCount)/20/uint64(nodeCount))
}
