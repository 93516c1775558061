package peer

import (
	"io"
	"sync/atomic"
	"time"
)

// The receiver of a connection writes single bytes. A ping may wait behind many seconds of frames on a
// slow link, so the receiver also reports that it is reading.
const (
	replyPong byte = iota
	replyProgress
	// replyPartialFrame is replyProgress without a complete frame since the previous report.
	replyPartialFrame
	// replyRenewal asks the sender to finish the connection and open another.
	replyRenewal
)

// A report needs minProgressSize new bytes, and follows the previous one by at least progressInterval.
const (
	minProgressSize  = 4 << 10
	progressInterval = 100 * time.Millisecond
)

// progressReader adds the bytes that it reads to size, and calls report, which may be nil.
type progressReader struct {
	source io.Reader
	size   *atomic.Uint64
	report func(isPartialFrame bool)

	// These cover the time since reportTime. The user of the reader sets hasCompleteFrame.
	unreportedSize   int
	hasCompleteFrame bool
	reportTime       time.Time
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.size.Add(uint64(size))
	if r.unreportedSize += size; r.report != nil && r.unreportedSize >= minProgressSize && time.Since(r.reportTime) >= progressInterval {
		r.report(!r.hasCompleteFrame)
		r.unreportedSize, r.hasCompleteFrame, r.reportTime = 0, false, time.Now()
	}
	return size, err
}

// GetReceivedBulkSize returns the bytes of ClassBulk that have arrived from a node, those of incomplete messages included.
func (t *Transport) GetReceivedBulkSize(nodeID uint64) uint64 { return t.getBulkCounter(nodeID).Load() }

func (t *Transport) getBulkCounter(nodeID uint64) *atomic.Uint64 {
	counter, _ := t.receivedBulkSizes.LoadOrStore(nodeID, new(atomic.Uint64))
	return counter.(*atomic.Uint64)
}

func (t *Transport) reportPartialMessage(nodeID uint64, class TrafficClass, isInbound bool) {
	if class == ClassLive && t.config.ObservePartialMessage != nil {
		t.config.ObservePartialMessage(nodeID, isInbound)
	}
}
