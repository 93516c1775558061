package delivery

import (
	"slices"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The tail only has to bridge the time from one read of the stored log to the next step.
const (
	maxTailSize = 1 << 20
	maxTailAge  = 2 * time.Second
)

// maxCapacityFactor is the ratio of capacity to size at which a tail releases the memory of a burst.
const maxCapacityFactor = 8

// segment describes the events of one update.
type segment struct {
	start, end eventlog.Cursor
	// The offsets count the bytes that were added since the tail was last empty.
	startOffset, endOffset int
	addedAt                time.Time
	metadata               eventlog.Metadata
}

// tail holds the latest confirmed events. It is empty or ends at the feed's head.
// It is apart from the block cache, so scans cannot evict it.
type tail struct {
	segments []segment
	// data holds the records of the segments. Its bytes are never overwritten, so
	// readers share them: a copy for each was half of all garbage at the end of a storm.
	data []byte
	// metadataSize is the sum over the segments. Topics can make it larger than data.
	metadataSize int
}

// getDataOffset returns the offset of data[0].
func (t *tail) getDataOffset() int {
	if len(t.segments) == 0 {
		return 0
	}
	return t.segments[0].startOffset
}

func (t *tail) add(now time.Time, start, end eventlog.Cursor, records []eventlog.Record, metadata eventlog.Metadata) {
	dataOffset := t.getDataOffset()
	startOffset := dataOffset + len(t.data)
	for index := range records {
		// append alone grows a large slice by a quarter, and would copy each record five times.
		if size := len(t.data) + len(records[index].Bytes); size > cap(t.data) {
			t.data = slices.Grow(t.data, size)
		}
		t.data = append(t.data, records[index].Bytes...)
	}
	t.segments = append(t.segments, segment{start, end, startOffset, dataOffset + len(t.data), now, slices.Clone(metadata)})
	t.metadataSize += len(metadata)
}

func (t *tail) trim(now time.Time) {
	for len(t.segments) > 0 && (len(t.data)+t.metadataSize > maxTailSize || now.Sub(t.segments[0].addedAt) > maxTailAge) {
		oldest := t.segments[0]
		t.segments, t.data = t.segments[1:], t.data[oldest.endOffset-oldest.startOffset:]
		t.metadataSize -= len(oldest.metadata)
	}
	if cap(t.data) >= maxCapacityFactor*len(t.data) {
		t.data = slices.Clone(t.data)
	}
}

// readAfter returns a block that holds event seq+1, if the tail has that event.
func (t *tail) readAfter(seq uint64) (block eventlog.Block, isFound bool) {
	segments := t.segments[sort.Search(len(t.segments), func(index int) bool { return t.segments[index].end.Seq > seq }):]
	if len(segments) == 0 || segments[0].start.Seq > seq {
		return eventlog.Block{}, false
	}
	first := segments[0]
	segments = segments[:1+sort.Search(len(segments)-1, func(index int) bool {
		return segments[index].endOffset-first.startOffset >= eventlog.TargetBlockSize
	})]
	last := segments[len(segments)-1]
	startIndex, endIndex := first.startOffset-t.getDataOffset(), last.endOffset-t.getDataOffset()
	return eventlog.Block{Start: first.start, End: last.end, Data: t.data[startIndex:endIndex:endIndex], PlainSize: endIndex - startIndex, Metadata: joinMetadata(segments)}, true
}

func joinMetadata(segments []segment) eventlog.Metadata {
	if len(segments) == 1 {
		return segments[0].metadata
	}
	var metadata eventlog.MetadataBuilder
	for index := range segments {
		metadata.Add(segments[index].metadata, int(segments[index].end.Seq-segments[index].start.Seq))
	}
	return metadata.Build()
}
