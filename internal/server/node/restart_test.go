package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
)

func excludeQuickly(config *node.Config) { config.Replication.ExclusionDelay = 200 * time.Millisecond }

// waitForExclusion waits until all partitions are available and none counts on a silent node.
func waitForExclusion(c *testcluster.Cluster, askedIndex int) {
	c.WaitUntil(func(ctx context.Context) error {
		status := c.Node(askedIndex).Cluster.DescribeCluster(ctx)
		if len(status.UnavailablePartitions) > 0 || len(status.Problems) != 1 {
			return fmt.Errorf("partitions %v are unavailable, and the problems are %q", status.UnavailablePartitions, status.Problems)
		}
		for _, member := range status.Nodes {
			if member.Status != nil && member.Replicas.CheckSettled() != nil {
				return member.Replicas.CheckSettled()
			}
		}
		return nil
	})
}

func TestNodesLosePowerInTurnWhileOneIsDown(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{IsInMemory: true, Configure: excludeQuickly}), newLoad()
	c.Stop(2)
	for index := range 2 {
		waitForExclusion(c, index)
		writes.start(t, c.Node(1-index))
		writes.waitForProgress(c)
		c.CutPower(index)
		c.Restart(index)
		writes.waitForProgress(c)
		writes.stop()
	}
	c.Restart(2)
	writes.verify(t, c, 0, 1, 2)
}

func TestAssertionResumesBesideAnExcludedNodeAndLasts(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{Configure: excludeQuickly}), newLoad()
	c.Stop(2)
	waitForExclusion(c, 0)
	writes.start(t, listNodes(c, 0, 1)...)
	writes.waitForProgress(c)
	c.Stop(0)
	writes.stop()
	c.Restart(2)
	waitForProblem(c, 2, "run: lineal admin assert-disk-current")
	c.WaitUntil(func(ctx context.Context) error {
		if _, err := assertDisks(ctx, c.Node(2)); err != nil {
			return err
		}
		return c.Node(2).Status.CheckReadiness(ctx)
	})
	waitForExclusion(c, 2)
	c.Restart(1)
	writes.verify(t, c, 1, 2)
	c.Restart(0)
	writes.verify(t, c, 0, 1, 2)
}
