package logread

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// TopicIndex is an optional interface of a Source.
type TopicIndex interface {
	// SkipUnselected returns a seq from afterSeq on, such that subscription selects no event between the two.
	SkipUnselected(storeID string, subscription *eventlog.Subscription, afterSeq uint64) uint64
}

// Unmask is Verify for a cursor that is masked for subscription. It returns the position that the cursor names.
func (r *Reader) Unmask(ctx context.Context, storeID string, subscription *eventlog.Subscription, masked, head eventlog.Cursor) (eventlog.Cursor, error) {
	cursor, err := r.Resolve(ctx, storeID, masked.Seq, head)
	if err == nil && subscription.MaskCursor(cursor) != masked {
		err = fmt.Errorf("cursor at seq %d is from another subscription, or another history than that of store %q: %w", masked.Seq, storeID, eventlog.ErrHistoryMismatch)
	}
	return cursor, err
}

// SkipUnselected returns a position from cursor up to event endSeq, such that subscription selects no event
// between the two. It returns cursor unless the source has an index. endSeq must not be beyond head.
func (r *Reader) SkipUnselected(
	ctx context.Context, storeID string, subscription *eventlog.Subscription, cursor eventlog.Cursor, endSeq uint64, head eventlog.Cursor,
) (eventlog.Cursor, error) {
	if index, hasIndex := r.source.(TopicIndex); hasIndex && subscription != nil {
		if seq := min(index.SkipUnselected(storeID, subscription, cursor.Seq), endSeq); seq > cursor.Seq {
			return r.Resolve(ctx, storeID, seq, head)
		}
	}
	return cursor, nil
}
