package eventlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
)

const (
	// MaxCommitTimeMs is the last millisecond that RFC 3339 can express.
	MaxCommitTimeMs      = 253402300799999
	metadataChecksumSize = 4
)

var metadataChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// Metadata holds the commit times and topics of a block's events. It is apart from the records, because devices hash those.
//
// It is an optional topic section, a list of runs of events with one time, and the little-endian CRC-32C of both.
// A run is its event count as a uvarint, and the distance of its time from the previous run's as a varint. Times are
// Unix milliseconds, and 0 if they are unknown. The topic section is the byte 0, with which no run starts, the size of
// its rest as a uvarint, and the topic list of each event. It is present only if an event has a topic.
// Empty Metadata means that all times are unknown and no event has a topic.
type Metadata []byte

const topicSectionTag = 0

// splitSections leaves a malformed topic section in runs, where it is a malformed run.
func (m Metadata) splitSections() (topicLists, runs []byte) {
	runs = m[:max(len(m)-metadataChecksumSize, 0)]
	if len(runs) == 0 || runs[0] != topicSectionTag {
		return nil, runs
	}
	reader := NewReader(runs[1:])
	if topicLists = reader.readBytes(); len(topicLists) == 0 {
		return nil, runs
	}
	return topicLists, reader.rest
}

func (m Metadata) getTopicLists() []byte {
	topicLists, _ := m.splitSections()
	return topicLists
}

// ReadTopics returns a reader that is positioned before the first event.
func (m Metadata) ReadTopics() TopicReader { return NewTopicReader(m.getTopicLists()) }

// NewMetadata returns the Metadata of eventCount events with one commit time and no topics.
func NewMetadata(eventCount int, commitTimeMs int64) Metadata {
	var builder MetadataBuilder
	builder.AddRun(eventCount, commitTimeMs, nil)
	return builder.Build()
}

// Verify checks that m is intact and describes eventCount events.
func (m Metadata) Verify(eventCount int) error {
	if len(m) == 0 {
		return nil
	}
	reader, remainingCount := m.ReadTimes(), eventCount
	if size := len(m) - metadataChecksumSize; size <= 0 || crc32.Checksum(m[:size], metadataChecksumTable) != binary.LittleEndian.Uint32(m[size:]) {
		return fmt.Errorf("metadata of %d bytes has a wrong checksum: %w", len(m), ErrCorrupt)
	}
	for remainingCount >= 0 && reader.readRun() {
		remainingCount -= reader.remainingCount
	}
	if remainingCount != 0 || len(reader.rest) > 0 {
		return fmt.Errorf("metadata of %d bytes does not describe %d events: %w", len(m), eventCount, ErrCorrupt)
	}
	return verifyTopicLists(m.getTopicLists(), eventCount)
}

// Runs yields the event count and the commit time of each run.
func (m Metadata) Runs() iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		for reader := m.ReadTimes(); reader.readRun() && yield(reader.remainingCount, reader.timeMs); {
		}
	}
}

// GetLastTimeMs returns the commit time of the last event, or 0.
func (m Metadata) GetLastTimeMs() (lastTimeMs int64) {
	for _, lastTimeMs = range m.Runs() {
	}
	return lastTimeMs
}

// CountBefore returns the number of leading events with a commit time before timeMs, out of eventCount.
func (m Metadata) CountBefore(timeMs int64, eventCount int) int {
	earlierCount := 0
	for runCount, runTimeMs := range m.Runs() {
		if runTimeMs >= timeMs {
			return earlierCount
		}
		earlierCount += runCount
	}
	return eventCount
}

// Slice returns the Metadata of the events from startIndex to endIndex-1.
func (m Metadata) Slice(startIndex, endIndex int) Metadata {
	var builder MetadataBuilder
	index := 0
	for runCount, timeMs := range m.Runs() {
		builder.addTimes(min(index+runCount, endIndex)-max(index, startIndex), timeMs)
		if index += runCount; index >= endIndex {
			break
		}
	}
	topics := m.ReadTopics()
	topics.skipLists(startIndex)
	builder.topics.addLists(topics.skipLists(endIndex-startIndex), min(index, endIndex)-startIndex)
	return builder.Build()
}

// ClampTimes returns m with times that never decrease, are at least minTimeMs and, within that, at most maxTimeMs.
func (m Metadata) ClampTimes(minTimeMs, maxTimeMs int64) Metadata {
	var builder MetadataBuilder
	for runCount, timeMs := range m.Runs() {
		minTimeMs = max(minTimeMs, min(timeMs, maxTimeMs))
		builder.addTimes(runCount, minTimeMs)
	}
	builder.topics.lists = m.getTopicLists()
	return builder.Build()
}

// ReadTimes returns a reader that is positioned before the first event.
func (m Metadata) ReadTimes() TimeReader {
	_, runs := m.splitSections()
	return TimeReader{rest: runs}
}

// TimeReader iterates over the commit times of Metadata.
type TimeReader struct {
	rest           []byte
	remainingCount int
	timeMs         int64
}

// Next returns the commit time of the next event, or 0 if it is unknown.
func (r *TimeReader) Next() int64 {
	if r.remainingCount == 0 && !r.readRun() {
		return 0
	}
	r.remainingCount--
	return r.timeMs
}

// readRun leaves a malformed run in rest.
func (r *TimeReader) readRun() bool {
	count, countSize := binary.Uvarint(r.rest)
	if countSize <= 0 || count == 0 || count > MaxPlainSize {
		return false
	}
	distance, distanceSize := binary.Varint(r.rest[countSize:])
	if distanceSize <= 0 || distance < -r.timeMs || distance > MaxCommitTimeMs-r.timeMs {
		return false
	}
	r.rest, r.remainingCount, r.timeMs = r.rest[countSize+distanceSize:], int(count), r.timeMs+distance
	return true
}

// MetadataBuilder joins the Metadata of consecutive events. Its zero value is empty.
type MetadataBuilder struct {
	data          []byte
	encodedTimeMs int64
	// The last run is not in data yet, because it may grow.
	openCount  int
	openTimeMs int64
	// hasInput is false while only empty Metadata was added.
	hasInput bool
	topics   TopicListBuilder
}

// AddRun appends eventCount events with one commit time. topicLists is empty if they have no topics.
func (b *MetadataBuilder) AddRun(eventCount int, commitTimeMs int64, topicLists []byte) {
	b.addTimes(eventCount, commitTimeMs)
	b.topics.addLists(topicLists, eventCount)
}

// AddEvent appends one event.
func (b *MetadataBuilder) AddEvent(commitTimeMs int64, topics []string) {
	b.addTimes(1, commitTimeMs)
	b.topics.AddEvent(topics)
}

func (b *MetadataBuilder) addTimes(eventCount int, commitTimeMs int64) {
	b.hasInput = b.hasInput || eventCount > 0
	b.extend(eventCount, commitTimeMs)
}

// Add appends the Metadata of eventCount events. It uses eventCount only if metadata is empty.
func (b *MetadataBuilder) Add(metadata Metadata, eventCount int) {
	if len(metadata) == 0 {
		b.extend(eventCount, 0)
	} else {
		eventCount = 0
	}
	for runCount, timeMs := range metadata.Runs() {
		b.addTimes(runCount, timeMs)
		eventCount += runCount
	}
	b.topics.addLists(metadata.getTopicLists(), eventCount)
}

func (b *MetadataBuilder) extend(eventCount int, timeMs int64) {
	if eventCount <= 0 {
		return
	}
	if timeMs != b.openTimeMs {
		b.closeRun()
	}
	b.openCount, b.openTimeMs = b.openCount+eventCount, timeMs
}

func (b *MetadataBuilder) closeRun() {
	if b.openCount > 0 {
		if b.data == nil {
			b.data = make([]byte, 0, 16) // one run and the checksum
		}
		b.data = binary.AppendVarint(binary.AppendUvarint(b.data, uint64(b.openCount)), b.openTimeMs-b.encodedTimeMs)
		b.openCount, b.encodedTimeMs = 0, b.openTimeMs
	}
}

// Build returns the result and empties b.
func (b *MetadataBuilder) Build() (result Metadata) {
	if b.hasInput {
		b.closeRun()
		if lists := b.topics.Build(); len(lists) > 0 {
			section := make([]byte, 0, 1+binary.MaxVarintLen32+len(lists)+len(b.data)+metadataChecksumSize)
			b.data = append(appendField(append(section, topicSectionTag), lists), b.data...)
		}
		result = binary.LittleEndian.AppendUint32(b.data, crc32.Checksum(b.data, metadataChecksumTable))
	}
	*b = MetadataBuilder{}
	return result
}
