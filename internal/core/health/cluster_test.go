package health_test

import (
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
)

const ms = time.Millisecond

// testCluster runs Monitors in steps of a millisecond.
type testCluster struct {
	random  *rand.Rand
	now     time.Duration
	nodes   []*testNode
	members []placement.Node
	// arrivals holds the deliveries of probes, by time.
	arrivals     map[time.Duration][]func()
	arrivalTimes map[[2]uint64]time.Duration
	isCut        func(from, to *testNode) bool
	// linkDelays holds one-way delays by the IDs of the sender and the receiver.
	linkDelays map[[2]uint64]time.Duration
	// zoneDelay is the one-way delay between failure domains.
	zoneDelay  time.Duration
	probeCount int
}

type testNode struct {
	placement.Node
	cluster *testCluster
	// monitor is nil on a stopped node, or one of an earlier release.
	monitor *health.Monitor
	inbox   []func()

	sendDelay, diskDelay time.Duration
	// A read of readDelay starts at readStartTime.
	readDelay, readStartTime time.Duration
	// paddingDelays is how long the node takes to receive, and to send, the padding of a bandwidth test.
	paddingDelays [2]time.Duration
	// lossRate is the share of probes that wait for a retransmission timeout.
	lossRate        float64
	segmentsPerTick uint32
	// stallRate is the share of messages that wait for three retransmission timeouts.
	stallRate float64
	// The node is paused for quotaPause of every 100 ms, and until pauseEndTime.
	quotaPause, pauseEndTime time.Duration
	deviceCount              int
	isFull                   bool
}

func startCluster(seed uint64, nodeCount int, configure func(*testNode)) *testCluster {
	c := &testCluster{random: rand.New(rand.NewPCG(seed, 0)), arrivals: map[time.Duration][]func(){}, arrivalTimes: map[[2]uint64]time.Duration{}}
	for index := range nodeCount {
		n := &testNode{Node: placement.Node{ID: uint64(index + 1)}, cluster: c, diskDelay: 2 * ms, deviceCount: 100}
		n.startMonitor()
		if configure != nil {
			configure(n)
		}
		c.nodes, c.members = append(c.nodes, n), append(c.members, n.Node)
	}
	for _, n := range c.nodes {
		if n.monitor != nil {
			n.monitor.SetMembers(c.members)
		}
	}
	c.run(2 * time.Second)
	return c
}

func (n *testNode) startMonitor() {
	c := n.cluster
	n.monitor = health.NewMonitor(c.readClock(), health.Config{NodeID: n.ID, Incarnation: uint64(c.now) + 1, Node: n, Random: c.random, TakeReadDelay: n.takeReadDelay})
	n.inbox = nil
	n.monitor.SetMembers(c.members)
}

func (c *testCluster) readClock() time.Time { return time.Unix(1_800_000_000, 0).Add(c.now) }

func (c *testCluster) run(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; c.now += ms {
		for _, arrive := range c.arrivals[c.now] {
			arrive()
		}
		delete(c.arrivals, c.now)
		for _, n := range c.nodes {
			if n.monitor == nil || c.now < n.pauseEndTime || (c.now+time.Duration(n.ID)*37*ms)%(100*ms) < n.quotaPause {
				continue
			}
			for _, receive := range n.inbox {
				receive()
			}
			n.inbox = nil
			n.monitor.Tick(c.readClock())
		}
	}
}

// exchangePings makes the first two nodes send each other requests, as replicas of one group do.
func (c *testCluster) exchangePings(duration time.Duration) {
	for range duration / (100 * ms) {
		for index, from := range c.nodes[:2] {
			if from.monitor != nil {
				from.monitor.RecordSend(c.nodes[1-index].ID, true)
				c.transmit(from, c.nodes[1-index], func() {})
			}
		}
		c.run(100 * ms)
	}
}

func (c *testCluster) transmit(from, to *testNode, receive func()) {
	if c.probeCount++; to.monitor == nil || (c.isCut != nil && c.isCut(from, to)) {
		return
	}
	delay := time.Duration(1+c.random.IntN(2))*ms + from.sendDelay
	if from.FailureDomain != to.FailureDomain {
		delay += c.zoneDelay
	}
	if c.random.Float64() < from.lossRate {
		delay += 200 * ms
	}
	if from.stallRate > 0 && c.random.Float64() < from.stallRate {
		delay += 1400 * ms
	}
	key := [2]uint64{from.ID, to.ID}
	arrivalTime := max(c.arrivalTimes[key], c.now+delay+c.linkDelays[key])
	c.arrivalTimes[key] = arrivalTime
	c.arrivals[arrivalTime] = append(c.arrivals[arrivalTime], func() {
		to.inbox = append(to.inbox, func() {
			to.monitor.RecordReceive(c.readClock(), from.ID)
			receive()
		})
	})
}

func (n *testNode) SendProbe(to, via uint64, probe *peerwire.Probe) {
	c, receiver := n.cluster, n.cluster.nodes[to-1]
	receive := func() { receiver.monitor.ReceiveProbe(c.readClock(), n.ID, via, probe) }
	if via == 0 {
		c.transmit(n, receiver, receive)
	} else {
		c.transmit(n, c.nodes[via-1], func() { c.transmit(c.nodes[via-1], receiver, receive) })
	}
}

func (n *testNode) SendTransferProbe(to uint64, probe *peerwire.TransferProbe) {
	c, receiver := n.cluster, n.cluster.nodes[to-1]
	arrivalTime := c.now + ms
	if len(probe.GetPadding()) > 0 {
		arrivalTime += max(n.paddingDelays[1], receiver.paddingDelays[0])
	}
	c.arrivals[arrivalTime] = append(c.arrivals[arrivalTime], func() {
		if receiver.monitor != nil && (c.isCut == nil || !c.isCut(n, receiver)) {
			receiver.monitor.RecordReceive(c.readClock(), n.ID)
			receiver.monitor.ReceiveTransferProbe(c.readClock(), n.ID, probe)
		}
	})
}

func (n *testNode) TakeDiskDelay() (time.Duration, bool) { return n.diskDelay, n.diskDelay > 0 }

// takeReadDelay lets every pause of the node prolong a read.
func (n *testNode) takeReadDelay() time.Duration {
	now, startTime := n.cluster.now, n.readStartTime
	if n.pauseEndTime > startTime && n.pauseEndTime <= now {
		n.readStartTime = now + 250*ms
		return now - startTime
	}
	if now >= startTime+n.readDelay {
		n.readStartTime = now + 200*ms
	}
	return min(max(now-startTime, 0), n.readDelay)
}

func (n *testNode) TakeSegmentCounts(uint64) (sentCount, retransmittedCount uint32) {
	for range n.segmentsPerTick {
		if n.cluster.random.Float64() < n.lossRate {
			retransmittedCount++
		}
	}
	return n.segmentsPerTick, retransmittedCount
}

func (n *testNode) CountDevices() (int, bool) { return n.deviceCount, n.isFull }

func (n *testNode) getState() health.State { return n.monitor.Verdict().State }

// listEvictedNodes returns the nodes that have ever shed their devices.
func (c *testCluster) listEvictedNodes() (nodeIDs []uint64) {
	for _, n := range c.nodes {
		if n.monitor != nil && n.monitor.Verdict().EvictionCount > 0 {
			nodeIDs = append(nodeIDs, n.ID)
		}
	}
	return nodeIDs
}

// runUntilState returns the time until n has state, or timeout.
func (c *testCluster) runUntilState(n *testNode, state health.State, timeout time.Duration) time.Duration {
	startTime := c.now
	for n.getState() != state && c.now-startTime < timeout {
		c.run(10 * ms)
	}
	return c.now - startTime
}
