package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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

// readTail extends downloadTail, which ends at the cursor of manifest, backward to RetainedSize bytes.
// After an error or a restart, another call continues. A request for one event gets its whole block;
// more are requested only after small blocks, as at the unsealed end of the log.
func (s *Store) readTail(ctx context.Context, manifest *viewsnapshot.Manifest) error {
	s.mutex.Lock()
	tail := s.downloadTail
	s.mutex.Unlock()
	eventCount, maxEventCount := uint64(1), manifest.Cursor.Seq
	for tail.size < s.options.RetainedSize && tail.getStartSeq() > 0 {
		end := manifest.Cursor
		if len(tail.batches) > 0 {
			end = tail.batches[0].start
		}
		earlier, err := s.endpoint.readEventsBefore(ctx, end, eventCount)
		if err != nil {
			return err
		}
		if earlier == nil {
			maxEventCount = max(1, eventCount/maxTailGrowth)
		} else {
			tail = retainedLog{slices.Concat(earlier.batches, tail.batches), earlier.size + tail.size}
			s.extendTail(manifest, tail, earlier.batches)
			eventCount = 1 + (end.Seq-tail.getStartSeq())*uint64(min(tailRequestSize/earlier.size, maxTailGrowth))
		}
		eventCount = min(eventCount, maxEventCount)
	}
	return nil
}

// extendTail records tail, which begins with the new batches.
func (s *Store) extendTail(manifest *viewsnapshot.Manifest, tail retainedLog, batches []confirmedBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if manifest == s.header.manifest {
		change := &s.openCheckpoint().tail
		s.downloadTail, change.batches, s.snapshotFailureCount = tail, append(change.batches, batches...), 0
	}
}

// tailChange is a checkpoint's change to the stored downloadTail, in the order of its fields.
type tailChange struct {
	isCleared bool
	batches   []confirmedBatch
}

// tailTable is created on first use.
const tailTable = "download_tail"

func (t *sqliteTransaction) saveTail(change *tailChange) {
	if change.isCleared {
		t.execute(`DROP TABLE IF EXISTS ` + tailTable)
	}
	for _, batch := range change.batches {
		t.execute(`CREATE TABLE IF NOT EXISTS ` + tailTable + ` (end_seq INTEGER PRIMARY KEY, start_cursor TEXT NOT NULL, records BLOB NOT NULL)`)
		t.execute(`REPLACE INTO `+tailTable+` VALUES (?, ?, ?)`, batch.end.Seq, batch.start.String(), bytes.Join(batch.records, nil))
	}
}

// readEventsBefore returns the blocks of the last eventCount events up to end, or nil if
// those before the last block exceed maxTailRequestSize.
func (e *endpoint) readEventsBefore(ctx context.Context, end Cursor, eventCount uint64) (*retainedLog, error) {
	var events retainedLog
	var reached Cursor
	query := apiwire.Query{AfterSeq: new(end.Seq - min(end.Seq, eventCount)), UntilSeq: &end.Seq, TrustsSeq: true}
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
