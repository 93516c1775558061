package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

// A condensed run is a copy of a run with summaries instead of blocks, from which a takeover starts without reading the
// events. Repacks write it, so uploads pay nothing, each event is decoded once, and only a few recent runs lack one.

func listCondensedRuns(runs []*backupwire.Run) (condensed []*backupwire.Run) {
	for _, run := range runs {
		condensed = append(condensed, cmp.Or(run.GetCondensed(), run))
	}
	return condensed
}

// summaryReader reads the timelines of a catalog as summaries of up to about maxSize bytes.
type summaryReader struct {
	*extentReader
	stored  *catalog
	maxSize int
}

func (p partitionObjects) newSummaryReader(stored *catalog, maxSize int) *summaryReader {
	reader := &summaryReader{p.newExtentReader(stored), stored, maxSize}
	for _, extents := range stored.extents {
		reader.planReads(extents)
	}
	return reader
}

// listSegments returns those of the newest timeline.
func (r *summaryReader) listSegments(storeID string) []segment {
	return listSegments(r.stored.heads[storeID], r.stored.heads[storeID].GetTimeline())
}

// readTimeline passes consecutive summaries of a timeline's own events to visitSummary, and then the
// tombstones of the newest timeline to visitKeys. The same runs give the same summaries.
func (r *summaryReader) readTimeline(ctx context.Context, storeID string, timeline uint64, visitSummary func(*storage.Summary) error, visitKeys func([]eventlog.EventKey) error) error {
	extents := r.stored.selectOwnExtents(storeID, timeline)
	var open *storage.Summary
	for ; len(extents) > 0 && !extents[0].hasTombstones(); extents = extents[1:] {
		summaries, err := r.readSummaries(ctx, extents[0])
		for index := 0; index < len(summaries) && err == nil; index++ {
			switch next := summaries[index]; {
			case open == nil:
				open = next
			case open.GetEnd() != next.GetStart():
				err = r.newExtentError(extents[0], fmt.Errorf("it does not continue store %q after seq %d", storeID, open.GetEnd().Seq))
			case !open.Extend(next, r.maxSize):
				err, open = visitSummary(open), next
			}
		}
		if err != nil {
			return err
		}
	}
	var err error
	if open != nil {
		err = visitSummary(open)
	}
	for index := 0; index < len(extents) && err == nil && timeline == r.stored.heads[storeID].GetTimeline(); index++ {
		var keys []eventlog.EventKey
		if keys, err = r.readTombstones(ctx, extents[index]); err == nil {
			err = visitKeys(keys)
		}
	}
	return err
}

func (r *summaryReader) readSummaries(ctx context.Context, source extent) (summaries []*storage.Summary, _ error) {
	fragment, err := r.readFragment(ctx, source)
	if err != nil {
		return nil, err
	}
	blocks, err := fragment.DecodeBlocks()
	add := func(summary *storage.Summary, summaryErr error) {
		summaries, err = append(summaries, summary), cmp.Or(err, summaryErr)
	}
	for _, block := range blocks {
		add(storage.SummarizeBlock(block))
	}
	for _, encoded := range fragment.GetSummaries() {
		add(storage.DecodeSummary(encoded))
	}
	if err != nil {
		return nil, r.newExtentError(source, err)
	}
	return summaries, nil
}

// condenseRuns writes the condensed form of runs with builder.
func (w *writer) condenseRuns(ctx context.Context, runs []*backupwire.Run, builder *runBuilder) (*backupwire.Run, error) {
	stored, err := w.readCatalog(ctx, runs, true)
	if err != nil {
		return nil, err
	}
	reader := w.newSummaryReader(stored, builder.limits.extent)
	for _, storeID := range stored.listStoreIDs() {
		for _, part := range reader.listSegments(storeID) {
			builder.selectTimeline(storeID, part.timeline)
			err := reader.readTimeline(ctx, storeID, part.timeline, builder.addSummary, func(keys []eventlog.EventKey) error {
				builder.addTombstones(keys)
				return builder.err
			})
			if err != nil {
				return nil, err
			}
		}
		builder.endStore(stored.heads[storeID])
	}
	return builder.finishRun(nil)
}

// addCondensedRun returns the condensed form of runs, and lists its packs in outer. endBuild must follow the change of the manifest.
func (w *writer) addCondensedRun(ctx context.Context, runs []*backupwire.Run, outer *runBuilder) (_ *backupwire.Run, endBuild func(), _ error) {
	builder, endBuild := w.beginBuild(ctx, w.repackResources)
	condensed, err := w.condenseRuns(ctx, listCondensedRuns(runs), builder)
	if IsDamage(err) {
		// The events can replace a damaged summary.
		endBuild()
		builder, endBuild = w.beginBuild(ctx, w.repackResources)
		condensed, err = w.condenseRuns(ctx, runs, builder)
	}
	for _, pack := range builder.heads.Packs {
		listed := proto.CloneOf(pack)
		listed.IsFinal = false
		outer.listPack(listed)
	}
	return condensed, endBuild, err
}

// OpenSummaryReader is OpenReader for ReadSummaries, which needs an archive that nobody repacks meanwhile.
// It checks that every pack exists, because it reads few of them.
func OpenSummaryReader(ctx context.Context, bucket objectstore.Bucket, partition uint64) (*Reader, error) {
	r := &Reader{partitionObjects: partitionObjects{bucket, partition}}
	var err error
	if r.manifest, _, err = r.readManifest(ctx); err != nil {
		return nil, err
	}
	complete, err := r.readCatalog(ctx, r.manifest.GetRuns(), false)
	if err == nil {
		err = r.checkPacksExist(ctx, complete)
	}
	if err == nil {
		r.stored, err = r.readCatalog(ctx, listCondensedRuns(r.manifest.GetRuns()), true)
	}
	if err != nil {
		return nil, err
	}
	r.stored.packs, r.summaries = complete.packs, r.newSummaryReader(r.stored, defaultLimits.extent)
	return r, nil
}

func (p partitionObjects) checkPacksExist(ctx context.Context, stored *catalog) error {
	isPresent := map[string]bool{}
	for key, err := range p.bucket.List(ctx, p.buildPackKey(""), "") {
		if isPresent[key] = true; err != nil {
			return err
		}
	}
	for _, packs := range stored.packs {
		for _, pack := range packs {
			if key := p.buildPackKey(pack.GetName()); !isPresent[key] {
				return fmt.Errorf("%s: %w", p.bucket.Locate(key), objectstore.ErrNotFound)
			}
		}
	}
	return nil
}

func (r *Reader) openBlockReader(ctx context.Context) (*Reader, error) {
	if r.blockReader == nil {
		opened, err := OpenReader(ctx, r.bucket, r.partition, func(storeID string) bool { return r.stored.heads[storeID].GetRestorePoint() != nil })
		if err != nil {
			return nil, err
		}
		r.blockReader = opened
	}
	return r.blockReader, nil
}

// summarizeEvents passes summaries of the newest timeline's events from after start up to untilSeq to visit.
func (r *Reader) summarizeEvents(ctx context.Context, head *backupwire.StoreHead, start eventlog.Cursor, untilSeq uint64, visit func(*storage.Summary) error) error {
	reader, err := r.openBlockReader(ctx)
	if err != nil {
		return err
	}
	read := &timelineRead{storeID: head.GetStoreId(), timeline: head.GetTimeline(), cursor: start, untilSeq: untilSeq, omitsCut: true}
	return reader.readPrefix(ctx, read, func(fragment *backupwire.Fragment) error {
		blocks, err := fragment.DecodeBlocks()
		for index := 0; index < len(blocks) && err == nil; index++ {
			var summary *storage.Summary
			if summary, err = storage.SummarizeBlock(blocks[index]); err == nil {
				err = visit(summary)
			}
		}
		return err
	})
}

// ReadSummaries is ReadCurrent with summaries that name archiveID instead of blocks.
// It passes blocks for a store with a restore point, because the condensed runs have only the newest timeline as a whole.
func (r *Reader) ReadSummaries(ctx context.Context, storeID, archiveID string, visit func(*backupwire.Fragment) error) error {
	head, cursor := r.stored.heads[storeID], eventlog.StartCursor(storeID)
	if head.GetRestorePoint() != nil {
		reader, err := r.openBlockReader(ctx)
		if err != nil {
			return err
		}
		return reader.ReadCurrent(ctx, storeID, visit)
	}
	newFragment := func() *backupwire.Fragment {
		return &backupwire.Fragment{StoreId: storeID, EndSeq: cursor.Seq, EndHash: cursor.Hash, CutSeq: head.CutSeq, HasMore: true}
	}
	visitKeys := func(keys []eventlog.EventKey) error {
		for chunk := range slices.Chunk(keys, maxFragmentKeyCount) {
			fragment := newFragment()
			for _, key := range chunk {
				fragment.Tombstones = append(fragment.Tombstones, backupwire.EncodeEventKey(key))
			}
			if err := visit(fragment); err != nil {
				return err
			}
		}
		return nil
	}
	for _, part := range r.summaries.listSegments(storeID) {
		visitSummary := func(summary *storage.Summary) error {
			if summary.GetEnd().Seq > part.untilSeq {
				return nil
			} else if summary.GetStart() != cursor {
				return r.newMissingEventsError(head, cursor.Seq+1)
			}
			summary.ArchiveID, cursor = archiveID, summary.GetEnd()
			fragment := newFragment()
			fragment.Summaries = [][]byte{summary.Encode()}
			return visit(fragment)
		}
		err := r.summaries.readTimeline(ctx, storeID, part.timeline, visitSummary, visitKeys)
		if err == nil && part.timeline != head.GetTimeline() && cursor.Seq < part.untilSeq {
			// A summary that spans the fork cannot be cut.
			err = r.summarizeEvents(ctx, head, cursor, part.untilSeq, visitSummary)
		}
		if err != nil {
			return err
		}
	}
	if cursor != getCursor(head) {
		return r.newMissingEventsError(head, cursor.Seq+1)
	}
	return nil
}

// VerifyCondensedRuns reads the objects that only OpenSummaryReader needs. A run that a repack has replaced is no error.
func (r *Reader) VerifyCondensedRuns(ctx context.Context) error {
	for _, run := range r.manifest.GetRuns() {
		if run.GetCondensed() == nil {
			continue
		}
		stored, err := r.readCatalog(ctx, []*backupwire.Run{run.GetCondensed()}, true)
		if err == nil {
			reader := r.newSummaryReader(stored, 0)
			for _, storeID := range stored.listStoreIDs() {
				for _, part := range reader.listSegments(storeID) {
					if err == nil {
						err = reader.readTimeline(ctx, storeID, part.timeline, func(*storage.Summary) error { return nil }, func([]eventlog.EventKey) error { return nil })
					}
				}
			}
		}
		if errors.Is(err, objectstore.ErrNotFound) {
			return r.reloadCatalog(ctx, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
