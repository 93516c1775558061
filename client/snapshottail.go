package client

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// tailRequestSize is about what an interruption of readTail loses, in bytes.
	tailRequestSize = 1 << 20
	// maxTailGrowth bounds a request relative to the events so far, because earlier ones may be much larger.
	maxTailGrowth = 16
)

// readTail extends tail, the events that end at the cursor of manifest, backward to minSize bytes.
// After an error, another call continues.
func (e *endpoint) readTail(ctx context.Context, manifest *viewsnapshot.Manifest, tail *retainedLog, minSize int) error {
	for tail.size < minSize && tail.getStartSeq() > 0 {
		requestSize := min(minSize-tail.size, tailRequestSize)
		end, eventCount := manifest.Cursor, requestSize/manifest.EventSize/maxTailGrowth
		if len(tail.batches) > 0 {
			end = tail.batches[0].start
			loadedCount := int(manifest.Cursor.Seq - end.Seq)
			// The extra eighth usually saves another request.
			eventCount = min((requestSize+requestSize/8)/(tail.size/loadedCount), maxTailGrowth*loadedCount)
		}
		var earlier retainedLog
		var reached Cursor
		query := apiwire.Query{AfterSeq: new(end.Seq - min(end.Seq, uint64(eventCount)+1)), UntilSeq: &end.Seq}
		err := e.readRecords(ctx, query, func(block eventlog.Block, records []Record) error {
			earlier.appendBatch(newConfirmedBatch(block.Start, block.End, records))
			reached = block.End
			return nil
		})
		if err != nil {
			return err
		}
		if reached != end {
			return fmt.Errorf("the events before the snapshot end at cursor %s, expected %s: %w", reached, end, ErrInvalid)
		}
		*tail = retainedLog{append(earlier.batches, tail.batches...), earlier.size + tail.size}
	}
	return nil
}

// retainsBacklog reports whether a raised RetainedSize needs about all the events that manifest would skip.
func (s *Store) retainsBacklog(manifest *viewsnapshot.Manifest) bool {
	backlogSize := (float64(manifest.Cursor.Seq) - float64(s.getViewSeq())) * float64(manifest.EventSize)
	return manifest.Cursor.Seq > s.machineStatus.Cursor.Seq && backlogSize+defaultRetainedSize <= float64(s.options.RetainedSize)
}
