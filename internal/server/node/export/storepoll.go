package export

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// maxPartlyListedCount bounds the store IDs in a cursor.
	maxPartlyListedCount = 4
	// maxStartedCount bounds the partitions that one call asks a node to start listing.
	maxStartedCount = 1024
	// maxStartDuration ends a page that has made progress, although further nodes have partitions to list.
	maxStartDuration = time.Second
)

// storePoll advances a cursor by one page.
type storePoll struct {
	*storeLister
	cursor *storeCursor
	stores []apiwire.StoreHead
	// startedPartitions are those whose listing begins with this page.
	startedPartitions []uint64
	// hasProgressed means that the page is worth returning even without stores.
	hasProgressed  bool
	hasMoreChanges bool
}

func (p *storePoll) readPage(ctx context.Context, limit int) (apiwire.StorePage, error) {
	isUnlisted := func(position partitionPosition) bool { return !position.IsListed }
	listed := p.cursor.selectPartitions(func(position partitionPosition) bool { return position.IsListed })
	unansweredCount, changeLimit := 0, limit
	if len(listed) < len(p.cursor.Partitions) {
		// Neither the changes nor the listing may starve the other.
		changeLimit = limit / 2
	}
	if p.cursor.IsFeed {
		unansweredCount = len(p.callReplicas(ctx, p.groupByReplica(listed), listed, changeLimit, true))
	}
	p.listPartitions(ctx, len(p.stores)+max(limit-len(p.stores), limit-changeLimit))

	unansweredCount += len(p.cursor.selectPartitions(isUnlisted))
	if unansweredCount > 0 && len(p.stores) == 0 && !p.hasProgressed {
		return apiwire.StorePage{}, fmt.Errorf("%d partitions have no reachable leader: %w", unansweredCount, backend.ErrUnavailable)
	}
	page := apiwire.StorePage{Stores: append([]apiwire.StoreHead{}, p.stores...), HasMore: unansweredCount > 0 || p.hasMoreChanges}
	if p.cursor.IsFeed && len(p.startedPartitions) > 0 {
		slices.Sort(p.startedPartitions)
		page.Relisted = &apiwire.PartitionSet{Count: len(p.cursor.Partitions), Indexes: slices.Compact(p.startedPartitions)}
	}
	return page, nil
}

// listPartitions finishes the partly listed partitions before it starts others. A call leaves at
// most one partition partly listed, so the number of concurrent calls bounds the size of the cursor.
func (p *storePoll) listPartitions(ctx context.Context, limit int) {
	if limit <= len(p.stores) {
		return
	}
	partial := p.cursor.selectPartitions(partitionPosition.isPartlyListed)
	resumed := sampleRandomly(partial, limit-len(p.stores))
	unanswered := p.callReplicas(ctx, p.groupByReplica(resumed), resumed, limit-len(p.stores), false)
	if p.cursor.IsFeed {
		// The changes since the start of their listing are still to be read.
		p.hasMoreChanges = p.hasMoreChanges || len(partial) > 0
		for _, partition := range unanswered {
			if len(partial) >= maxPartlyListedCount {
				// It must not block the others, and the feed may repeat.
				p.cursor.Partitions[partition] = partitionPosition{}
			}
		}
	}

	partitionsByNode := p.groupByReplica(p.cursor.selectPartitions(partitionPosition.isUnstarted))
	nodeIDs := sampleRandomly(slices.Collect(maps.Keys(partitionsByNode)), len(partitionsByNode))
	for startTime := time.Now(); len(nodeIDs) > 0 && ctx.Err() == nil && (!p.hasProgressed || time.Since(startTime) < maxStartDuration); {
		callCount := min(len(nodeIDs), limit-len(p.stores), maxPartlyListedCount-len(p.cursor.selectPartitions(partitionPosition.isPartlyListed)))
		if callCount <= 0 {
			return
		}
		calls, started := map[uint64][]uint64{}, []uint64(nil)
		for _, nodeID := range nodeIDs[:callCount] {
			unstarted := slices.DeleteFunc(partitionsByNode[nodeID], func(partition uint64) bool { return !p.cursor.Partitions[partition].isUnstarted() })
			if len(unstarted) > 0 {
				calls[nodeID] = sampleRandomly(unstarted, maxStartedCount)
				started = append(started, calls[nodeID]...)
			}
		}
		p.callReplicas(ctx, calls, started, limit-len(p.stores), false)
		nodeIDs = nodeIDs[callCount:]
	}
}

// sampleRandomly reorders values and returns up to maxCount, so that no unavailable one is always first.
func sampleRandomly(values []uint64, maxCount int) []uint64 {
	rand.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values[:min(len(values), maxCount)]
}

// groupByReplica returns the partitions of each node that is not known to be silent.
func (p *storePoll) groupByReplica(partitions []uint64) map[uint64][]uint64 {
	current, partitionsByNode := p.env.Placement.Load(), map[uint64][]uint64{}
	for _, partition := range partitions {
		for _, nodeID := range current.Replicas(partition) {
			partitionsByNode[nodeID] = append(partitionsByNode[nodeID], partition)
		}
	}
	for _, nodeID := range p.env.Health.GetVerdict().SilentPeers {
		delete(partitionsByNode, nodeID)
	}
	return partitionsByNode
}

// callReplicas asks each node for its partitions, and for about limit stores in total. It accepts one
// answer for each partition, although a former leader may answer too, and then waits for no other node.
func (p *storePoll) callReplicas(ctx context.Context, partitionsByNode map[uint64][]uint64, partitions []uint64, limit int, isOnlyChanges bool) (unanswered []uint64) {
	ctx, cancel := context.WithTimeout(ctx, rpc.ProcedureTimeout)
	defer cancel()
	maxCount, results := max(1, limit/max(1, len(partitionsByNode))), make(chan storeResult, len(partitionsByNode))
	for nodeID, offered := range partitionsByNode {
		call := storeCall{IsFeed: p.cursor.IsFeed, IsOnlyChanges: isOnlyChanges, Prefix: p.cursor.Prefix, Shard: p.cursor.Shard, MaxCount: maxCount, Positions: map[uint64]partitionPosition{}}
		for _, partition := range offered {
			call.Positions[partition] = p.cursor.Partitions[partition]
		}
		go func() {
			result, err := p.readStores(ctx, nodeID, call)
			if err != nil {
				result = storeResult{} // Its partitions stay unanswered.
			}
			results <- result
		}()
	}
	isPending := map[uint64]bool{}
	for _, partition := range partitions {
		isPending[partition] = true
	}
	for callCount := len(partitionsByNode); callCount > 0 && len(isPending) > 0; callCount-- {
		result := <-results
		if isOnlyChanges && len(result.Stores) >= maxCount {
			p.hasMoreChanges, p.hasProgressed = true, true
		}
		p.acceptResult(result, isPending)
	}
	return slices.Collect(maps.Keys(isPending))
}

// acceptResult takes the part of result that concerns the partitions in isPending, and removes those.
func (p *storePoll) acceptResult(result storeResult, isPending map[uint64]bool) {
	current := p.env.Placement.Load()
	for _, store := range result.Stores {
		if isPending[current.FindPartition(store.StoreID)] && strings.HasPrefix(store.StoreID, p.cursor.Prefix) && (p.cursor.IsFeed || !store.IsDeleted) {
			p.stores = append(p.stores, store)
		}
	}
	for _, partition := range result.StartedPartitions {
		if isPending[partition] {
			p.startedPartitions, p.hasProgressed = append(p.startedPartitions, partition), true
		}
	}
	for partition, position := range result.Positions {
		if isPending[partition] {
			previous, next := p.cursor.Partitions[partition], position.restrictTo(p.cursor.Prefix)
			p.hasProgressed = p.hasProgressed || next.IsListed != previous.IsListed || next.AfterStoreID != previous.AfterStoreID
			p.cursor.Partitions[partition] = next
			delete(isPending, partition)
		}
	}
}
