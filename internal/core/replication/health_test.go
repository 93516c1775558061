package replication_test

import (
	"time"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
)

// healthExtension connects a Host to a health.Monitor, as the engine does. Its probes are never lost.
type healthExtension struct {
	cluster *replicationtest.Cluster
	node    *replicationtest.Node
	monitor *health.Monitor
}

func startHealthMonitors(c *replicationtest.Cluster) {
	var members []placement.Node
	for _, n := range c.Nodes {
		members = append(members, placement.Node{ID: n.ID})
	}
	for _, n := range c.Nodes {
		extension := &healthExtension{cluster: c, node: n}
		extension.monitor = health.NewMonitor(n.Now(), health.Config{NodeID: n.ID, Node: extension, Random: c.Random})
		extension.monitor.SetMembers(members)
		n.Extension = extension
	}
}

func (e *healthExtension) HandleOutput(now time.Time, _ *replication.Output) {
	if e.monitor.Tick(now) {
		e.node.Host.SetAvoidLeadership(e.monitor.Verdict().AvoidsLeadership)
		e.cluster.Schedule(e.monitor.Deadline().Sub(now), e.node.Wake)
	}
}

func (e *healthExtension) SendProbe(to, via uint64, probe *peerwire.Probe) {
	e.cluster.Schedule(time.Millisecond, func() {
		if receiver, isRunning := e.cluster.GetNode(to).Extension.(*healthExtension); isRunning && via == 0 {
			receiver.monitor.RecordReceive(receiver.node.Now(), e.node.ID)
			receiver.monitor.ReceiveProbe(receiver.node.Now(), e.node.ID, 0, probe)
		}
	})
}

func (*healthExtension) SendTransferProbe(uint64, *peerwire.TransferProbe) {}

func (e *healthExtension) TakeDiskDelay() (time.Duration, bool) { return e.node.Host.TakeDiskDelay() }

func (e *healthExtension) CountDevices() (int, bool) { return 0, false }

func (*healthExtension) TakeSegmentCounts(uint64) (sentCount, retransmittedCount uint32) { return 0, 0 }
