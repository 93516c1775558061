package wire

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
)

const (
	// streamWindowSize is also what each device allocates for its decoder.
	streamWindowSize = 256 << 10
	// MaxStreamInputSize and MaxStreamBlockSize bound the buffers of a stream, for an update and for a
	// block. The latter covers a sealed block unless one of its commits exceeds eventlog.TargetBlockSize.
	MaxStreamInputSize = eventlog.TargetBlockSize * 3 / 2
	MaxStreamBlockSize = eventlog.TargetBlockSize * 2
	// minStreamStartSize keeps the first chunk longer than a maximal zstd frame
	// header, which the decoder reads at once.
	minStreamStartSize = 64
	minFirstChunkSize  = 18
	// rawFrameHeader starts a zstd frame with a window of maxRawBlockSize, as in RFC 8878, section 3.1.1.
	rawFrameHeader, maxRawBlockSize = "\x28\xb5\x2f\xfd\x00\x20", 16 << 10
	// maxExcerptValueCount restarts a stream of excerpts. Twice as many save 3 to 6% of the bytes, for 350 KB more.
	maxExcerptValueCount = 4000
)

// These hold the field numbers of Update.changes and Change.records, and of Update.excerpt and Excerpt.topic_lists.
var updateRecordsPath, updateTopicsPath = []protowire.Number{2, 5}, []protowire.Number{170, 3}

// encodeStructure encodes the protobuf message plain, whose records are in the nested fields of path.
func encodeStructure(encoder *structure.Encoder, plain []byte, path []protowire.Number) structure.Message {
	encodedSize := 0
	visitPath(plain, 0, path, func(startOffset, endOffset int) {
		encoder.AddBytes(plain[encodedSize:startOffset])
		encoder.AddRecords(plain[startOffset:endOffset])
		encodedSize = endOffset
	})
	if slices.Equal(path, updateRecordsPath) {
		visitPath(plain, encodedSize, updateTopicsPath, func(startOffset, endOffset int) {
			encoder.AddBytes(plain[encodedSize:startOffset])
			encoder.AddTopicLists(plain[startOffset:endOffset])
			encodedSize = endOffset
		})
	}
	encoder.AddBytes(plain[encodedSize:])
	return encoder.Finish()
}

// visitPath calls visit with the bounds of each value of path in the message data[offset:].
func visitPath(data []byte, offset int, path []protowire.Number, visit func(startOffset, endOffset int)) {
	if len(path) == 0 {
		visit(offset, len(data))
		return
	}
	for offset < len(data) {
		field, wireType, size := protowire.ConsumeField(data[offset:])
		if size < 0 {
			return
		}
		if field == path[0] && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data[offset:])
			value, _ := protowire.ConsumeBytes(data[offset+tagSize:])
			visitPath(data[:offset+size], offset+size-len(value), path[1:], visit)
		}
		offset += size
	}
}

// newCompressor also codes the entropy of input without matches, such as a section of numbers.
func newCompressor(concurrency int) *zstd.Encoder {
	// The constructor fails only for invalid options.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(concurrency), zstd.WithWindowSize(streamWindowSize), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true))
	return compressor
}

var getSharedCompressor = sync.OnceValue(func() *zstd.Encoder { return newCompressor(runtime.GOMAXPROCS(0)) })

// CompressUpdate returns a frame that depends on no other, for the encoded Update plain.
func CompressUpdate(plain []byte, isStructured bool) *Frame {
	frame := &Frame{Encoding: Encoding_ENCODING_ZSTD, PlainSize: uint32(len(plain))}
	if isStructured {
		structure.BorrowEncoder(func(encoder *structure.Encoder) {
			if message := encodeStructure(encoder, plain, updateRecordsPath); len(message.Data) < len(plain) {
				frame.StructuredSize = uint32(len(message.Data))
				for _, part := range message.Parts {
					if len(part) > 0 {
						frame.Data = getSharedCompressor().EncodeAll(part, frame.GetData())
					}
				}
			}
		})
	}
	if frame.GetStructuredSize() == 0 {
		frame.Data = eventlog.Compress(plain)
	}
	if len(frame.GetData()) >= len(plain) {
		return &Frame{Data: plain}
	}
	return frame
}

// FrameStream compresses consecutive frames against each other.
type FrameStream struct {
	// compressor is nil in a result of NewExcerptStream.
	compressor *zstd.Encoder
	// structure is nil if the stream uses zstd alone.
	structure *structure.Encoder
	output    bytes.Buffer
	isStarted bool
}

// NewFrameStream allocates a stream that uses zstd alone.
func NewFrameStream() *FrameStream { return &FrameStream{compressor: newCompressor(1)} }

// NewExcerptStream allocates a stream for one filtered connection. Its frames are too small to gain much by zstd, which
// would take most of its memory. So it writes raw zstd blocks, and must be structured. See journal/topics.md.
func NewExcerptStream() *FrameStream { return &FrameStream{} }

// Reset restarts the stream, frees its tables, and selects whether it is structured.
func (s *FrameStream) Reset(isStructured bool) {
	s.isStarted, s.structure = false, nil
	if isStructured {
		s.structure = structure.NewEncoder()
	}
}

// GetTableSize returns the memory that the structured encoding holds, in bytes.
func (s *FrameStream) GetTableSize() int {
	if s.structure == nil {
		return 0
	}
	return s.structure.GetSize()
}

// Restart makes the next frame independent of the earlier ones.
func (s *FrameStream) Restart() { s.isStarted = false }

// EncodeUpdate returns the frame for the encoded Update plain, or nil if plain is too small
// or too large for the stream. The frame's data is valid until the next call.
func (s *FrameStream) EncodeUpdate(plain []byte) *Frame {
	return s.encode(plain, MaxStreamInputSize, updateRecordsPath)
}

// EncodeBlock is like EncodeUpdate, for an uncompressed block.
func (s *FrameStream) EncodeBlock(block eventlog.Block) *Block {
	frame := s.encode(block.Data, MaxStreamBlockSize, nil)
	if frame == nil {
		return nil
	}
	message := EncodeBlock(block)
	message.Encoding, message.StructuredSize, message.Data = frame.GetEncoding(), frame.GetStructuredSize(), frame.GetData()
	return message
}

func (s *FrameStream) encode(plain []byte, maxSize int, recordsPath []protowire.Number) *Frame {
	if len(plain) < minStreamStartSize || len(plain) > maxSize {
		return nil
	}
	frame := &Frame{Encoding: Encoding_ENCODING_ZSTD_STREAM_NEXT, PlainSize: uint32(len(plain))}
	s.output.Reset()
	if s.structure != nil && (!s.isStarted || s.structure.IsFull() || (s.compressor == nil && s.structure.GetValueCount() > maxExcerptValueCount)) {
		s.isStarted = false
		s.structure.Reset()
	}
	if !s.isStarted {
		frame.Encoding = Encoding_ENCODING_ZSTD_STREAM_START
		if s.compressor == nil {
			s.output.WriteString(rawFrameHeader)
		} else {
			s.compressor.Reset(&s.output)
		}
	}
	if s.structure == nil {
		s.writeBlocks(plain)
	} else {
		message := encodeStructure(s.structure, plain, recordsPath)
		frame.StructuredSize = uint32(len(message.Data))
		if s.compressor == nil {
			s.writeRawBlocks(message.Data)
		} else {
			s.writeBlocks(message.Parts[:]...)
		}
	}
	if !s.isStarted && s.output.Len() < minFirstChunkSize {
		return nil
	}
	s.isStarted, frame.Data = true, s.output.Bytes()
	return frame
}

func (s *FrameStream) writeRawBlocks(data []byte) {
	for block := range slices.Chunk(data, maxRawBlockSize) {
		header := len(block) << 3
		s.output.Write([]byte{byte(header), byte(header >> 8), byte(header >> 16)})
		s.output.Write(block)
	}
}

// writeBlocks ends a zstd block after each part.
func (s *FrameStream) writeBlocks(parts ...[]byte) {
	for _, part := range parts {
		if len(part) > 0 {
			// Writes to a bytes.Buffer cannot fail.
			_, _ = s.compressor.Write(part)
			_ = s.compressor.Flush()
		}
	}
}
