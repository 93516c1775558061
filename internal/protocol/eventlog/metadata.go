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

// Metadata holds the commit times of a block's events. It is apart from the records, because devices hash those.
//
// It is a list of runs of events with one time, followed by its little-endian CRC-32C. A run is its event count as a
// uvarint, and the distance of its time from the previous run's as a varint. Times are Unix milliseconds, and
// 0 if they are unknown. Empty Metadata means that all are unknown.
type Metadata []byte

// NewMetadata returns the Metadata of eventCount events with one commit time.
func NewMetadata(eventCount int, commitTimeMs int64) Metadata {
	var builder MetadataBuilder
	builder.AddRun(eventCount, commitTimeMs)
	return builder.Build()
}

// Verify checks that m is intact and describes eventCount events.
func (m Metadata) Verify(eventCount int) error {
	if len(m) == 0 {
		return nil
	}
	reader, remainingCount := m.ReadTimes(), eventCount
	if len(reader.rest) == 0 || crc32.Checksum(reader.rest, metadataChecksumTable) != binary.LittleEndian.Uint32(m[len(reader.rest):]) {
		return fmt.Errorf("metadata of %d bytes has a wrong checksum: %w", len(m), ErrCorrupt)
	}
	for remainingCount >= 0 && reader.readRun() {
		remainingCount -= reader.remainingCount
	}
	if remainingCount != 0 || len(reader.rest) > 0 {
		return fmt.Errorf("metadata of %d bytes does not describe %d events: %w", len(m), eventCount, ErrCorrupt)
	}
	return nil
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
		builder.AddRun(min(index+runCount, endIndex)-max(index, startIndex), timeMs)
		if index += runCount; index >= endIndex {
			break
		}
	}
	return builder.Build()
}

// ClampTimes returns m with times that never decrease, are at least minTimeMs and, within that, at most maxTimeMs.
func (m Metadata) ClampTimes(minTimeMs, maxTimeMs int64) Metadata {
	var builder MetadataBuilder
	for runCount, timeMs := range m.Runs() {
		minTimeMs = max(minTimeMs, min(timeMs, maxTimeMs))
		builder.AddRun(runCount, minTimeMs)
	}
	return builder.Build()
}

// ReadTimes returns a reader that is positioned before the first event.
func (m Metadata) ReadTimes() TimeReader {
	return TimeReader{rest: m[:max(len(m)-metadataChecksumSize, 0)]}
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
}

// AddRun appends eventCount events with one commit time.
func (b *MetadataBuilder) AddRun(eventCount int, commitTimeMs int64) {
	b.hasInput = b.hasInput || eventCount > 0
	b.extend(eventCount, commitTimeMs)
}

// Add appends the Metadata of eventCount events. It uses eventCount only if metadata is empty.
func (b *MetadataBuilder) Add(metadata Metadata, eventCount int) {
	if len(metadata) == 0 {
		b.extend(eventCount, 0)
	}
	for runCount, timeMs := range metadata.Runs() {
		b.AddRun(runCount, timeMs)
	}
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
		result = binary.LittleEndian.AppendUint32(b.data, crc32.Checksum(b.data, metadataChecksumTable))
	}
	*b = MetadataBuilder{}
	return result
}
