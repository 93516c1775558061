package health

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/core/peerwire"
)

// tickInterval is the mean time between two rounds of probes and measurements. The
// actual time is random, or it would lock onto the period of a CPU quota.
const tickInterval = 100 * time.Millisecond

// Node is what a Monitor needs from its node. No method may call the Monitor.
type Node interface {
	// SendProbe sends probe directly or, if via is not 0, through that node.
	SendProbe(to, via uint64, probe *peerwire.Probe)
	// SendTransferProbe sends probe over the direct bulk connection.
	SendTransferProbe(to uint64, probe *peerwire.TransferProbe)
	// TakeDiskDelay returns the duration of the writes since the previous call, if there were any.
	TakeDiskDelay() (delay time.Duration, isKnown bool)
	// TakeSegmentCounts returns the TCP segments to a node since the previous call, and the retransmissions among them.
	TakeSegmentCounts(nodeID uint64) (sentCount, retransmittedCount uint32)
	// CountDevices returns the connected devices, and whether the node is near its limit on them.
	CountDevices() (count int, isFull bool)
}

// Config configures a Monitor.
type Config struct {
	NodeID uint64
	// Incarnation must differ on every start.
	Incarnation uint64
	Node        Node
	Random      *rand.Rand
	// MinOutlierDelay is the delay below which a node is never slow. 0 selects DefaultMinOutlierDelay.
	MinOutlierDelay time.Duration
	// MinTimeoutExtension is the lower bound of Verdict.TimeoutExtension.
	MinTimeoutExtension time.Duration
	// TakeReadDelay, if not nil, returns the duration of a disk read that is running or has ended since the previous call, or 0.
	TakeReadDelay func() time.Duration
}

// Monitor is the health state of one node.
type Monitor struct {
	config Config

	// Timeouts use now, which skips the pauses of this process. Measurements count from startTime, and include them.
	clock     deadline.Clock
	now       time.Duration
	startTime time.Time
	// wakeTime is tickTime or, to measure the processors once more, an earlier time.
	tickTime, wakeTime time.Duration
	// expectedWakeTime is wakeTime on the caller's clock, and wakeDelay the most by which it was missed since the last tick.
	expectedWakeTime time.Time
	wakeDelay        time.Duration

	links map[uint64]*link
	// orderedLinks holds the links in a reproducible order.
	orderedLinks []*link
	neighbors    []*link
	// replicaCounts is indexed by node ID.
	replicaCounts map[uint64]int

	// A resource is as slow as the best of its gauges: a fault of this node delays all its links, and a fault of a peer only one.
	gauges           [resourceCount][]*gauge
	processor        gauge
	diskWrites       gauge
	diskReads        gauge
	deviceCount      int
	isFull           bool
	judgment         judgment
	timeoutExtension time.Duration
	// readSample is the latest sample of diskReads.
	readSample time.Duration
}

// NewMonitor returns a Monitor without neighbors. SetMembers must follow.
func NewMonitor(now time.Time, config Config) *Monitor {
	config.MinOutlierDelay = cmp.Or(config.MinOutlierDelay, DefaultMinOutlierDelay)
	m := &Monitor{
		config: config, clock: deadline.NewClock(now, 2*tickInterval),
		// A time of 0 in a probe means that there is none.
		startTime: now.Add(-time.Nanosecond), expectedWakeTime: now,
		links: map[uint64]*link{}, judgment: judgment{Verdict: Verdict{State: Healthy}},
	}
	m.gauges[Processor], m.gauges[Disk], m.gauges[DiskRead] = []*gauge{&m.processor}, []*gauge{&m.diskWrites}, []*gauge{&m.diskReads}
	return m
}

// Deadline returns when Tick must be called. It is never zero.
func (m *Monitor) Deadline() time.Time { return m.clock.ConvertToTime(m.wakeTime) }

// Tick measures, judges and sends probes if that is due, and reports whether it was.
func (m *Monitor) Tick(now time.Time) bool {
	if m.now = m.clock.Advance(now); m.now < m.wakeTime {
		return false
	}
	m.wakeDelay = max(m.wakeDelay, min(now.Sub(m.expectedWakeTime), stallTimeout))
	if m.now < m.tickTime {
		m.scheduleWake(now, m.tickTime-m.now)
		return false
	}
	m.deviceCount, m.isFull = m.config.Node.CountDevices()
	m.measureDelays()
	m.updateTimeoutExtension()
	m.timeoutExtension = max(m.timeoutExtension, m.config.MinTimeoutExtension)
	m.judgeNode()
	for _, probed := range m.orderedLinks {
		m.probeLink(now, probed)
		m.probeTransfers(probed)
	}
	interval := tickInterval*3/4 + time.Duration(m.config.Random.Int64N(int64(tickInterval/2)))
	m.tickTime = m.now + interval
	m.scheduleWake(now, interval/4)
	return true
}

func (m *Monitor) scheduleWake(now time.Time, delay time.Duration) {
	m.wakeTime, m.expectedWakeTime = m.now+delay, now.Add(delay)
}

// GetState returns the state in the result of the last Tick.
func (m *Monitor) GetState() State { return m.judgment.State }

// Verdict returns the result of the last Tick.
func (m *Monitor) Verdict() Verdict {
	verdict := m.judgment.Verdict
	for resource := range resourceCount {
		verdict.Delays[resource] = max(m.findLowestDelay(resource, func(g *gauge) time.Duration { return g.delay }), 0)
	}
	for _, listed := range m.orderedLinks {
		if via := m.FindDetour(listed.nodeID); via != 0 {
			verdict.Detours = append(verdict.Detours, Detour{To: listed.nodeID, Via: via})
		} else if m.isUnreachable(listed) {
			verdict.UnreachablePeers = append(verdict.UnreachablePeers, listed.nodeID)
		}
	}
	for _, neighbor := range m.neighbors {
		if m.isSilent(neighbor) {
			verdict.SilentPeers = append(verdict.SilentPeers, neighbor.nodeID)
		} else if neighbor.report != nil && neighbor.getState() != Healthy {
			verdict.DegradedPeers = append(verdict.DegradedPeers, neighbor.nodeID)
		}
	}
	slices.Sort(verdict.SilentPeers)
	verdict.SurplusDeviceCount = m.countSurplusDevices()
	verdict.TimeoutExtension = m.timeoutExtension
	return verdict
}
