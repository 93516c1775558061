package decoding

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// entryOverhead approximates the memory of an entry without its data.
const entryOverhead = 1 << 10

// minSharedEnvelopeSize excludes most of the envelopes that only one device receives.
const minSharedEnvelopeSize = 96

// Cache holds decoded envelopes, blocks, frames and snapshot parts by a 128-bit hash of everything that their
// decoding reads. So a device that receives other bytes than the rest gets the result
// for its own bytes. A Cache is safe for concurrent use.
type Cache struct {
	envelopes table[[]*wire.ServerMessage]
	blocks    table[[]eventlog.Record]
	frames    table[decodedFrame]
	// streamBlocks holds the blocks of streams, and blocks the others.
	streamBlocks table[decodedFrame]
	parts        table[[]keyvalue.Entry]
}

// NewCache returns a Cache that keeps about the given numbers of bytes, a quarter
// as many in envelopes, and as many in snapshot parts and in the blocks of streams as in other blocks.
func NewCache(maxBlocksSize, maxFramesSize int) *Cache {
	c := &Cache{}
	c.blocks.maxSize, c.frames.maxSize, c.envelopes.maxSize = maxBlocksSize, maxFramesSize, (maxBlocksSize+maxFramesSize)/4
	c.parts.maxSize, c.streamBlocks.maxSize = maxBlocksSize, maxBlocksSize
	return c
}

// estimateSize allows half of plainSize for the decoded records.
func estimateSize(plainSize int) int { return entryOverhead + plainSize*3/2 }

// computeKey takes up to 6 parameters.
func computeKey(data []byte, parameters ...uint64) xxh3.Uint128 {
	var buffer [64]byte
	dataHash := xxh3.Hash128(data).Bytes()
	input := append(buffer[:0], dataHash[:]...)
	for _, parameter := range parameters {
		input = binary.LittleEndian.AppendUint64(input, parameter)
	}
	return xxh3.Hash128(input)
}

// internClientIDs spares each device a cache miss per event, when it looks for its own or compares the type.
func internClientIDs(records []eventlog.Record) {
	for index := range records {
		records[index].ClientID = unique.Make(records[index].ClientID).Value()
		records[index].Type = unique.Make(records[index].Type).Value()
	}
}

// DecodeEnvelope returns the messages in data, which it does not keep. c may be nil.
func (c *Cache) DecodeEnvelope(data []byte) ([]*wire.ServerMessage, error) {
	decode := func() ([]*wire.ServerMessage, error) {
		var envelope wire.ServerEnvelope
		err := envelope.UnmarshalVT(data)
		return envelope.GetMessages(), err
	}
	if c == nil || len(data) < minSharedEnvelopeSize {
		return decode()
	}
	return c.envelopes.getOrCompute(xxh3.Hash128(data), entryOverhead+len(data), decode)
}

func (c *Cache) decodeBlock(block eventlog.Block) ([]eventlog.Record, error) {
	var isCompressed uint64
	if block.IsCompressed {
		isCompressed = 1
	}
	key := computeKey(block.Data, block.Start.Seq, block.Start.Hash, block.End.Seq, block.End.Hash, uint64(block.PlainSize), isCompressed)
	return c.blocks.getOrCompute(key, estimateSize(block.PlainSize), func() ([]eventlog.Record, error) {
		records, err := decodeBlock(block)
		internClientIDs(records)
		return records, err
	})
}

// DecodePart verifies the compressed data of a snapshot's part, and returns its entries. c may be nil.
func (c *Cache) DecodePart(id viewsnapshot.PartID, data []byte) ([]keyvalue.Entry, error) {
	decode := func() ([]keyvalue.Entry, error) {
		part, err := viewsnapshot.DecompressPart(id, data)
		if err != nil {
			return nil, err
		}
		return snapshotsync.DecodePart(part)
	}
	if c == nil {
		return decode()
	}
	const typicalCompressionRatio = 4
	return c.parts.getOrCompute(computeKey(data, xxh3.Hash(id[:])), entryOverhead+typicalCompressionRatio*len(data), decode)
}

// decodedFrame holds an Update or a block.
type decodedFrame struct {
	Update
	// block is a pointer, so that a frame is cheap to copy.
	block *decodedBlock
	// position is nil if the frame is not part of a stream.
	position *streamPosition
}

// decodedBlock is an uncompressed block, and the result of decodeBlock for it.
type decodedBlock struct {
	block   eventlog.Block
	records []eventlog.Record
	err     error
}

func (d *decodedBlock) isOf(block eventlog.Block) bool {
	if d == nil {
		return false
	}
	own := &d.block
	return len(own.Data) > 0 && len(block.Data) == len(own.Data) && &block.Data[0] == &own.Data[0] && block.Start == own.Start && block.End == own.End
}

// decodeFunc decodes one frame or block.
type decodeFunc func(*wire.FrameDecoder) (decodedFrame, error)

// streamPosition is the state of a zstd stream after a frame or block.
type streamPosition struct {
	// key covers the whole stream.
	key      xxh3.Uint128
	decode   decodeFunc
	previous *streamPosition
	// decoder is in that state. The first device that continues the stream takes it.
	decoder atomic.Pointer[wire.FrameDecoder]
}

// takeDecoder decodes the stream again if the decoder is taken. That happens when two
// nodes' streams begin alike and then differ, or after an eviction.
func (p *streamPosition) takeDecoder() *wire.FrameDecoder {
	if p == nil {
		return &wire.FrameDecoder{}
	}
	if decoder := p.decoder.Swap(nil); decoder != nil {
		return decoder
	}
	var steps []decodeFunc
	for ; p != nil; p = p.previous {
		steps = append(steps, p.decode)
	}
	decoder := &wire.FrameDecoder{}
	for _, decode := range slices.Backward(steps) {
		_, _ = decode(decoder) // It has succeeded before.
	}
	return decoder
}

// decodeFrame advances position if frame is part of a stream.
func (c *Cache) decodeFrame(position **streamPosition, frame *wire.Frame) (Update, error) {
	decoded, err := decodeShared(&c.frames, position, frame, 0, func() decodeFunc {
		return func(decoder *wire.FrameDecoder) (decodedFrame, error) {
			update, err := decoder.Decode(frame)
			return decodedFrame{Update: Update{update, &transition{}}}, err
		}
	})
	return decoded.Update, err
}

// decodeStreamBlock advances position.
func (c *Cache) decodeStreamBlock(position **streamPosition, message *wire.Block) (decodedFrame, error) {
	rangeKey := computeKey(nil, message.GetStartSeq(), message.GetStartHash(), message.GetEndSeq(), message.GetEndHash())
	return decodeShared(&c.streamBlocks, position, message, rangeKey.Lo, func() decodeFunc {
		return func(decoder *wire.FrameDecoder) (_ decodedFrame, err error) {
			decoded := &decodedBlock{}
			if decoded.block, err = decoder.DecodeBlock(message); err == nil {
				decoded.records, decoded.err = decodeBlock(decoded.block)
				internClientIDs(decoded.records)
			}
			return decodedFrame{block: decoded}, err
		}
	})
}

// encodedData is a *wire.Frame or a *wire.Block.
type encodedData interface {
	GetEncoding() wire.Encoding
	GetPlainSize() uint32
	GetStructuredSize() uint32
	GetData() []byte
}

// decodeShared takes in extraKey the other fields that the decoding reads. It calls newDecode only after a miss, so a hit allocates nothing.
func decodeShared(results *table[decodedFrame], position **streamPosition, input encodedData, extraKey uint64, newDecode func() decodeFunc) (decodedFrame, error) {
	encoding, size := input.GetEncoding(), estimateSize(max(int(input.GetPlainSize()), len(input.GetData())))
	isStart, isNext := encoding == wire.Encoding_ENCODING_ZSTD_STREAM_START, encoding == wire.Encoding_ENCODING_ZSTD_STREAM_NEXT
	var previous *streamPosition
	var previousKey xxh3.Uint128
	if isNext && *position != nil {
		previous, previousKey = *position, (*position).key
	} else if isStart {
		size += wire.MaxStreamWindowSize
	}
	key := computeKey(input.GetData(), previousKey.Hi, previousKey.Lo, uint64(encoding), uint64(input.GetPlainSize()), uint64(input.GetStructuredSize()), extraKey)
	decoded, err := results.getOrCompute(key, size, func() (decodedFrame, error) {
		var decoder *wire.FrameDecoder
		if isStart && *position != nil {
			// The previous stream has ended, and its decoder has megabytes of buffers.
			decoder = (*position).decoder.Swap(nil)
		}
		if decoder == nil {
			decoder = previous.takeDecoder()
		}
		decode := newDecode()
		decoded, err := decode(decoder)
		if err == nil && (isStart || isNext) {
			decoded.position = &streamPosition{key: key, decode: decode, previous: previous}
			decoded.position.decoder.Store(decoder)
		}
		return decoded, err
	})
	if decoded.position != nil {
		*position = decoded.position
	}
	return decoded, err
}
