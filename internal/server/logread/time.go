package logread

import (
	"context"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ResolveTime returns the position before the first event up to head that was committed at or after since, or
// else head. Events without a commit time precede all others, and count as earlier than any time after 1970.
func (r *Reader) ResolveTime(ctx context.Context, log eventlog.LogID, since time.Time, head eventlog.Cursor) (eventlog.Cursor, error) {
	sinceMs := since.Add(time.Millisecond - 1).UnixMilli()
	if sinceMs <= 0 {
		return eventlog.StartCursor(log.StoreID), nil
	}
	// The result is from lowSeq to highSeq. Most reads start shortly before the head, and old blocks may be
	// evicted, so a probe is at most twice as far from the head as highSeq.
	lowSeq, highSeq := uint64(0), head.Seq
	for lowSeq < highSeq {
		probeSeq := highSeq - min((highSeq-lowSeq)/2, head.Seq-highSeq)
		block, err := r.readInLane(ctx, log, probeSeq, 0, false)
		if err == nil {
			err = block.Metadata.Verify(block.EventCount())
		}
		if err != nil {
			return eventlog.Cursor{}, err
		}
		boundarySeq := block.Start.Seq + uint64(block.Metadata.CountBefore(sinceMs, block.EventCount()))
		if boundarySeq > block.Start.Seq {
			lowSeq = max(lowSeq, min(boundarySeq, highSeq))
		}
		if boundarySeq < block.End.Seq {
			highSeq = min(highSeq, max(boundarySeq, lowSeq))
		}
	}
	return r.Resolve(ctx, log, lowSeq, head)
}
