package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// requireHandoverBehindGrowingQueues limits both directions of one node's links to half of their
// traffic, while every message in the cluster has a one-way delay of commonDelay.
func requireHandoverBehindGrowingQueues(t *testing.T, commonDelay time.Duration) {
	t.Helper()
	const timeout = 30 * time.Second
	for seed := range uint64(seedCount) {
		c := startCluster(seed, 3, nil)
		for _, n := range c.nodes {
			n.sendDelay = commonDelay
		}
		c.run(5 * time.Second)
		limited := c.nodes[0]
		require.False(t, limited.monitor.Verdict().AvoidsLeadership, "seed %d: handover before the limit", seed)

		c.linkDelays = map[[2]uint64]time.Duration{}
		for startTime := c.now; !limited.monitor.Verdict().AvoidsLeadership; c.run(100 * ms) {
			elapsed := c.now - startTime
			require.Less(t, elapsed, timeout, "seed %d: no handover, with the verdict %+v", seed, limited.monitor.Verdict())
			for _, peer := range c.nodes[1:] {
				c.linkDelays[[2]uint64{limited.ID, peer.ID}] = elapsed
				c.linkDelays[[2]uint64{peer.ID, limited.ID}] = elapsed
			}
		}
	}
}

func TestGrowingQueuesCauseAHandoverWhilePeersHaveADelayOf80ms(t *testing.T) {
	requireHandoverBehindGrowingQueues(t, 40*ms)
}

func TestKnownBugGrowingQueuesCauseAHandoverWhilePeersHaveADelayOf120ms(t *testing.T) {
	knownbug.ExpectFailure(t, "K482", "no handover, with the verdict")
	requireHandoverBehindGrowingQueues(t, 60*ms)
}
