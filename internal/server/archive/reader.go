package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

// maxFragmentKeyCount bounds the tombstones of a fragment that a Reader returns.
const maxFragmentKeyCount = 1024

// StoreInfo describes an archived store.
type StoreInfo struct {
	ID string
	// The timelines from MinTimeline to Timeline are readable. The latter is the current one.
	Timeline, MinTimeline uint64
	// DeletionTime is zero unless the store is deleted. IsPurged means that it is, and has no content.
	DeletionTime time.Time
	IsPurged     bool
}

// Reader reads the stores of one partition, while its Writer may run. It is not safe for concurrent use.
type Reader struct {
	partitionObjects
	manifest *backupwire.Manifest
	stored   *catalog
	extents  *extentReader
	// summaries is set only by OpenSummaryReader, and extents only by OpenReader.
	summaries *summaryReader
	// isPlanned selects the stores that the caller will read.
	isPlanned func(storeID string) bool
}

// OpenReader reads the manifest and the indexes. isPlanned tells it for which stores it may read ahead.
func OpenReader(ctx context.Context, bucket objectstore.Bucket, partition uint64, isPlanned func(storeID string) bool) (*Reader, error) {
	reader := &Reader{partitionObjects: partitionObjects{bucket, partition}, isPlanned: isPlanned}
	return reader, reader.reloadCatalog(ctx, nil)
}

// reloadCatalog returns missingErr if no repack explains it.
func (r *Reader) reloadCatalog(ctx context.Context, missingErr error) error {
	for previous := r.manifest; ; {
		manifest, _, err := r.readManifest(ctx)
		if err != nil {
			return err
		}
		if runs := manifest.GetRuns(); missingErr != nil && len(runs) >= len(previous.GetRuns()) &&
			slices.EqualFunc(previous.GetRuns(), runs[:len(previous.GetRuns())], func(a, b *backupwire.Run) bool { return a.GetIndexPack() == b.GetIndexPack() }) {
			return missingErr
		}
		stored, err := r.readCatalog(ctx, manifest.GetRuns(), true)
		if errors.Is(err, objectstore.ErrNotFound) {
			previous, missingErr = manifest, err
			continue
		} else if err != nil {
			return err
		}
		r.manifest, r.stored, r.extents = manifest, stored, r.newExtentReader(stored)
		for storeID, extents := range stored.extents {
			if r.isPlanned(storeID) {
				r.extents.planReads(extents)
			}
		}
		return nil
	}
}

// GetCompleteTime returns a time before which nothing is missing, which is zero until the first upload has
// ended. Unless isBehind, the partition had no later change at its latest upload.
func (r *Reader) GetCompleteTime() (_ time.Time, isBehind bool) {
	return decodeTime(r.manifest.GetCompleteTimeMs()), r.manifest.GetIsBehind()
}

func decodeTime(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds).UTC()
}

// MeasureSize returns the bytes of the partition's packs.
func (r *Reader) MeasureSize() (size uint64) {
	for _, run := range r.manifest.GetRuns() {
		size += measureRun(run, r.stored.packs[run.GetIndexPack()])
	}
	return size
}

func measureRun(run *backupwire.Run, packs []*backupwire.Pack) uint64 {
	size := run.GetHeadsSize() + run.GetExtentsSize()
	for _, pack := range packs {
		size += pack.GetSize()
	}
	return size
}

// ListStores returns the stores in ascending order.
func (r *Reader) ListStores() (stores []StoreInfo) {
	for _, storeID := range r.stored.listStoreIDs() {
		head := r.stored.heads[storeID]
		stores = append(stores, StoreInfo{storeID, head.GetTimeline(), head.GetMinTimeline(), decodeTime(head.GetDeletionTimeMs()), isDeleted(head) && !hasContent(head)})
	}
	return stores
}

// ReadTimeline passes the content of a store to visit: consecutive blocks from the first event, and then the
// tombstones, possibly repeated. Every fragment has HasMore. It verifies checksums and cursors, but decompresses no block.
func (r *Reader) ReadTimeline(ctx context.Context, storeID string, timeline uint64, visit func(*backupwire.Fragment) error) error {
	cursor := eventlog.StartCursor(storeID)
	for {
		var visitErr error
		err := r.readRest(ctx, storeID, timeline, &cursor, func(fragment *backupwire.Fragment) bool {
			visitErr = visit(fragment)
			return visitErr == nil
		})
		if visitErr != nil {
			return visitErr
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return err
		} else if err := r.reloadCatalog(ctx, err); err != nil {
			return err
		}
	}
}

func (r *Reader) readRest(ctx context.Context, storeID string, timeline uint64, cursor *eventlog.Cursor, yield func(*backupwire.Fragment) bool) error {
	head := r.stored.heads[storeID]
	if head == nil || timeline < head.GetMinTimeline() || timeline > head.GetTimeline() {
		return fmt.Errorf("store %q has no timeline %d in %s: %w", storeID, timeline, r.bucket.Locate(""), ErrPurged)
	}
	cutSeq := head.CutSeq
	if timeline != head.GetTimeline() {
		var err error
		if cutSeq, err = r.findTimelineCut(ctx, head, timeline); err != nil {
			return err
		}
	}
	newFragment := func() *backupwire.Fragment {
		return &backupwire.Fragment{StoreId: storeID, EndSeq: cursor.Seq, EndHash: cursor.Hash, CutSeq: cutSeq, HasMore: true}
	}
	for _, listed := range r.stored.selectExtents(storeID, timeline) {
		if listed.hasTombstones() {
			stored, err := r.extents.readFragment(ctx, listed)
			if err != nil {
				return err
			}
			for keys := range slices.Chunk(stored.GetTombstones(), maxFragmentKeyCount) {
				fragment := newFragment()
				if fragment.Tombstones = keys; !yield(fragment) {
					return nil
				}
			}
		} else if listed.GetEndSeq() > cursor.Seq {
			fragment := newFragment()
			if err := r.readEvents(ctx, listed, fragment); err != nil {
				return err
			}
			if *cursor = fragment.End(); !yield(fragment) {
				return nil
			}
		}
	}
	if timeline == head.GetTimeline() && *cursor != getCursor(head) {
		return r.newMissingEventsError(head, cursor.Seq+1)
	}
	return nil
}

// readEvents adds the events of source that follow the end of fragment.
func (r *Reader) readEvents(ctx context.Context, source extent, fragment *backupwire.Fragment) error {
	blocks, err := r.extents.readBlocks(ctx, source)
	for _, block := range blocks {
		if block.End.Seq <= fragment.EndSeq {
			continue
		}
		if block, err = sliceBlock(block, fragment.EndSeq, math.MaxUint64); err == nil && block.Start != fragment.End() {
			err = fmt.Errorf("it does not continue store %q after seq %d", fragment.StoreId, fragment.EndSeq)
		}
		if err != nil {
			return r.extents.newExtentError(source, err)
		}
		fragment.AppendBlock(block)
	}
	return err
}

// ErrPurged means that a timeline is not in the archive, or has left it during a read.
var ErrPurged = errors.New("it was purged, or never existed")

func (p partitionObjects) newMissingEventsError(head *backupwire.StoreHead, seq uint64) error {
	return newDamageError(p.bucket, p.buildManifestKey(), fmt.Errorf("its runs lack event %d of store %q, whose head is %d", seq, head.GetStoreId(), head.GetSeq()))
}
