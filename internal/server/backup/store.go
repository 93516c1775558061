package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// maxFragmentRemovalCount keeps a fragment far below the size of a request.
const maxFragmentRemovalCount = 1024

// StoreRequest selects one store of a Source.
type StoreRequest struct {
	StoreID string
	// TargetID, if set, is the store that gets the events.
	TargetID string
	// Until, if set, leaves out the events that were committed later.
	Until time.Time
	// Timeline, if set, replaces the current one.
	Timeline *uint64
	// targetHeadSeq is set for a restore with Until into the same store. See storeConverter.addRemovals.
	targetHeadSeq *uint64
}

// StoreSelection is what a StoreRequest selects.
type StoreSelection struct {
	EventCount     uint64 `json:"event_count"`
	TombstoneCount uint64 `json:"tombstone_count"`
	// The source has the timelines from MinTimeline to CurrentTimeline.
	MinTimeline     uint64 `json:"min_timeline"`
	CurrentTimeline uint64 `json:"current_timeline"`
}

// VerifyStore reads and checks what RestoreStore would restore.
func VerifyStore(ctx context.Context, source *Source, request StoreRequest, options Options) (StoreSelection, error) {
	var store archive.StoreInfo
	totals, err := verifyPages(ctx, source.readSelection(ctx, request, &store), chainChecker{}, options, func(*backupwire.Page) error { return nil })
	if err != nil {
		return StoreSelection{}, err
	}
	return StoreSelection{totals.EventCount, totals.TombstoneCount, store.MinTimeline, store.CurrentTimeline}, nil
}

// RestoreStore is Restore for one store, which should have passed VerifyStore. Unlike that, it revives a deleted store of the same ID.
func RestoreStore(ctx context.Context, client *apiclient.Client, source *Source, request StoreRequest, options Options) (Report, error) {
	job := newRestoration(client, options)
	end := backupwire.RevivalEnd{Revival: backupwire.Revival{StoreID: cmp.Or(request.TargetID, request.StoreID)}, SourceClusterID: source.ClusterID, IsFromArchive: source.StartTime.IsZero()}
	if isCopy := end.StoreID != request.StoreID; !isCopy {
		if err := client.CallJSON(ctx, http.MethodPost, backupwire.RevivalPath, map[string]string{"store_id": request.StoreID}, &end.Revival); err != nil {
			return job.report, err
		}
		if !request.Until.IsZero() && end.Generation != 0 {
			request.targetHeadSeq = new(uint64(0))
		} else if !request.Until.IsZero() {
			head, err := client.ReadHead(ctx, request.StoreID)
			if request.targetHeadSeq = &head.Seq; err != nil {
				return job.report, err
			}
		}
	}
	err := job.restorePages(ctx, func(yield func(*backupwire.Page, error) bool) {
		for page, err := range source.readSelection(ctx, request, new(archive.StoreInfo)) {
			for _, fragment := range page.GetFragments() {
				fragment.StoreGeneration, end.Head = uint64(end.Generation), fragment.End()
			}
			if !yield(page, err) {
				return
			}
		}
	})
	// A store that was not deleted in the cluster may be so in the archive, which this request also ends.
	if err == nil && job.report.ConflictCount+job.report.SkippedStoreCount == 0 {
		err = client.CallJSON(ctx, http.MethodPost, backupwire.RevivalEndPath, end, nil)
	}
	return job.report, err
}

// readSelection sets store before its first page.
func (s *Source) readSelection(ctx context.Context, request StoreRequest, store *archive.StoreInfo) iter.Seq2[*backupwire.Page, error] {
	return buildPages(func(pages *pageBuilder) error {
		targetID := cmp.Or(request.TargetID, request.StoreID)
		converter := &storeConverter{StoreRequest: request, targetID: targetID, cursor: eventlog.StartCursor(targetID), pages: pages}
		readFragments := s.readArchivedStore
		if s.FormatVersion == 1 {
			readFragments = s.readVersion1Store
		}
		if err := readFragments(ctx, request, store, converter.addFragment); err != nil {
			return err
		}
		return pages.endStore(targetID)
	})
}

func (s *Source) newMissingStoreError(storeID string, isDeleted bool) error {
	if isDeleted {
		return fmt.Errorf("store %q is deleted, and %s has none of its events", storeID, s.Bucket.Locate(""))
	}
	return fmt.Errorf("%s has no store %q", s.Bucket.Locate(""), storeID)
}

func (s *Source) readArchivedStore(ctx context.Context, request StoreRequest, store *archive.StoreInfo, visit func(*backupwire.Fragment) error) error {
	partition := placement.FindPartition(request.StoreID, s.PartitionCount)
	if slices.Contains(s.EmptyPartitions, partition) {
		return s.newMissingStoreError(request.StoreID, false)
	}
	reader, err := archive.OpenReader(ctx, s.Bucket, partition, func(storeID string) bool { return storeID == request.StoreID })
	if err != nil {
		return err
	}
	var isFound bool
	*store, isFound = reader.FindStore(request.StoreID)
	// An unfinished revival may have uploaded events after the purge.
	isPending := request.Timeline == nil && store.CurrentTimeline < store.Timeline
	isPurged := store.IsPurged || isPending && !store.DeletionTime.IsZero() && store.CurrentHead.Seq == 0 && !store.HasLeftOutEvents
	if !isFound || isPurged && !reader.WasEmpty(request.StoreID) {
		return s.newMissingStoreError(request.StoreID, isFound)
	} else if request.Timeline == nil {
		return reader.ReadRevivable(ctx, store.ID, visit)
	}
	return reader.ReadTimeline(ctx, store.ID, *request.Timeline, visit)
}

func (s *Source) readVersion1Store(_ context.Context, request StoreRequest, _ *archive.StoreInfo, visit func(*backupwire.Fragment) error) error {
	name := fmt.Sprintf(fileNameFormat, placement.FindPartition(request.StoreID, s.PartitionCount))
	index := slices.IndexFunc(s.Files, func(file archive.File) bool { return file.Name == name })
	if request.Timeline != nil && *request.Timeline > 0 {
		return errors.New("a backup has only timeline 0")
	} else if index < 0 {
		return s.newMissingStoreError(request.StoreID, false)
	}
	for page, err := range readPages(s.Bucket.Locate(""), s.Files[index]) {
		if err != nil {
			return fmt.Errorf("read %s: %w", s.Bucket.Locate(name), err)
		}
		for _, fragment := range page.GetFragments() {
			if fragment.GetStoreId() != request.StoreID {
				continue
			} else if fragment.GetIsDeleted() {
				return s.newMissingStoreError(request.StoreID, true)
			} else if err := visit(fragment); err != nil || !fragment.GetHasMore() {
				return err
			}
		}
	}
	return s.newMissingStoreError(request.StoreID, false)
}

// storeConverter applies Until and TargetID to the fragments of a store. Tombstones have no time, so it keeps them all.
type storeConverter struct {
	StoreRequest
	targetID string
	pages    *pageBuilder
	// cursor follows the events that were passed on.
	cursor   eventlog.Cursor
	hasEnded bool
}

func (c *storeConverter) addFragment(input *backupwire.Fragment) error {
	output := &backupwire.Fragment{StoreId: c.targetID, EndSeq: c.cursor.Seq, EndHash: c.cursor.Hash, Tombstones: input.GetTombstones(), HasMore: true}
	if output.IsCopy = c.targetID != c.StoreID; !output.IsCopy {
		output.CutSeq = input.CutSeq
	}
	blocks, err := input.DecodeBlocks()
	for index := 0; index < len(blocks) && err == nil && !c.hasEnded; index++ {
		var block eventlog.Block
		if block, err = c.convertBlock(blocks[index]); err == nil && block.EventCount() > 0 {
			output.AppendBlock(block)
			c.cursor = block.End
		}
	}
	if err == nil && len(output.Blocks)+len(output.Tombstones) > 0 {
		err = c.pages.addFragment(output)
	}
	for index := 0; index < len(blocks) && err == nil; index++ {
		err = c.addRemovals(blocks[index])
	}
	return err
}

// addRemovals keeps devices from pushing the events of block that Until has left out. It does nothing
// to a store that has later events, because a restore rolls nothing back.
func (c *storeConverter) addRemovals(block eventlog.Block) error {
	if c.targetHeadSeq == nil || *c.targetHeadSeq > c.cursor.Seq || block.End.Seq <= c.cursor.Seq {
		return nil
	}
	records, err := block.AppendRecords(nil, c.cursor.Seq)
	for chunk := range slices.Chunk(records, maxFragmentRemovalCount) {
		output := &backupwire.Fragment{StoreId: c.targetID, EndSeq: c.cursor.Seq, EndHash: c.cursor.Hash, HasMore: true}
		for _, record := range chunk {
			output.Tombstones = append(output.Tombstones, backupwire.EncodeEventKey(eventlog.NewRemovalKey(record.Key())))
		}
		if err == nil {
			err = c.pages.addFragment(output)
		}
	}
	return err
}

func (c *storeConverter) convertBlock(block eventlog.Block) (_ eventlog.Block, err error) {
	wasCompressed := block.IsCompressed
	if !c.Until.IsZero() {
		lastSeq := block.Start.Seq + uint64(block.Metadata.CountBefore(c.Until.UnixMilli()+1, block.EventCount()))
		c.hasEnded = lastSeq < block.End.Seq
		if block, err = block.SliceUntil(lastSeq); err != nil {
			return block, err
		}
	}
	if c.targetID != c.StoreID {
		plain, err := block.Decompress()
		if err != nil {
			return block, err
		}
		// The hash starts with the store's ID.
		block.Start, block.End = c.cursor, c.cursor.Advance(plain.Data, block.EventCount())
		if len(block.Metadata) == 0 {
			// An import would date the events now.
			block.Metadata = eventlog.NewMetadata(block.EventCount(), 0)
		}
	}
	if wasCompressed {
		block = block.Compress()
	}
	return block, nil
}
