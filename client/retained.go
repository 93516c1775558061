package client

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// confirmedBatch holds the records between two cursors. It is immutable, and
// shares the records' memory with the frame or block that brought them.
type confirmedBatch struct {
	start, end Cursor
	records    [][]byte
	size       int
}

func newConfirmedBatch(start, end Cursor, records []Record) confirmedBatch {
	batch := confirmedBatch{start: start, end: end, records: make([][]byte, len(records))}
	for index := range records {
		batch.records[index] = records[index].Bytes
		batch.size += len(records[index].Bytes)
	}
	return batch
}

// retainedLog holds consecutive batches of confirmed events.
type retainedLog struct {
	batches []confirmedBatch
	size    int
}

// add appends batch and discards the oldest batches that are not needed to keep
// minSize bytes.
func (l *retainedLog) add(batch confirmedBatch, minSize int) {
	l.appendBatch(batch)
	for len(l.batches) > 0 && l.size-l.batches[0].size >= minSize {
		l.discardFirstBatch()
	}
}

// discardThrough discards the batches that hold no event after seq.
func (l *retainedLog) discardThrough(seq uint64) {
	for len(l.batches) > 0 && l.batches[0].end.Seq <= seq {
		l.discardFirstBatch()
	}
}

func (l *retainedLog) discardFirstBatch() {
	l.size -= l.batches[0].size
	l.batches[0], l.batches = confirmedBatch{}, l.batches[1:]
}

func (l *retainedLog) clone() *retainedLog { return &retainedLog{slices.Clone(l.batches), l.size} }

func (l *retainedLog) appendBatch(batch confirmedBatch) {
	l.batches, l.size = append(l.batches, batch), l.size+batch.size
}

// getStartSeq returns the last event that l lacks. An empty log lacks all.
func (l *retainedLog) getStartSeq() uint64 {
	if len(l.batches) == 0 {
		return math.MaxInt64
	}
	return l.batches[0].start.Seq
}

// computeMeanEventSize returns 0 for an empty log.
func (l *retainedLog) computeMeanEventSize() int {
	if len(l.batches) == 0 {
		return 0
	}
	return l.size / int(max(1, l.batches[len(l.batches)-1].end.Seq-l.getStartSeq()))
}

// containsEvent reports whether l holds event seq.
func (l *retainedLog) containsEvent(seq uint64) bool {
	return l.getStartSeq() < seq && len(l.batches) > 0 && seq <= l.batches[len(l.batches)-1].end.Seq
}

// selectBatches returns the batches that hold any of the events afterSeq+1 to
// untilSeq. The result stays valid when l changes.
func (l *retainedLog) selectBatches(afterSeq, untilSeq uint64) []confirmedBatch {
	batches := l.batches[sort.Search(len(l.batches), func(index int) bool { return l.batches[index].end.Seq > afterSeq }):]
	return slices.Clone(batches[:sort.Search(len(batches), func(index int) bool { return batches[index].start.Seq >= untilSeq })])
}

func (l *retainedLog) decodeAll() []Record {
	_, records := decodeBatches(l.batches, l.getStartSeq(), math.MaxUint64)
	return records
}

// decodeBatches returns the cursor of afterSeq and the events from there to
// untilSeq. The first batch must hold event afterSeq+1.
func decodeBatches(batches []confirmedBatch, afterSeq, untilSeq uint64) (start Cursor, records []Record) {
	if len(batches) == 0 {
		return Cursor{}, nil
	}
	start = batches[0].start
	records = make([]Record, 0, min(untilSeq, batches[len(batches)-1].end.Seq)-afterSeq)
	for _, batch := range batches {
		for index, data := range batch.records {
			if seq := batch.start.Seq + uint64(index) + 1; seq <= afterSeq {
				start = start.Advance(data, 1)
			} else if seq <= untilSeq {
				reader := eventlog.NewReader(data)
				reader.Next() // The record was decoded before.
				reader.Record.Seq = seq
				records = append(records, reader.Record)
			}
		}
	}
	return start, records
}

// checkCursor compares a consumer's cursor with the device's own for that event.
func checkCursor(cursor, expected Cursor) error {
	if cursor != expected {
		return fmt.Errorf("cursor at seq %d has hash %016x, the device's log has %016x: %w",
			cursor.Seq, cursor.Hash, expected.Hash, ErrHistoryMismatch)
	}
	return nil
}
