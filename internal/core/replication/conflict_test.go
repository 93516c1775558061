package replication_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// startWithSeed repeats the random terms of an earlier start with the same seed.
func startWithSeed(c *replicationtest.Cluster, n *replicationtest.Node, seed uint64) {
	random := c.Random
	c.Random = rand.New(rand.NewPCG(seed, n.ID))
	n.Start()
	c.Random = random
}

// startTwoHistories runs a cluster twice from one copy of its disks. A follower or the leader then starts on its disk of the first run.
func startTwoHistories(t *testing.T, firstSeed, secondSeed uint64, wasLeader bool) (*replicationtest.Cluster, *replicationtest.Node) {
	c := startCluster(t, 3, 3, 1, replicationtest.Options{Seed: 1})
	c.IgnoresHistory, c.PayloadSize = true, 8
	waitForConvergence(t, c, 0)
	copyDisks := func() (disks []*kv.Memory) {
		for _, n := range c.Nodes {
			require.NoError(t, n.DB.Sync())
			disks = append(disks, n.Engine.Clone())
		}
		return disks
	}
	sharedDisks := copyDisks()
	runHistory := func(seed uint64) {
		for index, n := range c.Nodes {
			n.Crash(true)
			n.Engine = sharedDisks[index].Clone()
			startWithSeed(c, n, seed)
		}
		c.Run(2 * time.Second)
		for range 5 {
			c.Write(0)
			c.Run(100 * time.Millisecond)
		}
	}
	runHistory(firstSeed)
	firstDisks := copyDisks()
	runHistory(secondSeed)
	returning, _ := findFollowers(c, c.FindLeader(0))
	if wasLeader {
		returning = c.FindLeader(0)
	}
	restartWithDisk(returning, firstDisks[returning.ID-1])
	// A candidate probes its peers while the election lasts.
	for _, n := range c.Nodes {
		n.SyncDelay = 200 * time.Millisecond
	}
	c.Run(5 * time.Second)
	return c, returning
}

func TestHistoryOfEqualLengthStopsTheReplicaAtItsStart(t *testing.T) {
	for seed := range uint64(16) {
		c, returning := startTwoHistories(t, 100, seed, seed%4 > 0)
		for _, n := range c.Nodes {
			require.Equal(t, n == returning, n.Host.IsDiverged(0), "seed %d, node %d", seed, n.ID)
		}
		require.NotNil(t, c.FindLeader(0), "seed %d", seed)
	}
}

func TestHistoryWithEqualTermsStopsTheReplicaAtItsFirstSkippedCommit(t *testing.T) {
	c, returning := startTwoHistories(t, 1, 1, false)
	require.False(t, returning.Host.IsDiverged(0), "the terms must be equal")
	c.Write(0)
	c.Run(time.Second)
	require.True(t, returning.Host.IsDiverged(0))
}

// Two nodes return to old disks, elect a leader in a term that the lost history also had, and exclude the third.
// That node has an event at the index of the joint configuration, so it receives only the entry that leaves it.
func TestMembershipChangeOfAnotherHistoryStopsTheReplica(t *testing.T) {
	conflictCount := 0
	for seed := range uint64(6) {
		for lostCount := range 4 {
			c := startCluster(t, 3, 3, 1, replicationtest.Options{Seed: seed})
			waitForConvergence(t, c, 0)
			var disks []*kv.Memory
			for _, n := range c.Nodes {
				n.Crash(true)
				disks = append(disks, n.Engine.Clone())
			}
			for _, n := range c.Nodes {
				startWithSeed(c, n, seed)
			}
			waitForConvergence(t, c, 0)
			for range lostCount {
				c.Write(0)
				c.Run(100 * time.Millisecond)
			}
			c.Run(500 * time.Millisecond)
			returning, follower := findFollowers(c, c.FindLeader(0))
			restored := []*replicationtest.Node{c.FindLeader(0), follower}
			require.NoError(t, returning.DB.Sync())
			c.Isolate(returning.ID, true, true)
			c.ResetHistory(0, 0)
			for _, n := range restored {
				n.Crash(true)
				n.Engine = disks[n.ID-1]
				startWithSeed(c, n, seed)
			}
			c.Run(time.Second)
			for _, n := range restored {
				n.Host.AssertDiskIsCurrent(true)
				n.Wake()
			}
			c.Run(10 * time.Second)
			c.HealLinks()
			c.Run(5 * time.Second)
			if returning.Host.IsDiverged(0) {
				if strings.Contains(getGroupStatus(returning, 0).Damage, "membership change") {
					conflictCount++
				}
				restartNode(returning)
				c.Run(time.Second)
				require.True(t, returning.Host.IsDiverged(0))
			}
		}
	}
	require.Positive(t, conflictCount)
}
