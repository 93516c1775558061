package nodeenv

import (
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/core/health"
)

// HealthState passes the engine's verdicts to the other goroutines.
type HealthState struct {
	verdict atomic.Pointer[health.Verdict]
	updated chan struct{}
	// MovedCount counts the requests to devices to use another node.
	MovedCount atomic.Uint64
	// unansweredCallees holds the IDs of the nodes whose links the engine has yet to check.
	unansweredCallees sync.Map
}

func NewHealthState() *HealthState {
	state := &HealthState{updated: make(chan struct{}, 1)}
	state.verdict.Store(&health.Verdict{State: health.Healthy})
	return state
}

func (s *HealthState) GetVerdict() *health.Verdict { return s.verdict.Load() }

// Updated returns a channel for one receiver, which is signaled after each PublishVerdict.
func (s *HealthState) Updated() <-chan struct{} { return s.updated }

func (s *HealthState) PublishVerdict(verdict *health.Verdict) {
	s.verdict.Store(verdict)
	Signal(s.updated)
}

func (s *HealthState) RecordUnansweredCall(nodeID uint64) { s.unansweredCallees.Store(nodeID, nil) }

func (s *HealthState) TakeUnansweredCallees() (nodeIDs []uint64) {
	for nodeID := range s.unansweredCallees.Range {
		s.unansweredCallees.Delete(nodeID)
		nodeIDs = append(nodeIDs, nodeID.(uint64))
	}
	return nodeIDs
}

// FindDetour returns the node that forwards the messages for the node to, or 0.
func (s *HealthState) FindDetour(to uint64) uint64 {
	for _, detour := range s.verdict.Load().Detours {
		if detour.To == to {
			return detour.Via
		}
	}
	return 0
}
