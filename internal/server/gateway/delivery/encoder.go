package delivery

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// minStreamByteRate is the uncompressed output of a feed, in bytes per second
	// over all its sessions, from which a stream is worth its memory.
	minStreamByteRate = 256 << 10
	// minFilteredStreamByteRate is the same for one filtered session. Below it, single frames take under 8 MB an hour.
	minFilteredStreamByteRate = 2 << 10
	rateInterval              = time.Second
	// minStructuredSize is the size from which a single frame repeats enough structure to gain by it.
	minStructuredSize = 64 << 10
)

// StreamPool bounds the streams of all feeds.
type StreamPool interface {
	// Acquire returns nil if no stream is available.
	Acquire() *wire.FrameStream
	// ReserveTables accounts for stream.GetTableSize(), and reports whether that much memory is available.
	ReserveTables(stream *wire.FrameStream) bool
	Release(stream *wire.FrameStream)
}

// frameEncoder encodes the frames for the sessions that accept the same encodings. It
// uses a stream while its feed is busy.
type frameEncoder struct {
	pool         StreamPool
	isStructured bool
	// isFiltered means that it encodes the excerpts of one session.
	isFiltered bool
	stream     *wire.FrameStream
	liveCount  int
	// envelope holds the frames since the latest full flush.
	envelope []byte

	intervalStart time.Time
	intervalSize  int
}

// addFrame appends the encoded Update plain to e.envelope, if any session will receive it.
// feedLiveCount includes the sessions of the feed's other encoder.
func (e *frameEncoder) addFrame(now time.Time, plain []byte, feedLiveCount int) {
	if e.liveCount == 0 {
		return
	}
	e.releaseIdleStream(now)
	e.intervalSize += len(plain) * feedLiveCount
	if e.stream == nil && e.pool != nil && e.intervalSize >= e.getMinStreamByteRate() {
		if e.stream = e.pool.Acquire(); e.stream != nil {
			e.stream.Reset(e.isStructured)
		}
	}
	var frame *wire.Frame
	if e.stream != nil {
		tableSize := e.stream.GetTableSize()
		frame = e.stream.EncodeUpdate(plain)
		if e.stream.GetTableSize() != tableSize && !e.pool.ReserveTables(e.stream) {
			e.stream.Reset(e.isStructured)
		}
	}
	if frame == nil {
		frame = e.encodeSingleFrame(plain, e.liveCount)
	}
	if e.isFiltered {
		e.envelope = appendFrameAs(e.envelope, messageExcerptField, frame)
	} else {
		e.envelope = appendFrame(e.envelope, frame)
	}
}

func (e *frameEncoder) getMinStreamByteRate() int {
	if e.isFiltered {
		return minFilteredStreamByteRate
	}
	return minStreamByteRate
}

func (e *frameEncoder) restartStream() {
	if e.stream != nil {
		e.stream.Restart()
	}
}

// releaseIdleStream ends the rate interval if it is over. The threshold for
// keeping a stream is lower than for acquiring one, to avoid alternating.
func (e *frameEncoder) releaseIdleStream(now time.Time) {
	elapsed := now.Sub(e.intervalStart)
	if elapsed < rateInterval {
		return
	}
	if float64(e.intervalSize)/elapsed.Seconds() < float64(e.getMinStreamByteRate())/2 {
		e.releaseStream()
	}
	e.intervalStart, e.intervalSize = now, 0
}

func (e *frameEncoder) releaseStream() {
	if e.stream != nil {
		e.pool.Release(e.stream)
		e.stream = nil
	}
}

// isWorthCompressing weighs the fixed cost of starting an encoder against the bytes saved.
func isWorthCompressing(plainSize, recipientCount int) bool {
	return plainSize >= 512 && plainSize*recipientCount >= 16<<10
}

func (e *frameEncoder) encodeSingleFrame(plain []byte, recipientCount int) *wire.Frame {
	if isWorthCompressing(len(plain), recipientCount) {
		return wire.CompressUpdate(plain, e.isStructured && len(plain) >= minStructuredSize)
	}
	return &wire.Frame{Data: plain}
}
