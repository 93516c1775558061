package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

func TestRestartedReplicasResumeBesideALaggingSuspendedNode(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	wiped, suspended := findFollowers(c, leader)
	suspended.IsSuspended = true
	commitEvents(t, c)
	restartWithDisk(wiped, kv.NewMemory())
	restartNode(leader)
	c.Run(exclusionTime)
	commitEvents(t, c)
	require.ElementsMatch(t, []uint64{leader.ID, wiped.ID}, getGroupStatus(leader, 0).Voters)

	suspended.IsSuspended = false
	waitForConvergence(t, c, 0)
}

func TestRestartedReplicasWaitForCommitsThatOnlyASuspendedNodeHolds(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	rolledBack, lagging := findFollowers(c, leader)
	backup := rolledBack.Engine.Clone()
	lagging.Crash(true)
	commitEvents(t, c)
	leader.IsSuspended = true
	restartWithDisk(rolledBack, backup)
	lagging.Start()
	c.Run(time.Minute)
	require.Zero(t, getGroupStatus(rolledBack, 0).Leader)
	require.Zero(t, getGroupStatus(lagging, 0).Leader)

	leader.IsSuspended = false
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
}
