package node

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// handoverLingerTime lets the peers read the last answers before they see a connection close.
	handoverLingerTime   = 100 * time.Millisecond
	shutdownPollInterval = 5 * time.Millisecond
	// handoverStallTimeout ends a handover that makes no progress, as when the other
	// replicas are down.
	handoverStallTimeout = time.Second
	// drainTimePerDevice moves devices away at a rate that the other nodes absorb.
	drainTimePerDevice = 2 * time.Millisecond
	requestGracePeriod = 2 * time.Second
)

// Shutdown hands over this node's leaderships, moves its devices away within
// maxDrainPeriod, lets running requests finish and closes the node. Ending ctx
// shortens each step.
func (n *Node) Shutdown(ctx context.Context, maxDrainPeriod time.Duration) error {
	n.logger.Info("shutting down", "connection_count", n.clients.gateway.ConnectionCount())
	n.isStopping.Store(true)
	var steps sync.WaitGroup
	steps.Go(func() { n.handOverLeaderships(ctx) })
	steps.Go(func() {
		n.clients.gateway.Drain(ctx, min(maxDrainPeriod, time.Duration(n.clients.gateway.ConnectionCount())*drainTimePerDevice))
	})
	steps.Wait()
	graceCtx, cancel := context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	n.clients.shutDown(graceCtx)
	return n.Close()
}

func (n *Node) updateLeadershipPolicy(time.Time) {
	n.engine.SetAvoidLeadership(n.isStopping.Load() || n.isDiskFull.Load())
}

// handOverLeaderships returns when this node leads nothing, or no other replica takes over.
func (n *Node) handOverLeaderships(ctx context.Context) {
	if n.membership.nodeCount.Load() == 1 {
		return
	}
	n.inbox.add(n.updateLeadershipPolicy)
	lowestCount := math.MaxInt
	// Counting polls instead of reading the clock excludes the time for which this process was not running.
	for waited := time.Duration(0); waited < handoverStallTimeout; waited += shutdownPollInterval {
		// The Leader keeps a partition until it has answered the last appends.
		count, err := runOnLoop(ctx, n, func(time.Time) int { return max(n.engine.Host.LeaderCount(), len(n.engine.Leader.ListPartitions())) })
		if err != nil {
			return
		}
		if count == 0 {
			n.sleep(handoverLingerTime)
			return
		}
		if count < lowestCount {
			lowestCount, waited = count, 0
		}
		n.sleep(shutdownPollInterval)
	}
	n.logger.Warn("no other replica took over some partitions", "partition_count", lowestCount)
}
