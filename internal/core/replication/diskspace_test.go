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
	first.Host.SetDiskSpace(replication.DiskSpaceExhausted)
	first.Wake()
	c.Run(10 * time.Millisecond)
	require.Zero(t, leader.Host.FindFullNode(0), "the others are a majority")

	commitCount := c.CountCommits(0)
	second.Host.SetDiskSpace(replication.DiskSpaceExhausted)
	writeEvents(c, groups, 1, 1<<10)
	require.NotZero(t, leader.Host.FindFullNode(0))
	require.Equal(t, commitCount+1, c.CountCommits(0))
}
