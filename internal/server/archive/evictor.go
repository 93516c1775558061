package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// A round starts above the limit and ends an eighth below it, so that the indexes of a partition are read for many blocks.
	hysteresisDivisor = 8
	// evictionBatchSize is the size of the records that are read back and evicted together.
	evictionBatchSize                    = 4 << 20
	evictedPartitionCount, readBackCount = 8, 8
)

// Evictor bounds the local history of one node. It evicts a block once it has read that from the newest timeline of
// its store, through a manifest of its own cluster and of its replica's epoch. That manifest has fenced the
// writers of earlier epochs, and later ones remove the events only after a deletion that the replica will apply too.
type Evictor struct {
	DB        *storage.DB
	Reader    *ColdReader
	ClusterID string
	// CheckID is as in Config.
	CheckID func(ctx context.Context, archiveID string) error
	// Pace, if set, waits until the processing of size bytes is admitted.
	Pace func(ctx context.Context, size int)
	// ObserveError, if set, gets each failure, which may be damage to DB.
	ObserveError func(partition uint64, err error)
	// EvictedSize counts the bytes of the evicted records.
	EvictedSize atomic.Int64
}

// EvictBlocks evicts the oldest blocks of the largest stores of partitions if their sealed blocks have more than maxSize bytes of records.
// It returns the remaining size, which exceeds maxSize while blocks are not archived yet, and the first error.
func (e *Evictor) EvictBlocks(ctx context.Context, partitions []uint64, maxSize int64) (localSize int64, firstErr error) {
	var mutex sync.Mutex
	recordResult := func(partition uint64, evictedSize int64, err error) {
		if err != nil && e.ObserveError != nil {
			e.ObserveError(partition, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		localSize, firstErr = localSize-evictedSize, cmp.Or(firstErr, err)
	}
	storeSizes, sizes := map[uint64]map[string]int64{}, []int64{}
	for _, partition := range partitions {
		measured, err := e.DB.MeasureLocalHistory(partition)
		if recordResult(partition, 0, err); err == nil {
			storeSizes[partition], sizes = measured, slices.AppendSeq(sizes, maps.Values(measured))
		}
	}
	for _, size := range sizes {
		localSize += size
	}
	if localSize <= maxSize {
		return localSize, firstErr
	}
	description, err := ReadDescription(ctx, e.Reader.bucket)
	if err != nil {
		return localSize, err
	} else if description.ClusterID != e.ClusterID {
		return localSize, newOwnerError(e.Reader.bucket, description.ClusterID)
	} else if err := e.CheckID(ctx, description.ID); err != nil {
		return localSize, err
	}
	maxStoreSize := findEqualShare(sizes, maxSize-maxSize/hysteresisDivisor)
	var tasks errgroup.Group
	tasks.SetLimit(evictedPartitionCount)
	for _, partition := range partitions {
		excessSizes := map[string]int64{}
		for storeID, size := range storeSizes[partition] {
			if size > maxStoreSize {
				excessSizes[storeID] = size - maxStoreSize
			}
		}
		if len(excessSizes) > 0 {
			tasks.Go(func() error {
				evictedSize, err := e.evictPartition(ctx, description.ID, partition, excessSizes)
				recordResult(partition, evictedSize, err)
				return nil
			})
		}
	}
	_ = tasks.Wait() // The tasks record their errors.
	return localSize, firstErr
}

// findEqualShare returns the largest limit for each of sizes with which their sum is at most maxSum.
func findEqualShare(sizes []int64, maxSum int64) int64 {
	slices.Sort(sizes)
	for index, size := range sizes {
		if share := maxSum / int64(len(sizes)-index); size > share {
			return share
		}
		maxSum -= size
	}
	return math.MaxInt64
}

// evictPartition continues after an error that concerns one store.
func (e *Evictor) evictPartition(ctx context.Context, archiveID string, partition uint64, excessSizes map[string]int64) (evictedSize int64, firstErr error) {
	storeIDs, unpacedSize := slices.Sorted(maps.Keys(excessSizes)), 0
	// A wait for each small store would keep a busy node from evicting as fast as it commits.
	pace := func(size int) {
		if unpacedSize += size; unpacedSize >= evictionBatchSize/2 && e.Pace != nil {
			e.Pace(ctx, unpacedSize)
			unpacedSize = 0
		}
	}
	err := e.Reader.useIndex(ctx, partition, true, func(index *partitionIndex) (damageErr error) {
		if ownerID := index.manifest.GetClusterId(); ownerID != e.ClusterID {
			return newOwnerError(index.bucket, ownerID)
		}
		var failedIDs []string
		for _, storeID := range storeIDs {
			size, err := e.evictStore(ctx, archiveID, index, storeID, excessSizes[storeID], pace)
			evictedSize, excessSizes[storeID] = evictedSize+size, excessSizes[storeID]-size
			if _, isLocal := errors.AsType[*storage.GroupError](err); isLocal || errors.Is(err, storage.ErrOtherArchive) {
				firstErr = cmp.Or(firstErr, err)
			} else if IsDamage(err) {
				failedIDs, damageErr = append(failedIDs, storeID), cmp.Or(damageErr, err)
			} else if err != nil {
				return err
			}
		}
		// A repack may have deleted their packs.
		storeIDs = failedIDs
		return damageErr
	})
	return evictedSize, cmp.Or(firstErr, err)
}

func (e *Evictor) evictStore(ctx context.Context, archiveID string, index *partitionIndex, storeID string, minSize int64, pace func(size int)) (evictedSize int64, _ error) {
	for hasMore := true; hasMore && evictedSize < minSize; {
		eviction, err := e.DB.PrepareEviction(index.partition, storeID, min(minSize-evictedSize, evictionBatchSize))
		if err != nil {
			return evictedSize, err
		}
		archived, err := index.readBack(ctx, storeID, eviction)
		if err != nil {
			return evictedSize, fmt.Errorf("read store %q back: %w", storeID, err)
		}
		size, err := eviction.Commit(archiveID, archived)
		e.EvictedSize.Add(size)
		evictedSize, hasMore = evictedSize+size, size > 0 && len(archived) == len(eviction.Blocks)
		if pace(int(size)); err == nil && (!hasMore || evictedSize >= minSize) {
			err = eviction.CompactIndexes(pace)
		}
		if err != nil {
			return evictedSize, err
		}
	}
	return evictedSize, nil
}

// readBack returns the leading blocks of eviction that are safe in the archive. It reads them from the bucket, without a cache.
func (p *partitionIndex) readBack(ctx context.Context, storeID string, eviction *storage.Eviction) ([]eventlog.Block, error) {
	head, epochIDs := p.findHead(storeID), p.manifest.GetEpochIds()
	blocks := eviction.Blocks[:sort.Search(len(eviction.Blocks), func(index int) bool { return eviction.Blocks[index].End.Seq > head.GetSeq() })]
	if len(blocks) == 0 || head.GetUncomparedSeq() > 0 || len(epochIDs) == 0 || epochIDs[len(epochIDs)-1] != computeEpochID(eviction.EpochKey) {
		return nil, nil
	}
	required, _, err := p.selectEvents(storeID, head.GetTimeline(), blocks[0].Start.Seq, blocks[len(blocks)-1].End.Seq)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(1+len(required)/readBackCount)*loadTimeout)
	defer cancel()
	contents := make([][]eventlog.Block, len(required))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readBackCount)
	for index, source := range required {
		reads.Go(func() (err error) {
			contents[index], err = p.readExtent(ctx, source)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	archived, err := p.assembleBlocks(slices.Concat(contents...), blocks)
	if errors.Is(err, errNotArchived) {
		return nil, nil // The uploader has yet to start a timeline, or has stopped and says why.
	}
	return archived, err
}
