package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnansweredCallFindsADetourThatLastsAsLongAsTheCut(t *testing.T) {
	for name, isCut := range map[string]func(from, to *testNode) bool{
		"both directions": func(from, to *testNode) bool { return from.ID+to.ID == 3 },
		"call":            func(from, to *testNode) bool { return from.ID == 1 && to.ID == 2 },
		"reply":           func(from, to *testNode) bool { return from.ID == 2 && to.ID == 1 },
		"slow callee":     func(_, _ *testNode) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			// Among 40 nodes, the first two are no neighbors.
			c := startCluster(1, 40, nil)
			caller, callee := c.nodes[0], c.nodes[1]
			c.isCut = isCut
			caller.monitor.RecordUnansweredCall(c.readClock(), callee.ID)
			for _, duration := range []time.Duration{1200 * ms, 15 * time.Second} {
				c.run(duration)
				require.Equal(t, isCut(caller, callee), caller.monitor.FindDetour(callee.ID) != 0)
				require.Equal(t, isCut(callee, caller), callee.monitor.FindDetour(caller.ID) != 0)
			}
			c.isCut = nil
			c.run(5 * time.Second)
			require.Empty(t, append(caller.monitor.Verdict().Detours, callee.monitor.Verdict().Detours...))
			c.isCut = func(from, to *testNode) bool {
				require.NotEqualValues(t, 3, from.ID+to.ID, "the probes must end")
				return false
			}
			c.run(time.Second)
		})
	}
}

func TestVerySlowLinkGetsAStableDetour(t *testing.T) {
	for _, delays := range [][2]time.Duration{{1200 * ms, 1200 * ms}, {2400 * ms, 0}, {3 * time.Second, 3 * time.Second}} {
		for _, nodeCount := range []int{3, 40} {
			t.Run(fmt.Sprintf("delays=%v/nodes=%d", delays, nodeCount), func(t *testing.T) {
				c := startCluster(1, nodeCount, nil)
				c.exchangePings(time.Second)
				c.linkDelays = map[[2]uint64]time.Duration{{1, 2}: delays[0], {2, 1}: delays[1]}
				c.exchangePings(4*time.Second + 2*(delays[0]+delays[1]))
				for index := range 150 {
					c.exchangePings(100 * ms)
					require.NotZero(t, c.nodes[0].monitor.FindDetour(2), "step %d", index)
					require.NotZero(t, c.nodes[1].monitor.FindDetour(1), "step %d", index)
				}
				c.linkDelays = nil
				c.exchangePings(8 * time.Second)
				require.Empty(t, append(c.nodes[0].monitor.Verdict().Detours, c.nodes[1].monitor.Verdict().Detours...))
				require.Empty(t, c.listEvictedNodes())
			})
		}
	}
}

func TestSlowLinkStaysInUseUnlessADetourIsNeededAndFaster(t *testing.T) {
	for name, delays := range map[string]map[[2]uint64]time.Duration{
		"within the timeouts": {{1, 2}: 500 * ms, {2, 1}: 500 * ms},
		"slow node":           {{1, 2}: 1800 * ms, {1, 3}: 1800 * ms},
	} {
		c := startCluster(1, 3, nil)
		c.linkDelays = delays
		c.run(10 * time.Second)
		for range 100 {
			c.run(100 * ms)
			for _, n := range c.nodes {
				require.Empty(t, n.monitor.Verdict().Detours, "%s: node %d", name, n.ID)
			}
		}
	}
}

func TestBulkTimeoutStartsADetourOnlyBesideAWorkingLiveConnection(t *testing.T) {
	c := startCluster(1, 3, nil)
	monitor := c.nodes[0].monitor
	c.run(4 * time.Second)
	require.True(t, monitor.RecordBulkTimeout(c.readClock(), 2))
	c.run(time.Second)
	require.EqualValues(t, 3, monitor.FindDetour(2))
	c.run(5 * time.Second)
	require.Empty(t, monitor.Verdict().Detours)

	c.isCut = func(from, to *testNode) bool { return from.ID == 2 || to.ID == 2 }
	c.run(2 * time.Second)
	c.isCut = nil
	c.run(time.Second)
	require.False(t, monitor.RecordBulkTimeout(c.readClock(), 2))
}
