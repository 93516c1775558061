package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestDiskOfAClusterWithTheSameSettingsIsRefused(t *testing.T) {
	for name, isRefilled := range map[string]bool{"original disks": false, "refilled disks": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			refillDisks := func() {
				for _, n := range c.Nodes {
					if waitForConvergence(t, c, 0); isRefilled {
						restartWithDisk(n, kv.NewMemory())
						c.Run(5 * time.Second)
					}
				}
				waitForConvergence(t, c, 0)
			}
			refillDisks()
			// No envelope of the predecessor may reach the new cluster.
			for _, n := range c.Nodes {
				c.Isolate(n.ID, true, true)
			}
			c.Run(time.Second)
			c.HealLinks()
			predecessorDisks := unmountDisks(c.Nodes...)
			c.ResetHistory(0, 0)
			refillDisks()
			commitEvents(t, c)

			foreign := c.GetNode(3)
			restartWithDisk(foreign, predecessorDisks[2])
			c.Run(30 * time.Second)
			require.Zero(t, getGroupStatus(foreign, 0).Leader)
			require.True(t, foreign.Host.IsForeign(1) && c.GetNode(1).Host.IsForeign(foreign.ID))
			commitEvents(t, c)

			restartWithDisk(foreign, kv.NewMemory())
			waitForConvergence(t, c, 0)
		})
	}
}

func TestInitialNodesCreateNoClusterBesideAJoinedNodeThatKnowsOnlyTheFounder(t *testing.T) {
	c := startCluster(t, 4, 3, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	joined := c.GetNode(4)
	c.GetNode(2).Host.SendControl(joined.ID, []byte("request"))
	c.GetNode(2).Wake()
	c.Run(time.Second)
	for _, n := range c.Nodes[:3] {
		n.Crash(true)
	}
	c.Run(time.Second)
	c.UseDefaultCreationDelay()
	founder := c.GetNode(1)
	restartWithDisk(founder, kv.NewMemory())
	c.Run(100 * time.Millisecond)
	joined.Host.SendControl(founder.ID, []byte("request"))
	joined.Wake()
	c.Run(100 * time.Millisecond)
	unmountDisks(c.Nodes[1:3]...)
	c.Run(30 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a second cluster has a leader")
}

func TestKnownBugOldDisksOnAMajorityStopTheGroup(t *testing.T) {
	knownbug.ExpectFailure(t, "K11")
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	follower, lagging := findFollowers(c, leader)
	leaderDisk, followerDisk := leader.Engine.Clone(), follower.Engine.Clone()
	c.Isolate(lagging.ID, true, true)
	commitEvents(t, c)
	follower.Crash(true)
	restartWithDisk(leader, leaderDisk)
	follower.Engine = followerDisk
	follower.Start()
	c.HealLinks()
	c.Run(30 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
}
