package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// startReplacement returns the machine that has taken the address of former and caught up.
func startReplacement(t *testing.T, c *replicationtest.Cluster, former *replicationtest.Node, clockOffset time.Duration) *replicationtest.Node {
	t.Helper()
	replacement := c.ReplaceMachine(former.ID)
	c.Run(exclusionTime)
	replacement.ClockOffset = clockOffset
	replacement.Start()
	waitForConvergence(t, c, 0)
	return replacement
}

// requireNoCommits writes to group 0 for duration.
func requireNoCommits(t *testing.T, c *replicationtest.Cluster, duration time.Duration) {
	t.Helper()
	commitCount := c.CountCommits(0)
	stopWrites := c.StartWrites(100*time.Millisecond, 0)
	c.Run(duration)
	stopWrites()
	require.Equal(t, commitCount, c.CountCommits(0))
}

func TestReplacedProcessFormsNoMajority(t *testing.T) {
	const pauseDuration = 30 * time.Second
	type machines struct{ lagging, current, replacement *replicationtest.Node }
	for name, injectFault := range map[string]func(machines){
		"no restart":            func(machines) {},
		"restarted replacement": func(m machines) { restartNode(m.replacement) },
		"wiped peer":            func(m machines) { restartWithDisk(m.lagging, kv.NewMemory()) },
		"restarted peers": func(m machines) {
			restartNode(m.lagging)
			restartNode(m.current)
		},
	} {
		for variant := range 8 {
			wasLeader, isPaused, clockOffset := variant&1 != 0, variant&2 != 0, time.Duration(variant/4)*-time.Hour
			t.Run(fmt.Sprintf("%s/leader=%t/paused=%t/offset=%v", name, wasLeader, isPaused, clockOffset), func(t *testing.T) {
				c, _ := startIdleCluster(t, 1, 1)
				commitEvents(t, c)
				former := c.FindLeader(0)
				if !wasLeader {
					former, _ = findFollowers(c, former)
				}
				if isPaused {
					// The clock of a paused machine may stop with it.
					former.Pause(pauseDuration)
					former.ClockOffset -= pauseDuration
				}
				lagging, current := findFollowers(c, former)
				replacement := startReplacement(t, c, former, clockOffset)
				injectFault(machines{lagging, current, replacement})
				waitForConvergence(t, c, 0)

				c.Isolate(lagging.ID, true, true)
				c.Run(1500 * time.Millisecond)
				commitEvents(t, c)
				replacement.Crash(false)
				c.HealLinks()
				c.Isolate(current.ID, true, true)
				c.RouteAllTo(former)
				requireNoCommits(t, c, pauseDuration)
				require.Equal(t, []uint64{current.ID}, getGroupStatus(former, 0).AwaitedNodes)

				c.HealLinks()
				waitForConvergence(t, c, 0)
				commitEvents(t, c)
			})
		}
	}
}

// The restarted node hears only the former machine, so its disk or the other voter must name the replacement.
func TestRestartedPeerIgnoresReplacedProcess(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", isWiped), func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			first, second, former := c.GetNode(1), c.GetNode(2), c.GetNode(3)
			replacement := startReplacement(t, c, former, 0)
			c.RouteTo(former, first.ID)
			if isWiped {
				restartWithDisk(first, kv.NewMemory())
			} else {
				c.RouteTo(former, second.ID)
				restartNode(first)
				restartNode(second)
			}
			c.Run(2 * time.Second)

			c.RouteTo(replacement, second.ID)
			c.CutLink(first.ID, second.ID)
			c.CutLink(second.ID, first.ID)
			stopWrites := c.StartWrites(100*time.Millisecond, 0)
			c.Run(10 * time.Second)
			stopWrites()

			former.Crash(false)
			c.RouteAllTo(replacement)
			c.HealLinks()
			waitForConvergence(t, c, 0)
			commitEvents(t, c)
		})
	}
}

func TestPeersThatNeverHeardReplacementIgnoreReplacedProcess(t *testing.T) {
	c := startCluster(t, 5, 5, 1, replicationtest.Options{Seed: 1})
	waitForConvergence(t, c, 0)
	leaderID := c.FindLeader(0).ID
	getNodeID := func(offset uint64) uint64 { return (leaderID+offset-1)%5 + 1 }
	former, majority, minority := c.GetNode(getNodeID(1)), []uint64{leaderID, getNodeID(2)}, []uint64{getNodeID(3), getNodeID(4)}
	stopped := c.ReplaceMachine(former.ID)
	c.Run(exclusionTime)
	replacement := c.ReplaceMachine(former.ID)
	c.RouteTo(stopped, minority...)
	replacement.Start()
	waitForConvergence(t, c, 0)

	for _, from := range majority {
		for _, to := range minority {
			c.CutLink(from, to)
			c.CutLink(to, from)
		}
	}
	commitEvents(t, c)
	c.RouteTo(former, minority...)
	for range 10 {
		commitEvents(t, c)
	}
	require.Equal(t, replication.StateComparing, getGroupStatus(former, 0).State)

	former.Crash(false)
	c.RouteAllTo(replacement)
	c.HealLinks()
	waitForConvergence(t, c, 0)
}

func TestStartWithEarlierClockDoesNotWaitForDiskOfPeer(t *testing.T) {
	for name, impair := range map[string]func(*replicationtest.Node){
		"stalled disk": func(n *replicationtest.Node) { n.SyncDelay = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startIdleCluster(t, 1, 1)
			restarted, impaired := findFollowers(c, c.FindLeader(0))
			backup := restarted.Engine.Clone()
			restarted.ClockOffset = time.Hour
			restartNode(restarted)
			commitEvents(t, c)
			impair(impaired)
			restarted.ClockOffset = -time.Hour
			restartWithDisk(restarted, backup)
			c.Run(1500 * time.Millisecond)
			commitEvents(t, c)
		})
	}
}

func TestComparisonEndsOnlyOnceThePeersHaveStoredTheGeneration(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	restarted, follower := findFollowers(c, c.FindLeader(0))
	follower.SyncDelay = 300 * time.Millisecond
	restartNode(restarted)
	c.Run(140 * time.Millisecond)
	require.Equal(t, []uint64{follower.ID}, getGroupStatus(restarted, 0).AwaitedNodes)
	waitForConvergence(t, c, 0)
}

// Both peers answer the replacement from stalled disks and then forget it, so the former machine continues without a comparison.
func TestAnswersFromStalledDisksEndWithTheirProcesses(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	lagging := c.FindLeader(0)
	current, former := findFollowers(c, lagging)
	syncDelay := lagging.SyncDelay
	lagging.SyncDelay, current.SyncDelay = time.Hour, time.Hour
	replacement := c.ReplaceMachine(former.ID)
	replacement.Start()
	c.Run(2500 * time.Millisecond)
	require.NotEqual(t, replication.StateComparing, getGroupStatus(replacement, 0).State)

	c.RouteAllTo(former)
	lagging.SyncDelay, current.SyncDelay = syncDelay, syncDelay
	restartNode(lagging)
	restartNode(current)
	waitForConvergence(t, c, 0)
	c.Isolate(lagging.ID, true, true)
	c.Run(1500 * time.Millisecond)
	commitEvents(t, c)

	former.Crash(false)
	c.HealLinks()
	c.Isolate(current.ID, true, true)
	c.RouteAllTo(replacement)
	requireNoCommits(t, c, 20*time.Second)
	require.Equal(t, []uint64{current.ID}, getGroupStatus(replacement, 0).AwaitedNodes)
	c.HealLinks()
	waitForConvergence(t, c, 0)
}

func TestRestartOfAPeerThatHasStoredTheGenerationRepeatsNoComparison(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	restarted, stalled := findFollowers(c, c.FindLeader(0))
	syncDelay := stalled.SyncDelay
	stalled.SyncDelay = 4 * time.Second
	restartNode(restarted)
	c.Run(time.Second)
	stalled.SyncDelay = syncDelay
	c.Run(10 * time.Second)
	c.Isolate(c.FindLeader(0).ID, true, true)
	c.Run(1500 * time.Millisecond)
	commitEvents(t, c)

	restartNode(stalled)
	c.Run(time.Second)
	require.NotEqual(t, replication.StateComparing, getGroupStatus(restarted, 0).State)
}

// Each peer reaches a random one of a node's two machines, beside network partitions and restarts.
func TestRandomRoutesToTwoProcessesOfOneNode(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			nodeCount, groups, tuning := []int{3, 3, 5}[seed%3], listRange(uint64(0), 3), smallTuning
			tuning.ExclusionDelay = time.Duration(seed/2%2) * 100 * time.Millisecond
			c := startCluster(t, nodeCount, nodeCount, len(groups), replicationtest.Options{Seed: seed, Tuning: tuning})
			waitForConvergence(t, c, groups...)
			c.IgnoresSenderRoutes, c.DuplicateRate = seed%2 == 0, 0.05
			c.MaxDelay = []time.Duration{0, 20 * time.Millisecond, 300 * time.Millisecond}[c.Random.IntN(3)]
			stopWrites := c.StartWrites(20*time.Millisecond, groups...)
			machines := []*replicationtest.Node{c.GetNode(1), c.ReplaceMachine(1)}
			machines[1].ClockOffset = c.DrawDuration(2*time.Hour) - time.Hour
			machines[1].Start()
			for range 40 {
				c.Run(c.DrawDuration(c.DrawDuration(3 * time.Second)))
				injectRouteFault(c, machines[c.Random.IntN(2)])
			}
			stopWrites()
			c.MaxDelay, c.DuplicateRate = 0, 0
			c.HealLinks()
			survivorIndex := c.Random.IntN(2)
			machines[1-survivorIndex].Crash(false)
			c.RouteAllTo(machines[survivorIndex])
			waitForConvergence(t, c, groups...)
			for _, n := range c.Nodes {
				require.Zero(t, n.Host.Counters().DamageCount+n.Host.Counters().DigestMismatchCount, "node %d", n.ID)
			}
		})
	}
}

// injectRouteFault changes the state of machine, which has node ID 1, or of one of its peers.
func injectRouteFault(c *replicationtest.Cluster, machine *replicationtest.Node) {
	peers := c.Nodes[1:]
	peer := peers[c.Random.IntN(len(peers))]
	switch c.Random.IntN(12) {
	case 0, 1:
		c.RouteAllTo(machine)
	case 2, 3, 4:
		c.RouteTo(machine, peer.ID)
	case 5, 6:
		order := c.Random.Perm(len(peers))
		for _, index := range order[:len(peers)/2] {
			c.RouteTo(machine, peers[index].ID)
			for _, otherIndex := range order[len(peers)/2:] {
				c.CutLink(peers[index].ID, peers[otherIndex].ID)
				c.CutLink(peers[otherIndex].ID, peers[index].ID)
			}
		}
	case 7:
		restartNode([]*replicationtest.Node{machine, peer}[c.Random.IntN(2)])
	case 8:
		machine.Pause(c.DrawDuration(3 * time.Second))
	default:
		c.HealLinks()
	}
}
