package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipsReturnAFewAtATime(t *testing.T) {
	t.Parallel()
	const partitionCount = 30
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: partitionCount, domainCount: 3})
	c.waitUntilSettled()
	host := c.Nodes[0].Host
	countLedGroups := func() (count int) {
		for _, group := range c.listAllGroups() {
			if host.Leadership(group).IsReady {
				count++
			}
		}
		return count
	}
	host.SetAvoidLeadership(true)
	c.Run(5 * time.Second)
	require.Zero(t, countLedGroups())
	host.SetAvoidLeadership(false)
	for stepCount := 0; countLedGroups() < partitionCount/3; stepCount++ {
		require.Less(t, stepCount, 200, "the leaderships have not returned")
		previousCount := countLedGroups()
		c.Run(50 * time.Millisecond)
		require.LessOrEqual(t, countLedGroups(), previousCount+2, "one from each of the other nodes")
	}
}
