package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// maxEvictionPeerCount bounds the peers whose rates of absorbing devices add up.
	maxEvictionPeerCount = 20
	// returnShare is the share of its devices that a node moves per second, after a peer has recovered.
	returnShare = 0.01
	// maxMoveInterval bounds the time whose moves are made at once.
	maxMoveInterval = 200 * time.Millisecond
)

// HealthStatus is a node's comparison of itself with its peers.
type HealthStatus struct {
	State health.State `json:"state"`
	// Reason continues a sentence that begins with the node. It is empty if the node has no problem.
	Reason  string          `json:"reason,omitempty"`
	Detours []health.Detour `json:"detours,omitempty"`
}

// healthState passes the engine's verdicts to the other goroutines. It is a prometheus.Collector.
type healthState struct {
	verdict    atomic.Pointer[health.Verdict]
	updated    chan struct{}
	movedCount atomic.Uint64
}

func newHealthState() *healthState {
	state := &healthState{updated: make(chan struct{}, 1)}
	state.verdict.Store(&health.Verdict{State: health.Healthy})
	return state
}

func (s *healthState) publishVerdict(verdict *health.Verdict) {
	s.verdict.Store(verdict)
	signal(s.updated)
}

// followVerdicts logs each change of the node's health and moves its devices.
func (n *Node) followVerdicts() {
	previous, previousTime, credit := &health.Verdict{State: health.Healthy}, time.Now(), 0.0
	for {
		if _, err := receiveResult(n.ctx, n, n.health.updated); err != nil {
			return
		}
		verdict, now := n.health.verdict.Load(), time.Now()
		n.logHealthChange(previous, verdict)
		n.clients.gateway.SetShedding(verdict.State.ShedsDevices())
		credit += n.computeMoveRate(verdict) * min(now.Sub(previousTime), maxMoveInterval).Seconds()
		if count := int(credit); count > 0 {
			credit -= float64(count)
			n.health.movedCount.Add(uint64(n.clients.gateway.MoveDevices(count)))
		}
		previous, previousTime = verdict, now
	}
}

// computeMoveRate returns devices per second.
func (n *Node) computeMoveRate(verdict *health.Verdict) float64 {
	switch {
	case verdict.State.ShedsDevices():
		return float64(min(n.membership.nodeCount.Load()-1, maxEvictionPeerCount)) / drainTimePerDevice.Seconds()
	case verdict.SurplusDeviceCount > 0:
		return returnShare * float64(n.clients.gateway.ConnectionCount())
	}
	return 0
}

func (n *Node) logHealthChange(previous, verdict *health.Verdict) {
	if verdict.State != previous.State || verdict.AvoidsLeadership != previous.AvoidsLeadership {
		if reason := verdict.Describe(); reason != "" {
			n.logger.Warn("the node "+reason, "health", verdict.State)
		} else {
			n.logger.Info("the node is healthy again", "health", verdict.State)
		}
	}
	if !slices.Equal(verdict.Detours, previous.Detours) {
		n.logger.Warn("the routes around cut links have changed", "detours", verdict.Detours)
	}
}

// qualifyUnavailability keeps a fault of this node, or a late answer, from being reported as an outage of the cluster.
func (n *Node) qualifyUnavailability(ctx context.Context, status *ClusterStatus) {
	if len(status.UnavailablePartitions) == 0 {
		return
	}
	livePeers, _ := runOnLoop(ctx, n, func(time.Time) []uint64 { return n.engine.Host.Status().LivePeers }) // After an error, nobody reads status.
	n.markUnknownPartitions(status, livePeers)
}

func (n *Node) markUnknownPartitions(status *ClusterStatus, livePeers []uint64) {
	verdict, current, isLate := n.health.verdict.Load(), n.placement.Load(), map[uint64]bool{}
	for _, member := range status.Nodes {
		isLate[member.NodeID] = member.Status == nil && (verdict.AvoidsLeadership || slices.Contains(livePeers, member.NodeID))
	}
	status.UnavailablePartitions = slices.DeleteFunc(status.UnavailablePartitions, func(partition uint64) bool {
		isUnknown := slices.ContainsFunc(current.Replicas(partition), func(nodeID uint64) bool { return isLate[nodeID] })
		if isUnknown {
			status.UnknownPartitions = append(status.UnknownPartitions, partition)
		}
		return isUnknown
	})
	if count := len(status.UnknownPartitions); count > 0 {
		status.Problems = slices.Insert(status.Problems, 0,
			fmt.Sprintf("The state of %d partitions is unknown, because node %d got no answer in time from their replicas. Ask another node.", count, n.config.NodeID))
	} else if verdict.State == health.CutOff {
		status.Problems = append(status.Problems,
			fmt.Sprintf("This is the view of node %d, which is cut off. If other nodes run, they may serve these partitions.", n.config.NodeID))
	}
}

// findDetour returns the node that forwards the messages for the node to, or 0.
func (n *Node) findDetour(to uint64) uint64 {
	for _, detour := range n.health.verdict.Load().Detours {
		if detour.To == to {
			return detour.Via
		}
	}
	return 0
}

// sendBulk sends an envelope that bypasses the loop, around a cut link if there is one.
func (n *Node) sendBulk(to uint64, envelope *peerwire.Envelope) {
	message := engine.Message{To: to, IsBulk: true, Envelope: envelope}
	if via := n.findDetour(to); via != 0 {
		message = engine.Forward(n.config.NodeID, via, message)
	}
	n.transport.Send(message.To, peer.ClassBulk, message.Envelope)
}

// Describe declares nothing, like that of stateCollector.
func (*healthState) Describe(chan<- *prometheus.Desc) {}

func (s *healthState) Collect(output chan<- prometheus.Metric) {
	verdict := s.verdict.Load()
	sendGauge := func(name, help, label, labelValue string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("lineal_"+name, help, []string{label}, nil), prometheus.GaugeValue, value, labelValue)
	}
	indicators := map[bool]float64{true: 1}
	for _, state := range health.States {
		sendGauge("health_state", "1 for the node's current state of health.", "state", string(state), indicators[state == verdict.State])
	}
	for index, delay := range verdict.Delays {
		resource := health.Resource(index)
		sendGauge("health_delay_seconds", "Recent peak of the delay that the node compares with its peers'.", "resource", resource.String(), delay.Seconds())
		sendGauge("health_slow_resource", "1 for the resource because of which the node gives up work.", "resource", resource.String(),
			indicators[verdict.AvoidsLeadership && verdict.Finding.Resource == resource])
	}
	output <- newGauge("health_detours", "Peers that this node reaches through a third node.", len(verdict.Detours))
	output <- newCounter("health_evictions", "Times that the node began to move all its devices away.", verdict.EvictionCount)
	output <- newCounter("health_moved_devices", "Requests to devices to use another node.", s.movedCount.Load())
}
