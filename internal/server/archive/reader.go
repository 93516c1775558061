package archive

import (
	"cmp"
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
	// The timelines from MinTimeline to Timeline are readable. The latter is the newest one, and ends at Head.
	Timeline, MinTimeline uint64
	Head                  eventlog.Cursor
	// A restore returns CurrentTimeline up to CurrentHead.
	CurrentTimeline uint64
	CurrentHead     eventlog.Cursor
	// HasLeftOutEvents means that ReadRevivable continues after CurrentHead.
	HasLeftOutEvents bool
	// DeletionTime is zero unless the store is deleted. IsPurged means that it is, and has no content.
	DeletionTime time.Time
	IsPurged     bool
	// OpenTime is the time of the last known event, unless a deletion has completed the store's upload or 0.4.0 has written it.
	OpenTime time.Time
	// IsInherited is false for a store that only the archive's present owner has uploaded.
	IsInherited bool
}

// Reader reads the stores of one partition, while its Writer may run. It is not safe for concurrent use.
type Reader struct {
	partitionObjects
	manifest *backupwire.Manifest
	stored   *catalog
	extents  *extentReader
	// OpenSummaryReader sets summaries instead of extents. ReadSummaries opens blockReader when it needs it.
	summaries   *summaryReader
	blockReader *Reader
	// isPlanned selects the stores that the caller will read.
	isPlanned   func(storeID string) bool
	skipsDamage bool
}

// OpenReader reads the manifest and the indexes. isPlanned tells it for which stores it may read ahead.
func OpenReader(ctx context.Context, bucket objectstore.Bucket, partition uint64, isPlanned func(storeID string) bool) (*Reader, error) {
	reader := &Reader{partitionObjects: partitionObjects{bucket, partition}, isPlanned: isPlanned}
	return reader, reader.reloadCatalog(ctx, nil)
}

// OpenPartialReader is OpenReader that rebuilds a lost manifest and skips the runs without a readable index, which ListProblems names.
// A read that fails at damage has passed all intact events before it, and all intact tombstones.
func OpenPartialReader(ctx context.Context, bucket objectstore.Bucket, partition uint64, isPlanned func(storeID string) bool) (*Reader, error) {
	reader := &Reader{partitionObjects: partitionObjects{bucket, partition}, isPlanned: isPlanned, skipsDamage: true}
	err := reader.reloadCatalog(ctx, nil)
	// Only a second read of the manifest tells a lost pack from a repacked one.
	for err == nil && len(reader.ListProblems()) > 0 {
		problem := reader.ListProblems()[0]
		if err = reader.reloadCatalog(ctx, problem); errors.Is(err, problem) {
			return reader, nil
		}
	}
	return reader, err
}

// ListProblems returns the damage that OpenPartialReader has skipped.
func (r *Reader) ListProblems() []error { return r.stored.problems }

// reloadCatalog returns missingErr if no repack explains it.
func (r *Reader) reloadCatalog(ctx context.Context, missingErr error) error {
	for previous := r.manifest; ; {
		manifest, _, manifestErr := r.readManifest(ctx)
		var err error
		if r.skipsDamage && IsDamage(manifestErr) {
			if manifest, err = r.rebuildManifest(ctx); manifest == nil {
				return cmp.Or(err, manifestErr)
			}
		} else if manifestErr != nil {
			return manifestErr
		}
		if runs := manifest.GetRuns(); missingErr != nil && len(runs) >= len(previous.GetRuns()) &&
			slices.EqualFunc(previous.GetRuns(), runs[:len(previous.GetRuns())], func(a, b *backupwire.Run) bool { return a.GetIndexPack() == b.GetIndexPack() }) {
			return missingErr
		}
		var stored *catalog
		if r.skipsDamage && (r.stored == nil || len(r.stored.problems) > 0) {
			stored, err = r.readIntactCatalog(ctx, manifest.GetRuns())
		} else {
			stored, err = r.readCatalog(ctx, manifest.GetRuns(), true)
		}
		if errors.Is(err, objectstore.ErrNotFound) {
			previous, missingErr = manifest, err
			continue
		} else if err != nil {
			return err
		}
		if manifestErr != nil {
			stored.problems, stored.lacksHeads = append(stored.problems, manifestErr), true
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
		store, _ := r.FindStore(storeID)
		stores = append(stores, store)
	}
	return stores
}

// FindStore describes one store.
func (r *Reader) FindStore(storeID string) (_ StoreInfo, isFound bool) {
	head := r.stored.heads[storeID]
	current := getCurrentHead(head)
	var openTime time.Time
	if !head.GetIsClosed() && (head.GetCommitTimeMs() > 0 || head.GetSeq() > 0 && head.GetFirstEpoch() > 0) {
		// Events may lack a commit time.
		openTime = time.UnixMilli(head.GetCommitTimeMs()).UTC()
	}
	endSeq := current.GetSeq()
	if !isNewTimelinePending(head) {
		endSeq = head.GetSeq()
	} else if isNewTimelineProvisional(head) {
		endSeq = findEndSeq(r.stored.selectExtents(storeID, current.GetTimeline()))
	}
	return StoreInfo{
		ID: storeID, Timeline: head.GetTimeline(), MinTimeline: head.GetMinTimeline(), Head: getCursor(head),
		CurrentTimeline: current.GetTimeline(), CurrentHead: getCursor(current), HasLeftOutEvents: endSeq > current.GetSeq(),
		DeletionTime: decodeTime(head.GetDeletionTimeMs()), IsPurged: isDeleted(head) && !hasContent(head),
		IsInherited: head.GetFirstEpoch() <= r.manifest.GetTakeoverEpoch(), OpenTime: openTime,
	}, head != nil
}

// HasCursor reports whether the current timeline of a store has the events up to cursor, and no newer one is about to replace it.
func (r *Reader) HasCursor(ctx context.Context, storeID string, cursor eventlog.Cursor) (bool, error) {
	for cursor.Seq > 0 {
		head := r.stored.heads[storeID]
		extents := r.listEventExtents(storeID, getCurrentHead(head).GetTimeline())
		if isReplacementDue(head) || len(extents) == 0 || extents[len(extents)-1].GetEndSeq() < cursor.Seq {
			return false, nil
		}
		archived, err := r.extents.readCursor(ctx, extents, cursor.Seq)
		if !errors.Is(err, objectstore.ErrNotFound) {
			return archived == cursor, err
		} else if err := r.reloadCatalog(ctx, err); err != nil {
			return false, err
		}
	}
	return true, nil
}

// ReadTimeline passes the content of a store to visit: consecutive blocks from the first event, and then the
// tombstones, possibly repeated. Every fragment has HasMore. It verifies checksums and cursors, but decompresses no block.
func (r *Reader) ReadTimeline(ctx context.Context, storeID string, timeline uint64, visit func(*backupwire.Fragment) error) error {
	return r.readPrefix(ctx, &timelineRead{storeID: storeID, timeline: timeline, untilSeq: math.MaxUint64}, visit)
}

// ScanTimeline is ReadTimeline without Fragment.CutSeq, which for an earlier timeline takes a comparison with all others.
func (r *Reader) ScanTimeline(ctx context.Context, storeID string, timeline uint64, visit func(*backupwire.Fragment) error) error {
	return r.readPrefix(ctx, &timelineRead{storeID: storeID, timeline: timeline, untilSeq: math.MaxUint64, omitsCut: true}, visit)
}

// ReadCurrent is ReadTimeline for what a restore returns.
func (r *Reader) ReadCurrent(ctx context.Context, storeID string, visit func(*backupwire.Fragment) error) error {
	head := r.stored.heads[storeID]
	if point := head.GetRestorePoint(); point != nil {
		return r.readPrefix(ctx, &timelineRead{storeID: storeID, timeline: point.GetTimeline(), untilSeq: point.GetSeq()}, visit)
	}
	return r.ReadTimeline(ctx, storeID, head.GetTimeline(), visit)
}

// ReadRevivable is ReadCurrent with the events that a revival has left out, so that its operator can choose again.
func (r *Reader) ReadRevivable(ctx context.Context, storeID string, visit func(*backupwire.Fragment) error) error {
	head := r.stored.heads[storeID]
	if isReplacementDue(head) {
		return r.ReadCurrent(ctx, storeID, visit)
	}
	return r.ReadTimeline(ctx, storeID, getCurrentHead(head).GetTimeline(), visit)
}

// timelineRead is the state of a read, which continues after a repack.
type timelineRead struct {
	storeID            string
	timeline, untilSeq uint64
	cursor             eventlog.Cursor
	cutSeq             *uint64
	omitsCut           bool
	// unread holds the extents that the latest attempt has not begun.
	unread []extent
	// yield returns false to end the read.
	yield func(*backupwire.Fragment) bool
}

func (t *timelineRead) newFragment() *backupwire.Fragment {
	return &backupwire.Fragment{StoreId: t.storeID, EndSeq: t.cursor.Seq, EndHash: t.cursor.Hash, CutSeq: t.cutSeq, HasMore: true}
}

func (r *Reader) readPrefix(ctx context.Context, read *timelineRead, visit func(*backupwire.Fragment) error) error {
	var visitErr error
	read.cursor, read.yield = cmp.Or(read.cursor, eventlog.StartCursor(read.storeID)), func(fragment *backupwire.Fragment) bool {
		if visitErr == nil {
			visitErr = visit(fragment)
		}
		return visitErr == nil
	}
	err := r.readRest(ctx, read)
	for errors.Is(err, objectstore.ErrNotFound) {
		if err = r.reloadCatalog(ctx, err); err != nil {
			break
		}
		err = r.readRest(ctx, read)
	}
	// A dropped event stays dropped even if its store ends early.
	for index := 0; index < len(read.unread) && r.skipsDamage && IsDamage(err) && visitErr == nil; index++ {
		if listed := read.unread[index]; listed.hasTombstones() {
			if keysErr := r.readKeys(ctx, listed, read); keysErr != nil && !IsDamage(keysErr) {
				return keysErr
			}
		}
	}
	return cmp.Or(visitErr, err)
}

func (r *Reader) readRest(ctx context.Context, read *timelineRead) (err error) {
	head := r.stored.heads[read.storeID]
	if head == nil || read.timeline < head.GetMinTimeline() || read.timeline > head.GetTimeline() {
		return fmt.Errorf("store %q has no timeline %d in %s: %w", read.storeID, read.timeline, r.bucket.Locate(""), ErrPurged)
	}
	expectedSeq := min(head.GetSeq(), read.untilSeq)
	if read.timeline != head.GetTimeline() {
		if expectedSeq = read.untilSeq; expectedSeq == math.MaxUint64 {
			expectedSeq = 0
			if point := head.GetRestorePoint(); point.GetTimeline() == read.timeline {
				expectedSeq = point.GetSeq()
			}
		}
	}
	if !read.omitsCut {
		if read.cutSeq, err = r.findTimelineCut(ctx, head, read.timeline); err != nil {
			return err
		}
	}
	for read.unread = r.stored.selectExtents(read.storeID, read.timeline); len(read.unread) > 0 && err == nil; {
		listed := read.unread[0]
		if read.unread = read.unread[1:]; listed.hasTombstones() {
			err = r.readKeys(ctx, listed, read)
		} else if min(listed.GetEndSeq(), read.untilSeq) > read.cursor.Seq {
			err = r.readEvents(ctx, listed, read)
		}
	}
	if err == nil && (read.cursor.Seq < expectedSeq || read.timeline == head.GetTimeline() && expectedSeq == head.GetSeq() && read.cursor != getCursor(head)) {
		return r.explainGap(r.newMissingEventsError(head, read.cursor.Seq+1))
	}
	return err
}

// errReadEnded means that timelineRead.yield has returned false.
var errReadEnded = errors.New("the consumer has ended the read")

// explainGap names the run that has probably had the missing events, instead of an intact object.
func (r *Reader) explainGap(err error) error {
	return cmp.Or(cmp.Or(r.stored.problems...), err)
}

func (r *Reader) readKeys(ctx context.Context, source extent, read *timelineRead) error {
	stored, err := r.extents.readFragment(ctx, source)
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(stored.GetTombstones(), maxFragmentKeyCount) {
		fragment := read.newFragment()
		if fragment.Tombstones = keys; !read.yield(fragment) {
			return errReadEnded
		}
	}
	return nil
}

// readEvents yields the events of source that follow the cursor of read.
func (r *Reader) readEvents(ctx context.Context, source extent, read *timelineRead) error {
	blocks, err := r.extents.readBlocks(ctx, source)
	if err != nil {
		return err
	}
	fragment := read.newFragment()
	for _, block := range blocks {
		if min(block.End.Seq, read.untilSeq) <= fragment.EndSeq {
			continue
		} else if block.Start.Seq <= fragment.EndSeq {
			if block, err = sliceBlock(block, fragment.EndSeq, read.untilSeq); err != nil {
				return r.extents.newExtentError(source, err)
			}
		}
		if block.Start != fragment.End() {
			return r.explainGap(r.extents.newExtentError(source, fmt.Errorf("it does not continue store %q after seq %d", fragment.StoreId, fragment.EndSeq)))
		}
		fragment.AppendBlock(block)
	}
	if read.cursor = fragment.End(); !read.yield(fragment) {
		return errReadEnded
	}
	return nil
}

// ErrPurged means that a timeline is not in the archive, or has left it during a read.
var ErrPurged = errors.New("it was purged, or never existed")

func (p partitionObjects) newMissingEventsError(head *backupwire.StoreHead, seq uint64) error {
	return newDamageError(p.bucket, p.buildManifestKey(), fmt.Errorf("its runs lack event %d of store %q, whose head is %d", seq, head.GetStoreId(), head.GetSeq()))
}
