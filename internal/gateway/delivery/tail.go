package delivery

import (
	"slices"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/eventlog"
)

// The tail only has to bridge the time from one read of the stored log to the next step.
const (
	maxTailSize = 1 << 20
	maxTailAge  = 2 * time.Second
)

type segment struct {
	eventlog.Block
	addedAt time.Time
}

// tail holds the latest confirmed events. It is empty or ends at the feed's head.
// It is apart from the block cache, so scans cannot evict it.
type tail struct {
	segments []segment
	size     int
}

func (t *tail) add(now time.Time, start, end eventlog.Cursor, records []eventlog.Record) {
	size := 0
	for index := range records {
		size += len(records[index].Bytes)
	}
	data := make([]byte, 0, size)
	for index := range records {
		data = append(data, records[index].Bytes...)
	}
	t.segments = append(t.segments, segment{eventlog.Block{Start: start, End: end, Data: data, PlainSize: size}, now})
	t.size += size
}

func (t *tail) trim(now time.Time) {
	for len(t.segments) > 0 && (t.size > maxTailSize || now.Sub(t.segments[0].addedAt) > maxTailAge) {
		t.size -= t.segments[0].PlainSize
		t.segments[0] = segment{}
		t.segments = t.segments[1:]
	}
}

// readAfter returns a block that holds event seq+1, if the tail has that event.
func (t *tail) readAfter(seq uint64) (block eventlog.Block, isFound bool) {
	index := sort.Search(len(t.segments), func(index int) bool { return t.segments[index].End.Seq > seq })
	if index == len(t.segments) || t.segments[index].Start.Seq > seq {
		return eventlog.Block{}, false
	}
	block = t.segments[index].Block
	block.Data = slices.Clip(block.Data)
	for _, next := range t.segments[index+1:] {
		if block.PlainSize >= eventlog.TargetBlockSize {
			break
		}
		block.End, block.Data = next.End, append(block.Data, next.Data...)
		block.PlainSize = len(block.Data)
	}
	return block, true
}
