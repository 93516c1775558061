package decoding

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/wire"
)

// entryOverhead approximates the memory of an entry without its data.
const entryOverhead = 1 << 10

// Cache holds decoded blocks and frames by a 128-bit hash of everything that their
// decoding reads. So a device that receives other bytes than the rest gets the result
// for its own bytes. A Cache is safe for concurrent use.
type Cache struct {
	blocks table[blockKey, []eventlog.Record]
	frames table[frameKey, decodedFrame]
}

// NewCache returns a Cache that keeps about the given numbers of bytes.
func NewCache(maxBlocksSize, maxFramesSize int) *Cache {
	c := &Cache{}
	c.blocks.maxSize, c.frames.maxSize = maxBlocksSize, maxFramesSize
	return c
}

// estimateSize allows half of plainSize for the decoded records.
func estimateSize(plainSize int) int { return entryOverhead + plainSize*3/2 }

type blockKey struct {
	start, end   eventlog.Cursor
	dataHash     xxh3.Uint128
	plainSize    int
	isCompressed bool
}

func (c *Cache) decodeBlock(block eventlog.Block) ([]eventlog.Record, error) {
	key := blockKey{block.Start, block.End, xxh3.Hash128(block.Data), block.PlainSize, block.IsCompressed}
	return c.blocks.getOrCompute(key, estimateSize(block.PlainSize), func() ([]eventlog.Record, error) { return decodeBlock(block) })
}

type frameKey struct {
	// streamHash covers the earlier frames of the stream, if this frame continues one.
	streamHash, dataHash xxh3.Uint128
	encoding             wire.Encoding
	plainSize            uint32
}

func (k frameKey) computeHash() xxh3.Uint128 {
	streamHash, dataHash := k.streamHash.Bytes(), k.dataHash.Bytes()
	return xxh3.Hash128(binary.LittleEndian.AppendUint32(slices.Concat(streamHash[:], dataHash[:]), k.plainSize))
}

type decodedFrame struct {
	Update
	// position is nil if the frame is not part of a stream.
	position *streamPosition
}

// streamPosition is the state of a zstd stream after frame.
type streamPosition struct {
	hash     xxh3.Uint128
	frame    *wire.Frame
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
	var frames []*wire.Frame
	for ; p != nil; p = p.previous {
		frames = append(frames, p.frame)
	}
	decoder := &wire.FrameDecoder{}
	for _, frame := range slices.Backward(frames) {
		_, _ = decoder.Decode(frame) // The frame was decoded before.
	}
	return decoder
}

// decodeFrame advances position if frame is part of a stream.
func (c *Cache) decodeFrame(position **streamPosition, frame *wire.Frame) (Update, error) {
	key := frameKey{dataHash: xxh3.Hash128(frame.GetData()), encoding: frame.GetEncoding(), plainSize: frame.GetPlainSize()}
	size := estimateSize(max(int(key.plainSize), len(frame.GetData())))
	isStart, isNext := key.encoding == wire.Encoding_ENCODING_ZSTD_STREAM_START, key.encoding == wire.Encoding_ENCODING_ZSTD_STREAM_NEXT
	var previous *streamPosition
	if isNext && *position != nil {
		previous, key.streamHash = *position, (*position).hash
	} else if isStart {
		size += wire.MaxStreamWindowSize
	}
	decoded, err := c.frames.getOrCompute(key, size, func() (decodedFrame, error) {
		decoder := previous.takeDecoder()
		update, err := decoder.Decode(frame)
		decoded := decodedFrame{Update: Update{update, &transition{}}}
		if err == nil && (isStart || isNext) {
			decoded.position = &streamPosition{hash: key.computeHash(), frame: frame, previous: previous}
			decoded.position.decoder.Store(decoder)
		}
		return decoded, err
	})
	if decoded.position != nil {
		*position = decoded.position
	}
	return decoded.Update, err
}

// table computes each value once, and evicts the oldest above maxSize bytes.
type table[K comparable, V any] struct {
	mutex         sync.Mutex
	entries       map[K]*entry[V]
	keys          []K
	size, maxSize int
}

type entry[V any] struct {
	once  sync.Once
	value V
	err   error
	size  int
}

func (t *table[K, V]) getOrCompute(key K, size int, compute func() (V, error)) (V, error) {
	found := t.getOrAdd(key, size)
	found.once.Do(func() { found.value, found.err = compute() })
	return found.value, found.err
}

func (t *table[K, V]) getOrAdd(key K, size int) *entry[V] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.entries[key]; found != nil {
		return found
	}
	for ; len(t.keys) > 0 && t.size+size > t.maxSize; t.keys = t.keys[1:] {
		t.size -= t.entries[t.keys[0]].size
		delete(t.entries, t.keys[0])
	}
	if t.entries == nil {
		t.entries = map[K]*entry[V]{}
	}
	added := &entry[V]{size: size}
	t.entries[key], t.keys, t.size = added, append(t.keys, key), t.size+size
	return added
}
