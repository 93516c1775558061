package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/storage/kv"
)

// checkOldDiskAfterPromotion copies the disk of node 1 at copyOffset from the failure of node 2, and promotes node 3.
// Nodes 1 and 2 then meet again, the first on that copy and without watermarks. The disks of stalledIDs sync nothing before the failure.
func checkOldDiskAfterPromotion(t *testing.T, copyOffset time.Duration, isKilled bool, stalledIDs ...uint64) {
	failureDelay := 2 * time.Second
	c := excludeThirdNode(t, 1)
	for _, nodeID := range stalledIDs {
		failureDelay = 10 * time.Second
		stalled, syncDelay := c.GetNode(nodeID), c.GetNode(nodeID).SyncDelay
		stalled.SyncDelay = failureDelay
		c.Schedule(failureDelay, func() { stalled.SyncDelay = syncDelay })
	}
	restored, missing, promoted := c.GetNode(1), c.GetNode(2), c.GetNode(3)
	var backup *kv.Memory
	c.Schedule(failureDelay+copyOffset, func() { backup = restored.Engine.Clone() })
	c.Run(failureDelay)
	if c.Isolate(missing.ID, true, true); isKilled {
		missing.Crash(true)
	}
	promoted.Start()
	for range 3 {
		c.Run(4 * time.Second)
		assertDisksWithout(t, c, missing)
	}
	c.Run(2 * time.Second)
	commitEvents(t, c)

	promoted.Crash(true)
	restartWithDisk(restored, backup)
	if c.HealLinks(); isKilled {
		missing.Start()
	}
	for range 2 {
		requireNoCommits(t, c, 5*time.Second)
		// A disk that was stalled itself has the tick that was heard, so the other voter waits instead.
		waiting := restored
		if slices.Contains(stalledIDs, restored.ID) {
			waiting = missing
		}
		require.Equal(t, []uint64{promoted.ID}, getGroupStatus(waiting, 0).AwaitedNodes)
		restartNode(restored)
	}
	promoted.Start()
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
}

func TestVoterOnAnOldDiskAwaitsTheLearnerThatItMayHavePromoted(t *testing.T) {
	for _, copyOffset := range []time.Duration{-2 * time.Second, -800 * time.Millisecond, 1400 * time.Millisecond, 3 * time.Second} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset=%v/killed=%t", copyOffset, isKilled), func(t *testing.T) { checkOldDiskAfterPromotion(t, copyOffset, isKilled) })
		}
	}
}

func TestStalledDiskDoesNotHideAnOldCopy(t *testing.T) {
	for _, stalledID := range []uint64{1, 2} {
		t.Run(fmt.Sprint("stalled=", stalledID), func(t *testing.T) { checkOldDiskAfterPromotion(t, -5*time.Second, true, stalledID) })
	}
}

func TestKnownBugCopyFromTheFailureOfTheOtherVoterRevivesItsHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "K45", "which differs from the history")
	checkOldDiskAfterPromotion(t, 0, true)
}

func TestTwoVotersResumeWithoutTheLearnerAfterAPowerLoss(t *testing.T) {
	c := excludeThirdNode(t, 1)
	syncDelay := c.GetNode(1).SyncDelay
	for round := range 60 {
		// In two of three rounds, one disk is stalled when the power fails. That looks like a copy from the stall, and may need an assertion.
		stalled := c.Nodes[round%3]
		stalled.SyncDelay = 2 * time.Second
		c.Run(c.DrawDuration(4 * time.Second))
		stalled.SyncDelay = syncDelay
		restartNode(c.GetNode(1))
		restartNode(c.GetNode(2))
		if c.Run(3 * time.Second); stalled.ID != 3 {
			assertDisks(t, c)
			c.Run(time.Second)
		}
		commitEvents(t, c)
	}
}

// Node 2 forgets the tick that node 1 has reached in an earlier exclusion.
func TestVoterRestartsRightAfterAnExclusionBesideARefilledVoter(t *testing.T) {
	c := excludeThirdNode(t, 1)
	c.Run(3 * time.Second)
	c.GetNode(3).Start()
	c.Run(3 * time.Second)
	restartWithDisk(c.GetNode(2), kv.NewMemory())
	c.Run(3 * time.Second)
	c.GetNode(3).Crash(true)
	c.Run(2900 * time.Millisecond)
	stepUntil(t, c, func() bool {
		return len(getGroupStatus(c.GetNode(1), 0).Voters) == 2 && len(getGroupStatus(c.GetNode(2), 0).Voters) == 2
	})
	restartNode(c.GetNode(1))
	c.Run(3 * time.Second)
	commitEvents(t, c)
}

func TestAssertionResumesTwoVotersThatStoppedAtDifferentTimes(t *testing.T) {
	c := excludeThirdNode(t, 1)
	c.GetNode(2).Crash(true)
	c.Run(5 * time.Second)
	restartNode(c.GetNode(1))
	c.GetNode(2).Start()
	requireNoCommits(t, c, 5*time.Second)
	assertDisks(t, c)
	c.Run(time.Second)
	commitEvents(t, c)

	restartNode(c.GetNode(1))
	c.Run(2 * time.Second)
	commitEvents(t, c)
}
