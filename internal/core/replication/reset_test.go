package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// acceptLoss executes lineal admin accept-data-loss for group 0, and returns the source, or nil if there is no loss.
func acceptLoss(t *testing.T, c *replicationtest.Cluster) (source *replicationtest.Node) {
	_, orders := surveyNodes(t, c).FindLosses(nil)
	for _, order := range orders {
		if reset := order.Resets[0]; reset.Group == 0 {
			source = c.GetNode(order.NodeID)
			var err error
			reset.NewerStores, err = reset.MergeDonors(t.Context(), source.DB, func(nodeID uint64) replication.PartReader { return c.GetNode(nodeID).DB.NewPartReader(0) }, nil)
			require.NoError(t, err)
			require.NoError(t, source.Host.ResetGroup(reset))
			source.Wake()
		}
	}
	return source
}

// loseMajority wipes the first nodes of an idle group, so that the others hold every event.
func loseMajority(t *testing.T, seed uint64, replicaCount int) *replicationtest.Cluster {
	c := startCluster(t, replicaCount, replicaCount, 1, replicationtest.Options{Seed: seed})
	waitForConvergence(t, c, 0)
	commitEvents(t, c)
	waitForConvergence(t, c, 0)
	unmountDisks(c.Nodes[:replicaCount/2+1]...)
	c.Run(5 * time.Second)
	return c
}

// interruptReset calls interrupt at every stage of a reset, from the moment at which it is durable.
func interruptReset(t *testing.T, replicaCount int, interrupt func(t *testing.T, c *replicationtest.Cluster, source *replicationtest.Node)) {
	for step := range uint64(30) {
		t.Run(fmt.Sprint("step=", step), func(t *testing.T) {
			t.Parallel()
			c := loseMajority(t, step, replicaCount)
			source := acceptLoss(t, c)
			stepUntil(t, c, func() bool {
				return getGroupStatus(source, 0).AppliedIndex >= replication.ResetGap && source.Host.HasReplica(0)
			})
			c.Run(time.Duration(step*step) * time.Millisecond)
			interrupt(t, c, source)
			waitForConvergence(t, c, 0)
			commitEvents(t, c)
		})
	}
}

func TestResetSurvivesARestartOfEveryNode(t *testing.T) {
	interruptReset(t, 3, func(_ *testing.T, c *replicationtest.Cluster, _ *replicationtest.Node) {
		for _, n := range c.Nodes {
			restartNode(n)
		}
	})
}

func TestLossOfTheSourceDuringAResetKeepsTheOtherCopy(t *testing.T) {
	interruptReset(t, 5, func(t *testing.T, c *replicationtest.Cluster, source *replicationtest.Node) {
		restartWithDisk(source, kv.NewMemory())
		c.Run(5 * time.Second)
		acceptLoss(t, c)
	})
}

func TestLossOfTheOnlyCopyDuringAResetCanBeAccepted(t *testing.T) {
	c := loseMajority(t, 1, 3)
	source := acceptLoss(t, c)
	stepUntil(t, c, func() bool { return getGroupStatus(c.GetNode(1), 0).CreationIndex >= replication.ResetGap })
	// The other voters know of the reset, and have no snapshot yet.
	source.Crash(true)
	c.Run(time.Second)
	c.ResetHistory(0, 0)
	source.Engine = kv.NewMemory()
	source.Start()
	c.Run(5 * time.Second)
	require.NotNil(t, acceptLoss(t, c))
	waitForConvergence(t, c, 0)
}

func TestReplicaOutsideAResetIsDeletedOnlyOnceAMajorityHasTheData(t *testing.T) {
	c := loseMajority(t, 1, 5)
	source, outsider := c.GetNode(4), c.GetNode(5)
	status := getGroupStatus(source, 0)
	last := storage.EntryID{Index: status.LastIndex, Term: status.LastTerm}
	c.CutLink(source.ID, 1)
	c.CutLink(source.ID, 2)
	for _, n := range c.Nodes {
		n.Extension = nil
		n.Host.SetTarget(0, []uint64{1, 2, 4}, false)
	}
	require.NoError(t, source.Host.ResetGroup(replication.Reset{Voters: []uint64{1, 2, 4}, Last: last, Highest: last}))
	source.Wake()
	c.Run(10 * time.Second)
	require.Equal(t, c.CountCommits(0), outsider.ReadHead(0).Seq)
	c.HealLinks()
	waitForConvergence(t, c, 0)
	require.Zero(t, outsider.ReadHead(0).Seq)
}

func TestResetKeepsTheStoresOfTheMostRecentDamagedReplica(t *testing.T) {
	for hasEmptyDisk, expectedSourceID := range map[bool]uint64{false: 2, true: 3} {
		c, _ := startIdleCluster(t, 1, 1)
		commitEvents(t, c)
		c.GetNode(1).Host.ReportDamage(0, eventlog.ErrCorrupt)
		c.Isolate(1, true, true)
		c.Run(2 * time.Second)
		commitEvents(t, c)
		c.Run(time.Second)
		c.GetNode(2).Host.ReportDamage(0, eventlog.ErrCorrupt)
		if hasEmptyDisk {
			restartWithDisk(c.GetNode(3), kv.NewMemory())
		} else {
			c.GetNode(3).Host.ReportDamage(0, eventlog.ErrCorrupt)
		}
		c.HealLinks()
		c.Run(5 * time.Second)
		require.Equal(t, expectedSourceID, acceptLoss(t, c).ID)
		waitForConvergence(t, c, 0)
		require.Equal(t, c.CountCommits(0), c.GetNode(3).ReadHead(0).Seq)
	}
}

func TestReplicasOfAnEarlierEpochStop(t *testing.T) {
	c, _ := startIdleCluster(t, 1, 1)
	for _, n := range c.Nodes {
		n.Host.SetEpochStart(0, replication.ResetGap)
		n.Wake()
	}
	c.Run(time.Minute)
	require.Nil(t, c.FindLeader(0))
	require.Equal(t, replication.StateStopped, getGroupStatus(c.GetNode(1), 0).State)
}
