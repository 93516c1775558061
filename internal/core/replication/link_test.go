package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// writeEvents commits eventCount events of payloadSize bytes in each of groups, and returns their total size.
func writeEvents(c *replicationtest.Cluster, groups []uint64, eventCount, payloadSize int) (totalSize int) {
	c.PayloadSize = payloadSize
	defer func() { c.PayloadSize = 0 }()
	for range eventCount {
		for _, group := range groups {
			c.Write(group)
		}
		c.Run(20 * time.Millisecond)
	}
	return len(groups) * eventCount * payloadSize
}

// crashUntilExcluded stops node 3 of three.
func crashUntilExcluded(t *testing.T, c *replicationtest.Cluster, groups []uint64) *replicationtest.Node {
	stopped := c.GetNode(3)
	stopped.Crash(true)
	c.Run(5 * time.Second)
	waitForConvergence(t, c, groups...)
	return stopped
}

func TestLargeEntryCrossesASlowLinkOnceWithoutAnElection(t *testing.T) {
	const entrySize, rate = 2 << 20, 256 << 10
	for _, isProbing := range []bool{false, true} {
		t.Run(fmt.Sprint("isProbing=", isProbing), func(t *testing.T) {
			c, groups := startIdleCluster(t, 1, 1)
			crashUntilExcluded(t, c, groups)
			leader, electionCount := c.FindLeader(0), c.GetNode(1).Host.Counters().ElectionCount+c.GetNode(2).Host.Counters().ElectionCount
			follower := c.GetNode(3 - leader.ID)
			follower.ReceiveRate, follower.SyncDelay = rate, 50*time.Millisecond
			if isProbing {
				leader.Host.ReportPeerClosed(leader.Now(), follower.ID)
			}
			writeEvents(c, groups, 1, entrySize)
			c.Run(entrySize/rate*time.Second + 2*time.Second)
			require.EqualValues(t, 1, c.CountCommits(0))
			require.Less(t, follower.ReceivedSize, entrySize*11/10)
			require.Equal(t, electionCount, leader.Host.Counters().ElectionCount+follower.Host.Counters().ElectionCount)
		})
	}
}

// The network goes on delivering the entry, as a proxy does from its buffer, and its bytes count as contact.
func TestKnownBugLeaderPausedDuringASlowTransferIsReplacedLate(t *testing.T) {
	knownbug.ExpectFailure(t, "K170", `is not less than "1\.5s"`)
	const entrySize, rate = 2 << 20, 5_000_000 / 8
	c, groups := startIdleCluster(t, 1, 1)
	paused := c.FindLeader(0)
	first, second := findFollowers(c, paused)
	first.ReceiveRate, second.ReceiveRate = rate, rate
	writeEvents(c, groups, 1, entrySize)
	paused.Pause(time.Minute)
	failoverDuration := c.RunUntil(10*time.Second, func() error {
		if first.Host.LeaderCount()+second.Host.LeaderCount() == 0 {
			return fmt.Errorf("node %d has no successor", paused.ID)
		}
		return nil
	})
	require.Less(t, failoverDuration, replication.DefaultPeerTimeout*3/2)
}

func TestReturningNodeCatchesUpAtTheRateOfItsLink(t *testing.T) {
	const rate = 1 << 20
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("isWiped=", isWiped), func(t *testing.T) {
			c, groups := startIdleCluster(t, 1, 8)
			// A busy log is truncated in steps, so an idle period makes the empty disk need snapshots.
			totalSize := 0
			if isWiped {
				totalSize = writeEvents(c, groups, 6, 512<<10)
				c.Run(time.Minute)
			}
			returning := crashUntilExcluded(t, c, groups)
			if isWiped {
				returning.Engine = kv.NewMemory()
			} else {
				totalSize = writeEvents(c, groups, 48, 64<<10)
			}
			returning.ReceiveRate = rate
			returning.Start()
			c.RunUntil(time.Duration(totalSize/rate)*time.Second, func() error {
				require.Less(t, returning.GetQueueDelay(), 2*time.Second)
				return c.CheckConvergence(groups...)
			})
			require.Less(t, returning.ReceivedSize, totalSize*11/10)
		})
	}
}

func TestSnapshotOutlastsSlowChunksAndABriefCut(t *testing.T) {
	// Each chunk takes 16 s, which exceeds every timeout of a transfer.
	const payloadSize, rate = 512 << 10, 32 << 10
	c, groups := startIdleCluster(t, 1, 1)
	totalSize := writeEvents(c, groups, 3, payloadSize)
	c.Run(time.Minute)
	wiped := crashUntilExcluded(t, c, groups)
	wiped.Engine, wiped.ReceiveRate = kv.NewMemory(), rate
	wiped.Start()
	c.Run(25 * time.Second)
	c.Isolate(wiped.ID, true, true)
	c.Run(1500 * time.Millisecond)
	c.HealLinks()
	waitForConvergence(t, c, groups...)
	require.Less(t, wiped.ReceivedSize, totalSize*11/10)
}

func TestCatchUpOfOneGroupDoesNotStopAnother(t *testing.T) {
	for seed := uint64(1); seed <= 10; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, groups := startIdleCluster(t, seed, 16)
			crashUntilExcluded(t, c, groups)
			c.GetNode(1).ReceiveRate, c.GetNode(2).ReceiveRate = 1<<20, 1<<20
			writeEvents(c, groups[1:], 8, 128<<10)
			defer c.StartWrites(50*time.Millisecond, 0)()
			c.TakeLongestGap(0)
			c.Run(15 * time.Second)
			require.Less(t, c.TakeLongestGap(0), 1500*time.Millisecond)
			for _, group := range groups[1:] {
				require.EqualValues(t, 8, c.CountCommits(group), "group %d", group)
			}
		})
	}
}

func TestDistantLearnerOfABusyGroupIsPromoted(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			c, groups := startIdleCluster(t, 1, 1)
			distant := crashUntilExcluded(t, c, groups)
			defer c.StartWrites(2*time.Millisecond, 0)()
			distant.SendDelay = roundTrip
			distant.Start()
			c.Run(15 * roundTrip)
			status := getGroupStatus(c.FindLeader(0), 0)
			require.Len(t, status.Voters, 3)
			require.Empty(t, status.LaggingNodes)
		})
	}
}

func TestLearnerWithFewButLargeMissingEntriesIsNotPromoted(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1)
	returning := crashUntilExcluded(t, c, groups)
	writeEvents(c, groups, 8, 1<<20)
	returning.ReceiveRate = 1 << 20
	returning.Start()
	c.Run(5 * time.Second)
	status := getGroupStatus(c.FindLeader(0), 0)
	require.Len(t, status.Voters, 2)
	require.Equal(t, []uint64{returning.ID}, status.LaggingNodes)
	waitForConvergence(t, c, groups...)
}

func TestHandoverToADistantNodeTakesOneElection(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 32)
	distant := c.GetNode(3)
	distant.SendDelay = 300 * time.Millisecond
	c.Run(2 * time.Second)
	defer c.StartWrites(10*time.Millisecond, groups...)()
	expectedCount := countElections(c)
	for _, group := range groups {
		if leader := c.FindLeader(group); leader != distant {
			require.NoError(t, leader.Host.TransferLeadership(group, distant.ID))
			leader.Wake()
			expectedCount++
		}
	}
	c.Run(3 * time.Second)
	require.Equal(t, len(groups), distant.Host.LeaderCount())
	require.Equal(t, expectedCount, countElections(c))
}

func TestFailoverBesideASlowDiskTakesFewSyncs(t *testing.T) {
	const syncDelay = 600 * time.Millisecond
	for seed := range uint64(12) {
		c, _ := startIdleCluster(t, seed, 1)
		slow, _ := findFollowers(c, c.FindLeader(0))
		slow.SyncDelay = syncDelay
		c.StartWrites(20*time.Millisecond, 0)
		c.Run(3 * time.Second)
		c.TakeLongestGap(0)
		c.FindLeader(0).Crash(false)
		c.Run(10 * time.Second)
		require.Less(t, c.TakeLongestGap(0), replication.DefaultPeerTimeout+5*syncDelay, "seed %d", seed)
	}
}

func TestFailoverBetweenDistantNodesSplitsNoVote(t *testing.T) {
	const roundTrip = 280 * time.Millisecond
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			c, groups := startCluster(t, nodeCount, nodeCount, 128, replicationtest.Options{Seed: 1}), listRange(uint64(0), 128)
			waitForConvergence(t, c, groups...)
			// With a delay, the last messages of node 1 would arrive after the notice of its crash.
			for _, n := range c.Nodes[1:] {
				n.SendDelay = roundTrip / 2
			}
			defer c.StartWrites(50*time.Millisecond, groups[:32]...)()
			c.Run(3 * time.Second)
			c.GetNode(1).Crash(true)
			duration := c.RunUntil(time.Minute, func() error {
				leaderCount := 0
				for _, n := range c.Nodes[1:] {
					leaderCount += n.Host.LeaderCount()
				}
				if leaderCount < len(groups) {
					return fmt.Errorf("%d of %d groups have a leader", leaderCount, len(groups))
				}
				return nil
			})
			// One election takes two round trips, after the stagger.
			require.Less(t, duration, 4*roundTrip)
		})
	}
}
