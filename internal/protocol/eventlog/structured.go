package eventlog

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wistera/lineal/internal/protocol/structure"
)

// getSectionEncoder also codes the entropy of input without matches, such as a section of numbers.
var getSectionEncoder = sync.OnceValue(func() *zstd.Encoder {
	// The constructor fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(TargetBlockSize), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	return encoder
})

// CompressStructure returns the result of encode, a structured message for plain, as zstd
// frames. If that message is no smaller than plain, it compresses plain, and structuredSize is 0.
func CompressStructure(plain []byte, encode func(*structure.Encoder) structure.Message) (data []byte, structuredSize int) {
	structure.BorrowEncoder(func(encoder *structure.Encoder) {
		message := encode(encoder)
		if len(message.Data) >= len(plain) {
			data = Compress(plain)
			return
		}
		data, structuredSize = make([]byte, 0, len(message.Data)), len(message.Data)
		for _, part := range message.Parts {
			if len(part) > 0 {
				data = getSectionEncoder().EncodeAll(part, data)
			}
		}
	})
	return data, structuredSize
}

// CompressStructure is like Compress, for a device that accepts the structured encoding.
// The result must not be stored, or sent to another node.
func (b Block) CompressStructure() Block {
	if !b.IsCompressed {
		b.IsCompressed = true
		b.Data, b.StructuredSize = CompressStructure(b.Data, func(encoder *structure.Encoder) structure.Message {
			encoder.AddRecords(b.Data)
			return encoder.Finish()
		})
	}
	return b
}

// DecompressStructure is the inverse of CompressStructure.
func DecompressStructure(data []byte, structuredSize, plainSize int) ([]byte, error) {
	if structuredSize == 0 || plainSize > MaxPlainSize {
		return Decompress(data, plainSize)
	}
	message, err := Decompress(data, structuredSize)
	if err != nil {
		return nil, err
	}
	plain, err := structure.Decode(message, plainSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return plain, nil
}
