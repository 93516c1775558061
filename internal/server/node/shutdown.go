package node

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/node/steering"
)

const (
	requestGracePeriod = 2 * time.Second
	// A load balancer counts as updated once it has sent no request for balancerQuietPeriod.
	balancerQuietPeriod = 1500 * time.Millisecond
	maxBalancerDelay    = 5 * time.Second
	// maxShutdownDuration ends the last uploads before the 60 s after which the files in deploy/ kill a node.
	maxShutdownDuration = 55 * time.Second
	// peerDrainTimeout bounds the wait for a peer that is silent.
	peerDrainTimeout = time.Second
)

// Shutdown hands over this node's leaderships, moves its devices away within
// maxDrainPeriod, lets running requests and uploads finish and closes the node. Ending ctx
// shortens each step.
func (n *Node) Shutdown(ctx context.Context, maxDrainPeriod time.Duration) error {
	n.env.Logger.Info("shutting down", "connection_count", n.clients.gateway.ConnectionCount())
	uploadDeadline := time.Now().Add(max(maxShutdownDuration, maxDrainPeriod+maxShutdownDuration/2))
	n.archive.BeginShutdown()
	n.env.IsStopping.Store(true)
	var steps sync.WaitGroup
	steps.Go(func() { n.Leadership.handOverLeaderships(ctx) })
	steps.Go(func() {
		n.clients.gateway.Drain(ctx, min(maxDrainPeriod, time.Duration(n.clients.gateway.ConnectionCount())*steering.DrainTimePerDevice))
	})
	if len(n.env.Placement.Load().Nodes()) > 1 {
		steps.Go(func() { n.clients.requests.waitForBalancer(ctx, min(maxDrainPeriod, maxBalancerDelay)) })
	}
	steps.Wait()
	graceCtx, cancel := context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	n.clients.shutDown(graceCtx)
	n.archive.FlushOwnPartitions(ctx, uploadDeadline)
	n.drainPeerMessages(ctx)
	return n.Close()
}

// requestTracker lets a stopping node serve until its load balancer has noticed.
type requestTracker struct {
	lastRequestTime atomic.Pointer[time.Time]
	isDraining      atomic.Bool
}

func (t *requestTracker) trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != wire.Path && isStorePath(path) {
			t.lastRequestTime.Store(new(time.Now()))
			if t.isDraining.Load() {
				// A balancer of connections moves only new ones, and closing an idle one races with its next request.
				response.Header().Set("Connection", "close")
			}
		}
		next.ServeHTTP(response, request)
	})
}

func (t *requestTracker) waitForBalancer(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t.isDraining.Store(true)
	// A pause between requests before the signal says nothing of the balancer.
	if t.lastRequestTime.Load() != nil {
		t.lastRequestTime.Store(new(time.Now()))
	}
	for last := t.lastRequestTime.Load(); last != nil && time.Since(*last) < balancerQuietPeriod; last = t.lastRequestTime.Load() {
		select {
		case <-time.After(time.Until(last.Add(balancerQuietPeriod))):
		case <-ctx.Done():
			return
		}
	}
}

// drainPeerMessages delivers the last answers of the handover. Without them, a peer
// reports an unknown outcome for the pushes that it has forwarded.
func (n *Node) drainPeerMessages(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerDrainTimeout)
	defer cancel()
	// The iteration that ended the handover passes its messages to the transport before the next one starts.
	_, err := runOnLoop(ctx, n.loop, func(time.Time) struct{} { return struct{}{} })
	if err = cmp.Or(err, n.transport.Drain(ctx)); err != nil {
		n.env.Logger.Warn("a peer may lack this node's last messages", "error", err)
	}
}
