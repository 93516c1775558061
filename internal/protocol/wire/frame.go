package wire

import (
	"bytes"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// MaxStreamWindowSize bounds the zstd window of a stream of frames, in bytes.
const MaxStreamWindowSize = 1 << 20

// FrameDecoder decodes the frames of one connection, in order. The zero value is
// ready for use and allocates a zstd stream only when a frame starts one.
type FrameDecoder struct {
	stream *zstd.Decoder
	input  streamInput
}

// streamInput hides the methods of bytes.Reader for which zstd would decode the
// input as one complete frame.
type streamInput struct{ reader bytes.Reader }

func (s *streamInput) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

// Decode returns the update in frame.
func (d *FrameDecoder) Decode(frame *Frame) (*Update, error) {
	plain, err := d.decompress(frame)
	if err != nil {
		return nil, fmt.Errorf("decode frame with %v: %w", frame.GetEncoding(), err)
	}
	update := &Update{}
	if err := proto.Unmarshal(plain, update); err != nil {
		return nil, fmt.Errorf("decode update: %w", err)
	}
	return update, nil
}

func (d *FrameDecoder) decompress(frame *Frame) ([]byte, error) {
	plainSize := int(frame.GetPlainSize())
	switch frame.GetEncoding() {
	case Encoding_ENCODING_UNSPECIFIED:
		return frame.GetData(), nil
	case Encoding_ENCODING_ZSTD:
		return eventlog.Decompress(frame.GetData(), plainSize)
	case Encoding_ENCODING_ZSTD_STREAM_START:
		if d.stream == nil {
			// The constructor fails only for invalid options.
			d.stream, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
				zstd.WithDecoderMaxWindow(MaxStreamWindowSize))
		}
		if err := d.stream.Reset(&d.input); err != nil {
			return nil, err
		}
	case Encoding_ENCODING_ZSTD_STREAM_NEXT:
		if d.stream == nil {
			return nil, fmt.Errorf("no stream was started: %w", eventlog.ErrInvalid)
		}
	default:
		return nil, fmt.Errorf("unknown encoding: %w", eventlog.ErrInvalid)
	}
	if plainSize > eventlog.MaxPlainSize {
		return nil, fmt.Errorf("plain_size is %d, maximum %d: %w", plainSize, eventlog.MaxPlainSize, eventlog.ErrTooLarge)
	}
	d.input.reader.Reset(frame.GetData())
	plain := make([]byte, plainSize)
	_, err := io.ReadFull(d.stream, plain)
	return plain, err
}
