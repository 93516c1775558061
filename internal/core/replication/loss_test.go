package replication_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// unmountDisks restarts nodes together on empty disks, and returns their disks.
func unmountDisks(nodes ...*replicationtest.Node) (disks []*kv.Memory) {
	for _, n := range nodes {
		n.Crash(true)
		disks, n.Engine = append(disks, n.Engine), kv.NewMemory()
	}
	for _, n := range nodes {
		n.Start()
	}
	return disks
}

func restartNode(n *replicationtest.Node) {
	n.Crash(true)
	n.Start()
}

// requireStopped requires group 0 to stay without a leader, also after every running node has restarted.
func requireStopped(t *testing.T, c *replicationtest.Cluster, lostNodes ...uint64) {
	t.Helper()
	for range 2 {
		c.Run(30 * time.Second)
		require.Nil(t, c.FindLeader(0))
		for _, n := range c.Nodes {
			if n.Host != nil {
				if status := getGroupStatus(n, 0); status.State == "" {
					require.Equal(t, []uint64{n.ID}, n.Host.DescribeOutage(0).LostNodes, "a node without a replica")
				} else if status.State != replication.StateElecting || slices.Contains(lostNodes, n.ID) {
					require.Equal(t, replication.StateStopped, status.State)
					require.Equal(t, lostNodes, status.LostNodes)
				}
				require.False(t, getGroupStatus(n, 0).CanAssert, "node %d", n.ID)
				restartNode(n)
			}
		}
	}
}

func TestGroupStopsUntilTheDisksOfItsMajorityReturn(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	c.Isolate(3, true, true)
	c.Run(2 * time.Second)
	commitEvents(t, c)
	disks := unmountDisks(c.Nodes[:2]...)
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.Zero(t, c.GetNode(1).Host.AssertDiskIsCurrent(true))
	c.HealLinks()
	requireStopped(t, c, 1, 2)
	for index, disk := range disks {
		restartWithDisk(c.Nodes[index], disk)
		waitForConvergence(t, c, 0)
		commitEvents(t, c)
	}
}

func TestPartlyRefilledReplicaStillCountsAsLost(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	refilled, lagging := findFollowers(c, leader)
	c.CutLink(leader.ID, lagging.ID)
	// The log is kept for the lagging replica, and needs several messages.
	c.ReadRate = 0
	stopWrites := c.StartWrites(50*time.Microsecond, 0)
	c.Run(500 * time.Millisecond)
	stopWrites()
	unmountDisks(refilled)
	for refilled.ReadHead(0).Seq == 0 {
		require.Less(t, c.Elapsed(), time.Minute)
		c.Run(100 * time.Microsecond)
	}
	refilled.Crash(true)
	unmountDisks(leader)
	c.Run(time.Second)
	refilled.Start()
	c.HealLinks()
	require.Greater(t, getGroupStatus(refilled, 0).LastIndex, uint64(1))
	requireStopped(t, c, min(leader.ID, refilled.ID), max(leader.ID, refilled.ID))
}

// startWithWitness places group 0 on the first replicaCount nodes. One more initial node holds only group 1.
func startWithWitness(t *testing.T, replicaCount int) *replicationtest.Cluster {
	c := replicationtest.NewCluster(t, replicaCount+1, replicationtest.Options{ListInitialGroups: func(nodeID uint64) []replication.Group {
		if nodeID > uint64(replicaCount) {
			return []replication.Group{{ID: 1, Nodes: []uint64{nodeID}}}
		}
		return []replication.Group{{ID: 0, Nodes: listRange(uint64(1), replicaCount)}}
	}})
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	return c
}

func TestGroupStopsWhenAllItsDisksAreLost(t *testing.T) {
	for _, replicaCount := range []int{1, 2, 3, 5} {
		c := startWithWitness(t, replicaCount)
		disks := unmountDisks(c.Nodes[:replicaCount]...)
		requireStopped(t, c, listRange(uint64(1), replicaCount)...)
		for index, disk := range disks[:replicaCount/2+1] {
			restartWithDisk(c.Nodes[index], disk)
		}
		waitForConvergence(t, c, 0)
	}
}

func TestResetKeepsTheWholeLogAndSupersedesReturningDisks(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	survivor, other := findFollowers(c, leader)
	commitEvents(t, c)
	c.Write(0)
	c.Run(20 * time.Millisecond)
	keptCount := c.CountCommits(0)
	require.Less(t, survivor.ReadHead(0).Seq, keptCount, "the follower does not know yet that the last event is committed")
	c.Isolate(survivor.ID, true, true)
	commitEvents(t, c)
	c.Run(time.Second)
	// Otherwise they apply the lost events again when they return, which the checks would report.
	require.NoError(t, errors.Join(leader.DB.Sync(), other.DB.Sync()))
	disks := unmountDisks(leader, other)
	c.HealLinks()
	c.Run(5 * time.Second)

	status := getGroupStatus(survivor, 0)
	last := storage.EntryID{Index: status.LastIndex, Term: status.LastTerm}
	reset := replication.Reset{Voters: []uint64{1, 2, 3}, Highest: last}
	require.ErrorIs(t, survivor.Host.ResetGroup(reset), replication.ErrStaleOrder)
	reset.Last = last
	c.ResetHistory(0, keptCount)
	require.NoError(t, survivor.Host.ResetGroup(reset))
	survivor.Wake()
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	for index, n := range []*replicationtest.Node{leader, other} {
		restartWithDisk(n, disks[index])
		waitForConvergence(t, c, 0)
	}
	restartNode(survivor)
	waitForConvergence(t, c, 0)
	require.NoError(t, survivor.DB.Verify(t.Context(), 0))
}

func TestOldDisksOnAMajorityStopTheGroupIfTheirWatermarksAreCurrent(t *testing.T) {
	checkOldDisksOnAMajority(t, true)
}

func TestKnownBugOldDisksOnAMajorityWithoutWatermarksStartASecondHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "K11", "a replica without the acknowledged events leads")
	checkOldDisksOnAMajority(t, false)
}

func checkOldDisksOnAMajority(t *testing.T, hasWatermarks bool) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	follower, lagging := findFollowers(c, leader)
	leaderDisk, followerDisk := leader.Engine.Clone(), follower.Engine.Clone()
	c.Isolate(lagging.ID, true, true)
	commitEvents(t, c)
	if hasWatermarks {
		c.StoreWatermarks()
	}
	follower.Crash(true)
	restartWithDisk(leader, leaderDisk)
	follower.Engine = followerDisk
	follower.Start()
	c.HealLinks()
	c.Run(30 * time.Second)
	require.True(t, c.FindLeader(0) == nil, "a replica without the acknowledged events leads")
}
