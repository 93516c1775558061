package steering

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/health"
)

// DrainTimePerDevice moves devices away at a rate that the other nodes absorb.
const DrainTimePerDevice = 2 * time.Millisecond

const (
	// These bound the peers whose rates of absorbing devices add up. An evicted node still
	// serves its devices, and may recover once it has fewer.
	maxCutOffPeerCount, maxEvictionPeerCount = 20, 2
	// returnShare is the share of its surplus devices that a node moves per second, after a peer has recovered.
	returnShare = 0.1
	// maxMoveInterval bounds the time whose moves are made at once.
	maxMoveInterval = 200 * time.Millisecond
)

// FollowVerdicts logs each change of the node's health and moves its devices, until the node stops.
func (s *Steering) FollowVerdicts() {
	previous, previousTime, credit := &health.Verdict{State: health.Healthy}, time.Now(), 0.0
	for {
		select {
		case <-s.env.Health.Updated():
		case <-s.env.Context.Done():
			return
		}
		verdict, now := s.env.Health.GetVerdict(), time.Now()
		s.logHealthChange(previous, verdict)
		s.getGateway().SetShedding(verdict.State.ShedsDevices())
		credit += s.computeMoveRate(verdict) * min(now.Sub(previousTime), maxMoveInterval).Seconds()
		if count := int(credit); count > 0 {
			credit -= float64(count)
			moveDevices := s.getGateway().BalanceDevices
			if verdict.State == health.CutOff || verdict.State == health.Evicted {
				moveDevices = s.getGateway().MoveDevices
			}
			s.env.Health.MovedCount.Add(uint64(moveDevices(count)))
		}
		previous, previousTime = verdict, now
	}
}

// computeMoveRate returns devices per second.
func (s *Steering) computeMoveRate(verdict *health.Verdict) float64 {
	switch verdict.State {
	case health.CutOff:
		return float64(min(s.env.NodeCount.Load()-1, maxCutOffPeerCount)) / DrainTimePerDevice.Seconds()
	case health.Evicted:
		return float64(min(s.env.NodeCount.Load()-1, maxEvictionPeerCount)) / DrainTimePerDevice.Seconds()
	default:
		return returnShare * float64(verdict.SurplusDeviceCount)
	}
}

func (s *Steering) logHealthChange(previous, verdict *health.Verdict) {
	if verdict.State != previous.State || verdict.AvoidsLeadership != previous.AvoidsLeadership {
		if reason := verdict.Describe(); reason != "" {
			s.env.Logger.Warn("the node "+reason, "health", verdict.State)
		} else {
			s.env.Logger.Info("the node is healthy again", "health", verdict.State)
		}
	}
	if !slices.Equal(verdict.Detours, previous.Detours) {
		s.env.Logger.Warn("the routes around cut links have changed", "detours", verdict.Detours)
	}
}
