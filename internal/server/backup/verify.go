package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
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
	// Parallelism is the number of partitions that are handled at a time. It must be positive.
	Parallelism int
	// EventCounter is increased as events are handled. It is required.
	EventCounter *atomic.Uint64
	// ObserveStore, if set, is called at least once for each store, concurrently.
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

// Inventory is the result of Verify.
type Inventory struct {
	archive.Totals
	// RetainedStoreCount counts the deleted stores that can still be restored.
	RetainedStoreCount uint64 `json:"retained_store_count,omitempty"`
	// ForkedStoreIDs holds examples of the ForkedStoreCount stores that have earlier timelines.
	ForkedStoreCount uint64   `json:"forked_store_count,omitempty"`
	ForkedStoreIDs   []string `json:"forked_store_ids,omitempty"`
	// LastUploadTime is the latest time up to which a partition is complete.
	LastUploadTime time.Time `json:"last_upload_time,omitzero"`
	// BehindPartitionCount counts the partitions whose last upload lacked known changes. They are complete up to BehindTime at least.
	BehindPartitionCount int       `json:"behind_partition_count,omitempty"`
	BehindTime           time.Time `json:"behind_time,omitzero"`
	// Problems names the first of the ProblemCount objects that are missing or damaged, and partitions that were never complete.
	ProblemCount int      `json:"problem_count"`
	Problems     []string `json:"problems"`
	// MayLackDeletions means that a manifest or an index is among those objects, so a partial restore may open a deleted store.
	MayLackDeletions bool `json:"may_lack_deletions,omitempty"`

	mutex *sync.Mutex
}

// update does nothing for a nil inventory.
func (i *Inventory) update(change func()) {
	if i != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		change()
	}
}

func (i *Inventory) addProblem(err error) {
	i.update(func() {
		// All stores of a missing pack have the same problem.
		if problem := err.Error(); !slices.Contains(i.Problems, problem) {
			if i.ProblemCount++; i.ProblemCount <= maxListedStoreCount {
				i.Problems = append(i.Problems, problem)
			}
		}
	})
}

// Check returns an error that lists the problems, if there are any.
func (i *Inventory) Check() error {
	if i.ProblemCount == 0 {
		return nil
	}
	return fmt.Errorf("found %d problems:\n%s", i.ProblemCount, strings.Join(i.Problems, "\n"))
}

// Verify reads all objects of source, and checks their checksums and the hash chain of every store.
// Damage is in the result, not in the error.
func Verify(ctx context.Context, source *Source, options Options) (Inventory, error) {
	inventory, parts := Inventory{Problems: []string{}, mutex: new(sync.Mutex)}, source.listParts()
	err := options.runTasks(ctx, len(parts), func(ctx context.Context, index int) error {
		pages := source.readPart(ctx, parts[index], readMode{inventory: &inventory, skipsDamage: true})
		totals, err := verifyPages(ctx, pages, chainChecker{}, options, func(page *backupwire.Page) error {
			for index := 0; options.ObserveStore != nil && index < len(page.Fragments); index++ {
				options.ObserveStore(page.Fragments[index].GetStoreId())
			}
			return nil
		})
		if file := parts[index].file; file != nil {
			if totals.SizeBytes = file.SizeBytes; err == nil && totals != file.Totals {
				err = fmt.Errorf("content is %+v, expected %+v: %w", totals, file.Totals, eventlog.ErrCorrupt)
			}
		}
		inventory.update(func() { inventory.Add(totals) })
		if err != nil {
			return fmt.Errorf("verify %s: %w", source.describePart(parts[index]), err)
		}
		return nil
	})
	if err == nil && inventory.ProblemCount == 0 && source.IsBackup() && inventory.Totals != source.Totals {
		inventory.addProblem(fmt.Errorf("the content is %+v, but %s lists %+v", inventory.Totals, source.Bucket.Locate(archive.DescriptionKey), source.Totals))
	}
	slices.Sort(inventory.Problems)
	return inventory, err
}

// checkedPage is a page whose blocks match their hashes.
type checkedPage struct {
	*backupwire.Page
	// starts holds the cursor before each fragment.
	starts []eventlog.Cursor
}

// verifyPages passes the pages of one partition to consume, if they form complete stores.
func verifyPages(ctx context.Context, pages iter.Seq2[*backupwire.Page, error], checker chainChecker, options Options, consume func(*backupwire.Page) error) (archive.Totals, error) {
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
	totals  archive.Totals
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
	c.totals.Add(archive.Totals{EventCount: fragment.GetEndSeq() - start.Seq, TombstoneCount: uint64(len(fragment.GetTombstones()))})
	c.cursor, c.isOpen = fragment.End(), fragment.GetHasMore()
	switch expectedCount := fragment.GetMinTombstoneCount(); {
	case !c.isOpen && c.tombstones.GetMaxWriteCount() < expectedCount:
		return fmt.Errorf("found %d tombstones, expected at least %d: %w", c.tombstones.KeyCount, expectedCount, eventlog.ErrCorrupt)
	case c.isExact && c.tombstones.KeyCount > expectedCount:
		return errLaterTombstones
	}
	return nil
}
