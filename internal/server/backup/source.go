// Package backup copies a running cluster into a directory, and a backup or an archive into a
// cluster. docs/backup.md describes the guarantees, and package archive the format.
//
// A backup is an archive whose description is written last, and which no cluster continues. Every byte
// of it is covered by a checksum. Memory depends on Options.Parallelism, not on the size of the data.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	targetPageSize   = 1 << 20
	fragmentOverhead = 256
)

// errStopped means that the consumer of a sequence has ended it.
var errStopped = errors.New("the consumer has stopped")

// Source is a backup of any version, or an archive, which its cluster may be writing.
type Source struct {
	*archive.Description
	Bucket objectstore.Bucket
}

// OpenSource reads the description in bucket.
func OpenSource(ctx context.Context, bucket objectstore.Bucket) (*Source, error) {
	description, err := archive.ReadDescription(ctx, bucket)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("%s is not a complete backup or an archive: %w", bucket.Locate(""), err)
	}
	return &Source{description, bucket}, err
}

// part is a partition of a Source. It has a file in version 1.
type part struct {
	partition uint64
	file      *archive.File
}

func (s *Source) listParts() (parts []part) {
	if s.FormatVersion == 1 {
		// A file is sequential, so the largest ones start first.
		for _, file := range slices.SortedFunc(slices.Values(s.Files), func(a, b archive.File) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) }) {
			parts = append(parts, part{file: &file})
		}
		return parts
	}
	for partition := range uint64(s.PartitionCount) {
		if _, isEmpty := slices.BinarySearch(s.EmptyPartitions, partition); !isEmpty {
			parts = append(parts, part{partition: partition})
		}
	}
	return parts
}

func (s *Source) describePart(described part) string {
	if described.file != nil {
		return s.Bucket.Locate(described.file.Name)
	}
	return fmt.Sprintf("partition %d of %s", described.partition, s.Bucket.Locate(""))
}

type readMode struct {
	// inventory, if set, gets a description of the partition. Deleted stores and earlier timelines are then verified too.
	inventory *Inventory
	// skipsDamage ends a store before a missing or damaged object, and continues with the next one.
	skipsDamage bool
	// readsSummaries returns summaries instead of blocks, and verifies no other timeline.
	readsSummaries bool
}

// handleError returns the errors that end the read.
func (m readMode) handleError(err error) error {
	if !m.skipsDamage || !archive.IsDamage(err) {
		return err
	}
	m.inventory.addProblem(err)
	return nil
}

// pageBuilder collects fragments into pages.
type pageBuilder struct {
	yield     func(*backupwire.Page, error) bool
	fragments []*backupwire.Fragment
	size      int
}

// buildPages yields the fragments that produce passes to a pageBuilder, and then its error.
func buildPages(produce func(*pageBuilder) error) iter.Seq2[*backupwire.Page, error] {
	return func(yield func(*backupwire.Page, error) bool) {
		builder := &pageBuilder{yield: yield}
		if err := produce(builder); err == nil && len(builder.fragments) > 0 {
			yield(&backupwire.Page{Fragments: builder.fragments}, nil)
		} else if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

// addFragment holds back the latest fragment, which endStore may change.
func (b *pageBuilder) addFragment(fragment *backupwire.Fragment) error {
	if b.size >= targetPageSize {
		if !b.yield(&backupwire.Page{Fragments: b.fragments}, nil) {
			return errStopped
		}
		b.fragments, b.size = nil, 0
	}
	b.fragments = append(b.fragments, fragment)
	b.size += fragmentOverhead + measureFragment(fragment)
	return nil
}

func (b *pageBuilder) endStore(storeID string) error {
	if count := len(b.fragments); count > 0 && b.fragments[count-1].GetStoreId() == storeID {
		b.fragments[count-1].HasMore = false
		return nil
	}
	return b.addFragment(&backupwire.Fragment{StoreId: storeID, EndHash: eventlog.StartCursor(storeID).Hash})
}

func (s *Source) readPart(ctx context.Context, read part, mode readMode) iter.Seq2[*backupwire.Page, error] {
	if read.file != nil {
		return readPages(s.Bucket.Locate(""), *read.file)
	}
	return buildPages(func(pages *pageBuilder) error {
		if mode.readsSummaries {
			return s.readSummaries(ctx, read, mode.inventory, pages)
		}
		reader, err := s.openReader(ctx, read.partition, mode, func(string) bool { return true })
		if err != nil {
			return mode.handleError(err)
		}
		if mode.inventory != nil {
			mode.inventory.addPartition(s.describePart(read), reader)
		}
		for _, store := range reader.ListStores() {
			if err := readStore(ctx, reader, store, mode, pages); err != nil {
				return err
			}
		}
		if mode.inventory != nil {
			return mode.handleError(reader.VerifyCondensedRuns(ctx))
		}
		return nil
	})
}

func (s *Source) openReader(ctx context.Context, partition uint64, mode readMode, isPlanned func(storeID string) bool) (*archive.Reader, error) {
	if !mode.skipsDamage {
		return archive.OpenReader(ctx, s.Bucket, partition, isPlanned)
	}
	reader, err := archive.OpenPartialReader(ctx, s.Bucket, partition, isPlanned)
	if err != nil || reader.MayLackDeletions() {
		mode.inventory.update(func() { mode.inventory.MayLackDeletions = true })
	}
	if err != nil {
		return nil, err
	}
	for _, problem := range reader.ListProblems() {
		mode.inventory.addProblem(problem)
	}
	return reader, nil
}

func (s *Source) readSummaries(ctx context.Context, read part, inventory *Inventory, pages *pageBuilder) error {
	reader, err := archive.OpenSummaryReader(ctx, s.Bucket, read.partition)
	if err != nil {
		return err
	}
	inventory.addPartition(s.describePart(read), reader)
	var totals archive.Totals
	defer inventory.update(func() { inventory.Add(totals) })
	for _, store := range reader.ListStores() {
		var endSeq uint64
		if store.IsPurged && !store.IsInherited {
			continue // The new cluster has uploaded this marker since the takeover.
		} else if !store.DeletionTime.IsZero() {
			totals.DeletedStoreCount++
			err = pages.addFragment(&backupwire.Fragment{StoreId: store.ID, IsDeleted: true})
		} else if err = reader.ReadSummaries(ctx, store.ID, s.ID, func(fragment *backupwire.Fragment) error {
			endSeq, totals.TombstoneCount = fragment.GetEndSeq(), totals.TombstoneCount+uint64(len(fragment.GetTombstones()))
			return pages.addFragment(fragment)
		}); err == nil {
			totals.Add(archive.Totals{StoreCount: 1, EventCount: endSeq})
			err = pages.endStore(store.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readStore(ctx context.Context, reader *archive.Reader, store archive.StoreInfo, mode readMode, pages *pageBuilder) error {
	isDeleted := !store.DeletionTime.IsZero()
	isNewestRestored := !isDeleted && store.CurrentTimeline == store.Timeline && store.CurrentHead == store.Head
	for timeline := store.MinTimeline; mode.inventory != nil && (timeline < store.Timeline || !isNewestRestored && timeline == store.Timeline); timeline++ {
		err := reader.ScanTimeline(ctx, store.ID, timeline, func(fragment *backupwire.Fragment) error {
			if _, err := checkFragment(fragment); err != nil {
				return fmt.Errorf("timeline %d of store %q: %w", timeline, store.ID, err)
			}
			return nil
		})
		if err = mode.handleError(err); err != nil && !errors.Is(err, archive.ErrPurged) {
			return err
		}
	}
	if isDeleted {
		return pages.addFragment(&backupwire.Fragment{StoreId: store.ID, IsDeleted: true})
	}
	if err := mode.handleError(reader.ReadCurrent(ctx, store.ID, pages.addFragment)); err != nil {
		return err
	}
	return pages.endStore(store.ID)
}

func (i *Inventory) addPartition(name string, reader *archive.Reader) {
	completeTime, isBehind := reader.GetCompleteTime()
	if completeTime.IsZero() {
		i.addProblem(fmt.Errorf("%s is incomplete, because its first upload has not ended", name))
	}
	i.update(func() {
		if i.SizeBytes += reader.MeasureSize(); completeTime.After(i.LastUploadTime) {
			i.LastUploadTime = completeTime
		}
		if isBehind && !completeTime.IsZero() {
			if i.BehindPartitionCount++; i.BehindPartitionCount == 1 || completeTime.Before(i.BehindTime) {
				i.BehindTime = completeTime
			}
		}
		for _, store := range reader.ListStores() {
			if !store.DeletionTime.IsZero() && !store.IsPurged {
				i.RetainedStoreCount++
			}
			if store.Timeline > store.MinTimeline {
				if i.ForkedStoreCount++; i.ForkedStoreCount <= maxListedStoreCount {
					i.ForkedStoreIDs = append(i.ForkedStoreIDs, store.ID)
				}
			}
		}
	})
}
