package delivery

import (
	"bytes"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// streamWindowSize is also what each device allocates for its decoder.
	streamWindowSize = 256 << 10
	// minStreamByteRate is the uncompressed output of a feed, in bytes per second
	// over all its sessions, from which a stream is worth its memory.
	minStreamByteRate = 256 << 10
	rateInterval      = time.Second
	// minStreamStartSize keeps the first chunk longer than a maximal zstd frame
	// header, which the decoder reads at once.
	minStreamStartSize = 64
	minFirstChunkSize  = 18
)

// Stream compresses consecutive frames against each other.
type Stream struct {
	encoder *zstd.Encoder
	output  bytes.Buffer
}

// NewStream allocates a stream.
func NewStream() *Stream {
	// The constructor fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(streamWindowSize), zstd.WithLowerEncoderMem(true))
	return &Stream{encoder: encoder}
}

// StreamPool bounds the streams of all feeds.
type StreamPool interface {
	// Acquire returns nil if no stream is available.
	Acquire() *Stream
	Release(stream *Stream)
}

// frameEncoder uses a stream while its feed is busy.
type frameEncoder struct {
	pool      StreamPool
	stream    *Stream
	isStarted bool // every live session has the start of the stream

	intervalStart time.Time
	intervalSize  int
}

// encode returns a frame whose data is valid until the next call.
func (e *frameEncoder) encode(now time.Time, plain []byte, recipientCount int) *wire.Frame {
	e.releaseIdleStream(now)
	e.intervalSize += len(plain) * recipientCount
	if e.stream == nil && e.pool != nil && e.intervalSize >= minStreamByteRate {
		e.stream = e.pool.Acquire()
	}
	if e.stream == nil || len(plain) < minStreamStartSize || len(plain) > streamWindowSize {
		return encodeSingleFrame(plain, recipientCount)
	}

	encoding := wire.Encoding_ENCODING_ZSTD_STREAM_NEXT
	e.stream.output.Reset()
	if !e.isStarted {
		encoding = wire.Encoding_ENCODING_ZSTD_STREAM_START
		e.stream.encoder.Reset(&e.stream.output)
	}
	// Writes to a bytes.Buffer cannot fail.
	_, _ = e.stream.encoder.Write(plain)
	_ = e.stream.encoder.Flush()
	if !e.isStarted && e.stream.output.Len() < minFirstChunkSize {
		return encodeSingleFrame(plain, recipientCount)
	}
	e.isStarted = true
	return &wire.Frame{Encoding: encoding, PlainSize: uint32(len(plain)), Data: e.stream.output.Bytes()}
}

func (e *frameEncoder) restartStream() { e.isStarted = false }

// releaseIdleStream ends the rate interval if it is over. The threshold for
// keeping a stream is lower than for acquiring one, to avoid alternating.
func (e *frameEncoder) releaseIdleStream(now time.Time) {
	elapsed := now.Sub(e.intervalStart)
	if elapsed < rateInterval {
		return
	}
	if float64(e.intervalSize)/elapsed.Seconds() < minStreamByteRate/2 {
		e.releaseStream()
	}
	e.intervalStart, e.intervalSize = now, 0
}

func (e *frameEncoder) releaseStream() {
	if e.stream != nil {
		e.pool.Release(e.stream)
		e.stream, e.isStarted = nil, false
	}
}

// isWorthCompressing weighs the fixed cost of starting an encoder against the bytes saved.
func isWorthCompressing(plainSize, recipientCount int) bool {
	return plainSize >= 512 && plainSize*recipientCount >= 16<<10
}

func encodeSingleFrame(plain []byte, recipientCount int) *wire.Frame {
	if isWorthCompressing(len(plain), recipientCount) {
		if data := eventlog.Compress(plain); len(data) < len(plain) {
			return &wire.Frame{Encoding: wire.Encoding_ENCODING_ZSTD, PlainSize: uint32(len(plain)), Data: data}
		}
	}
	return &wire.Frame{Data: plain}
}
