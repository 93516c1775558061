// Package blockstream encodes ranges of a log once for all the devices that catch up on them.
//
// A Stream holds consecutive blocks as one structured zstd stream, at half the size of the stored
// blocks. A device decodes it only from its start, and skips the events that it has. So streams
// end at multiples of alignment, where readers with different cursors meet and share the next one.
// journal/shared-streams.md has the measurements.
//
// The package does no I/O and reads no clock. A Cache is safe for concurrent use, a Stream is
// immutable, and the other types belong to one goroutine.
package blockstream

import (
	"fmt"
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A stream of large events ends early, after the block with which it reaches one of these sizes.
const maxStreamSize, maxStreamPlainSize = 2 << 20, 16 << 20

// Stream is a sequence of wire.Block messages.
type Stream struct {
	// envelope is an encoded wire.ServerEnvelope, and so is each range of its messages.
	envelope []byte
	messages []message
}

type message struct {
	end       eventlog.Cursor
	endOffset int
	isPartial bool
}

// findMessage returns the index of the message that holds event seq+1, or the number of messages.
func (s *Stream) findMessage(seq uint64) int {
	return sort.Search(len(s.messages), func(index int) bool { return s.messages[index].end.Seq > seq })
}

func (s *Stream) getStartOffset(index int) int {
	if index == 0 {
		return 0
	}
	return s.messages[index-1].endOffset
}

// Builder encodes the events that a Range names.
type Builder struct {
	target    Range
	encoder   *wire.FrameStream
	stream    Stream
	seq       uint64
	plainSize int
}

// NewBuilder uses encoder, which must be structured, until Finish.
func NewBuilder(target Range, encoder *wire.FrameStream) *Builder {
	encoder.Restart()
	return &Builder{target: target, encoder: encoder, seq: target.StartSeq}
}

// GetSeq returns the last event that has been added.
func (b *Builder) GetSeq() uint64 { return b.seq }

// IsComplete reports whether the stream needs no further block.
func (b *Builder) IsComplete() bool {
	return b.seq >= b.target.EndSeq || len(b.stream.envelope) >= maxStreamSize || b.plainSize >= maxStreamPlainSize
}

// AddBlock takes an uncompressed block that holds event GetSeq()+1 and ends between two commits.
func (b *Builder) AddBlock(block eventlog.Block) (err error) {
	block.Metadata = nil // Devices do not receive it.
	if block.Start.Seq != b.seq {
		block, err = block.SliceAfter(b.seq)
	}
	isCut := b.target.EndSeq%alignment == 0 && block.End.Seq > b.target.EndSeq
	if err == nil && isCut {
		block, err = block.SliceUntil(b.target.EndSeq)
	}
	if err != nil {
		return fmt.Errorf("encode the events after seq %d: %w", b.seq, err)
	}
	for block.PlainSize > wire.MaxStreamBlockSize {
		part, isPartial := CutBlock(block, eventlog.TargetBlockSize)
		if part.End == block.End {
			break
		}
		b.addMessage(part, isPartial)
		block.Start, block.Data, block.PlainSize = part.End, block.Data[part.PlainSize:], block.PlainSize-part.PlainSize
	}
	b.addMessage(block, isCut)
	return nil
}

func (b *Builder) addMessage(block eventlog.Block, isPartial bool) {
	encoded := b.encoder.EncodeBlock(block)
	if encoded == nil {
		encoded = wire.EncodeBlock(block.Compress())
	}
	encoded.IsPartial = isPartial
	envelope := &wire.ServerEnvelope{Messages: []*wire.ServerMessage{{Body: &wire.ServerMessage_Block{Block: encoded}}}}
	s, size := &b.stream, envelope.SizeVT()
	if s.envelope == nil {
		// The first message has the most bytes for each event.
		expectedSize := uint64(size) * (b.target.EndSeq - b.seq) / uint64(max(block.EventCount(), 1))
		s.envelope = make([]byte, 0, min(expectedSize, maxStreamSize))
	}
	s.envelope = slices.Grow(s.envelope, size)[:len(s.envelope)+size]
	_, _ = envelope.MarshalToSizedBufferVT(s.envelope) // The generated encoder has no failure.
	s.messages = append(s.messages, message{block.End, len(s.envelope), isPartial})
	b.seq, b.plainSize = block.End.Seq, b.plainSize+block.PlainSize
}

// Finish returns the stream of the blocks so far, or nil if there are none.
func (b *Builder) Finish() *Stream {
	if len(b.stream.messages) == 0 {
		return nil
	}
	return &Stream{envelope: slices.Clone(b.stream.envelope), messages: b.stream.messages}
}

// CutBlock returns the start of an uncompressed block, of at most maxSize bytes if possible. The log does not
// mark atomic commits, so the part ends between two clients' events, or else is partial.
func CutBlock(block eventlog.Block, maxSize int) (part eventlog.Block, isPartial bool) {
	size, eventCount, completeSize, completeCount, clientID := 0, 0, 0, 0, ""
	for reader := eventlog.NewReader(block.Data); reader.Next(); eventCount++ {
		if reader.Record.ClientID != clientID {
			completeSize, completeCount, clientID = size, eventCount, reader.Record.ClientID
		}
		if size+len(reader.Record.Bytes) > maxSize {
			if completeCount > 0 {
				return eventlog.NewBlock(block.Start, block.Data[:completeSize], completeCount), false
			}
			if eventCount > 0 {
				return eventlog.NewBlock(block.Start, block.Data[:size], eventCount), true
			}
		}
		size += len(reader.Record.Bytes)
	}
	return block, false
}
