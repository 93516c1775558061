package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
)

// sendLargeMessage blocks the probes from one node to another for duration.
func (c *testCluster) sendLargeMessage(from, to *testNode, duration time.Duration) {
	c.arrivalTimes[[2]uint64{from.ID, to.ID}] = c.now + duration
	for reportTime := c.now + 100*ms; reportTime < c.now+duration; reportTime += 100 * ms {
		c.arrivals[reportTime] = append(c.arrivals[reportTime], func() {
			from.monitor.RecordPartialMessage(c.readClock(), to.ID, false)
			to.monitor.RecordPartialMessage(c.readClock(), from.ID, true)
		})
	}
}

func TestSlowNodeIsEvictedBehindLargeMessages(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 9} {
		for _, isSender := range []bool{false, true} {
			t.Run(fmt.Sprint("nodes=", nodeCount, ",isSender=", isSender), func(t *testing.T) {
				for seed := range uint64(seedCount) {
					c := startCluster(seed, nodeCount, nil)
					slow := c.nodes[0]
					for _, other := range c.nodes[1:3] {
						if isSender {
							slow.paddingDelays[1] = time.Second
							c.sendLargeMessage(slow, other, time.Minute)
						} else {
							slow.paddingDelays[0] = time.Second
							c.sendLargeMessage(other, slow, time.Minute)
						}
					}
					require.Less(t, c.runUntilState(slow, health.Evicted, time.Minute), 2500*ms, "seed %d", seed)
					c.run(10 * time.Second)
					require.Equal(t, []uint64{slow.ID}, c.listEvictedNodes())
					require.Zero(t, slow.monitor.Verdict().TimeoutExtension)
					if isSender {
						require.False(t, c.nodes[1].monitor.RecordPartialMessage(c.readClock(), slow.ID, true), "the follower still waits for the message")
					}
				}
			})
		}
	}
}

func TestLargeMessagesAloneEvictNobody(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount                         int
		paddingDelay, zoneDelay, duration time.Duration
	}{
		"all links are slow":              {3, 400 * ms, 0, 13 * time.Second},
		"all links of five are slow":      {5, 400 * ms, 0, 13 * time.Second},
		"only the links to two are slow":  {5, 0, 0, 13 * time.Second},
		"slow start from a distant zone":  {3, 0, 140 * ms, 3 * time.Second},
		"all links are slow, one distant": {3, 700 * ms, 50 * ms, 13 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(seedCount) {
				c := startCluster(seed, test.nodeCount, func(n *testNode) {
					n.FailureDomain, n.cluster.zoneDelay = fmt.Sprint(n.ID == 1), test.zoneDelay
					n.paddingDelays = [2]time.Duration{test.paddingDelay, test.paddingDelay}
				})
				c.run(2 * time.Second)
				for _, follower := range c.nodes[1:3] {
					c.sendLargeMessage(c.nodes[0], follower, test.duration)
				}
				for range test.duration / (100 * ms) {
					c.run(100 * ms)
					for _, n := range c.nodes {
						require.False(t, n.monitor.Verdict().AvoidsLeadership, "seed %d, node %d", seed, n.ID)
					}
				}
			}
		})
	}
}

func TestDetourOutlastsALargeMessageUntilItsPeerStops(t *testing.T) {
	for _, hop := range [][2]int{{0, 2}, {2, 1}} {
		c := startCluster(1, 3, func(n *testNode) { n.paddingDelays[0] = time.Second })
		c.isCut = func(from, to *testNode) bool { return from.ID+to.ID == 3 }
		c.exchangePings(2 * time.Second)
		c.nodes[2].monitor.RecordForward(1, 2)
		c.sendLargeMessage(c.nodes[hop[0]], c.nodes[hop[1]], time.Minute)
		for range 100 {
			c.exchangePings(100 * ms)
			require.EqualValues(t, 3, c.nodes[0].monitor.FindDetour(2), "hop %v", hop)
			require.EqualValues(t, 3, c.nodes[1].monitor.FindDetour(1), "hop %v", hop)
		}
		require.False(t, c.nodes[0].monitor.ReceiveTransferProbe(c.readClock(), 2, &peerwire.TransferProbe{DelayedNodeId: 3}), "node 2 forwards nothing")

		// The other link stays blocked, which must not hide the failure.
		remaining := c.nodes[hop[0]+hop[1]-2]
		stopped := c.nodes[2-remaining.ID]
		stopped.monitor = nil
		c.run(3 * time.Second)
		require.Contains(t, remaining.monitor.Verdict().SilentPeers, stopped.ID, "hop %v", hop)
	}
}
