package eventlog

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// TargetBlockSize is the size of the records at which a block is sealed.
	TargetBlockSize = 256 << 10
	// MaxPlainSize bounds the decompressed size of a block or a frame.
	MaxPlainSize = 16 << 20

	typicalCompressionRatio = 3
)

// ErrCorrupt marks data that does not match its size or hash.
var ErrCorrupt = errors.New("corrupt data")

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxPlainSize))
		return decoder
	})
)

// Compress returns plain as one zstd frame.
func Compress(plain []byte) []byte {
	return getEncoder().EncodeAll(plain, make([]byte, 0, len(plain)/typicalCompressionRatio))
}

// Decompress decodes one zstd frame that holds plainSize bytes.
func Decompress(data []byte, plainSize int) ([]byte, error) {
	return decompressInto(nil, data, plainSize)
}

func decompressInto(buffer, data []byte, plainSize int) ([]byte, error) {
	if plainSize > MaxPlainSize {
		return nil, fmt.Errorf("plain size is %d bytes, maximum %d: %w", plainSize, MaxPlainSize, ErrTooLarge)
	}
	// The spare capacity lets the decoder use its wide copy loop.
	if cap(buffer) < plainSize+16 {
		buffer = make([]byte, 0, plainSize+16)
	}
	plain, err := getDecoder().DecodeAll(data, buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("decompress %d bytes (%w): %w", len(data), err, ErrCorrupt)
	}
	if len(plain) != plainSize {
		return nil, fmt.Errorf("decompressed %d bytes, expected %d: %w", len(plain), plainSize, ErrCorrupt)
	}
	return plain, nil
}

// Block holds the records of the events Start.Seq+1 to End.Seq.
type Block struct {
	Start, End Cursor
	// Data is the concatenated records, as one zstd frame if IsCompressed.
	Data         []byte
	IsCompressed bool
	// IsSealed marks a read of a compressed block whose range is final, and the same on every
	// replica. Parts of a log's tail can be compressed too, but are merged later.
	IsSealed  bool
	PlainSize int
	Metadata  Metadata
}

// NewBlock returns an uncompressed block of eventCount records that follow start.
func NewBlock(start Cursor, records []byte, eventCount int) Block {
	return Block{Start: start, End: start.Advance(records, eventCount), Data: records, PlainSize: len(records)}
}

// EventCount returns the number of events in b.
func (b Block) EventCount() int { return int(b.End.Seq - b.Start.Seq) }

// Compress returns b in compressed form.
func (b Block) Compress() Block {
	if !b.IsCompressed {
		b.Data, b.IsCompressed = Compress(b.Data), true
	}
	return b
}

// Decompress returns b in uncompressed form, verified against its end hash and the checksum of its Metadata.
func (b Block) Decompress() (Block, error) { return b.DecompressInto(nil) }

// DecompressInto is Decompress that uses the memory of buffer if it is large enough.
func (b Block) DecompressInto(buffer []byte) (Block, error) {
	if b.IsCompressed {
		records, err := decompressInto(buffer, b.Data, b.PlainSize)
		if err != nil {
			return Block{}, fmt.Errorf("block after seq %d: %w", b.Start.Seq, err)
		}
		b.Data, b.IsCompressed, b.IsSealed = records, false, false
	}
	if end := b.Start.Advance(b.Data, b.EventCount()); end != b.End {
		return Block{}, fmt.Errorf("block after seq %d has hash %016x, expected %016x: %w", b.Start.Seq, end.Hash, b.End.Hash, ErrCorrupt)
	}
	if err := b.Metadata.Verify(b.EventCount()); err != nil {
		return Block{}, fmt.Errorf("block after seq %d: %w", b.Start.Seq, err)
	}
	return b, nil
}

// SliceAfter returns the uncompressed part of b that follows event seq. Its
// Start is the cursor of seq, which must lie between b.Start and b.End.
func (b Block) SliceAfter(seq uint64) (Block, error) {
	if seq < b.Start.Seq || seq > b.End.Seq {
		return Block{}, fmt.Errorf("seq %d is outside the block from %d to %d: %w", seq, b.Start.Seq, b.End.Seq, ErrInvalid)
	}
	b, err := b.Decompress()
	if err != nil {
		return Block{}, err
	}
	reader, skipCount := NewReader(b.Data), int(seq-b.Start.Seq)
	for index := range skipCount {
		if !reader.Next() {
			return Block{}, fmt.Errorf("block after seq %d has %d records, expected %d: %w", b.Start.Seq, index, b.EventCount(), ErrCorrupt)
		}
	}
	if skipCount > 0 {
		b.Metadata = b.Metadata.Slice(skipCount, b.EventCount())
	}
	b.Start = b.Start.Advance(b.Data[:len(b.Data)-len(reader.Rest())], skipCount)
	b.Data, b.PlainSize = reader.Rest(), len(reader.Rest())
	return b, nil
}

// ResumeAt returns the uncompressed part of b that follows cursor. It fails unless b
// continues the log at exactly that position with at least one event.
func (b Block) ResumeAt(cursor Cursor) (rest Block, err error) {
	if rest = b; b.Start.Seq <= cursor.Seq && cursor.Seq < b.End.Seq && (b.IsCompressed || b.Start != cursor) {
		if rest, err = b.SliceAfter(cursor.Seq); err != nil {
			return Block{}, err
		}
	}
	if rest.Start != cursor || rest.End.Seq <= cursor.Seq {
		return Block{}, fmt.Errorf("block from seq %d to %d does not continue cursor %s at seq %d: %w", b.Start.Seq, b.End.Seq, cursor, cursor.Seq, ErrCorrupt)
	}
	return rest, nil
}

// SliceUntil returns the part of b up to event seq, which must not be before b.Start.
// The result is uncompressed, unless it is all of b.
func (b Block) SliceUntil(seq uint64) (Block, error) {
	if seq >= b.End.Seq {
		return b, nil
	}
	b, err := b.Decompress()
	if err != nil {
		return Block{}, err
	}
	rest, err := b.SliceAfter(seq)
	if err != nil {
		return Block{}, err
	}
	size := len(b.Data) - len(rest.Data)
	return Block{Start: b.Start, End: rest.Start, Data: b.Data[:size:size], PlainSize: size, Metadata: b.Metadata.Slice(0, int(seq-b.Start.Seq))}, nil
}

// Split yields b, which must be uncompressed, as consecutive parts of at most maxSize
// bytes or one record. Damaged records stay in the last part. The parts have no Metadata.
func (b Block) Split(maxSize int) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		rest, size, eventCount := b, 0, 0
		rest.Metadata = nil
		for reader := NewReader(b.Data); rest.PlainSize > maxSize && reader.Next(); eventCount++ {
			if eventCount > 0 && size+len(reader.Record.Bytes) > maxSize {
				part := NewBlock(rest.Start, rest.Data[:size:size], eventCount)
				if !yield(part) {
					return
				}
				rest.Start, rest.Data, rest.PlainSize = part.End, rest.Data[size:], rest.PlainSize-size
				size, eventCount = 0, 0
			}
			size += len(reader.Record.Bytes)
		}
		yield(rest)
	}
}

// AppendRecords appends the records of b that follow event afterSeq to records,
// with their sequence numbers and topics.
func (b Block) AppendRecords(records []Record, afterSeq uint64) ([]Record, error) {
	b, err := b.Decompress()
	if err != nil {
		return records, err
	}
	reader, topics, seq := NewReader(b.Data), b.Metadata.ReadTopics(), b.Start.Seq
	for reader.Next() {
		eventTopics := topics.Next()
		if seq++; seq > afterSeq {
			reader.Record.Seq, reader.Record.Topics = seq, slices.Clone(eventTopics)
			records = append(records, reader.Record)
		}
	}
	if reader.Err() != nil || seq != b.End.Seq {
		return records, fmt.Errorf("block after seq %d has valid records up to seq %d, expected %d: %w", b.Start.Seq, seq, b.End.Seq, ErrCorrupt)
	}
	return records, nil
}
