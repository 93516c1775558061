package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// A read of several blocks also loads up to maxPrefetchCount of the following extents.
	maxPrefetchCount = 12
	// minColdCacheSize holds the extents of several reads.
	minColdCacheSize = 16 << 20
	// A decoded index is about indexExpansion times as large as a stored one.
	indexExpansion, manifestSize = 6, 8 << 10
	// maxAttemptCount bounds the repacks that a read follows.
	maxAttemptCount = 3
	// Callers of ReadForStorage may hold a slot for calls between nodes, so only maxWaitingCallerCount of them wait.
	maxWaitingCallerCount, maxBackgroundReadCount = 8, 16
	coldReadTimeout                               = loadTimeout + time.Second
)

var errNotArchived = errors.New("the archive lacks those events")

// ColdReader reads the events of evicted blocks. It has its own limits, so an archive that is slow delays no other read.
// It is safe for concurrent use.
type ColdReader struct {
	bucket objectstore.Bucket
	*taskGroup
	manifests                    *loadCache[uint64, *backupwire.Manifest]
	indexes                      *loadCache[packPart, *runIndex]
	extents                      *loadCache[packPart, []eventlog.Block]
	callerSlots, backgroundSlots chan struct{}
}

type packPart struct {
	partition, offset uint64
	packName          string
}

// NewColdReader returns a reader that caches about cacheSize bytes. Close must follow.
func NewColdReader(bucket objectstore.Bucket, cacheSize int) *ColdReader {
	c := &ColdReader{bucket: bucket, callerSlots: make(chan struct{}, maxWaitingCallerCount), backgroundSlots: make(chan struct{}, maxBackgroundReadCount)}
	c.taskGroup = newTaskGroup()
	c.manifests = newLoadCache[uint64, *backupwire.Manifest](c.taskGroup, max(cacheSize/16, minColdCacheSize/16))
	c.indexes = newLoadCache[packPart, *runIndex](c.taskGroup, max(cacheSize/2, minColdCacheSize/2))
	c.extents = newLoadCache[packPart, []eventlog.Block](c.taskGroup, max(cacheSize/2, minColdCacheSize))
	return c
}

// Close ends all requests. Later reads fail.
func (c *ColdReader) Close() { c.stopTasks() }

// EmptyCaches forgets all events, which may be those of a deleted store.
func (c *ColdReader) EmptyCaches() {
	c.indexes.removeAll()
	c.extents.removeAll()
}

// partitionIndex is one version of a partition's manifest, with the indexes of its runs.
type partitionIndex struct {
	partitionObjects
	manifest *backupwire.Manifest
	runs     []*runIndex
}

// useIndex calls use again, with a newer manifest, if a repack or an upload may explain its error.
func (c *ColdReader) useIndex(ctx context.Context, partition uint64, needsFreshManifest bool, use func(*partitionIndex) error) (err error) {
	objects := partitionObjects{c.bucket, partition}
	readManifest := func(ctx context.Context) (*backupwire.Manifest, error) {
		manifest, _, err := objects.readManifest(ctx)
		return manifest, err
	}
	var entry *loadEntry[*backupwire.Manifest]
	if needsFreshManifest {
		c.manifests.mutex.Lock()
		entry, _ = c.manifests.entries.Peek(partition)
		c.manifests.mutex.Unlock()
	}
	for range maxAttemptCount {
		entry = c.manifests.startLoad(partition, manifestSize, entry, readManifest)
		index := &partitionIndex{partitionObjects: objects}
		if index.manifest, err = entry.waitForValue(ctx); err != nil {
			return err
		}
		if err = c.loadRuns(ctx, index); err == nil {
			err = use(index)
		}
		// A caller that does not wait must keep a recent manifest, or it would never see the cause of the failure.
		if !errors.Is(err, errNotArchived) && !errors.Is(err, objectstore.ErrNotFound) || ctx.Err() != nil && time.Since(entry.endTime) < failurePeriod {
			break
		}
	}
	return err
}

func (c *ColdReader) loadRuns(ctx context.Context, index *partitionIndex) error {
	var entries []*loadEntry[*runIndex]
	for _, run := range index.manifest.GetRuns() {
		key, size := packPart{index.partition, run.GetIndexOffset(), run.GetIndexPack()}, indexExpansion*int(run.GetHeadsSize()+run.GetExtentsSize())
		entries = append(entries, c.indexes.startLoad(key, size, nil, func(ctx context.Context) (*runIndex, error) {
			loaded := &runIndex{}
			err := index.readIndex(ctx, run, true, loaded)
			loaded.prefetched = nil
			return loaded, err
		}))
	}
	for _, entry := range entries {
		run, err := entry.waitForValue(ctx)
		if err != nil {
			return err
		}
		index.runs = append(index.runs, run)
	}
	return nil
}

func (r *runIndex) findStore(storeID string) (storeIndex int, isFound bool) {
	return slices.BinarySearchFunc(r.heads.GetStores(), storeID, func(head *backupwire.StoreHead, storeID string) int { return cmp.Compare(head.GetStoreId(), storeID) })
}

func (p *partitionIndex) findHead(storeID string) *backupwire.StoreHead {
	for _, run := range slices.Backward(p.runs) {
		if storeIndex, isFound := run.findStore(storeID); isFound {
			return run.heads.Stores[storeIndex]
		}
	}
	return nil
}

// selectEvents returns the extents of a timeline with the events from afterSeq+1 to untilSeq, and those that a prefetch may read.
func (p *partitionIndex) selectEvents(storeID string, timeline, afterSeq, untilSeq uint64) (required, following []extent, _ error) {
	for _, part := range listSegments(p.findHead(storeID), timeline) {
		if part.untilSeq <= afterSeq {
			continue
		}
		for next := range p.scanEventExtents(storeID, part.timeline, afterSeq) {
			if len(following) == maxPrefetchCount {
				return required, following, nil
			}
			next, isLast := part.cutExtent(next)
			if afterSeq < untilSeq {
				required, afterSeq = append(required, next), next.GetEndSeq()
			} else {
				following = append(following, next)
			}
			if isLast {
				break
			}
		}
	}
	if afterSeq < untilSeq {
		return nil, nil, fmt.Errorf("%s has no event %d: %w", p.bucket.Locate(p.buildManifestKey()), afterSeq+1, errNotArchived)
	}
	return required, following, nil
}

// scanEventExtents yields the own extents of a timeline that end after afterSeq.
func (p *partitionIndex) scanEventExtents(storeID string, timeline, afterSeq uint64) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		for _, run := range p.runs {
			storeIndex, isFound := run.findStore(storeID)
			if !isFound {
				continue
			}
			// Subtracting 1 moves the tombstones, whose EndSeq is 0, behind the events.
			listed := run.extents.GetExtents()
			listed = listed[sort.Search(len(listed), func(index int) bool {
				other := listed[index]
				return cmp.Or(cmp.Compare(other.GetStoreIndex(), uint64(storeIndex)), cmp.Compare(other.GetTimeline(), timeline), cmp.Compare(other.GetEndSeq()-1, afterSeq)) >= 0
			}):]
			for _, next := range listed {
				if next.GetStoreIndex() != uint64(storeIndex) || next.GetTimeline() != timeline || next.GetEndSeq() == 0 {
					break
				} else if !yield(extent{Extent: next, pack: run.heads.Packs[next.GetPackIndex()]}) {
					return
				}
			}
		}
	}
}

func (p *partitionIndex) readExtent(ctx context.Context, source extent) ([]eventlog.Block, error) {
	return p.newExtentReader(&catalog{}).readBlocks(ctx, source)
}

// ReadBlocks returns the verified events of each of headers, which are consecutive, from whichever timeline has their cursors.
// It returns what is in memory even if ctx has ended.
func (c *ColdReader) ReadBlocks(ctx context.Context, partition uint64, storeID string, headers []eventlog.Block) (blocks []eventlog.Block, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, coldReadTimeout, fmt.Errorf("%s did not answer within %v", c.bucket.Locate(""), coldReadTimeout))
	defer cancel()
	err = c.useIndex(ctx, partition, false, func(index *partitionIndex) (err error) {
		head := index.findHead(storeID)
		for timeline := head.GetTimeline() + 1; timeline > head.GetMinTimeline(); timeline-- {
			if blocks, err = c.readTimeline(ctx, index, storeID, timeline-1, headers); !errors.Is(err, errNotArchived) {
				break
			}
		}
		return err
	})
	return blocks, err
}

func (c *ColdReader) readTimeline(ctx context.Context, index *partitionIndex, storeID string, timeline uint64, headers []eventlog.Block) ([]eventlog.Block, error) {
	required, following, err := index.selectEvents(storeID, timeline, headers[0].Start.Seq, headers[len(headers)-1].End.Seq)
	if err != nil {
		return nil, err
	}
	describeLoad := func(source extent) (packPart, int, func(context.Context) ([]eventlog.Block, error)) {
		// The cache serves all timelines.
		source.untilSeq = 0
		load := func(ctx context.Context) ([]eventlog.Block, error) { return index.readExtent(ctx, source) }
		return packPart{index.partition, source.GetOffset(), source.pack.GetName()}, int(source.GetSize()), load
	}
	var entries []*loadEntry[[]eventlog.Block]
	for _, source := range required {
		key, size, load := describeLoad(source)
		entries = append(entries, c.extents.startLoad(key, size, nil, load))
	}
	for _, source := range following {
		if len(headers) > 1 && ctx.Err() == nil {
			c.extents.startPrefetch(describeLoad(source))
		}
	}
	var archived []eventlog.Block
	for entryIndex, entry := range entries {
		blocks, err := entry.waitForValue(ctx)
		if err == nil {
			blocks, err = index.cutBlocks(required[entryIndex], blocks)
		}
		if err != nil {
			return nil, err
		}
		archived = append(archived, blocks...)
	}
	return index.assembleBlocks(archived, headers)
}

// ReadForStorage is a storage.ArchiveReader.
func (c *ColdReader) ReadForStorage(partition uint64, storeID string, headers []eventlog.Block, mayWait bool) ([]eventlog.Block, error) {
	if mayWait && tryAcquireSlot(c.callerSlots) {
		defer func() { <-c.callerSlots }()
		return c.ReadBlocks(c.ctx, partition, storeID, headers)
	}
	ended, cancel := context.WithCancelCause(c.ctx)
	cancel(lookup.ErrAwaitsArchive)
	blocks, err := c.ReadBlocks(ended, partition, storeID, headers)
	if errors.Is(err, lookup.ErrAwaitsArchive) && tryAcquireSlot(c.backgroundSlots) {
		c.startTask(func() {
			defer func() { <-c.backgroundSlots }()
			_, _ = c.ReadBlocks(c.ctx, partition, storeID, headers) // The caches keep the result.
		})
	}
	return blocks, err
}

func tryAcquireSlot(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// assembleBlocks returns the events of each of headers, and may change archived. A block with equal boundaries stays compressed.
func (p partitionObjects) assembleBlocks(archived, headers []eventlog.Block) (results []eventlog.Block, _ error) {
	for _, header := range headers {
		archived = slices.DeleteFunc(archived, func(block eventlog.Block) bool { return block.End.Seq <= header.Start.Seq })
		var parts []eventlog.Block
		for index := 0; index < len(archived) && archived[index].Start.Seq < header.End.Seq; index++ {
			part, err := archived[index], error(nil)
			if part.Start.Seq < header.Start.Seq || part.End.Seq > header.End.Seq {
				if archived[index], err = part.Decompress(); err == nil {
					part, err = sliceBlock(archived[index], header.Start.Seq, header.End.Seq)
				}
			}
			if err != nil {
				return nil, newDamageError(p.bucket, p.buildPackKey(""), err)
			}
			parts = append(parts, part)
		}
		// Joining verifies the hash of each part, but not that it continues the previous one.
		result, err := eventlog.JoinBlocks(nil, slices.Values(parts))
		if err != nil {
			return nil, newDamageError(p.bucket, p.buildPackKey(""), err)
		} else if result.Start != header.Start || result.End != header.End || !areConsecutive(parts) {
			return nil, fmt.Errorf("%s has other events after seq %d: %w", p.bucket.Locate(p.buildManifestKey()), header.Start.Seq, errNotArchived)
		} else if len(parts) == 1 && parts[0].IsCompressed {
			result = parts[0]
		}
		results = append(results, result)
	}
	return results, nil
}

func areConsecutive(blocks []eventlog.Block) bool {
	for index := 1; index < len(blocks); index++ {
		if blocks[index].Start != blocks[index-1].End {
			return false
		}
	}
	return true
}
