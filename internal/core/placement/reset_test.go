package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/replication"
)

func TestGoneReplicasThatReturnTogetherDoNotResumeTheirHistory(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 7, partitionCount: 1})
	stopWrites := c.StartWrites(10*time.Millisecond, 0)
	c.Run(time.Second)
	stopWrites()
	c.Run(time.Second)
	initial := c.getControllerMap()
	goneNodes, survey := initial.Replicas(0), outage.NewSurvey(initial)
	for _, nodeID := range goneNodes {
		// Otherwise it applies the lost events again when it returns, which the checks would report.
		require.NoError(t, c.GetNode(nodeID).DB.Sync())
		c.GetNode(nodeID).Crash(true)
	}
	c.Run(5 * time.Second)
	for _, n := range c.Nodes {
		if n.Host != nil {
			survey.AddReport(n.ID, n.Host.Status().Groups)
			// Without a wait for their maps, the gone nodes would elect a leader first.
			n.SendDelay = 300 * time.Millisecond
		}
	}
	c.ResetHistory(0, 0)
	_, orders := survey.FindLosses(goneNodes)
	for _, order := range orders {
		_, err := order.Execute(getManager(c.GetNode(order.NodeID)))
		require.NoError(t, err)
		c.GetNode(order.NodeID).Wake()
	}
	c.Run(20 * time.Second)
	require.EqualValues(t, replication.ResetGap, c.getControllerMap().GetEpochStart(0))
	require.False(t, slices.ContainsFunc(c.getControllerMap().Replicas(0), func(nodeID uint64) bool { return slices.Contains(goneNodes, nodeID) }))

	for _, nodeID := range goneNodes {
		c.GetNode(nodeID).Start()
	}
	for range 500 {
		c.Run(10 * time.Millisecond)
		for _, nodeID := range goneNodes {
			require.False(t, c.GetNode(nodeID).Host.Leadership(0).IsReady, "node %d", nodeID)
		}
	}
	c.RunUntil(time.Minute, func() error { return c.CheckConvergence(c.listAllGroups()...) })
}
