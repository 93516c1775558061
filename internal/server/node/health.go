package node

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/core/health"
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
	// unansweredCallees holds the IDs of the nodes whose links the engine has yet to check.
	unansweredCallees sync.Map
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

func (s *healthState) recordUnansweredCall(nodeID uint64) { s.unansweredCallees.Store(nodeID, nil) }

func (s *healthState) takeUnansweredCallees() (nodeIDs []uint64) {
	for nodeID := range s.unansweredCallees.Range {
		s.unansweredCallees.Delete(nodeID)
		nodeIDs = append(nodeIDs, nodeID.(uint64))
	}
	return nodeIDs
}

// findDetour returns the node that forwards the messages for the node to, or 0.
func (s *healthState) findDetour(to uint64) uint64 {
	for _, detour := range s.verdict.Load().Detours {
		if detour.To == to {
			return detour.Via
		}
	}
	return 0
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
