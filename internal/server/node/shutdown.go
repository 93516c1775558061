package node

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	// drainTimePerDevice moves devices away at a rate that the other nodes absorb.
	drainTimePerDevice = 2 * time.Millisecond
	requestGracePeriod = 2 * time.Second
	// peerDrainTimeout bounds the wait for a peer that is silent.
	peerDrainTimeout = time.Second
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
	n.drainPeerMessages(ctx)
	return n.Close()
}

// drainPeerMessages delivers the last answers of the handover. Without them, a peer
// reports an unknown outcome for the pushes that it has forwarded.
func (n *Node) drainPeerMessages(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerDrainTimeout)
	defer cancel()
	// The iteration that ended the handover passes its messages to the transport before the next one starts.
	_, err := runOnLoop(ctx, n.loop, func(time.Time) struct{} { return struct{}{} })
	if err = cmp.Or(err, n.transport.Drain(ctx)); err != nil {
		n.logger.Warn("a peer may lack this node's last messages", "error", err)
	}
}
