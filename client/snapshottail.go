package client

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// A request of readTail aims at tailRequestSize bytes, and is abandoned beyond maxTailRequestSize.
	tailRequestSize    = eventlog.TargetBlockSize / 2
	maxTailRequestSize = 2 * eventlog.TargetBlockSize
	// maxTailGrowth bounds the event count of a request relative to the previous one.
	maxTailGrowth = 16
)

// readTail extends tail, the events that end at the cursor of manifest, backward to minSize bytes.
// After an error, another call continues. A request for one event gets its whole block; more
// are requested only after small blocks, as at the unsealed end of the log.
func (e *endpoint) readTail(ctx context.Context, manifest *viewsnapshot.Manifest, tail *retainedLog, minSize int) error {
	eventCount, maxEventCount := uint64(1), manifest.Cursor.Seq
	for tail.size < minSize && tail.getStartSeq() > 0 {
		end := manifest.Cursor
		if len(tail.batches) > 0 {
			end = tail.batches[0].start
		}
		earlier, err := e.readEventsBefore(ctx, end, eventCount)
		if err != nil {
			return err
		}
		if earlier == nil {
			maxEventCount = max(1, eventCount/maxTailGrowth)
		} else {
			*tail = retainedLog{append(earlier.batches, tail.batches...), earlier.size + tail.size}
			eventCount = 1 + (end.Seq-tail.getStartSeq())*uint64(min(tailRequestSize/earlier.size, maxTailGrowth))
		}
		eventCount = min(eventCount, maxEventCount)
	}
	return nil
}

// readEventsBefore returns the blocks of the last eventCount events up to end, or nil if
// those before the last block exceed maxTailRequestSize.
func (e *endpoint) readEventsBefore(ctx context.Context, end Cursor, eventCount uint64) (*retainedLog, error) {
	var events retainedLog
	var reached Cursor
	query := apiwire.Query{AfterSeq: new(end.Seq - min(end.Seq, eventCount)), UntilSeq: &end.Seq}
	for block, err := range e.getAPI().ReadFromBlockStart(ctx, e.storeID, query) {
		if err != nil {
			return nil, err
		}
		records, err := block.AppendRecords(nil, block.Start.Seq)
		if err != nil {
			return nil, err
		}
		events.appendBatch(newConfirmedBatch(block.Start, block.End, records))
		if reached = block.End; reached.Seq < end.Seq && events.size > maxTailRequestSize {
			return nil, nil
		}
	}
	if reached != end {
		return nil, fmt.Errorf("the events before the snapshot end at cursor %s, expected %s: %w", reached, end, ErrInvalid)
	}
	return &events, nil
}

// needsEventSample reports whether retainsBacklog lacks the retained events that it measures.
func (s *Store) needsEventSample() bool {
	return s.options.RetainedSize > defaultRetainedSize && s.retained.size == 0
}

// retainsBacklog reports whether a raised RetainedSize needs about all the events that manifest would skip.
func (s *Store) retainsBacklog(manifest *viewsnapshot.Manifest) bool {
	// EventSize is compressed, and RetainedSize is not.
	eventSize := max(manifest.EventSize, s.retained.computeMeanEventSize())
	backlogSize := (float64(manifest.Cursor.Seq) - float64(s.getViewSeq())) * float64(eventSize)
	return manifest.Cursor.Seq > s.machineStatus.Cursor.Seq && backlogSize+defaultRetainedSize <= float64(s.options.RetainedSize)
}
