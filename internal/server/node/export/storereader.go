package export

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

// firstListBatchCount keeps a short prefix range from reading the rest of its partition.
const firstListBatchCount = 16

// storeCall asks a node for the stores of those partitions that it leads.
type storeCall struct {
	IsFeed bool `json:"is_feed"`
	// IsOnlyChanges leaves a partition unstarted if its position is unknown.
	IsOnlyChanges bool                         `json:"is_only_changes"`
	Prefix        string                       `json:"prefix"`
	Shard         apiwire.Shard                `json:"shard"`
	MaxCount      int                          `json:"max_count"`
	Positions     map[uint64]partitionPosition `json:"positions"`
}

type storeResult struct {
	Stores []apiwire.StoreHead `json:"stores"`
	// Positions covers the partitions that the node leads.
	Positions map[uint64]partitionPosition `json:"positions"`
	// StartedPartitions are those that it has listed from their start.
	StartedPartitions []uint64 `json:"started_partitions,omitempty"`
}

// storeReader answers a storeCall.
type storeReader struct {
	loop     nodeenv.Loop
	leaders  *requests.Client
	replicas *reads.LocalReader
}

func (r *storeReader) readOwnStores(ctx context.Context, call storeCall) (storeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.ProcedureTimeout)
	defer cancel()
	terms := map[uint64]uint64{}
	result, err := nodeenv.RunOnLoop(ctx, r.loop, func(now time.Time, core *engine.Engine) storeResult {
		return readChanges(now, core.Leader, call, terms)
	})
	if err != nil || call.IsOnlyChanges {
		return result, err
	}
	var confirmations []func() error
	for _, partition := range slices.Sorted(maps.Keys(result.Positions)) {
		position := result.Positions[partition]
		if position.IsListed || len(result.Stores) == call.MaxCount {
			continue
		}
		if position.isUnstarted() {
			result.StartedPartitions = append(result.StartedPartitions, partition)
		}
		if result.Stores, err = r.listPartition(result.Stores, partition, &position, call); err != nil {
			break
		}
		result.Positions[partition] = position
		confirmations = append(confirmations, r.startTermConfirmation(ctx, partition, terms[partition]))
	}
	for _, waitForConfirmation := range confirmations {
		if failure := waitForConfirmation(); err == nil {
			err = failure
		}
	}
	return result, err
}

// readChanges runs on the loop. It records the term of each partition of the result in terms.
func readChanges(now time.Time, led *leader.Leader, call storeCall, terms map[uint64]uint64) storeResult {
	result, afterIDs := storeResult{Positions: map[uint64]partitionPosition{}}, map[uint64]uint64{}
	for partition, position := range call.Positions {
		if !led.IsServing(partition) {
			continue
		}
		if call.IsFeed {
			if start, isKnown := led.ResumeChanges(now, partition, position.getChangePosition()); !isKnown {
				position = partitionPosition{LeaderID: start.LeaderID, ChangeID: start.ChangeID}
			} else if position.IsListed {
				afterIDs[partition] = position.ChangeID
			}
		}
		result.Positions[partition], terms[partition] = position, led.GetTerm(partition)
	}
	changes, endID := led.ReadChanges(afterIDs, func(storeID string) bool {
		return strings.HasPrefix(storeID, call.Prefix) && call.Shard.Contains(storeID)
	}, call.MaxCount)
	for _, change := range changes {
		result.Stores = append(result.Stores, apiwire.StoreHead{StoreID: change.StoreID, HeadSeq: change.HeadSeq, IsDeleted: change.IsDeleted, Generation: change.Generation})
	}
	for partition, afterID := range afterIDs {
		position := result.Positions[partition]
		position.ChangeID = max(afterID, endID)
		result.Positions[partition] = position
	}
	return result
}

// listPartition appends to stores until they number call.MaxCount, and advances position.
func (r *storeReader) listPartition(stores []apiwire.StoreHead, partition uint64, position *partitionPosition, call storeCall) ([]apiwire.StoreHead, error) {
	position.AfterStoreID = max(position.AfterStoreID, findPrecedingID(call.Prefix))
	for batchCount := firstListBatchCount; !position.IsListed && len(stores) < call.MaxCount; batchCount *= 4 {
		maxCount := min(batchCount, call.MaxCount-len(stores))
		batch, err := r.replicas.ListStores(partition, position.AfterStoreID, maxCount)
		if err != nil {
			return nil, err
		}
		batch = slices.DeleteFunc(batch, func(store storage.ListedStore) bool { return !strings.HasPrefix(store.ID, call.Prefix) })
		for _, store := range batch {
			if position.AfterStoreID = store.ID; call.Shard.Contains(store.ID) {
				stores = append(stores, describeStore(store.ID, store.StoreState, call.IsFeed))
			}
		}
		if len(batch) < maxCount {
			position.IsListed, position.AfterStoreID = true, ""
		}
	}
	return stores, nil
}

func describeStore(storeID string, state storage.StoreState, isFeed bool) apiwire.StoreHead {
	if state.IsHidden() {
		return apiwire.StoreHead{StoreID: storeID, IsDeleted: true}
	}
	head := apiwire.StoreHead{StoreID: storeID, HeadSeq: state.Seq}
	if isFeed {
		head.Generation = state.Generation
	}
	return head
}

// startTermConfirmation has a majority confirm that term has lasted until after a listing. A deposed
// leader or a removed replica would list too few stores, or heads before those that its successor has
// reported. The round also lets the change log catch up with the disk, so no later change has an older head.
func (r *storeReader) startTermConfirmation(ctx context.Context, partition, term uint64) (wait func() error) {
	waitForBarrier := r.leaders.StartRequest(ctx, peerwire.NewReadBarrierRequest(partition))
	return func() error {
		barrier, err := waitForBarrier()
		if err == nil && barrier.GetAppliedTerm() != term {
			return fmt.Errorf("partition %d was listed in term %d, and is in term %d: %w", partition, term, barrier.GetAppliedTerm(), backend.ErrUnavailable)
		}
		return err
	}
}
