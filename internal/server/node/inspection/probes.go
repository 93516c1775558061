package inspection

import (
	"context"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	// ProbeTimeout bounds the wait of a probe for the loop.
	ProbeTimeout = 5 * time.Second
	// startupPeriod is how long readiness waits for a partition without a leader.
	startupPeriod     = 30 * time.Second
	readinessLifetime = 50 * time.Millisecond
)

// readinessCache keeps requests without a token from making the loop scan its replicas
// at any rate. It is used on the loop only.
type readinessCache struct {
	counts ReplicaCounts
	time   time.Time
}

// CheckHealth returns nil once the loop has run an iteration.
func (s *StatusReporter) CheckHealth(ctx context.Context) error {
	_, err := nodeenv.RunOnLoop(ctx, s.loop, func(_ time.Time, core *engine.Engine) struct{} { return struct{}{} })
	return err
}

// CheckReadiness returns nil if clients should be sent to this node. After a start,
// that is when every replica on it votes and has a leader. Later, half of them suffice,
// or one lost partition would take all its nodes out of a load balancer.
func (s *StatusReporter) CheckReadiness(ctx context.Context) error {
	counts, err := nodeenv.RunOnLoop(ctx, s.loop, func(now time.Time, core *engine.Engine) ReplicaCounts {
		if now.Sub(s.readiness.time) >= readinessLifetime {
			s.readiness = readinessCache{s.CountReplicas(core), now}
		}
		return s.readiness.counts
	})
	if err != nil {
		return err
	}
	return s.judgeReadiness(counts)
}

func (s *StatusReporter) judgeReadiness(counts ReplicaCounts) error {
	err, verdict := counts.CheckSettled(), s.env.Health.GetVerdict()
	switch {
	case s.env.IsStopping.Load():
		return nodeenv.ErrStopped
	case s.env.Placement.Load().IsRestoring():
		return nodeenv.ErrRestoring
	case verdict.State.ShedsDevices():
		return backend.UnavailableError(fmt.Sprintf("node %d %s", s.env.NodeID, verdict.Describe()))
	case counts.lacksContact && !s.wasReady.Load():
		return backend.UnavailableError(fmt.Sprintf("node %d has no replica and no answer from the controller; the other nodes must be able to dial its peer address %s",
			s.env.NodeID, s.env.PeerAddress))
	case err == nil, counts.Leaderless <= counts.Total/2 && (s.wasReady.Load() || isStartupOver(time.Since(s.startTime), counts)):
		s.wasReady.Store(true)
		return nil
	}
	return err
}

// isStartupOver is false while a replica catches up, however long that takes, or a rolling restart would stop its partition.
func isStartupOver(uptime time.Duration, counts ReplicaCounts) bool {
	return uptime >= startupPeriod && counts.returning == 0
}

// CheckSettled returns nil if every replica votes and has a leader.
func (counts ReplicaCounts) CheckSettled() error {
	if counts.Leaderless == 0 && counts.Recovering == 0 {
		return nil
	}
	return fmt.Errorf("of %d replicas, %d have no leader and %d are recovering: %w", counts.Total, counts.Leaderless, counts.Recovering, backend.ErrUnavailable)
}
