package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestSnapshotsToAFullDiskBackOff(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1)
	writeEvents(c, groups, 3, 1<<10)
	c.Run(time.Minute)
	wiped := crashUntilExcluded(t, c, groups)
	refusalCount := 0
	wiped.Engine = kv.NewMemory()
	wiped.Engine.BeforeBulkWrite = func() error {
		refusalCount++
		return errors.New("too little free disk space")
	}
	wiped.Start()
	c.Run(2 * time.Minute)
	require.Greater(t, refusalCount, 2)
	require.Less(t, refusalCount, 20)
	wiped.Engine.BeforeBulkWrite = nil
	c.RunUntil(35*time.Second, func() error { return c.CheckConvergence(groups...) })
}

// startLargeGroup returns a group of 2 MB, whose leader retains 16 KiB of log.
func startLargeGroup(t *testing.T) *replicationtest.Cluster {
	c := startCluster(t, 3, 3, 1, replicationtest.Options{Tuning: replication.Tuning{RetainedLogSize: 16 << 10, CacheSize: 1}})
	waitForConvergence(t, c, 0)
	writeEvents(c, []uint64{0}, 200, 10<<10)
	waitForConvergence(t, c, 0)
	return c
}

func describeGroup(n *replicationtest.Node) replication.GroupStatus { return n.Host.Status().Groups[0] }

// Far more log than the leader would otherwise retain is written during the transfer.
func TestRebuildConvergesWithLittleMoreBandwidthThanTheWrites(t *testing.T) {
	c := startLargeGroup(t)
	wiped := crashUntilExcluded(t, c, []uint64{0})
	c.PayloadSize = 1 << 10
	defer c.StartWrites(20*time.Millisecond, 0)()
	wiped.Engine, wiped.ReceiveRate = kv.NewMemory(), 120<<10
	wiped.Start()
	c.Run(10 * time.Second)
	rebuilds := describeGroup(c.FindLeader(0)).Rebuilds
	require.Len(t, rebuilds, 1)
	require.Equal(t, 1, rebuilds[0].SnapshotCount)
	require.Positive(t, rebuilds[0].SentBytes)
	require.Greater(t, rebuilds[0].TotalBytes, max(rebuilds[0].SentBytes, 2_000_000))
	require.Positive(t, rebuilds[0].MissingEntryCount)

	c.RunUntil(5*time.Minute, func() error {
		missingCount := c.CountCommits(0) - wiped.ReadHead(0).Seq
		if state := describeGroup(wiped).State; state != replication.StateFollower {
			return fmt.Errorf("the replica is in state %s and lacks %d events", state, missingCount)
		}
		require.Less(t, missingCount, uint64(100))
		return nil
	})
	require.EqualValues(t, 1, wiped.Host.Counters().SnapshotCount)
	c.Run(10 * time.Second)
	require.Empty(t, describeGroup(c.FindLeader(0)).Rebuilds)
}

func TestRebuildWithTooLittleBandwidthRepeatsAndRetainsABoundedLog(t *testing.T) {
	c := startLargeGroup(t)
	wiped := crashUntilExcluded(t, c, []uint64{0})
	c.PayloadSize = 1 << 10
	stopWrites := c.StartWrites(10*time.Millisecond, 0)
	wiped.Engine, wiped.ReceiveRate = kv.NewMemory(), 80<<10
	wiped.Start()
	c.RunUntil(5*time.Minute, func() error {
		if rebuilds := describeGroup(c.FindLeader(0)).Rebuilds; len(rebuilds) == 0 || rebuilds[0].SnapshotCount < 2 {
			return fmt.Errorf("the rebuilds are %+v, expected a repetition", rebuilds)
		}
		return nil
	})
	require.Equal(t, replication.StateCatchingUp, describeGroup(wiped).State)
	stopWrites()
	c.RunUntil(5*time.Minute, func() error { return c.CheckConvergence(0) })
}

func TestReturningReplicaReceivesLittleOfALargeGroup(t *testing.T) {
	c := startLargeGroup(t)
	returning, _ := findFollowers(c, c.FindLeader(0))
	for _, n := range c.Nodes {
		for hasMore := true; hasMore; {
			require.NoError(t, n.DB.Sync())
			hasMore, _ = n.DB.Maintain(n.Now())
		}
	}
	returning.Crash(true)
	writeEvents(c, []uint64{0}, 20, 10<<10)
	c.Run(time.Minute)
	returning.Start()
	waitForConvergence(t, c, 0)
	require.EqualValues(t, 1, returning.Host.Counters().SnapshotCount)
	require.Less(t, c.FindLeader(0).Host.Counters().SnapshotByteCount, uint64(600<<10))
	require.NoError(t, returning.DB.Verify(t.Context(), 0))
}
