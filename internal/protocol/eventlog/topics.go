package eventlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// MaxTopicCount bounds the topics of one event. The count of a topic list therefore has one byte.
const MaxTopicCount = 16

// AppendTopicList appends the topic list of one event: the count as a uvarint, and each topic as in a record.
func AppendTopicList(data []byte, topics []string) []byte {
	data = binary.AppendUvarint(data, uint64(len(topics)))
	for _, topic := range topics {
		data = appendField(data, topic)
	}
	return data
}

// EncodeWithTopics returns the record, followed by its topic list unless that is empty. It may share memory with r.
func (r *Record) EncodeWithTopics() []byte {
	if len(r.Topics) == 0 {
		return r.Bytes
	}
	return AppendTopicList(slices.Clip(r.Bytes), r.Topics)
}

// DecodeStoredEvent is the inverse of Record.EncodeWithTopics. The result shares memory with data.
func DecodeStoredEvent(data []byte) (Record, error) {
	reader := NewReader(data)
	if !reader.Next() || len(reader.Rest()) == 0 {
		return DecodeRecord(data)
	}
	records := []Record{reader.Record}
	err := AttachTopics(records, reader.Rest())
	return records[0], err
}

// GetTopicSize returns the bytes that the topics of e add to an empty topic list.
func (e *Event) GetTopicSize() (size int) {
	for _, topic := range e.Topics {
		if size += 1 + len(topic); len(topic) >= 0x80 {
			size++
		}
	}
	return size
}

// GetSize returns the bytes of the record and its topics. Every size limit counts both.
func (r *Record) GetSize() int { return len(r.Bytes) + r.GetTopicSize() }

// GetSize returns the sum of Record.GetSize over the events of b.
func (b Block) GetSize() int { return b.PlainSize + b.GetTopicSize() }

// GetStoredSize returns the bytes that b occupies in its current form.
func (b Block) GetStoredSize() int { return len(b.Data) + len(b.Metadata) }

// GetTopicSize returns the sum of Event.GetTopicSize over the events of b.
func (b Block) GetTopicSize() int { return max(len(b.Metadata.getTopicLists())-b.EventCount(), 0) }

// ListTopicAuthors returns the client ID of each event of b, or nil if none has a topic. The result
// shares no memory with b, and occupies size bytes.
func (b Block) ListTopicAuthors() (authors []string, size int, _ error) {
	if b.GetTopicSize() == 0 {
		return nil, 0, nil
	}
	records, err := b.AppendRecords(nil, b.Start.Seq)
	if err != nil {
		return nil, 0, err
	}
	const stringHeaderSize = 16
	copies := map[string]string{}
	authors, size = make([]string, len(records)), stringHeaderSize*len(records)
	for index := range records {
		clientID := records[index].ClientID
		if copies[clientID] == "" {
			copies[clientID], size = strings.Clone(clientID), size+len(clientID)
		}
		authors[index] = copies[clientID]
	}
	return authors, size, nil
}

func (e *Event) validateTopics() error {
	switch {
	case len(e.Topics) == 0:
		return nil
	case len(e.Topics) > MaxTopicCount:
		return fmt.Errorf("topics has %d names, maximum %d: %w", len(e.Topics), MaxTopicCount, ErrTooLarge)
	case e.ConflictKeys.IsWholeStore():
		return fmt.Errorf("topics requires conflict_keys, which may be [], because every device receives a whole-store event: %w", ErrInvalid)
	}
	for index, topic := range e.Topics {
		if err := ValidateName("topic", topic); err != nil {
			return err
		}
		if slices.Contains(e.Topics[:index], topic) {
			return fmt.Errorf("topics has %q twice: %w", topic, ErrInvalid)
		}
	}
	return nil
}

// TopicReader iterates over concatenated topic lists without copying them.
type TopicReader struct {
	reader Reader
	topics []string
}

// NewTopicReader returns a reader that is positioned before the first list.
func NewTopicReader(lists []byte) TopicReader { return TopicReader{reader: NewReader(lists)} }

// Next returns the topics of the next event, or nil if it has none or the lists have ended.
// The next call overwrites the slice.
func (r *TopicReader) Next() []string {
	if len(r.reader.rest) == 0 {
		return nil
	}
	count := r.reader.readLength()
	if count > MaxTopicCount {
		r.reader.rest, r.reader.err = nil, fmt.Errorf("topic list has %d names, maximum %d: %w", count, MaxTopicCount, ErrTooLarge)
	}
	for r.topics = r.topics[:0]; len(r.topics) < count && r.reader.err == nil; {
		r.topics = append(r.topics, r.reader.readString())
	}
	if count == 0 || r.reader.err != nil {
		return nil
	}
	return r.topics
}

// skipLists returns the bytes of the next listCount lists, or of all that remain.
func (r *TopicReader) skipLists(listCount int) []byte {
	start := r.reader.rest
	for ; listCount > 0 && len(r.reader.rest) > 0; listCount-- {
		r.Next()
	}
	return start[:len(start)-len(r.reader.rest)]
}

// verifyTopicLists checks that lists is empty or has exactly eventCount well-formed lists.
func verifyTopicLists(lists []byte, eventCount int) error {
	reader, listCount := NewTopicReader(lists), 0
	for ; len(reader.reader.rest) > 0; listCount++ {
		reader.Next()
	}
	if len(lists) > 0 && (listCount != eventCount || reader.reader.err != nil) {
		return fmt.Errorf("%d bytes do not hold the topic lists of %d events: %w", len(lists), eventCount, ErrCorrupt)
	}
	return nil
}

// AttachTopics sets the topics of records from their lists, which may be empty. The topics share memory with lists.
func AttachTopics(records []Record, lists []byte) error {
	if err := verifyTopicLists(lists, len(records)); err != nil {
		return err
	}
	reader := NewTopicReader(lists)
	for index := 0; index < len(records) && len(lists) > 0; index++ {
		records[index].Topics = slices.Clone(reader.Next())
	}
	return nil
}

// TopicListBuilder concatenates the topic lists of consecutive events. Its zero value is empty.
type TopicListBuilder struct {
	lists []byte
	// emptyCount is the number of empty lists that follow lists.
	emptyCount int
}

// AddEvent appends the list of one event.
func (b *TopicListBuilder) AddEvent(topics []string) {
	if len(topics) == 0 {
		b.emptyCount++
		return
	}
	b.appendEmptyLists()
	b.lists = AppendTopicList(b.lists, topics)
}

// addLists appends the lists of eventCount events, which have no topics if lists is empty.
func (b *TopicListBuilder) addLists(lists []byte, eventCount int) {
	// An empty list has one byte, and any other has more.
	if len(lists) <= eventCount {
		b.emptyCount += eventCount
		return
	}
	b.appendEmptyLists()
	b.lists = append(b.lists, lists...)
}

func (b *TopicListBuilder) appendEmptyLists() {
	b.lists, b.emptyCount = append(b.lists, make([]byte, b.emptyCount)...), 0
}

// Build returns the lists, or nil if no event has a topic, and empties b.
func (b *TopicListBuilder) Build() (lists []byte) {
	if len(b.lists) > 0 {
		b.appendEmptyLists()
	}
	lists, *b = b.lists, TopicListBuilder{}
	return lists
}
