package node

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/server/gateway"
)

const (
	// These bound the peers whose rates of absorbing devices add up. An evicted node still
	// serves its devices, and may recover once it has fewer.
	maxCutOffPeerCount, maxEvictionPeerCount = 20, 2
	// returnShare is the share of its surplus devices that a node moves per second, after a peer has recovered.
	returnShare = 0.1
	// maxMoveInterval bounds the time whose moves are made at once.
	maxMoveInterval = 200 * time.Millisecond
)

// verdictFollower acts on the verdicts that the loop publishes.
type verdictFollower struct {
	health    *healthState
	gateway   *gateway.Gateway
	nodeCount *atomic.Int64
	logger    *slog.Logger
}

// followVerdicts logs each change of the node's health and moves its devices.
func (f *verdictFollower) followVerdicts(ctx context.Context) {
	previous, previousTime, credit := &health.Verdict{State: health.Healthy}, time.Now(), 0.0
	for {
		select {
		case <-f.health.updated:
		case <-ctx.Done():
			return
		}
		verdict, now := f.health.verdict.Load(), time.Now()
		f.logHealthChange(previous, verdict)
		f.gateway.SetShedding(verdict.State.ShedsDevices())
		credit += f.computeMoveRate(verdict) * min(now.Sub(previousTime), maxMoveInterval).Seconds()
		if count := int(credit); count > 0 {
			credit -= float64(count)
			moveDevices := f.gateway.BalanceDevices
			if verdict.State == health.CutOff || verdict.State == health.Evicted {
				moveDevices = f.gateway.MoveDevices
			}
			f.health.movedCount.Add(uint64(moveDevices(count)))
		}
		previous, previousTime = verdict, now
	}
}

// computeMoveRate returns devices per second.
func (f *verdictFollower) computeMoveRate(verdict *health.Verdict) float64 {
	switch verdict.State {
	case health.CutOff:
		return float64(min(f.nodeCount.Load()-1, maxCutOffPeerCount)) / drainTimePerDevice.Seconds()
	case health.Evicted:
		return float64(min(f.nodeCount.Load()-1, maxEvictionPeerCount)) / drainTimePerDevice.Seconds()
	default:
		return returnShare * float64(verdict.SurplusDeviceCount)
	}
}

func (f *verdictFollower) logHealthChange(previous, verdict *health.Verdict) {
	if verdict.State != previous.State || verdict.AvoidsLeadership != previous.AvoidsLeadership {
		if reason := verdict.Describe(); reason != "" {
			f.logger.Warn("the node "+reason, "health", verdict.State)
		} else {
			f.logger.Info("the node is healthy again", "health", verdict.State)
		}
	}
	if !slices.Equal(verdict.Detours, previous.Detours) {
		f.logger.Warn("the routes around cut links have changed", "detours", verdict.Detours)
	}
}
