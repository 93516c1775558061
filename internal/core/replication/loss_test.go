package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		status := getGroupStatus(c.GetNode(lostNodes[0]), 0)
		require.Equal(t, replication.StateStopped, status.State)
		require.Equal(t, lostNodes, status.LostNodes)
		for _, n := range c.Nodes {
			if n.Host != nil {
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
	require.Zero(t, c.GetNode(1).Host.AssertDiskIsCurrent())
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
		witness := c.Nodes[replicaCount]
		witness.Crash(true)
		disks := unmountDisks(c.Nodes[:replicaCount]...)
		c.Run(time.Minute)
		require.Equal(t, []uint64{witness.ID}, getGroupStatus(c.GetNode(1), 0).AwaitedNodes)
		witness.Start()
		requireStopped(t, c, listRange(uint64(1), replicaCount)...)
		for index, disk := range disks[:replicaCount/2+1] {
			restartWithDisk(c.Nodes[index], disk)
		}
		waitForConvergence(t, c, 0)
	}
}

func TestInitialNodesDoNotCreateTheClusterAgainBesideAJoinedNode(t *testing.T) {
	targets := [][]uint64{{1, 2, 4}}
	c := startCluster(t, 4, 3, 1, replicationtest.Options{Tuning: replication.Tuning{CreationDelay: time.Second}, CreateExtension: createTargetSetter(targets)})
	waitForTargets(t, c, targets)
	commitEvents(t, c)
	unmountDisks(c.Nodes[:3]...)
	requireStopped(t, c, 1, 2)
}

func TestSecondClusterStopsWhenAJoinedNodeReturns(t *testing.T) {
	targets := [][]uint64{{1, 2, 4}}
	c := startCluster(t, 4, 3, 1, replicationtest.Options{CreateExtension: createTargetSetter(targets)})
	waitForTargets(t, c, targets)
	commitEvents(t, c)
	waitForConvergence(t, c, 0)
	joined := c.GetNode(4)
	c.Isolate(joined.ID, true, true)
	head := joined.ReadHead(0)
	c.ResetHistory(0, 0)
	targets[0] = []uint64{1, 2, 3}
	unmountDisks(c.Nodes[:3]...)
	c.Run(5 * time.Second)
	commitEvents(t, c)
	for _, n := range c.Nodes[:3] {
		n.ExpectedError = replication.ErrSecondCluster
	}
	c.HealLinks()
	c.Run(5 * time.Second)
	require.Nil(t, c.GetNode(1).Host)
	require.Nil(t, c.GetNode(2).Host)
	require.Equal(t, head, joined.ReadHead(0))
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

// Node 3 could not notice the loss of a disk whose ID it has not stored.
func TestClusterIsCreatedOnlyOnceEveryNodeKnowsEveryDisk(t *testing.T) {
	c := startCluster(t, 3, 3, 1, replicationtest.Options{})
	delayed, witness := c.GetNode(2), c.GetNode(3)
	delayed.SyncDelay = 200 * time.Millisecond
	c.Run(100 * time.Millisecond)
	witness.Crash(false)
	delayed.SyncDelay = time.Millisecond
	c.Run(5 * time.Second)
	require.Nil(t, c.FindLeader(0))

	witness.Start()
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	unmountDisks(c.Nodes[:2]...)
	requireStopped(t, c, 1, 2)
}

func TestNodesThatLostTheirDisksInTurnConfirmNoNewCluster(t *testing.T) {
	c := startCluster(t, 4, 3, 1, replicationtest.Options{})
	waitForConvergence(t, c, 0)
	last, joined := c.GetNode(3), c.GetNode(4)
	exchangeEnvelopes := func() {
		last.Host.SendControl(joined.ID, []byte("request"))
		joined.Host.SendControl(last.ID, []byte("response"))
		last.Wake()
		joined.Wake()
		c.Run(time.Second)
	}
	exchangeEnvelopes()
	last.Crash(true)
	c.Run(exclusionTime)
	for _, n := range c.Nodes[:2] {
		restartWithDisk(n, kv.NewMemory())
		waitForConvergence(t, c, 0)
	}
	last.Engine = kv.NewMemory()
	last.Start()
	waitForConvergence(t, c, 0)
	// The joined node knows the first disk. ErrSecondCluster would fail the test.
	exchangeEnvelopes()
	require.Len(t, getGroupStatus(last, 0).Voters, 3)
}
