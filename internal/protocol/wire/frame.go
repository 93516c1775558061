package wire

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
)

// MaxStreamWindowSize bounds the zstd window of a stream of frames, in bytes.
const MaxStreamWindowSize = 1 << 20

// FrameDecoder decodes the frames and blocks of one connection, in order. The zero value is
// ready for use and allocates a zstd stream only when a frame starts one.
type FrameDecoder struct {
	stream *zstd.Decoder
	input  streamInput
	// structure is nil until a frame of a stream is structured.
	structure *structure.Decoder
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
	if err := update.UnmarshalVT(plain); err != nil {
		return nil, fmt.Errorf("decode update: %w", err)
	}
	return update, nil
}

// DecodeBlock converts message. It decompresses the data only if that is part of a stream.
func (d *FrameDecoder) DecodeBlock(message *Block) (block eventlog.Block, err error) {
	if block = message.Decode(); !message.GetEncoding().IsStream() {
		return block, nil
	}
	block.Data, err = d.decompress(&Frame{
		Encoding: message.GetEncoding(), PlainSize: message.GetPlainSize(), StructuredSize: message.GetStructuredSize(), Data: message.GetData(),
	})
	if err != nil {
		return eventlog.Block{}, fmt.Errorf("decode block after seq %d with %v: %w", block.Start.Seq, message.GetEncoding(), err)
	}
	return block, nil
}

// IsStream reports whether data in this encoding starts or continues a stream.
func (e Encoding) IsStream() bool {
	return e == Encoding_ENCODING_ZSTD_STREAM_START || e == Encoding_ENCODING_ZSTD_STREAM_NEXT
}

func (d *FrameDecoder) decompress(frame *Frame) ([]byte, error) {
	plainSize, structuredSize := int(frame.GetPlainSize()), int(frame.GetStructuredSize())
	if max(plainSize, structuredSize) > eventlog.MaxPlainSize {
		return nil, fmt.Errorf("plain_size is %d and structured_size %d, maximum %d: %w", plainSize, structuredSize, eventlog.MaxPlainSize, eventlog.ErrTooLarge)
	}
	switch frame.GetEncoding() {
	case Encoding_ENCODING_UNSPECIFIED:
		return frame.GetData(), nil
	case Encoding_ENCODING_ZSTD:
		decompressed, err := eventlog.Decompress(frame.GetData(), cmp.Or(structuredSize, plainSize))
		if err != nil || structuredSize == 0 {
			return decompressed, err
		}
		return structure.Decode(decompressed, plainSize)
	case Encoding_ENCODING_ZSTD_STREAM_START:
		if d.stream == nil {
			// The constructor fails only for invalid options.
			d.stream, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
				zstd.WithDecoderMaxWindow(MaxStreamWindowSize))
		}
		if err := d.stream.Reset(&d.input); err != nil {
			return nil, err
		}
		if d.structure != nil {
			d.structure.Reset()
		}
	case Encoding_ENCODING_ZSTD_STREAM_NEXT:
		if d.stream == nil {
			return nil, fmt.Errorf("no stream was started: %w", eventlog.ErrInvalid)
		}
	default:
		return nil, fmt.Errorf("unknown encoding: %w", eventlog.ErrInvalid)
	}
	d.input.reader.Reset(frame.GetData())
	decompressed := make([]byte, cmp.Or(structuredSize, plainSize))
	if _, err := io.ReadFull(d.stream, decompressed); err != nil || structuredSize == 0 {
		return decompressed, err
	}
	if d.structure == nil {
		d.structure = structure.NewDecoder()
	}
	return d.structure.Decode(decompressed, plainSize)
}
