package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// ExportOptions selects the stores of an export, and says where it resumes.
type ExportOptions struct {
	// After is the Cursor of the last stored ExportBatch with the same Prefix and Shard, or empty.
	// It only saves listing all stores again.
	StoreListOptions
	// StoreCursors maps each store to the Cursor of its last stored StoreEvents. The others start at their first event.
	StoreCursors map[string]string
}

// ExportedEvent is a confirmed event.
type ExportedEvent struct {
	LogEvent
	// CommittedAt is zero for an event from before commit times existed.
	CommittedAt time.Time
}

// StoreEvents continues the export of one store.
type StoreEvents struct {
	StoreID string
	Events  []ExportedEvent
	// Cursor follows Events.
	Cursor string
	// IsDeleted replaces Events and Cursor, once for a store that has a cursor.
	IsDeleted bool
}

// ExportBatch has each store at most once. Store its events and all its cursors in one transaction.
type ExportBatch struct {
	Stores []StoreEvents
	Cursor string
}

// ExportError names the store whose cursor an export cannot continue, as after a restore.
type ExportError struct {
	StoreID string
	Err     error
}

func (e *ExportError) Error() string { return fmt.Sprintf("export store %q: %v", e.StoreID, e.Err) }
func (e *ExportError) Unwrap() error { return e.Err }

// Export yields every event of the selected stores exactly once and in each store's order, and then new
// ones as they commit. While the cluster is unreachable, it keeps trying, but not while it rejects the tokens.
// An error is the last item.
func (c *Cluster) Export(ctx context.Context, options ExportOptions) iter.Seq2[ExportBatch, error] {
	return func(yield func(ExportBatch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// The next page and the next batch are read while the caller stores the current one.
		for batch, err := range readAheadItems(ctx, c.readBatches(ctx, options)) {
			if !yield(batch, err) {
				return
			}
		}
	}
}

func readAheadItems[T any](ctx context.Context, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	return parallel.Map(ctx, items, 1, func(item T) (T, error) { return item, nil })
}

// export is the position of a running Export.
type export struct {
	*Cluster
	cursors map[string]eventlog.Cursor
	// ranges holds what remains of the feed's current page, in the order in which it is read.
	ranges  []apiwire.StoreRange
	retries retryState
}

func (c *Cluster) readBatches(ctx context.Context, options ExportOptions) iter.Seq2[ExportBatch, error] {
	return func(yield func(ExportBatch, error) bool) {
		e := &export{Cluster: c, cursors: make(map[string]eventlog.Cursor, len(options.StoreCursors)), retries: retryState{endpoint: c.shared}}
		for storeID, token := range options.StoreCursors {
			cursor, err := eventlog.ParseCursor(token)
			if e.cursors[storeID] = cursor; err != nil {
				yield(ExportBatch{}, &ExportError{storeID, err})
				return
			}
		}
		feedCursor := options.After
		pages := c.readStorePages(ctx, apiwire.StoreChangesPath, options.StoreListOptions, apiwire.MaxBatchStoreCount, nil)
		for page, err := range readAheadItems(ctx, pages) {
			if e.addPage(page); page.Relisted != nil {
				e.addVerifications(options.StoreListOptions, page.Relisted)
			}
			for err == nil && len(e.ranges) > 0 {
				var stores []StoreEvents
				if stores, err = e.readStores(ctx); err == nil && len(e.ranges) == 0 {
					feedCursor = page.Cursor
				}
				if len(stores) > 0 && !yield(ExportBatch{stores, feedCursor}, nil) {
					return
				}
			}
			if feedCursor = page.Cursor; err != nil {
				yield(ExportBatch{}, err)
				return
			}
		}
	}
}

// addPage adds a range for each store that has events or a cursor.
func (e *export) addPage(page StorePage) {
	isAdded := make(map[string]bool, len(page.Stores))
	for _, head := range slices.Backward(page.Stores) {
		cursor, hasCursor := e.cursors[head.StoreID]
		if isAdded[head.StoreID] {
			continue
		}
		isAdded[head.StoreID] = true
		added := apiwire.StoreRange{StoreID: head.StoreID}
		if hasCursor {
			added.Cursor = &cursor
		}
		switch {
		case head.HeadSeq > cursor.Seq:
			added.UntilSeq = &head.HeadSeq
			e.ranges = append(e.ranges, added)
		case hasCursor:
			// The store is deleted or restored, or the page is a repetition or older than the cursor. The read tells which.
			added.UntilSeq = &cursor.Seq
			e.ranges = append(e.ranges, added)
		}
	}
}

// addVerifications adds an empty range for each other store of partitions that has a cursor, because the feed names no lost store.
func (e *export) addVerifications(selection StoreListOptions, partitions *apiwire.PartitionSet) {
	isAdded := make(map[string]bool, len(e.ranges))
	for _, added := range e.ranges {
		isAdded[added.StoreID] = true
	}
	for storeID, cursor := range e.cursors {
		if partitions.Contains(storeID) && !isAdded[storeID] && strings.HasPrefix(storeID, selection.Prefix) && selection.Shard.Contains(storeID) {
			e.ranges = append(e.ranges, apiwire.StoreRange{StoreID: storeID, Cursor: &cursor, UntilSeq: &cursor.Seq})
		}
	}
}

// readStores makes one request. The stores that it leaves incomplete go last, so that a long history delays no other.
func (e *export) readStores(ctx context.Context) (stores []StoreEvents, failure error) {
	answers, err := e.shared.getAPI().ReadBatch(ctx, e.ranges)
	if e.retries.waitForRetry(ctx, err) {
		return nil, nil
	} else if err != nil {
		return nil, exposeServerError(err)
	}
	hasMore := make(map[string]bool, len(answers))
	for _, answer := range answers {
		_, hasCursor := e.cursors[answer.StoreID]
		switch hasMore[answer.StoreID] = answer.HasMore; {
		case answer.Error == nil && len(answer.Events) > 0:
			e.cursors[answer.StoreID], stores = answer.Cursor, append(stores, convertStoreEvents(answer))
		case answer.Error == nil:
		case answer.Error.Code != wire.CodeStoreDeleted:
			failure = &ExportError{answer.StoreID, exposeServerError(answer.Error)}
		case hasCursor:
			delete(e.cursors, answer.StoreID)
			stores = append(stores, StoreEvents{StoreID: answer.StoreID, IsDeleted: true})
		}
	}
	var incomplete []apiwire.StoreRange
	e.ranges = slices.DeleteFunc(e.ranges, func(current apiwire.StoreRange) bool {
		isIncomplete, isAnswered := hasMore[current.StoreID]
		if isIncomplete {
			current.Cursor = new(e.cursors[current.StoreID])
			incomplete = append(incomplete, current)
		}
		return isAnswered
	})
	e.ranges = append(e.ranges, incomplete...)
	return stores, failure
}

func convertStoreEvents(answer apiwire.StoreEvents) StoreEvents {
	result := StoreEvents{StoreID: answer.StoreID, Events: make([]ExportedEvent, len(answer.Events)), Cursor: answer.Cursor.String()}
	for index, event := range answer.Events {
		if result.Events[index].LogEvent = event.Event; event.CommitTimeMs != 0 {
			result.Events[index].CommittedAt = time.UnixMilli(event.CommitTimeMs).UTC()
		}
	}
	return result
}
