package eventlog

import (
	"encoding/binary"
	"fmt"
)

// Excerpt holds all events from Start.Seq+1 to End.Seq that one Subscription selects, possibly none.
type Excerpt struct {
	// Start and End are masked for that Subscription.
	Start, End Cursor
	// SkipCounts has, for each event, the number of omitted events since its predecessor or Start.
	SkipCounts []uint64
	// Records is the concatenated records. TopicLists is empty if none of them has a topic.
	Records, TopicLists []byte
}

// ComputeHash returns the delivery hash of e. It replaces the check of the prefix hash, which needs the omitted events.
func (e *Excerpt) ComputeHash() uint64 {
	positions := binary.AppendUvarint(make([]byte, 0, 32), e.Start.Seq)
	for _, skipCount := range e.SkipCounts {
		positions = binary.AppendUvarint(positions, skipCount)
	}
	positions = binary.BigEndian.AppendUint64(binary.AppendUvarint(positions, e.End.Seq), e.End.Hash)
	return e.Start.Advance(e.Records, 0).Advance(e.TopicLists, 0).Advance(positions, 0).Hash
}

// DecodeRecords returns the events of e with their sequence numbers and topics. They share memory with e.
func (e *Excerpt) DecodeRecords() ([]Record, error) {
	records, err := DecodeRecords(e.Records)
	if err == nil {
		err = AttachTopics(records, e.TopicLists)
	}
	if err != nil {
		return nil, fmt.Errorf("excerpt after seq %d: %w", e.Start.Seq, err)
	}
	if len(records) != len(e.SkipCounts) || e.End.Seq < e.Start.Seq {
		return nil, fmt.Errorf("excerpt from seq %d to %d has %d records and %d skip counts: %w", e.Start.Seq, e.End.Seq, len(records), len(e.SkipCounts), ErrCorrupt)
	}
	seq := e.Start.Seq
	for index, skipCount := range e.SkipCounts {
		if skipCount >= e.End.Seq-seq {
			return nil, fmt.Errorf("record %d of the excerpt after seq %d is beyond its end at seq %d: %w", index, e.Start.Seq, e.End.Seq, ErrCorrupt)
		}
		seq += skipCount + 1
		records[index].Seq = seq
	}
	return records, nil
}

// ExcerptBuilder collects the consecutive excerpts of one reader.
type ExcerptBuilder struct {
	subscription *Subscription
	excerpt      Excerpt
	topics       TopicListBuilder
	// lastSeq is that of the last added event, or of the start.
	lastSeq uint64
	size    int
}

// NewExcerptBuilder returns a builder whose first excerpt begins at start, which is not masked.
func NewExcerptBuilder(subscription *Subscription, start Cursor) *ExcerptBuilder {
	return &ExcerptBuilder{subscription: subscription, excerpt: Excerpt{Start: subscription.MaskCursor(start)}, lastSeq: start.Seq}
}

// GetSize returns the sum of Record.GetSize over the events since the last Build.
func (b *ExcerptBuilder) GetSize() int { return b.size }

// AddRecord copies a selected record, whose Seq must exceed those of the earlier ones.
func (b *ExcerptBuilder) AddRecord(record *Record) {
	b.excerpt.SkipCounts = append(b.excerpt.SkipCounts, record.Seq-b.lastSeq-1)
	b.excerpt.Records = append(b.excerpt.Records, record.Bytes...)
	b.topics.AddEvent(record.Topics)
	b.lastSeq, b.size = record.Seq, b.size+record.GetSize()
}

// AddBlock adds the selected events of an uncompressed, verified block until GetSize has reached maxSize.
// It returns the position up to which it has read the block.
func (b *ExcerptBuilder) AddBlock(block Block, maxSize int) (Cursor, error) {
	reader, topics := NewReader(block.Data), block.Metadata.ReadTopics()
	for seq := block.Start.Seq + 1; reader.Next(); seq++ {
		if reader.Record.Seq, reader.Record.Topics = seq, topics.Next(); b.subscription.Selects(&reader.Record.Event) {
			if b.AddRecord(&reader.Record); b.size >= maxSize && seq < block.End.Seq {
				return block.Start.Advance(block.Data[:len(block.Data)-len(reader.Rest())], int(seq-block.Start.Seq)), nil
			}
		}
	}
	if err := reader.Err(); err != nil {
		return Cursor{}, fmt.Errorf("block after seq %d (%s): %w", block.Start.Seq, err.Error(), ErrCorrupt)
	}
	return block.End, nil
}

// Build returns the excerpt up to end, which is not masked, and begins the next one there.
func (b *ExcerptBuilder) Build(end Cursor) Excerpt {
	built := b.excerpt
	built.End, built.TopicLists = b.subscription.MaskCursor(end), b.topics.Build()
	b.excerpt, b.lastSeq, b.size = Excerpt{Start: built.End}, end.Seq, 0
	return built
}
