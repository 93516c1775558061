package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
)

// startIdleCluster returns a converged cluster of three nodes with the default tuning.
func startIdleCluster(t *testing.T, seed uint64, groupCount int) (*replicationtest.Cluster, []uint64) {
	c, groups := startCluster(t, 3, 3, groupCount, replicationtest.Options{Seed: seed}), listRange(uint64(0), groupCount)
	waitForConvergence(t, c, groups...)
	return c, groups
}

func countElections(c *replicationtest.Cluster) (count uint64) {
	for _, n := range c.Nodes {
		count += n.Host.Counters().ElectionCount
	}
	return count
}

// findFollowers returns the other two nodes of a three-node cluster.
func findFollowers(c *replicationtest.Cluster, leader *replicationtest.Node) (first, second *replicationtest.Node) {
	return c.GetNode(leader.ID%3 + 1), c.GetNode((leader.ID+1)%3 + 1)
}

// All durations in these tests are simulated.
func TestNewClusterStartsQuicklyAndQuiesces(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1024)
	t.Logf("converged after %v", c.Elapsed())
	require.Less(t, c.Elapsed(), time.Second)
	require.EqualValues(t, len(groups), countElections(c))
	for _, n := range c.Nodes {
		require.InDelta(t, len(groups)/3, n.Host.LeaderCount(), 60)
		require.Zero(t, n.Host.CountUnreadyReplicas())
	}
	c.Run(time.Second)
	envelopeCount, byteCount := c.EnvelopeCount, c.ByteCount
	c.Run(100 * time.Second)
	envelopeRate, byteRate := (c.EnvelopeCount-envelopeCount)/300, (c.ByteCount-byteCount)/300
	t.Logf("idle, per node and second: %d envelopes, %d bytes", envelopeRate, byteRate)
	require.Less(t, envelopeRate, uint64(40))
	require.Less(t, byteRate, uint64(4000))
	require.EqualValues(t, len(groups), countElections(c))
}

func TestFailoverGap(t *testing.T) {
	type node = replicationtest.Node
	type cluster = replicationtest.Cluster
	for _, test := range []struct {
		name   string
		maxGap time.Duration
		inject func(c *cluster, leader *node)
	}{
		{"kill", 200 * time.Millisecond, func(_ *cluster, leader *node) { leader.Crash(true) }},
		{"power loss", 1300 * time.Millisecond, func(_ *cluster, leader *node) { leader.Crash(false) }},
		{"pause", 1300 * time.Millisecond, func(_ *cluster, leader *node) { leader.Pause(3 * time.Second) }},
		{"partition", 1300 * time.Millisecond, func(c *cluster, leader *node) { c.Isolate(leader.ID, true, true) }},
		{"outbound partition", 1300 * time.Millisecond, func(c *cluster, leader *node) { c.Isolate(leader.ID, true, false) }},
		{"inbound partition", 1450 * time.Millisecond, func(c *cluster, leader *node) { c.Isolate(leader.ID, false, true) }},
		{"stalled disk", 1300 * time.Millisecond, func(_ *cluster, leader *node) { leader.SyncDelay = time.Minute }},
		{"handover", 50 * time.Millisecond, func(_ *cluster, leader *node) { leader.Host.SetAvoidLeadership(true) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var longestGap time.Duration
			for seed := range max(*seedCount/8, 1) {
				c, groups := startIdleCluster(t, seed, 16)
				startHealthMonitors(c)
				c.StartWrites(5*time.Millisecond, 0)
				c.Run(time.Second + c.DrawDuration(time.Second))
				leader := c.FindLeader(0)
				c.TakeLongestGap(0)
				test.inject(c, leader)
				c.Run(5 * time.Second)
				longestGap = max(longestGap, c.TakeLongestGap(0))
				require.NotEqual(t, leader.ID, c.FindLeader(0).ID)
				for _, group := range groups {
					require.True(t, c.FindLeader(group).Host.HasMajorityContact(group), "group %d", group)
				}
			}
			t.Logf("longest gap: %v", longestGap)
			require.LessOrEqual(t, longestGap, test.maxGap)
		})
	}
}

func TestDisturbancesCauseNoElection(t *testing.T) {
	type node = replicationtest.Node
	type cluster = replicationtest.Cluster
	for name, disturb := range map[string]func(c *cluster, n *node){
		"short pause":   func(_ *cluster, n *node) { n.Pause(700 * time.Millisecond) },
		"clock forward": func(_ *cluster, n *node) { n.ClockOffset += time.Hour },
		"clock back":    func(_ *cluster, n *node) { n.ClockOffset -= time.Hour },
		"reconnect":     func(_ *cluster, n *node) { n.Host.ReportPeerClosed(n.Now(), n.ID%3+1) },
		"one cut link":  func(c *cluster, _ *node) { c.CutLink(1, 2) },
		"all paused": func(c *cluster, _ *node) {
			for _, n := range c.Nodes {
				n.Pause(time.Minute)
			}
		},
		"disks slow in turns": func(c *cluster, _ *node) {
			var drawDelays func()
			drawDelays = func() {
				for _, n := range c.Nodes {
					n.SyncDelay = time.Duration([]int{2, 2, 300, 1200}[c.Random.IntN(4)]) * time.Millisecond
				}
				c.Schedule(500*time.Millisecond, drawDelays)
			}
			for _, n := range c.Nodes {
				n.SyncDelay = 300 * time.Millisecond
			}
			c.Schedule(time.Second, drawDelays)
		},
		"all disks slow": func(c *cluster, _ *node) {
			for _, n := range c.Nodes {
				n.SyncDelay = 1500 * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, groups := startIdleCluster(t, 1, 16)
			startHealthMonitors(c)
			c.StartWrites(50*time.Millisecond, groups[:8]...)
			for _, n := range c.Nodes {
				c.Run(3 * time.Second)
				disturb(c, n)
			}
			c.Run(70 * time.Second)
			require.EqualValues(t, len(groups), countElections(c))
		})
	}
}

func TestPersistentlySlowDiskLosesLeadership(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	startHealthMonitors(c)
	c.StartWrites(10*time.Millisecond, 0)
	slow := c.FindLeader(0)
	slow.SyncDelay = 450 * time.Millisecond
	c.Run(6 * time.Second)
	require.Equal(t, health.Disk, slow.Extension.(*healthExtension).monitor.Verdict().Finding.Resource)
	c.TakeLongestGap(0)
	c.Run(5 * time.Second)
	require.Less(t, c.TakeLongestGap(0), 30*time.Millisecond)
}

func TestGroupRecoversFromFailedHandover(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	// The followers still answer heartbeats, but cannot sync a vote before the handover's deadline.
	first, second := findFollowers(c, leader)
	first.SyncDelay, second.SyncDelay = 3*time.Second, 3*time.Second
	leader.Host.SetAvoidLeadership(true)
	c.Run(2 * time.Second)
	first.SyncDelay, second.SyncDelay = time.Millisecond, time.Millisecond
	waitForConvergence(t, c, 0)
	c.Run(30 * time.Second)
	require.NotEqual(t, leader.ID, c.FindLeader(0).ID)
	require.LessOrEqual(t, leader.Host.Counters().TransferCount, uint64(2))
}

func TestHandoverCrossesASlowLinkOnce(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			leader := c.FindLeader(0)
			first, second := findFollowers(c, leader)
			defer c.StartWrites(50*time.Millisecond, 0)()
			// The delay grows gradually, like a queue, so the leader is never silent.
			for leader.SendDelay < delay {
				leader.SendDelay += 100 * time.Millisecond
				c.Run(200 * time.Millisecond)
			}
			leader.Host.SetAvoidLeadership(true)
			c.Run(delay + 50*time.Millisecond)
			require.Equal(t, 1, first.Host.LeaderCount()+second.Host.LeaderCount())
			expected := first.Host.Leadership(0)
			c.Run(5 * time.Second)
			require.Equal(t, expected, first.Host.Leadership(0))
		})
	}
}

func TestSuccessorKeepsServingWhenItsPredecessorStops(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	successor, late := findFollowers(c, leader)
	late.Pause(200 * time.Millisecond)
	require.NoError(t, leader.Host.TransferLeadership(0, successor.ID))
	leader.Wake()
	stepUntil(t, c, func() bool { return successor.Host.Leadership(0).IsReady })
	leader.Crash(true)
	c.Run(50 * time.Millisecond)
	require.True(t, successor.Host.HasMajorityContact(0))
}

func TestIsolatedLeaderStopsAnswering(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	require.True(t, leader.Host.HasMajorityContact(0))
	c.Isolate(leader.ID, true, true)
	c.Run(1100 * time.Millisecond)
	require.False(t, leader.Host.HasMajorityContact(0))
	c.Run(1500 * time.Millisecond)
	require.ErrorIs(t, leader.Host.Propose(0, nil), replication.ErrNotLeader)
	require.ErrorIs(t, leader.Host.ReadIndex(0, 1), replication.ErrNotLeader)
}

func TestLaggingFollowerCatchesUpInBoundedMemory(t *testing.T) {
	for _, test := range []struct {
		retainedLogSize, expectedSnapshotCount int
		// The short intervals put checkpoints into the catch-up and into the idle period. 0 is the default.
		checkpointInterval time.Duration
	}{{1 << 20, 0, 0}, {16 << 10, 1, 0}, {1 << 20, 0, time.Second}, {16 << 10, 1, time.Second}, {1 << 20, 0, 30 * time.Second}} {
		t.Run(fmt.Sprint("retained=", test.retainedLogSize, ",checkpoints=", test.checkpointInterval), func(t *testing.T) {
			tuning := replication.Tuning{CacheSize: 8 << 10, RetainedLogSize: test.retainedLogSize, CheckpointInterval: test.checkpointInterval}
			c := startCluster(t, 3, 3, 1, replicationtest.Options{Tuning: tuning})
			waitForConvergence(t, c, 0)
			leader := c.FindLeader(0)
			follower, _ := findFollowers(c, leader)
			follower.Crash(true)
			stopWrites := c.StartWrites(2*time.Millisecond, 0)
			c.Run(3 * time.Second)
			require.Less(t, leader.Host.Status().CacheSize, tuning.CacheSize)
			follower.Start()
			c.Run(time.Second)
			stopWrites()
			waitForConvergence(t, c, 0)
			require.EqualValues(t, test.expectedSnapshotCount, follower.Host.Counters().SnapshotCount)

			// The idle period starts again at a checkpoint, of which one may follow the last event.
			lastIndex := getGroupStatus(leader, 0).LastIndex
			for idleSeconds, isCheckpointed := 0, false; idleSeconds < 45; idleSeconds++ {
				if c.Run(time.Second); !isCheckpointed && getGroupStatus(leader, 0).LastIndex == lastIndex+1 {
					idleSeconds, isCheckpointed = 0, true
				}
			}
			for _, n := range c.Nodes {
				state, err := n.DB.LoadGroup(0)
				require.NoError(t, err)
				require.Equal(t, state.Last, state.Truncated, "an idle group keeps no log on node %d", n.ID)
			}
		})
	}
}

func TestReceiveRefusesMalformedEnvelopes(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	n := c.GetNode(1)
	require.ErrorContains(t, n.Host.Receive(n.Now(), 2, []byte{0xff}), "decode envelope from node 2")
	require.ErrorContains(t, n.Host.Receive(n.Now(), 2, []byte{8, 9}), "version is 9, expected 1")
	require.ErrorContains(t, n.Host.Receive(n.Now(), 1, []byte{8, 1}), "invalid sender 1")
	require.NoError(t, c.CheckConvergence(0))
}

func TestHandoverWaitsForItsPreparerForALimitedTime(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	leader := c.FindLeader(0)
	leader.Host.SetHandoverPreparer(func(group uint64, _ bool) bool {
		return group != 0
	})
	require.NoError(t, leader.Host.TransferLeadership(0, 0))
	c.Run(8 * time.Second)
	require.True(t, leader.Host.HasPendingHandover())
	require.Equal(t, leader.ID, c.FindLeader(0).ID)
	c.Run(3 * time.Second)
	require.NotEqual(t, leader.ID, c.FindLeader(0).ID)
}
