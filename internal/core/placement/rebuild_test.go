package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

func (c *testCluster) getControllerMap() *placement.Map {
	return getManager(c.FindLeader(replication.MetadataGroup)).Map()
}

// checkVoters returns nil if group 0 has three voters, none of them in excludedIDs, and no learner.
func (c *testCluster) checkVoters(excludedIDs ...uint64) error {
	leader := c.FindLeader(0)
	if leader == nil {
		return fmt.Errorf("group 0 has no leader: %w", replication.ErrNotLeader)
	}
	report := leader.Host.ListLeaderReports()[0]
	if len(report.Voters) != placement.DefaultReplicaCount || len(report.Learners) > 0 ||
		slices.ContainsFunc(report.Voters, func(nodeID uint64) bool { return slices.Contains(excludedIDs, nodeID) }) {
		return fmt.Errorf("group 0 has voters %v and learners %v, expected three voters without %v", report.Voters, report.Learners, excludedIDs)
	}
	return nil
}

// loseNodesAfterCancelledMove moves group 0 off formerVoterID while the controller receives no report of
// the group, so that it cancels the finished move. Then formerVoterID and voterID fail.
func (c *testCluster) loseNodesAfterCancelledMove(formerVoterID, voterID uint64) {
	initial := c.getControllerMap()
	require.NoError(c.t, c.submit(placement.ActionDrain, formerVoterID).Err)
	c.RunUntil(time.Minute, func() error {
		if replicas := c.getControllerMap().Replicas(0); len(replicas) == placement.DefaultReplicaCount {
			return fmt.Errorf("group 0 on nodes %v is not moving", replicas)
		}
		return nil
	})
	for _, from := range c.getControllerMap().Replicas(0) {
		for _, to := range initial.Replicas(replication.MetadataGroup) {
			c.CutLink(from, to)
		}
	}
	c.RunUntil(3*time.Second, func() error { return c.checkVoters(formerVoterID) })
	c.Run(time.Second)
	c.GetNode(formerVoterID).Crash(false)
	c.GetNode(voterID).Crash(false)
	c.Run(rebuildDelay)
	require.Equal(c.t, initial.Replicas(0), c.getControllerMap().Replicas(0), "the move is cancelled")
	c.HealLinks()
}

func TestTwoLostNodesAreReplacedAfterACancelledMove(t *testing.T) {
	for _, indexes := range [][2]int{{0, 1}, {0, 2}, {1, 0}, {1, 2}, {2, 0}, {2, 1}} {
		for _, isRemoved := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicas=%v,removed=%t", indexes, isRemoved), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, clusterSize{nodeCount: 8, partitionCount: 1})
				stopWrites := c.StartWrites(50*time.Millisecond, 0)
				replicas := c.getControllerMap().Replicas(0)
				lostIDs := []uint64{replicas[indexes[0]], replicas[indexes[1]]}
				c.loseNodesAfterCancelledMove(lostIDs[0], lostIDs[1])
				c.Run(10 * time.Second)
				for _, nodeID := range lostIDs {
					if isRemoved {
						require.NoError(t, c.submit(placement.ActionRemove, nodeID).Err)
					}
				}

				c.RunUntil(time.Minute, func() error { return c.checkVoters(lostIDs...) })
				c.waitUntilSettled()
				stopWrites()
				c.requirePlacementHolds()
			})
		}
	}
}

func TestNodeOnProbationTakesAReplicaOnlyIfNoOtherCan(t *testing.T) {
	for _, spareCount := range []int{1, 2} {
		c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
		c.joinNodes(spareCount)
		c.GetNode(4).Host.SetAvoidLeadership(true)
		getManager(c.GetNode(4)).SetProbation(true)
		c.Run(5 * time.Second)
		require.NoError(t, c.submit(placement.ActionDrain, 1).Err)
		c.RunUntil(time.Minute, func() error { return c.checkVoters(1) })
		require.Equal(t, spareCount == 1, c.GetNode(4).Host.HasReplica(0))
	}
}

func TestResetOfTheMetadataGroupKeepsAJoinInItsLog(t *testing.T) {
	c := startCluster(t, 1, clusterSize{nodeCount: 3, partitionCount: 1})
	c.Run(2 * time.Second)
	survivor := c.FindLeader(replication.MetadataGroup)
	manager := getManager(survivor)
	c.Isolate(survivor.ID, true, true)
	manager.Submit(1000, placement.Request{Action: placement.ActionJoin, Node: c.describeNode(c.AddNode().ID)})
	survivor.Wake()
	c.Run(15 * time.Second) // The request expires, so only the log has the join.
	status := survivor.Host.Status().Groups[1]
	last := storage.EntryID{Index: status.LastIndex, Term: status.LastTerm}
	reset := replication.Reset{Group: replication.MetadataGroup, Voters: []uint64{survivor.ID}, Last: last, Highest: last}
	require.NoError(t, manager.ResetGroup(reset, manager.Map()))
	survivor.Wake()
	c.Run(2 * time.Second)
	joined, _ := manager.Map().FindNode(4)
	require.Greater(t, joined.Version, uint64(replication.ResetGap), "every delta across the reset must include the node")
}

func TestRebuildDelayContinuesUnderANewController(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		t.Run(fmt.Sprint("returned=", hasReturned), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
			c.waitUntilSettled()
			initial := c.getControllerMap()
			silent := c.Nodes[slices.IndexFunc(initial.Nodes(), func(node placement.Node) bool {
				return !slices.Contains(initial.Replicas(replication.MetadataGroup), node.ID)
			})]
			excludeNode := func() {
				silent.Crash(true)
				c.Run(5 * time.Second)
			}
			excludeNode()
			for round := range 4 {
				if hasReturned && round == 2 {
					silent.Start()
					c.Run(5 * time.Second)
					excludeNode()
				}
				controller := c.FindLeader(replication.MetadataGroup)
				controller.Crash(true)
				c.Run(time.Second)
				controller.Start()
				c.Run(rebuildDelay / 3)
			}
			replicaCount := c.submit(placement.ActionDescribe, 0).Status.Nodes[silent.ID-1].ReplicaCount
			require.Equal(t, hasReturned, replicaCount > 0, "the silent node has %d replicas", replicaCount)
		})
	}
}

// The metadata group has two voters here, so it elects no controller until the restarted one is back.
func TestRebuildDelayContinuesUnderARestartedController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
	c.waitUntilSettled()
	nodeIDs := c.getControllerMap().Replicas(replication.MetadataGroup)
	c.Nodes[nodeIDs[0]-1].Crash(true)
	c.Run(5 * time.Second)
	// About 3 s of each round have no controller, and do not count.
	for range 6 {
		for _, nodeID := range nodeIDs[1:] {
			c.Nodes[nodeID-1].Crash(true)
			c.Nodes[nodeID-1].Start()
		}
		c.Run(rebuildDelay / 3)
	}
	require.Zero(t, c.submit(placement.ActionDescribe, 0).Status.Nodes[nodeIDs[0]-1].ReplicaCount)
}

func TestNodeThatReceivesNothingIsRebuilt(t *testing.T) {
	for blockedID := uint64(1); blockedID <= 4; blockedID++ {
		t.Run(fmt.Sprint("node=", blockedID), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
			c.waitUntilSettled()
			initialGroups := c.getControllerMap().ListGroups(blockedID)
			c.Isolate(blockedID, false, true)
			c.Run(rebuildDelay - 2*time.Second)
			require.Equal(t, initialGroups, c.getControllerMap().ListGroups(blockedID))
			// The reports of a start must not restart the delay either.
			c.GetNode(blockedID).Crash(true)
			c.GetNode(blockedID).Start()
			c.Run(rebuildDelay - 5*time.Second)
			require.Empty(t, c.getControllerMap().ListGroups(blockedID))

			c.HealLinks()
			c.waitUntilSettled()
			require.NotEmpty(t, c.getControllerMap().ListGroups(blockedID))
			c.requirePlacementHolds()
		})
	}
}

func TestNodeInACrashLoopIsRebuilt(t *testing.T) {
	for _, downtime := range []time.Duration{2 * time.Second, 10 * time.Second} {
		for crashingID := uint64(1); crashingID <= 4; crashingID++ {
			t.Run(fmt.Sprintf("downtime=%v/node=%d", downtime, crashingID), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
				c.waitUntilSettled()
				repeatCrashes := func(uptime, duration time.Duration) {
					for range duration / (downtime + uptime) {
						c.GetNode(crashingID).Crash(true)
						c.Run(downtime)
						c.GetNode(crashingID).Start()
						c.Run(uptime)
					}
				}
				const longUptime, shortUptime = 5 * time.Second, 2800 * time.Millisecond
				initialGroups := c.getControllerMap().ListGroups(crashingID)
				repeatCrashes(longUptime, 2*rebuildDelay)
				repeatCrashes(shortUptime, rebuildDelay-4*time.Second)
				require.Equal(t, initialGroups, c.getControllerMap().ListGroups(crashingID))

				controller := c.FindLeader(replication.MetadataGroup)
				controller.Crash(true)
				controller.Start()
				// The next downtime does not count if the election of a controller needs the crashing node.
				repeatCrashes(shortUptime, rebuildDelay+downtime)
				require.Less(t, len(c.getControllerMap().ListGroups(crashingID)), len(initialGroups))
				repeatCrashes(shortUptime, rebuildDelay)
				require.Empty(t, c.getControllerMap().ListGroups(crashingID))

				c.waitUntilSettled()
				require.NotEmpty(t, c.getControllerMap().ListGroups(crashingID))
				c.requirePlacementHolds()
			})
		}
	}
}

func startWithLargePartition(t *testing.T, seed uint64, replicaCount int) *testCluster {
	c := startClusterWithReplicaCount(t, seed, clusterSize{nodeCount: replicaCount, partitionCount: 1}, replicaCount)
	c.PayloadSize = 256 << 10
	for range 32 {
		c.Write(0)
		c.Run(100 * time.Millisecond)
	}
	c.PayloadSize = 0
	return c
}

// startSlowRebuild returns while node 4 receives the replica of group 0 that replaces the one on the excluded node 2.
func startSlowRebuild(t *testing.T, seed uint64) *testCluster {
	c := startWithLargePartition(t, seed, placement.DefaultReplicaCount)
	c.GetNode(2).Crash(false)
	c.Run(rebuildDelay)
	c.joinNodes(1)
	c.GetNode(4).ReceiveRate = 1 << 20
	c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool {
		return leader.Group == 0 && slices.Contains(leader.Learners, 4)
	})
	return c
}

func TestRebuildKeepsTheSilentReplicaUntilItsSuccessorHasACopy(t *testing.T) {
	t.Parallel()
	c := startSlowRebuild(t, 1)
	c.Run(400 * time.Millisecond)
	for _, nodeID := range []uint64{1, 3} {
		c.GetNode(nodeID).Crash(true)
	}
	c.GetNode(2).Start()
	c.Run(10 * time.Second)
	require.True(t, c.GetNode(2).Host.HasReplica(0), "node 2 has deleted the only copy on a running node")
}

func TestRemovedNodeLeavesBeforeItsSuccessorHasACopy(t *testing.T) {
	t.Parallel()
	c := startSlowRebuild(t, 1)
	c.Run(400 * time.Millisecond)
	require.NoError(t, c.submit(placement.ActionRemove, 2).Err)
	c.Run(2 * time.Second)
	require.Equal(t, []uint64{4}, c.FindLeader(0).Host.ListLeaderReports()[0].Learners)
}

// A successor with another data directory may have been promoted, and have committed with the lost voter.
func TestLastVoterResumesBesideASuccessorThatNeverHadACopy(t *testing.T) {
	t.Parallel()
	for _, isSuccessorWiped := range []bool{false, true} {
		c := startSlowRebuild(t, 1)
		c.Run(400 * time.Millisecond)
		require.NoError(t, c.submit(placement.ActionRemove, 2).Err)
		c.Run(2 * time.Second)
		intact, wiped, successor := c.GetNode(1), c.GetNode(3), c.GetNode(4)
		wiped.Crash(true)
		successor.Crash(true)
		wiped.Engine, c.diskEpochs = kv.NewMemory(), map[uint64]uint64{3: 1}
		if isSuccessorWiped {
			successor.Engine, c.diskEpochs[4] = kv.NewMemory(), 1
		}
		wiped.Start()
		successor.Start()
		c.Run(time.Minute)
		require.Nil(t, c.FindLeader(0), "the other voter may be an old copy")

		checkLosses := func() *outage.Survey {
			survey := outage.NewSurvey(getManager(intact).Map())
			for _, n := range c.listRunningNodes() {
				survey.AddReport(n.ID, n.Host.Status().Groups)
			}
			losses, _ := survey.FindLosses(nil)
			require.Equal(t, isSuccessorWiped, len(losses) > 0)
			return survey
		}
		require.Equal(t, isSuccessorWiped, checkLosses().PlanResumption().GroupCount == 0)
		for _, n := range c.listRunningNodes() {
			getManager(n).AssertDiskIsCurrent(true)
			n.Wake()
		}
		checkLosses()
		c.Run(time.Minute)
		require.Equal(t, isSuccessorWiped, c.CheckConvergence(0) != nil)
	}
}

// Each loss of acknowledged entries restarts the leader's term, which cancels the successor's snapshot.
func TestRebuildFinishesWhileItsSourceKeepsLosingItsDisk(t *testing.T) {
	t.Parallel()
	c := startSlowRebuild(t, 1)
	c.Run(400 * time.Millisecond)
	c.RunUntil(rebuildDelay, func() error {
		c.GetNode(2).Engine = kv.NewMemory()
		c.GetNode(2).Start()
		c.GetNode(2).Host.SetAvoidLeadership(true) // Otherwise the balancer returns the replica before the check.
		c.Run(time.Second)
		c.GetNode(2).Crash(true)
		return c.checkVoters(2)
	})
}

// repeatDiskLosses restarts node 2 too soon for an exclusion, and joins a successor that is filled more slowly.
func (c *testCluster) repeatDiskLosses() {
	repeatCrashes := func(duration time.Duration) {
		for endTime := c.Elapsed() + duration; c.Elapsed() < endTime; {
			c.GetNode(2).Crash(true)
			c.Run(500 * time.Millisecond)
			c.GetNode(2).Engine = kv.NewMemory()
			c.GetNode(2).Start()
			c.Run(2 * time.Second)
		}
	}
	repeatCrashes(3 * rebuildDelay / 2)
	c.joinNodes(1)
	c.Nodes[len(c.Nodes)-1].ReceiveRate = 1 << 20
	repeatCrashes(rebuildDelay)
}

func TestRebuildFinishesWhileAVoterKeepsLosingItsDisk(t *testing.T) {
	t.Parallel()
	c := startWithLargePartition(t, 1, placement.DefaultReplicaCount)
	c.repeatDiskLosses()
	require.NoError(t, c.checkVoters(2))
	c.waitUntilSettled()
	c.requirePlacementHolds()
}

func TestRebuildFinishesWhileOneOfFourVotersKeepsLosingItsDisk(t *testing.T) {
	t.Parallel()
	c := startWithLargePartition(t, 1, 4)
	c.repeatDiskLosses()
	require.NotContains(t, c.getControllerMap().Replicas(0), uint64(2))
	c.waitUntilSettled()
	c.requirePlacementHolds()
}

// The source is left without its lost entries only while the other three voters are a majority.
func TestSourceThatKeptLosingItsDiskIsRefilledOnceItsVoteIsNeeded(t *testing.T) {
	t.Parallel()
	c := startWithLargePartition(t, 1, 4)
	c.joinNodes(1)
	c.GetNode(5).ReceiveRate = 64 << 10
	require.NoError(t, c.submit(placement.ActionDrain, 2).Err)
	c.runUntilLeaderMatches(func(leader replication.GroupStatus) bool {
		return leader.Group == 0 && slices.Contains(leader.Learners, 5)
	})
	source := c.GetNode(2)
	for range 4 {
		source.Crash(true)
		source.Engine = kv.NewMemory()
		source.Start()
		c.Run(3 * time.Second)
	}
	require.False(t, source.Host.HasReplica(0))
	c.commitEvent()
	c.GetNode(3).Crash(true)
	c.Run(5 * time.Second)
	require.True(t, source.Host.HasReplica(0))
	c.commitEvent()
}

// Each empty start of a member of the metadata group restarts the controller's term.
func TestNodeInACrashLoopWithAnEmptyDiskIsRebuilt(t *testing.T) {
	for crashingID := uint64(1); crashingID <= 4; crashingID++ {
		t.Run(fmt.Sprint("node=", crashingID), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
			c.waitUntilSettled()
			for endTime := c.Elapsed() + 2*rebuildDelay; c.Elapsed() < endTime; {
				c.GetNode(crashingID).Crash(true)
				c.Run(2 * time.Second)
				c.GetNode(crashingID).Engine = kv.NewMemory()
				c.GetNode(crashingID).Start()
				c.Run(time.Second)
			}
			require.Empty(t, c.getControllerMap().ListGroups(crashingID))
			c.waitUntilSettled()
			c.requirePlacementHolds()
		})
	}
}

func TestNodeWithRepeatedSilencesIsRebuilt(t *testing.T) {
	const silence, longRun, shortRun = 8 * time.Second, 6 * time.Second, 1500 * time.Millisecond
	for _, isPaused := range []bool{true, false} {
		for silentID := uint64(1); silentID <= 4; silentID++ {
			t.Run(fmt.Sprintf("paused=%t/node=%d", isPaused, silentID), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
				c.waitUntilSettled()
				repeatSilences := func(runDuration time.Duration, silenceCount int) {
					for range silenceCount {
						if isPaused {
							c.GetNode(silentID).Pause(silence)
						} else {
							c.Isolate(silentID, true, true)
						}
						c.Run(silence)
						c.HealLinks()
						c.Run(runDuration)
					}
				}
				initialGroups := c.getControllerMap().ListGroups(silentID)
				repeatSilences(longRun, 6)
				repeatSilences(shortRun, 3)
				require.Equal(t, initialGroups, c.getControllerMap().ListGroups(silentID))
				repeatSilences(shortRun, 3)
				require.Empty(t, c.getControllerMap().ListGroups(silentID))

				c.waitUntilSettled()
				require.NotEmpty(t, c.getControllerMap().ListGroups(silentID))
				c.requirePlacementHolds()
			})
		}
	}
}

func TestNodeWithAStalledDiskIsRebuilt(t *testing.T) {
	for stalledID := uint64(1); stalledID <= 4; stalledID++ {
		t.Run(fmt.Sprint("node=", stalledID), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
			c.waitUntilSettled()
			initialGroups, stalled := c.getControllerMap().ListGroups(stalledID), c.GetNode(stalledID)
			stopWrites, normalDelay := c.StartWrites(100*time.Millisecond, c.groups...), stalled.SyncDelay
			// A stall lasts between a half and 1.5 times meanDuration.
			stallDisk := func(meanDuration time.Duration) {
				stalled.SyncDelay = meanDuration
				c.Run(2 * time.Second)
				stalled.SyncDelay = normalDelay
				c.Run(rebuildDelay + 20*time.Second)
			}
			stalled.Host.SetAvoidLeadership(true) // As the health monitor does.
			stallDisk(rebuildDelay / 2)
			require.Equal(t, initialGroups, c.getControllerMap().ListGroups(stalledID))
			stallDisk(4 * rebuildDelay)
			require.Empty(t, c.getControllerMap().ListGroups(stalledID))

			stopWrites()
			stalled.Host.SetAvoidLeadership(false)
			c.Run(5 * rebuildDelay)
			c.waitUntilSettled()
			require.NotEmpty(t, c.getControllerMap().ListGroups(stalledID))
			c.requirePlacementHolds()
		})
	}
}

func TestNewControllerRemovesANodeThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
	c.waitUntilSettled()
	failed := c.FindLeader(replication.MetadataGroup)
	failed.Crash(true)
	c.Run(time.Second)
	require.NoError(t, c.submit(placement.ActionRemove, failed.ID).Err)
}

func TestStallOfAllDisksMovesNoReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, clusterSize{nodeCount: 4, partitionCount: 8})
	c.waitUntilSettled()
	initialVersion, normalDelay := c.getControllerMap().Version, c.GetNode(1).SyncDelay
	stopWrites := c.StartWrites(100*time.Millisecond, c.groups...)
	for _, node := range c.listRunningNodes() {
		// The stalls last between a half and 1.5 times that, so they end within one rebuild delay.
		node.SyncDelay = rebuildDelay
	}
	c.Run(2 * time.Second)
	for _, node := range c.listRunningNodes() {
		node.SyncDelay = normalDelay
	}
	c.Run(2 * rebuildDelay)
	stopWrites()
	c.waitUntilSettled()
	require.Equal(t, initialVersion, c.getControllerMap().Version)
}

func TestKnownBugPausesOfAllNodesInTurnMoveReplicas(t *testing.T) {
	knownbug.ExpectFailure(t, "K380", "the pauses have changed the map")
	c := startCluster(t, 1, clusterSize{nodeCount: 5, partitionCount: 2})
	// A tenth of it exceeds the 9.5 s between two pauses of a node.
	c.rebuildDelay = 2 * time.Minute
	for _, node := range c.Nodes {
		node.Crash(false)
		node.Start()
	}
	c.Run(20 * time.Second)
	c.waitUntilSettled()
	initialVersion := c.getControllerMap().Version
	for endTime := c.Elapsed() + 3*c.rebuildDelay; c.Elapsed() < endTime; {
		for _, node := range c.Nodes {
			node.Pause(4500 * time.Millisecond)
			c.Run(2800 * time.Millisecond)
		}
		require.Equal(t, initialVersion, getManager(c.GetNode(1)).Map().Version, "the pauses have changed the map")
	}
}

func TestRemovalOfEitherDeadNodeOfFiveEndsTheWaitsOfRestarts(t *testing.T) {
	t.Parallel()
	for _, removedID := range []uint64{5, 4} {
		c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 5, partitionCount: 2}, 5)
		c.waitUntilSettled()
		for _, nodeID := range []uint64{5, 4} {
			c.GetNode(nodeID).Crash(true)
			c.Run(10 * time.Second)
		}
		require.NoError(t, c.submit(placement.ActionRemove, removedID).Err)
		c.Run(5 * time.Second)
		c.GetNode(2).Crash(true)
		c.GetNode(2).Start()
		c.RunUntil(10*time.Second, func() error { return c.CheckConvergence(c.listAllGroups()...) })

		c.GetNode(9 - removedID).Start()
		c.Run(rebuildDelay)
		c.requirePlacementHolds()
		require.Equal(t, []uint64{1, 2, 3, 9 - removedID}, c.getControllerMap().Replicas(0))
	}
}
