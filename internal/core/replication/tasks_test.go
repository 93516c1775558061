package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLoadDelaysOnlyItsReplica(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 6)
	electionCount := countElections(c)
	follower, _ := findFollowers(c, c.FindLeader(groups[0]))
	follower.LoadDelay = 10 * time.Second
	c.Write(groups[0])
	c.Run(time.Second)
	for _, group := range groups {
		c.Write(group)
	}
	c.Run(time.Second)
	require.EqualValues(t, 2, c.CountCommits(groups[0]))
	require.Zero(t, follower.ReadHead(groups[0]).Seq)
	for _, group := range groups[1:] {
		require.Positive(t, follower.ReadHead(group).Seq)
	}
	c.Run(15 * time.Second)
	waitForConvergence(t, c, groups...)
	require.Equal(t, electionCount, countElections(c))
}
