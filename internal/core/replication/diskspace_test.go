package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage"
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

func TestKnownBugDeletionReachesALaggingReplicaWithAFullDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "K480", "lacked the deletion while its disk was full")
	c := startLargeGroup(t)
	leader := c.FindLeader(0)
	follower, _ := findFollowers(c, leader)
	isDeleted := func(n *replicationtest.Node) bool {
		head, err := n.DB.ReadHead(0, replicationtest.StoreID)
		require.NoError(t, err)
		return head.IsDeleted
	}
	follower.Crash(true)
	writeEvents(c, []uint64{0}, 40, 256<<10)
	// Below half of the reserve, pebblekv refuses every chunk of a snapshot.
	follower.Engine.BeforeBulkWrite = func() error { return errors.New("too little free disk space") }
	follower.Start()
	follower.Host.SetDiskSpace(replication.DiskSpaceExhausted, 0)
	c.Run(10 * time.Second)

	c.IgnoresHistory = true // The history's checks expect only commits.
	deletion := storage.Command{Term: leader.Host.Leadership(0).Term, DeletedStores: []string{replicationtest.StoreID}}
	require.NoError(t, leader.Host.Propose(0, storage.EncodeCommand(deletion)))
	leader.Wake()
	c.Run(5 * time.Minute)
	require.True(t, isDeleted(leader))
	wasDeletedAtFullDisk := isDeleted(follower)

	follower.Engine.BeforeBulkWrite = nil
	follower.Host.SetDiskSpace(replication.DiskSpaceAvailable, 0)
	c.Run(time.Minute)
	require.True(t, isDeleted(follower), "the follower lacks the deletion although it has space again")
	require.True(t, wasDeletedAtFullDisk, "the follower lacked the deletion while its disk was full")
}
