package node

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	shutdownPollInterval = 5 * time.Millisecond
	// commitDrainTimeout bounds the wait for outstanding commits before a handover.
	commitDrainTimeout = 200 * time.Millisecond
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
	n.engine.Host.SetAvoidLeadership(n.isStopping.Load() || n.isDiskFull.Load())
}

func (n *Node) handOverLeaderships(ctx context.Context) {
	if len(n.placement.Load().Nodes()) == 1 {
		return
	}
	setDraining := func(isDraining bool) {
		n.inbox.add(func(time.Time) {
			for _, partition := range n.engine.Leader.ListPartitions() {
				n.engine.Leader.SetDraining(partition, isDraining)
			}
		})
	}
	setDraining(true)
	n.waitUntilZero(ctx, commitDrainTimeout, func(time.Time) int { return n.engine.Leader.Stats().UnappliedSize })
	n.inbox.add(n.updateLeadershipPolicy)
	if count := n.waitUntilZero(ctx, handoverStallTimeout, func(time.Time) int { return n.engine.Host.LeaderCount() }); count > 0 {
		n.logger.Warn("no other replica took over some partitions", "partition_count", count)
	}
	setDraining(false)
}

// waitUntilZero polls getCount on the loop until it returns 0 or has reached no new
// minimum for stallTimeout. It returns the lowest count.
func (n *Node) waitUntilZero(ctx context.Context, stallTimeout time.Duration, getCount func(time.Time) int) int {
	lowest, progressTime := math.MaxInt, time.Now()
	for time.Since(progressTime) < stallTimeout {
		count, err := runOnLoop(ctx, n, getCount)
		if err != nil || count == 0 {
			return 0
		}
		if count < lowest {
			lowest, progressTime = count, time.Now()
		}
		n.sleep(shutdownPollInterval)
	}
	return lowest
}
