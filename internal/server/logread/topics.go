package logread

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// TopicIndex is an optional interface of a Source.
type TopicIndex interface {
	// SkipUnselected returns a seq from afterSeq on, such that the query selects no event between the two.
	SkipUnselected(ctx context.Context, query eventlog.TopicQuery, afterSeq uint64) uint64
}

// Unmask is Verify for a cursor that is masked for subscription. It returns the position that the cursor names.
func (r *Reader) Unmask(ctx context.Context, log eventlog.LogID, subscription *eventlog.Subscription, masked, head eventlog.Cursor) (eventlog.Cursor, error) {
	cursor, err := r.Resolve(ctx, log, masked.Seq, head)
	if err == nil && subscription.MaskCursor(cursor) != masked {
		err = r.confirmMismatch(ctx, log, fmt.Errorf("cursor at seq %d is from another subscription, or another history than that of store %q: %w", masked.Seq, log.StoreID, eventlog.ErrHistoryMismatch))
	}
	return cursor, err
}

// SkipUnselected returns a position from cursor to before event endSeq, such that the query selects no event
// between the two. It returns cursor unless the source has an index. endSeq must not be beyond head, whose hash is not used.
func (r *Reader) SkipUnselected(
	ctx context.Context, query eventlog.TopicQuery, cursor eventlog.Cursor, endSeq uint64, head eventlog.Cursor,
) (eventlog.Cursor, error) {
	if index, hasIndex := r.source.(TopicIndex); hasIndex && query.Subscription != nil && cursor.Seq+1 < endSeq {
		if seq := min(index.SkipUnselected(ctx, query, cursor.Seq), endSeq-1); seq > cursor.Seq {
			return r.Resolve(ctx, query.LogID, seq, head)
		}
	}
	return cursor, nil
}
