package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// pageLookahead bounds the pages of one partition that are decompressed at a time.
const pageLookahead = 4

// errStoreDeleted means that a store was deleted between two of its fragments.
var errStoreDeleted = errors.New("store is deleted between its fragments")

// errLaterTombstones means that a replica could not tell which tombstones followed a store's head.
var errLaterTombstones = errors.New("store has tombstones that are later than its head")

// Options configures a backup, a verification or a restore.
type Options struct {
	// Parallelism is the number of partition files that are handled at a time. It must be positive.
	Parallelism int
	// EventCounter is increased as events are handled. It is required.
	EventCounter *atomic.Uint64
	// ObserveStore, if set, is called by Verify at least once for each store, concurrently.
	ObserveStore func(storeID string)
}

// runTasks calls run with the indexes below taskCount, and stops at the first error.
func (o Options) runTasks(ctx context.Context, taskCount int, run func(ctx context.Context, index int) error) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(o.Parallelism)
	for index := 0; index < taskCount && taskContext.Err() == nil; index++ {
		tasks.Go(func() error { return run(taskContext, index) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Verify reads all files of a backup and checks their hashes and the hash chain of every store.
func Verify(ctx context.Context, directory string, manifest *Manifest, options Options) error {
	return options.runTasks(ctx, len(manifest.Files), func(ctx context.Context, index int) error {
		file := manifest.Files[index]
		totals, err := verifyPages(ctx, readPages(directory, file), chainChecker{}, options, func(page *backupwire.Page) error {
			for index := 0; options.ObserveStore != nil && index < len(page.Fragments); index++ {
				options.ObserveStore(page.Fragments[index].GetStoreId())
			}
			return nil
		})
		if totals.SizeBytes = file.SizeBytes; err == nil && totals != file.Totals {
			err = fmt.Errorf("content is %+v, expected %+v: %w", totals, file.Totals, eventlog.ErrCorrupt)
		}
		if err != nil {
			return fmt.Errorf("verify backup file %s: %w", filepath.Join(directory, file.Name), err)
		}
		return nil
	})
}

// checkedPage is a page whose blocks match their hashes.
type checkedPage struct {
	*backupwire.Page
	// starts holds the cursor before each fragment.
	starts []eventlog.Cursor
}

// verifyPages passes the pages of one partition to consume, if they form complete stores.
func verifyPages(ctx context.Context, pages iter.Seq2[*backupwire.Page, error], checker chainChecker, options Options, consume func(*backupwire.Page) error) (Totals, error) {
	for page, err := range parallel.Map(ctx, pages, pageLookahead, checkBlocks) {
		previousCount := checker.totals.EventCount
		for index := 0; err == nil && index < len(page.starts); index++ {
			if err = checker.addFragment(page.Fragments[index], page.starts[index]); err != nil {
				err = fmt.Errorf("store %q: %w", page.Fragments[index].GetStoreId(), err)
			}
		}
		if err == nil && len(page.starts) > 0 {
			err = consume(page.Page)
		}
		options.EventCounter.Add(checker.totals.EventCount - previousCount)
		if err != nil {
			return checker.totals, err
		}
	}
	if checker.isOpen {
		return checker.totals, fmt.Errorf("store %q ends early, at seq %d: %w", checker.storeID, checker.cursor.Seq, eventlog.ErrCorrupt)
	}
	return checker.totals, nil
}

func checkBlocks(page *backupwire.Page) (checkedPage, error) {
	checked := checkedPage{Page: page}
	for _, fragment := range page.GetFragments() {
		start, err := checkFragment(fragment)
		if err != nil {
			return checkedPage{}, fmt.Errorf("store %q: %w", fragment.GetStoreId(), err)
		}
		checked.starts = append(checked.starts, start)
	}
	return checked, nil
}

// checkFragment returns the cursor from which the blocks of fragment lead to its end.
func checkFragment(fragment *backupwire.Fragment) (start eventlog.Cursor, err error) {
	start, cursor := fragment.End(), fragment.End()
	for source, isFirst := fragment.NewBlockReader(), true; ; isFirst = false {
		block, err := apiwire.ReadBlock(source, backupwire.MaxPageSize)
		switch {
		case errors.Is(err, io.EOF) && cursor == fragment.End():
			return start, nil
		case errors.Is(err, io.EOF) || (err == nil && !isFirst && block.Start != cursor):
			return start, fmt.Errorf("log has a gap after seq %d: %w", cursor.Seq, eventlog.ErrCorrupt)
		case err != nil:
			return start, err
		case isFirst:
			start = block.Start
		}
		if _, err := block.Decompress(); err != nil {
			return start, err
		}
		cursor = block.End
	}
}

// chainChecker follows the fragments of one partition.
type chainChecker struct {
	// isExact refuses tombstones that are later than their store's head.
	isExact bool
	totals  Totals
	// The other fields describe the latest store. isOpen means that it has more fragments.
	storeID    string
	isOpen     bool
	cursor     eventlog.Cursor
	tombstones eventlog.TombstoneTally
}

func (c *chainChecker) addFragment(fragment *backupwire.Fragment, start eventlog.Cursor) error {
	switch storeID := fragment.GetStoreId(); {
	case c.isOpen && storeID != c.storeID, !c.isOpen && storeID <= c.storeID:
		return fmt.Errorf("fragment follows one of store %q: %w", c.storeID, eventlog.ErrCorrupt)
	case c.isOpen && fragment.GetIsDeleted():
		return errStoreDeleted
	case fragment.GetIsDeleted():
		c.storeID = storeID
		c.totals.DeletedStoreCount++
		return nil
	case !c.isOpen:
		c.storeID, c.cursor, c.tombstones = storeID, eventlog.StartCursor(storeID), eventlog.TombstoneTally{}
		c.totals.StoreCount++
	}
	if start != c.cursor {
		return fmt.Errorf("fragment starts at %+v, expected %+v: %w", start, c.cursor, eventlog.ErrCorrupt)
	}
	for _, key := range fragment.GetTombstones() {
		c.tombstones.AddKey(key.Decode())
	}
	c.totals.add(Totals{EventCount: fragment.GetEndSeq() - start.Seq, TombstoneCount: uint64(len(fragment.GetTombstones()))})
	c.cursor, c.isOpen = fragment.End(), fragment.GetHasMore()
	switch expectedCount := fragment.GetMinTombstoneCount(); {
	case !c.isOpen && c.tombstones.GetMaxWriteCount() < expectedCount:
		return fmt.Errorf("found %d tombstones, expected at least %d: %w", c.tombstones.KeyCount, expectedCount, eventlog.ErrCorrupt)
	case c.isExact && c.tombstones.KeyCount > expectedCount:
		return errLaterTombstones
	}
	return nil
}
