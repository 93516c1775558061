package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
)

const seedCount = 10

func TestOnlyTheDegradedNodeIsEvicted(t *testing.T) {
	for _, test := range []struct {
		name     string
		resource health.Resource
		timeout  time.Duration
		degrade  func(*testNode)
	}{
		{"delay", health.Network, 3 * time.Second, func(n *testNode) { n.sendDelay = 150 * ms }},
		{"long delay", health.Network, 3 * time.Second, func(n *testNode) { n.sendDelay = 400 * ms }},
		{"loss", health.Network, 30 * time.Second, func(n *testNode) { n.lossRate = 0.2 }},
		{"loss under load", health.Network, 4 * time.Second, func(n *testNode) { n.lossRate, n.segmentsPerTick = 0.1, 30 }},
		{"loss on idle links", health.Network, 5 * time.Second, func(n *testNode) { n.lossRate, n.segmentsPerTick = 0.1, 3 }},
		{"quota", health.Processor, 4 * time.Second, func(n *testNode) { n.quotaPause = 90 * ms }},
		{"disk", health.Disk, 3 * time.Second, func(n *testNode) { n.diskDelay = 100 * ms }},
		{"slow reads", health.DiskRead, 3 * time.Second, func(n *testNode) { n.readDelay = 100 * ms }},
		{"stalled reads", health.DiskRead, 3 * time.Second, func(n *testNode) { n.readDelay = 10 * time.Second }},
	} {
		for _, nodeCount := range []int{3, 12} {
			t.Run(fmt.Sprintf("%s/nodes=%d", test.name, nodeCount), func(t *testing.T) {
				for seed := range uint64(seedCount) {
					c := startCluster(seed, nodeCount, nil)
					degraded := c.nodes[c.random.IntN(nodeCount)]
					test.degrade(degraded)
					require.Less(t, c.runUntilState(degraded, health.Evicted, test.timeout), test.timeout, "seed %d", seed)
					require.True(t, degraded.monitor.Verdict().AvoidsLeadership)
					require.Equal(t, test.resource, degraded.monitor.Verdict().Finding.Resource, "seed %d", seed)
					c.run(5 * time.Second)
					require.Equal(t, []uint64{degraded.ID}, c.listEvictedNodes(), "seed %d", seed)
				}
			})
		}
	}
}

func TestDisturbancesEvictNobody(t *testing.T) {
	// Each function runs on every node, twice a second.
	for name, disturb := range map[string]func(c *testCluster, n *testNode){
		"all processors overloaded":     func(c *testCluster, n *testNode) { n.quotaPause = time.Duration(40+c.random.IntN(55)) * ms },
		"all links lossy":               func(_ *testCluster, n *testNode) { n.lossRate, n.segmentsPerTick = 0.05, 30 },
		"all links congested":           func(c *testCluster, n *testNode) { n.sendDelay = time.Duration(50+c.random.IntN(350)) * ms },
		"all disks overloaded":          func(c *testCluster, n *testNode) { n.diskDelay = time.Duration(2+c.random.IntN(900)) * ms },
		"all idle links slightly lossy": func(_ *testCluster, n *testNode) { n.lossRate, n.segmentsPerTick = 0.01, 3 },
		"busy machines with jitter": func(c *testCluster, n *testNode) {
			n.sendDelay, n.quotaPause = time.Duration(10+c.random.IntN(40))*ms, time.Duration(c.random.IntN(50))*ms
			n.lossRate, n.segmentsPerTick = 0.002, 10
		},
		"all reads slow": func(c *testCluster, n *testNode) { n.readDelay = time.Duration(2+c.random.IntN(900)) * ms },
		"uneven overload": func(_ *testCluster, n *testNode) {
			if n.diskDelay = 150 * ms; n.ID == 1 {
				n.diskDelay = 900 * ms
			}
		},
		"congestion between zones": func(c *testCluster, _ *testNode) { c.zoneDelay = 100 * ms },
		"occasional pauses": func(c *testCluster, n *testNode) {
			if c.random.IntN(20) == 0 {
				n.pauseEndTime = c.now + time.Duration(c.random.IntN(400))*ms
			}
		},
		"long pauses of one node": func(c *testCluster, n *testNode) {
			if n.ID == 1 && c.now > n.pauseEndTime+5*time.Second {
				n.pauseEndTime = c.now + 3*time.Second
			}
		},
		"pauses of the whole cluster": func(c *testCluster, n *testNode) {
			if c.now > n.pauseEndTime+time.Second {
				n.pauseEndTime = c.now + 2*time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(seedCount) {
				c := startCluster(seed, 3+3*int(seed%3), func(n *testNode) { n.FailureDomain = fmt.Sprint(n.ID % 3) })
				for range 80 {
					for _, n := range c.nodes {
						disturb(c, n)
					}
					c.run(500 * ms)
				}
				require.Empty(t, c.listEvictedNodes(), "seed %d", seed)
			}
		})
	}
}

func TestFastReadsHideNoSlowWritesOfIdlePeers(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.readDelay, n.diskDelay = ms, 80*ms })
	c.run(time.Second)
	c.nodes[1].diskDelay, c.nodes[2].diskDelay = 0, 0
	c.run(time.Minute)
	require.Empty(t, c.listEvictedNodes())
}

func TestSlowReadsOnAllNodesHideNoOtherOutlier(t *testing.T) {
	for resource, degrade := range map[health.Resource]func(*testNode){
		health.Disk:    func(n *testNode) { n.diskDelay = 800 * ms },
		health.Network: func(n *testNode) { n.sendDelay = 150 * ms },
	} {
		c := startCluster(1, 3, func(n *testNode) { n.readDelay = 150 * ms })
		n := c.nodes[0]
		degrade(n)
		require.Less(t, c.runUntilState(n, health.Evicted, 3*time.Second), 3*time.Second, resource)
		require.Equal(t, resource, n.monitor.Verdict().Finding.Resource)
	}
}

func TestPauseDuringAReadIsNoStall(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.readDelay = ms })
	n := c.nodes[0]
	for n.pauseEndTime = c.now + 3*time.Second; c.now < n.pauseEndTime+time.Second; c.run(10 * ms) {
		require.Less(t, n.monitor.Verdict().Delays[health.DiskRead], 500*ms)
	}
}

func TestLeadershipsLeaveAQueueBeforeTheDevices(t *testing.T) {
	c := startCluster(1, 3, nil)
	n := c.nodes[0]
	for n.sendDelay = 150 * ms; !n.monitor.Verdict().AvoidsLeadership; c.run(10 * ms) {
		require.Less(t, c.now, time.Minute)
	}
	require.Greater(t, c.runUntilState(n, health.Evicted, time.Second), 100*ms)
	require.Equal(t, health.Evicted, n.getState())
}

func TestOnlyANodeWithVerySlowLinksRefusesRequests(t *testing.T) {
	c := startCluster(1, 3, nil)
	n := c.nodes[0]
	for _, step := range []struct {
		delay    time.Duration
		expected bool
	}{{400 * ms, false}, {1100 * ms, true}, {0, false}} {
		n.sendDelay = step.delay
		c.run(8 * time.Second)
		verdict := n.monitor.Verdict()
		require.True(t, verdict.State.ShedsDevices())
		require.Equal(t, step.expected, verdict.RefusesRequests(), "delay %v", step.delay)
	}
}

func TestDistanceIsNoFault(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.FailureDomain, n.cluster.zoneDelay = fmt.Sprint(n.ID/3), 80*ms })
	c.run(time.Minute)
	require.Empty(t, c.listEvictedNodes())
	c.nodes[2].sendDelay = 150 * ms
	c.run(3 * time.Second)
	require.Equal(t, []uint64{3}, c.listEvictedNodes())
}

func TestNodeThatStartsWithALongDelayIsEvicted(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.sendDelay = time.Duration(n.ID/3) * 400 * ms })
	c.run(3 * time.Second)
	require.Equal(t, []uint64{3}, c.listEvictedNodes())
}

func TestProbationDoublesAfterEachRelapse(t *testing.T) {
	c := startCluster(1, 3, nil)
	n := c.nodes[0]
	measureProbation := func() float64 {
		n.diskDelay = 100 * ms
		c.runUntilState(n, health.Evicted, time.Minute)
		n.diskDelay = 2 * ms
		c.runUntilState(n, health.Probation, time.Minute)
		return c.runUntilState(n, health.Healthy, time.Hour).Seconds()
	}
	require.InDeltaSlice(t, []float64{10, 20, 40}, []float64{measureProbation(), measureProbation(), measureProbation()}, 0.5)
	c.run(11 * time.Minute)
	require.InDelta(t, 10, measureProbation(), 0.5)
}

func TestDevicesStayOnASlowNodeWhileAnotherIsDown(t *testing.T) {
	c := startCluster(1, 3, nil)
	slow := c.nodes[0]
	slow.diskDelay = 100 * ms
	c.runUntilState(slow, health.Evicted, time.Minute)
	c.nodes[1].monitor = nil
	c.run(time.Second)
	require.Equal(t, health.Slow, slow.getState())
	require.True(t, slow.monitor.Verdict().AvoidsLeadership)
}

func TestManyDevicesMoveOnlyForALongDelayAndWhileThereIsRoom(t *testing.T) {
	c := startCluster(1, 6, func(n *testNode) { n.deviceCount = 15_000 })
	slow := c.nodes[0]
	slow.diskDelay = 105 * ms
	c.run(20 * time.Second)
	require.Equal(t, health.Slow, slow.getState())
	require.Empty(t, c.listEvictedNodes())
	slow.diskDelay = 400 * ms
	c.run(2 * time.Second)
	require.Equal(t, health.Evicted, slow.getState())
	for _, n := range c.nodes[3:] {
		n.isFull = true
	}
	c.run(300 * ms)
	require.Equal(t, health.Slow, slow.getState())
}

func TestStallsOfAFewSecondsMoveNoCrowdOfDevices(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.deviceCount = 11_000 })
	stalling := c.nodes[0]
	for range 3 {
		stalling.diskDelay = time.Second
		c.run(4 * time.Second)
		require.Equal(t, health.Slow, stalling.getState())
		stalling.diskDelay = 2 * ms
		c.run(10 * time.Second)
	}
	require.Zero(t, stalling.monitor.Verdict().EvictionCount)
	stalling.diskDelay = time.Second
	c.runUntilState(stalling, health.Evicted, 15*time.Second)
}

func TestLeadershipsOfManyDevicesMoveOnlyForASevereOrLastingDelay(t *testing.T) {
	for name, test := range map[string]struct {
		deviceCount                    int
		diskDelay, sendDelay, duration time.Duration
		// maxHandoverTime is 0 if the leaderships must stay.
		maxHandoverTime time.Duration
	}{
		"short disk delay":              {15_000, 150 * ms, 0, 3 * time.Second, 0},
		"short queue":                   {15_000, 0, 150 * ms, 3 * time.Second, 0},
		"delay that ends before moving": {6000, 60 * ms, 0, 3 * time.Second, 0},
		"severe disk delay":             {15_000, 400 * ms, 0, time.Minute, 2500 * ms},
		"severe queue":                  {15_000, 0, 400 * ms, time.Minute, 1500 * ms},
		"stalled disk":                  {15_000, time.Second, 0, time.Minute, 200 * ms},
		"lasting delay":                 {15_000, 100 * ms, 0, time.Minute, 17 * time.Second},
		"few devices":                   {1000, 60 * ms, 0, time.Minute, 2500 * ms},
	} {
		for seed := range uint64(seedCount) {
			c := startCluster(seed, 3, func(n *testNode) { n.deviceCount = test.deviceCount })
			n, startTime := c.nodes[0], c.now
			n.diskDelay, n.sendDelay = max(test.diskDelay, n.diskDelay), test.sendDelay
			for !n.monitor.Verdict().AvoidsLeadership && c.now-startTime < 20*time.Second {
				if c.run(10 * ms); c.now-startTime >= test.duration {
					n.diskDelay, n.sendDelay = 2*ms, 0
				}
			}
			require.Equal(t, test.maxHandoverTime > 0, n.monitor.Verdict().AvoidsLeadership, "%s, seed %d", name, seed)
			if test.maxHandoverTime > 0 {
				require.LessOrEqual(t, c.now-startTime, test.maxHandoverTime, "%s, seed %d", name, seed)
			}
		}
	}
}

func TestBusyPeersRaiseTheThresholdForEveryResource(t *testing.T) {
	c := startCluster(1, 6, nil)
	for _, n := range c.nodes {
		n.sendDelay, n.diskDelay = 20*ms, 20*ms
	}
	c.nodes[0].diskDelay = 105 * ms
	c.run(20 * time.Second)
	require.Equal(t, health.Healthy, c.nodes[0].getState())
}

func TestProbationEndsWhenAnotherNodeIsSlow(t *testing.T) {
	c := startCluster(1, 3, nil)
	c.nodes[0].diskDelay = 100 * ms
	c.runUntilState(c.nodes[0], health.Evicted, time.Minute)
	c.nodes[0].diskDelay, c.nodes[1].sendDelay = 2*ms, 150*ms
	c.run(6 * time.Second)
	require.Equal(t, []health.State{health.Healthy, health.Evicted}, []health.State{c.nodes[0].getState(), c.nodes[1].getState()})
}

func TestLargeClusterHasBoundedProbesAndEvictions(t *testing.T) {
	c := startCluster(1, 300, nil)
	for _, index := range c.random.Perm(300)[:140] {
		c.nodes[index].diskDelay = 200 * ms
	}
	c.probeCount = 0
	c.run(8 * time.Second)
	require.Less(t, c.probeCount/300/8, 90, "probes per node and second")
	counts := map[health.State]int{}
	for _, n := range c.nodes {
		counts[n.getState()]++
	}
	require.Greater(t, counts[health.Evicted], 50)
	require.LessOrEqual(t, counts[health.Evicted], 100)
}

func TestCutOffNodeNoticesAndReturnsWithoutProbation(t *testing.T) {
	for _, test := range []struct {
		name    string
		timeout time.Duration
		isCut   func(from, to *testNode) bool
	}{
		{"both directions", 800 * ms, func(from, to *testNode) bool { return from.ID == 1 || to.ID == 1 }},
		{"inbound", 800 * ms, func(_, to *testNode) bool { return to.ID == 1 }},
		{"outbound", 1400 * ms, func(from, _ *testNode) bool { return from.ID == 1 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(1, 3, nil)
			c.isCut = test.isCut
			c.run(test.timeout)
			verdict := c.nodes[0].monitor.Verdict()
			require.Equal(t, "is cut off from the nodes [2 3], and moves its devices away", verdict.Describe())
			c.run(10 * time.Second)
			c.isCut = nil
			c.run(time.Second)
			require.Equal(t, health.Healthy, c.nodes[0].getState())
			require.Equal(t, []uint64{1}, c.listEvictedNodes())
		})
	}
}

func TestSilentMajorityCutsOffOnlyIfItHoldsMostReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCounts map[uint64]int
		runningCount  int
		expected      health.State
	}{
		"two nodes are rebuilt":    {map[uint64]int{1: 9, 2: 9, 3: 9}, 2, health.Healthy},
		"one domain has three":     {map[uint64]int{1: 9, 2: 9, 3: 3, 4: 3, 5: 3}, 2, health.Healthy},
		"equal shares":             {map[uint64]int{1: 6, 2: 6, 3: 5, 4: 5, 5: 5}, 2, health.CutOff},
		"all neighbors are silent": {map[uint64]int{1: 9}, 1, health.CutOff},
	} {
		c := startCluster(1, 5, func(n *testNode) { n.monitor.SetReplicaCounts(test.replicaCounts) })
		for _, stopped := range c.nodes[test.runningCount:] {
			stopped.monitor = nil
		}
		c.run(3 * time.Second)
		require.Equal(t, test.expected, c.nodes[0].getState(), name)
	}
}

func TestDetourFollowsACutLink(t *testing.T) {
	for name, isCut := range map[string]func(from, to *testNode) bool{
		"both directions": func(from, to *testNode) bool { return from.ID+to.ID == 3 },
		"one direction":   func(from, to *testNode) bool { return from.ID == 1 && to.ID == 2 },
	} {
		// Among 40 nodes, the first two are no neighbors.
		for _, nodeCount := range []int{4, 40} {
			t.Run(fmt.Sprintf("%s/nodes=%d", name, nodeCount), func(t *testing.T) {
				c := startCluster(1, nodeCount, nil)
				sender := c.nodes[0]
				c.exchangePings(time.Second)
				require.Zero(t, sender.monitor.FindDetour(2))
				c.isCut = isCut
				c.exchangePings(900 * ms)
				require.NotZero(t, sender.monitor.FindDetour(2))
				c.isCut = nil
				c.exchangePings(400 * ms)
				require.Zero(t, sender.monitor.FindDetour(2), "a brief cut leaves no detour")
				c.isCut = isCut
				c.exchangePings(900 * ms)
				require.NotZero(t, sender.monitor.FindDetour(2), "a second cut gets its detour as soon as the first")
				c.isCut = nil
				c.exchangePings(2 * time.Second)
				require.NotZero(t, sender.monitor.FindDetour(2), "an intermittent link keeps its detour")

				c.exchangePings(4 * time.Second)
				c.isCut = isCut
				for range 9 {
					c.exchangePings(100 * ms)
					require.Empty(t, sender.monitor.Verdict().UnreachablePeers)
				}
				via := sender.monitor.FindDetour(2)
				require.NotZero(t, via)

				c.nodes[via-1].monitor = nil
				c.exchangePings(1200 * ms)
				require.NotContains(t, []uint64{0, via}, sender.monitor.FindDetour(2))

				c.isCut = nil
				c.exchangePings(4 * time.Second)
				require.Zero(t, sender.monitor.FindDetour(2))
				require.Empty(t, c.listEvictedNodes())
			})
		}
	}
}

func TestRestartLeavesNoDetour(t *testing.T) {
	for restartedIndex := range 2 {
		c := startCluster(1, 3, nil)
		// The delay makes forwarded answers arrive after the direct link has connected.
		c.nodes[2].sendDelay = 45 * ms
		c.nodes[restartedIndex].monitor = nil
		c.run(time.Second)
		c.nodes[restartedIndex].startMonitor()
		c.isCut = func(from, to *testNode) bool { return from.ID == 1 && to.ID == 2 }
		c.run(2500 * ms)
		require.NotZero(t, c.nodes[0].monitor.FindDetour(2))
		c.isCut = nil
		c.run(200 * ms)
		for range 10 {
			require.Zero(t, c.nodes[0].monitor.FindDetour(2), "restarted index %d", restartedIndex)
			c.run(100 * ms)
		}
	}
}

func TestEndOfAPartitionCausesNoDetourOrEviction(t *testing.T) {
	c := startCluster(1, 3, nil)
	returning := c.nodes[0]
	c.isCut = func(from, to *testNode) bool { return from == returning || to == returning }
	c.run(10 * time.Second)
	// One link connects later than the other.
	c.isCut = func(from, to *testNode) bool { return from.ID+to.ID == 3 }
	c.run(600 * ms)
	require.Zero(t, c.nodes[1].monitor.FindDetour(1))
	c.isCut = nil
	c.run(500 * ms)
	// The old connections deliver the probes from the start of the partition.
	for range 40 {
		for _, from := range []uint64{2, 3} {
			sendTime := int64(2 * time.Second)
			returning.monitor.ReceiveProbe(c.readClock(), from, 0, &peerwire.Probe{Incarnation: 1, SendTimeNs: sendTime, EchoTimeNs: sendTime, IsReceiving: true})
		}
		c.run(100 * ms)
		require.Less(t, returning.monitor.Verdict().Delays[health.Network], time.Second)
	}
}

func TestUniformCongestionCausesNoDetourOrElection(t *testing.T) {
	c := startCluster(1, 40, nil)
	c.nodes[0].sendDelay = 300 * ms
	c.exchangePings(5 * time.Second)
	for _, n := range c.nodes[1:] {
		require.Zero(t, n.monitor.Verdict().TimeoutExtension, "one slow peer")
		n.sendDelay = 100 * ms
	}
	c.exchangePings(5 * time.Second)
	for range 300 {
		for _, n := range c.nodes {
			n.stallRate = 0.02
			verdict := n.monitor.Verdict()
			require.Empty(t, verdict.Detours)
			require.Empty(t, verdict.UnreachablePeers)
		}
		c.exchangePings(100 * ms)
	}
	c.isCut = func(from, to *testNode) bool { return from.ID+to.ID == 3 }
	c.exchangePings(20 * time.Second)
	require.NotZero(t, c.nodes[0].monitor.FindDetour(2), "a real cut")
	c.isCut = func(_, to *testNode) bool { return to.ID == 1 }
	c.run(3 * time.Second)
	require.Zero(t, c.nodes[0].monitor.Verdict().TimeoutExtension, "a node that is cut off")
}

func TestPauseLeavesNoDetour(t *testing.T) {
	for seed := range uint64(seedCount) {
		c := startCluster(seed, 3, nil)
		c.nodes[0].pauseEndTime = c.now + 2*time.Second
		c.run(2500 * ms)
		for _, n := range c.nodes {
			require.Empty(t, n.monitor.Verdict().Detours, "seed %d, node %d", seed, n.ID)
		}
	}
}

func TestThirdNodesConfirmASilence(t *testing.T) {
	// Two nodes have no third one. Among 40, the first two are no neighbors.
	for nodeCount, expected := range map[int][]uint64{2: nil, 3: {2}, 40: {2}} {
		c := startCluster(1, nodeCount, nil)
		c.exchangePings(time.Second)
		c.nodes[1].monitor = nil
		c.exchangePings(400 * ms)
		require.Empty(t, c.nodes[0].monitor.Verdict().UnreachablePeers)
		c.exchangePings(300 * ms)
		require.Equal(t, expected, c.nodes[0].monitor.Verdict().UnreachablePeers, "%d nodes", nodeCount)
	}
}

func TestNodesThatSendNoProbesTakeNoPart(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) {
		if n.ID > 1 {
			n.monitor = nil
		}
	})
	upgraded := c.nodes[0]
	upgraded.diskDelay = 100 * ms
	c.run(10 * time.Second)
	require.Equal(t, health.Healthy, upgraded.getState())
	require.Empty(t, upgraded.monitor.Verdict().Detours)
	upgraded.diskDelay = time.Second
	c.run(200 * ms)
	require.True(t, upgraded.monitor.Verdict().AvoidsLeadership)
}

func TestDevicesReturnOnlyAfterAFault(t *testing.T) {
	c := startCluster(1, 3, func(n *testNode) { n.deviceCount = []int{0, 150, 150}[n.ID-1] })
	empty, full := c.nodes[0], c.nodes[1]
	require.Zero(t, full.monitor.Verdict().SurplusDeviceCount)
	empty.sendDelay = 150 * ms
	c.run(5 * time.Second)
	empty.sendDelay = 0
	c.run(8 * time.Second)
	require.Zero(t, full.monitor.Verdict().SurplusDeviceCount, "during the probation")
	c.run(10 * time.Second)
	require.Equal(t, 50, full.monitor.Verdict().SurplusDeviceCount)
	empty.deviceCount = 110
	c.run(time.Second)
	require.Zero(t, full.monitor.Verdict().SurplusDeviceCount, "within the tolerance")
	empty.deviceCount = 0
	c.run(5 * time.Minute)
	require.Zero(t, full.monitor.Verdict().SurplusDeviceCount, "after the period")
}

func TestOneLargeMessageMakesNeitherEndSlowOrCutOff(t *testing.T) {
	for seed := range uint64(10) {
		c := startCluster(seed, 3, nil)
		sender, receiver := c.nodes[0], c.nodes[1]
		c.nodes[2].monitor = nil
		c.run(2 * time.Second)
		// Encoding the message delays one probe, and the later ones wait behind it.
		sender.sendDelay = 130 * ms
		for c.arrivalTimes[[2]uint64{1, 2}] < c.now+100*ms {
			c.run(ms)
		}
		sender.sendDelay, c.arrivalTimes[[2]uint64{1, 2}] = 0, c.now+6*time.Second
		c.run(100 * ms)
		for range 58 {
			c.run(100 * ms)
			sender.monitor.RecordPartialMessage(c.readClock(), receiver.ID, false)
			receiver.monitor.RecordPartialMessage(c.readClock(), sender.ID, true)
			require.False(t, sender.monitor.Verdict().AvoidsLeadership, "seed %d", seed)
			require.Equal(t, health.Healthy, receiver.getState(), "seed %d", seed)
		}
	}
}
