package app

import (
	"context"
	"runtime"
	"slices"
	"strconv"

	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// chunkEventCount is the number of preloaded events that one goroutine formats.
	chunkEventCount = 2048
	// idPrefixSize is the length of the prefix of a preloaded event's ID. As from an
	// SDK, the ID is "<prefix>.<counter>" with one prefix and counter per device.
	idPrefixSize = 13
)

// Preload describes the preloaded log of a store.
type Preload struct {
	History history.Preload
	// Cursors holds the cursor of the head, and of each position at which a device
	// or a reader starts, by sequence number.
	Cursors map[int]eventlog.Cursor
}

// GetReaderStartSeq returns the number of events that precede a reader's first.
func GetReaderStartSeq(reader *workload.Reader) int {
	return max(0, reader.Device.StartSeq-reader.Rule.BacklogCount)
}

type chunk struct {
	firstIndex int
	events     []workload.Event
	counters   []int
	records    []byte
	digest     history.Digest
	done       chan struct{}
}

// Preload generates the preloaded events on all cores and passes their records to
// consume, in order. consume may keep records. Its first error ends the call.
func (s *Store) Preload(ctx context.Context, consume func(records []byte, eventCount int) error) (*Preload, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *chunk, runtime.GOMAXPROCS(0))
	go s.startChunks(ctx, chunks)

	cursor, marks := eventlog.StartCursor(s.ID), s.listStartSeqs()
	preload := &Preload{
		History: history.Preload{EventCount: uint64(s.PreloadCount), Revisions: s.listHeadRevisions()},
		Cursors: map[int]eventlog.Cursor{0: cursor},
	}
	for chunk := range chunks {
		<-chunk.done
		block := eventlog.NewBlock(cursor, chunk.records, len(chunk.events))
		for ; len(marks) > 0 && uint64(marks[0]) <= block.End.Seq; marks = marks[1:] {
			rest, err := block.SliceAfter(uint64(marks[0]))
			if err != nil {
				return nil, err
			}
			preload.Cursors[marks[0]] = rest.Start
		}
		cursor = block.End
		preload.History.Digest += chunk.digest
		if err := consume(chunk.records, len(chunk.events)); err != nil {
			return nil, err
		}
	}
	preload.Cursors[s.PreloadCount] = cursor
	return preload, ctx.Err()
}

// listStartSeqs returns the start positions inside the preloaded log, sorted.
func (s *Store) listStartSeqs() []int {
	var seqs []int
	for index := range s.Group.DeviceCount {
		seqs = append(seqs, s.GetDevice(index).StartSeq)
	}
	for _, reader := range s.ListReaders() {
		seqs = append(seqs, GetReaderStartSeq(&reader))
	}
	slices.Sort(seqs)
	return slices.DeleteFunc(slices.Compact(seqs), func(seq int) bool { return seq == 0 || seq == s.PreloadCount })
}

func (s *Store) listHeadRevisions() map[string]string {
	revisions := map[string]string{}
	for _, job := range s.jobs {
		if revision := s.revisions.AppendRevision(nil, job.index, s.PreloadCount); len(revision) > 0 {
			revisions[job.id] = string(revision)
		}
	}
	return revisions
}

// startChunks does the only sequential part: it numbers each writer's events.
func (s *Store) startChunks(ctx context.Context, chunks chan<- *chunk) {
	defer close(chunks)
	counters, clientIDs := make([]int, s.Group.WriterCount), make([]string, s.Group.WriterCount)
	for index := range clientIDs {
		clientIDs[index] = s.GetDevice(index).ID
	}
	for firstIndex := 0; firstIndex < s.PreloadCount; firstIndex += chunkEventCount {
		eventCount := min(chunkEventCount, s.PreloadCount-firstIndex)
		c := &chunk{firstIndex: firstIndex, events: make([]workload.Event, eventCount), counters: make([]int, eventCount), done: make(chan struct{})}
		for offset := range c.events {
			c.events[offset] = s.GetPreloadEvent(firstIndex + offset)
			counters[c.events[offset].Writer]++
			c.counters[offset] = counters[c.events[offset].Writer]
		}
		select {
		case chunks <- c:
			go s.formatChunk(c, clientIDs)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) formatChunk(c *chunk, clientIDs []string) {
	defer close(c.done)
	const typicalRecordSize = 420
	c.records = make([]byte, 0, len(c.events)*typicalRecordSize)
	var payload, id, revision []byte
	for offset := range c.events {
		source, index := &c.events[offset], c.firstIndex+offset
		if source.Type.IsConditional() {
			revision = s.revisions.AppendRevision(revision[:0], source.Job, index)
		}
		clientID := clientIDs[source.Writer]
		payload = source.AppendPayload(payload[:0], revision)
		id = strconv.AppendInt(append(append(id[:0], clientID[:idPrefixSize]...), '.'), int64(c.counters[offset]), 10)
		event := eventlog.Event{
			ClientID: clientID, ID: string(id), Type: source.Type.Name, Data: payload, ConflictKeys: s.getConflictKeys(source),
		}
		c.records = eventlog.AppendRecord(c.records, &event)
		c.digest += history.DigestEvent(uint64(index+1), &event)
	}
}
