package node

import (
	"context"
	"sync"
	"time"
)

const (
	// drainTimePerDevice moves devices away at a rate that the other nodes absorb.
	drainTimePerDevice = 2 * time.Millisecond
	requestGracePeriod = 2 * time.Second
)

// Shutdown hands over this node's leaderships, moves its devices away within
// maxDrainPeriod, lets running requests finish and closes the node. Ending ctx
// shortens each step.
func (n *Node) Shutdown(ctx context.Context, maxDrainPeriod time.Duration) error {
	n.logger.Info("shutting down", "connection_count", n.clients.gateway.ConnectionCount())
	n.Leadership.isStopping.Store(true)
	var steps sync.WaitGroup
	steps.Go(func() { n.Leadership.handOverLeaderships(ctx) })
	steps.Go(func() {
		n.clients.gateway.Drain(ctx, min(maxDrainPeriod, time.Duration(n.clients.gateway.ConnectionCount())*drainTimePerDevice))
	})
	steps.Wait()
	graceCtx, cancel := context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	n.clients.shutDown(graceCtx)
	return n.Close()
}
