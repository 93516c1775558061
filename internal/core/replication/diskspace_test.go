package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
)

func TestEventsInFlightCommitOnExhaustedDisks(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	first, second := findFollowers(c, leader)
	first.Host.SetDiskSpace(replication.DiskSpaceExhausted, 0)
	first.Wake()
	c.Run(10 * time.Millisecond)
	require.Zero(t, leader.Host.FindFullNode(0), "the others are a majority")

	commitCount := c.CountCommits(0)
	second.Host.SetDiskSpace(replication.DiskSpaceExhausted, 0)
	writeEvents(c, groups, 1, 1<<10)
	require.NotZero(t, leader.Host.FindFullNode(0))
	require.Equal(t, commitCount+1, c.CountCommits(0))
}

func TestCatchUpTakesOnlyItsShareOfTheReserve(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	follower, _ := findFollowers(c, leader)
	follower.Host.SetDiskSpace(replication.DiskSpaceLow, 1<<10)
	writeEvents(c, groups, 3, 256<<10)
	waitForConvergence(t, c, groups...)
	inFlightSeq := follower.ReadHead(0).Seq

	follower.Crash(true)
	writeEvents(c, groups, 40, 256<<10)
	follower.Start()
	follower.Host.SetDiskSpace(replication.DiskSpaceLow, 1<<20)
	c.Run(10 * time.Second)
	require.Greater(t, follower.ReadHead(0).Seq, inFlightSeq)
	require.Less(t, follower.ReadHead(0).Seq, inFlightSeq+10)

	follower.Host.SetDiskSpace(replication.DiskSpaceAvailable, 1<<20)
	c.Run(10 * time.Second)
	require.Less(t, follower.ReadHead(0).Seq, inFlightSeq+20, "just above the reserve")

	follower.Host.SetDiskSpace(replication.DiskSpaceAvailable, 0)
	waitForConvergence(t, c, groups...)
}
