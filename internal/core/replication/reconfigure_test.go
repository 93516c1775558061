package replication_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// startMovableCluster returns a converged group on the first replicaCount of replicaCount+1 nodes, and its target.
func startMovableCluster(t *testing.T, replicaCount int) (*replicationtest.Cluster, [][]uint64) {
	targets := [][]uint64{listRange(uint64(1), replicaCount)}
	c := startCluster(t, replicaCount+1, replicaCount, 1, replicationtest.Options{Seed: 1, CreateExtension: createTargetSetter(targets)})
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	return c, targets
}

// stepUntil advances the simulation in steps that are shorter than a message's delay.
func stepUntil(t *testing.T, c *replicationtest.Cluster, isDone func() bool) {
	t.Helper()
	for deadline := c.Elapsed() + 10*time.Second; !isDone(); c.Run(50 * time.Microsecond) {
		require.Less(t, c.Elapsed(), deadline)
	}
}

func TestLostDiskDuringADemotionLeavesAnElectableVoter(t *testing.T) {
	for name, isDepartingVoterElected := range map[string]bool{"departing voter follows": false, "departing voter leads": true} {
		t.Run(name, func(t *testing.T) {
			c, targets := startMovableCluster(t, 3)
			leader := c.FindLeader(0)
			departing, lagging := findFollowers(c, leader)
			demotionIndex := getGroupStatus(leader, 0).LastIndex + 1
			c.Isolate(lagging.ID, true, true)
			targets[0] = slices.Sorted(slices.Values([]uint64{leader.ID, lagging.ID}))
			stepUntil(t, c, func() bool { return getGroupStatus(departing, 0).LastIndex == demotionIndex })
			if isDepartingVoterElected {
				c.CutLink(departing.ID, leader.ID)
				c.Run(5 * time.Second)
				leader.Host.SetAvoidLeadership(true)
				c.HealLinks()
				c.Isolate(lagging.ID, true, true)
			}
			stepUntil(t, c, func() bool { return getGroupStatus(departing, 0).AppliedIndex >= demotionIndex })
			require.Equal(t, isDepartingVoterElected, departing.Host.Counters().MembershipChangeCount > 0)

			restartWithDisk(leader, kv.NewMemory())
			c.HealLinks()
			waitForTargets(t, c, targets)
			commitEvents(t, c)
		})
	}
}

// A learner that does not know of its promotion reports only its committed position to a recovering replica.
func TestEventsAcknowledgedDuringAPromotionSurviveALostDisk(t *testing.T) {
	c, targets := startMovableCluster(t, 2)
	leader, promoted := c.FindLeader(0), c.GetNode(3)
	voter := c.GetNode(3 - leader.ID)
	promotionIndex := getGroupStatus(leader, 0).LastIndex + 2
	voter.SyncDelay = 100 * time.Millisecond
	targets[0] = []uint64{1, 2, 3}
	stepUntil(t, c, func() bool { return getGroupStatus(voter, 0).LastIndex == promotionIndex })
	c.CutLink(leader.ID, voter.ID)
	c.Write(0)
	stepUntil(t, c, func() bool { return getGroupStatus(promoted, 0).LastIndex > promotionIndex })
	c.CutLink(leader.ID, promoted.ID)
	c.Run(300 * time.Millisecond)
	require.GreaterOrEqual(t, getGroupStatus(leader, 0).AppliedIndex, promotionIndex)

	restartWithDisk(leader, kv.NewMemory())
	voter.SyncDelay = 2 * time.Millisecond
	c.HealLinks()
	c.CutLink(voter.ID, promoted.ID)
	c.CutLink(promoted.ID, voter.ID)
	c.Run(5 * time.Second)
	c.HealLinks()
	waitForTargets(t, c, targets)
	commitEvents(t, c)
}

// The leader's disk is slow, so its snapshot ends before the log that the destination needs to count as intact.
func TestMoveWhoseDestinationFailsSurvivesALostDisk(t *testing.T) {
	c, targets := startMovableCluster(t, 3)
	leader, destination := c.FindLeader(0), c.GetNode(4)
	source, lost := findFollowers(c, leader)
	leader.SendDelay, leader.SyncDelay, destination.SyncDelay = 30*time.Millisecond, 200*time.Millisecond, 100*time.Millisecond
	stopWrites := c.StartWrites(5*time.Millisecond, 0)
	targets[0] = slices.Sorted(slices.Values([]uint64{leader.ID, lost.ID, destination.ID}))
	stepUntil(t, c, func() bool { return slices.Contains(getGroupStatus(leader, 0).Learners, destination.ID) })
	stopWrites()
	stepUntil(t, c, func() bool { return slices.Contains(getGroupStatus(leader, 0).Voters, destination.ID) })
	destination.Crash(true)
	stepUntil(t, c, func() bool { return !source.Host.HasReplica(0) })

	restartWithDisk(lost, kv.NewMemory())
	restartWithDisk(leader, leader.Engine)
	destination.Start()
	waitForTargets(t, c, targets)
	commitEvents(t, c)
}

// Of the three voters, two fast disks are a majority, but the incoming set needs the slow one.
func TestElectionInAJointConfigurationWaitsForASlowDisk(t *testing.T) {
	c, targets := startMovableCluster(t, 2)
	leader, destination := c.FindLeader(0), c.GetNode(3)
	destination.SyncDelay = 300 * time.Millisecond
	targets[0] = []uint64{leader.ID, destination.ID}
	stepUntil(t, c, func() bool { return getGroupStatus(destination, 0).JointVoters != nil })
	term := getGroupStatus(leader, 0).Term
	restartWithDisk(leader, leader.Engine)
	stepUntil(t, c, func() bool { return c.FindLeader(0) != nil })
	require.Equal(t, term+1, getGroupStatus(c.FindLeader(0), 0).Term)
}

// spec/recovery.pml changes one voter, but a move swaps two. Each seed cuts links within the few
// round trips of one change of a move, and then rolls back one disk.
func TestSwapOfVotersSurvivesCutLinksAndALostDisk(t *testing.T) {
	for seed := range uint64(256) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSwap(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runSwap(t *testing.T, random *rand.Rand) {
	c, targets := startMovableCluster(t, 3)
	drawNode := func() *replicationtest.Node { return c.Nodes[random.IntN(len(c.Nodes))] }
	cutLinks := func() {
		first, second := drawNode().ID, drawNode().ID
		if random.IntN(2) == 0 {
			c.Isolate(first, true, true)
		} else if first != second {
			c.CutLink(first, second)
			c.CutLink(second, first)
		}
	}
	countChanges := func() (changeCount uint64) {
		for _, n := range c.Nodes {
			changeCount += n.Host.Counters().MembershipChangeCount
		}
		return changeCount
	}
	lost, departingIndex := drawNode(), random.IntN(3)
	disk := []*kv.Memory{kv.NewMemory(), lost.Engine.Clone()}[random.IntN(2)]
	drawNode().SyncDelay = time.Duration(random.IntN(30)+1) * time.Millisecond
	targets[0] = slices.Delete([]uint64{1, 2, 3, 4}, departingIndex, departingIndex+1)
	stopWrites := c.StartWrites(2*time.Millisecond, 0)
	changeCount := uint64(1 + random.IntN(3))
	stepUntil(t, c, func() bool { return countChanges() >= changeCount })
	for range 1 + random.IntN(3) {
		c.Run(time.Duration(random.IntN(4000)) * time.Microsecond)
		cutLinks()
	}
	c.Run([]time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond}[random.IntN(3)])
	stopWrites()
	stopWrites = c.StartWrites(100*time.Millisecond, 0)
	c.Run(time.Duration(random.IntN(2)) * 3 * time.Second)

	restartWithDisk(lost, disk)
	c.HealLinks()
	// The restarted replica needs answers from all others, which must not catch up from each other.
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			if from != lost && to != lost && random.IntN(3) > 0 {
				c.CutLink(from.ID, to.ID)
			}
		}
	}
	c.Run(time.Duration(random.IntN(2)) * 5 * time.Second)
	cutLinks()
	c.Run(5 * time.Second)
	c.HealLinks()
	stopWrites()
	waitForTargets(t, c, targets)
	commitEvents(t, c)
}

// A joint configuration cannot exclude the failed voter, so every restart would wait for it until the move ends.
func TestIdleMoveResumesAfterAFailedHandover(t *testing.T) {
	for name, isDelayed := range map[string]bool{"another voter can lead": false, "no voter can lead at first": true} {
		t.Run(name, func(t *testing.T) {
			c, targets := startMovableCluster(t, 3)
			leader := c.FindLeader(0)
			failed, remaining := findFollowers(c, leader)
			setAvoidance := func(shouldAvoid bool) {
				for _, n := range []*replicationtest.Node{remaining, c.GetNode(4)} {
					n.Host.SetAvoidLeadership(shouldAvoid)
				}
			}
			setAvoidance(isDelayed)
			c.Isolate(failed.ID, true, true)
			targets[0] = []uint64{failed.ID, remaining.ID, 4}
			stepUntil(t, c, func() bool { return leader.Host.Counters().TransferCount > 0 })
			c.Run(3 * time.Second)
			setAvoidance(false)
			c.Run(2 * time.Second)
			require.Equal(t, []uint64{remaining.ID, 4}, getGroupStatus(c.FindLeader(0), 0).Voters)
		})
	}
}
