package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	handoverPollInterval = 5 * time.Millisecond
	// handoverStallTimeout ends a handover that makes no progress, as when the other
	// replicas are down.
	handoverStallTimeout = time.Second
)

// Leadership moves the leaderships of this node to other nodes.
type Leadership struct {
	env  *nodeenv.Environment
	loop *loop
}

// TransferLeadership starts to hand the partition of a store, which this node must lead, to another replica.
func (l *Leadership) TransferLeadership(ctx context.Context, storeID string, nodeID uint64) error {
	partition := l.env.Placement.Load().FindPartition(storeID)
	refusal, err := runOnLoop(ctx, l.loop, func(time.Time) error { return l.loop.engine.Host.TransferLeadership(partition, nodeID) })
	return cmp.Or(err, refusal)
}

func (l *Leadership) updateLeadershipPolicy(time.Time) {
	space := replication.DiskSpace(l.env.DiskSpace.Load())
	l.loop.engine.SetAvoidLeadership(l.env.IsStopping.Load() || space == replication.DiskSpaceExhausted)
}

// handOverLeaderships returns when this node leads nothing, or no other replica takes over.
func (l *Leadership) handOverLeaderships(ctx context.Context) {
	if l.env.NodeCount.Load() == 1 {
		return
	}
	l.loop.inbox.add(l.updateLeadershipPolicy)
	lowestCount := math.MaxInt
	// Counting polls instead of reading the clock excludes the time for which this process was not running.
	for waited := time.Duration(0); waited < handoverStallTimeout; waited += handoverPollInterval {
		// The Leader keeps a partition until it has answered the last appends.
		var isPending bool
		count, err := runOnLoop(ctx, l.loop, func(time.Time) int {
			isPending = l.loop.engine.Host.HasPendingHandover()
			return max(l.loop.engine.Host.LeaderCount(), len(l.loop.engine.Leader.ListPartitions()))
		})
		if err != nil || count == 0 {
			return
		}
		if count < lowestCount || isPending {
			lowestCount, waited = min(count, lowestCount), 0
		}
		l.env.Sleep(handoverPollInterval)
	}
	l.env.Logger.Warn("no other replica took over some partitions", "partition_count", lowestCount)
}
