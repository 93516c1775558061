package reads

import (
	"context"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// A larger subscription matches most blocks, so a call for each of them would cost more than it skips.
	maxForwardedValueCount = 32
	// skipCallTimeout is short, because the caller can read the blocks instead.
	skipCallTimeout = 250 * time.Millisecond
)

// SkipUnselected implements logread.TopicIndex. After any failure it skips nothing.
func (r *Reader) SkipUnselected(ctx context.Context, query eventlog.TopicQuery, afterSeq uint64) uint64 {
	current := r.env.Placement.Load()
	partition := current.FindPartition(query.StoreID)
	if slices.Contains(current.Replicas(partition), r.env.NodeID) {
		return r.local.skipUnselected(query, afterSeq)
	}
	nodeIDs := r.calls.ListRemoteReplicas(partition)
	if len(nodeIDs) == 0 || len(query.Subscription.Names())+len(query.Subscription.Prefixes()) > maxForwardedValueCount {
		return afterSeq
	}
	reply, _ := r.callReplica(ctx, nodeIDs[0], skipCallTimeout, query.LogID, &peerwire.ReadBlocks{AfterSeq: afterSeq, Subscription: wire.EncodeSubscription(query.Subscription)})
	return max(reply.GetSkippedSeq(), afterSeq)
}

func (r *LocalReader) skipUnselected(query eventlog.TopicQuery, afterSeq uint64) uint64 {
	partition := r.env.Placement.Load().FindPartition(query.StoreID)
	if r.checkEpoch(partition, 0) != nil {
		return afterSeq
	}
	seq, err := r.disk.DB.SkipUnselected(partition, query, afterSeq)
	if err != nil {
		r.reportDamage(partition, err)
		return afterSeq
	}
	return seq
}
