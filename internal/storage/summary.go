package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	summaryVersion = 1
	// These estimate the encoded size of the parts of a Summary, in bytes.
	summaryHeaderSize, summaryPageSize, summaryRunSize, summaryKeySize = 16, 6, 6, 8
)

// Summary is what a replica keeps of consecutive evicted events: the headers of their blocks and their index entries.
// An archive stores it, so that a restore need not read the events. The zero value is empty.
type Summary struct {
	// ArchiveID names the archive with the events. It is empty within that archive.
	ArchiveID string
	headers   []eventlog.Block
	// topicSizes has Block.GetTopicSize for each header, and filters the entries of the topic index.
	topicSizes   []int
	filters      []byte
	commitTimeMs int64
	pages        map[pageName][]pageRun
	ids          []idEntry
	// lastSeqs maps the hash of each conflict key to its last event.
	lastSeqs map[uint64]uint64
	// pagesSize estimates the encoded size of pages.
	pagesSize int
}

type pageName struct {
	lookup.Source
	number uint64
}

func comparePageNames(a, b pageName) int {
	return cmp.Or(cmp.Compare(a.ClientID, b.ClientID), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.number, b.number))
}

// SummarizeBlock verifies block, which must not be empty.
func SummarizeBlock(block eventlog.Block) (*Summary, error) {
	s := &Summary{
		headers: []eventlog.Block{newEvictedBlock(block.Start, block.End, block.PlainSize)}, topicSizes: []int{block.GetTopicSize()},
		commitTimeMs: block.Metadata.GetLastTimeMs(), pages: map[pageName][]pageRun{}, lastSeqs: map[uint64]uint64{},
	}
	var filter filterBuilder
	err := visitRecords(block, func(record eventlog.Record) {
		filter.addEvent(&record.Event)
		if source, counter, hasCounter := lookup.ParseEventKey(record.Key()); hasCounter {
			lowByte := int(byte(counter))
			s.addRun(pageName{source, counter >> pageShift}, pageRun{lowByte, lowByte, record.Seq, record.Seq})
		} else {
			s.ids = append(s.ids, idEntry{hashEventKey(record.Key()), record.Seq})
		}
		visitKeyHashes(record, func(hash, seq uint64) { s.lastSeqs[hash] = seq })
	})
	s.filters = filter.appendEntry(nil, block.EventCount())
	return s, err
}

func newEvictedBlock(start, end eventlog.Cursor, plainSize int) eventlog.Block {
	return eventlog.Block{Start: start, End: end, PlainSize: plainSize, IsCompressed: true}
}

func (s *Summary) addRun(name pageName, added pageRun) {
	runs := s.pages[name]
	if len(runs) > 0 && runs[len(runs)-1].canJoin(added) {
		last := &runs[len(runs)-1]
		last.lastByte, last.lastSeq = added.lastByte, added.lastSeq
		return
	}
	if len(runs) == 0 {
		s.pagesSize += len(name.ClientID) + len(name.Prefix) + summaryPageSize
	}
	// An assignment replaces the key too, which must not retain a block.
	name.Source = name.Clone()
	s.pages[name], s.pagesSize = append(runs, added), s.pagesSize+summaryRunSize
}

// GetStart returns the cursor before the first event of s, which must not be empty.
func (s *Summary) GetStart() eventlog.Cursor { return s.headers[0].Start }

// GetEnd returns the cursor after the last event of s, which must not be empty.
func (s *Summary) GetEnd() eventlog.Cursor { return s.headers[len(s.headers)-1].End }

func (s *Summary) estimateSize() int {
	return len(s.headers)*summaryHeaderSize + len(s.filters) + s.pagesSize + len(s.ids)*idEntrySize + len(s.lastSeqs)*summaryKeySize
}

// Extend adds next, which must start at the end of s, unless the result might exceed about maxSize bytes or one page of the conflict index.
func (s *Summary) Extend(next *Summary, maxSize int) (isExtended bool) {
	if s.estimateSize()+next.estimateSize() > maxSize || next.GetEnd().Seq-s.GetStart().Seq >= 1<<distanceBitCount {
		return false
	}
	for index, header := range next.headers {
		last, lastTopicSize, topicSize := &s.headers[len(s.headers)-1], &s.topicSizes[len(s.headers)-1], next.topicSizes[index]
		if last.PlainSize+*lastTopicSize+header.PlainSize+topicSize <= eventlog.TargetBlockSize {
			last.End, last.PlainSize, *lastTopicSize = header.End, last.PlainSize+header.PlainSize, *lastTopicSize+topicSize
		} else {
			s.headers, s.topicSizes = append(s.headers, header), append(s.topicSizes, topicSize)
		}
	}
	for name, runs := range next.pages {
		for _, run := range runs {
			s.addRun(name, run)
		}
	}
	maps.Copy(s.lastSeqs, next.lastSeqs)
	s.ids, s.filters, s.commitTimeMs = append(s.ids, next.ids...), append(s.filters, next.filters...), next.commitTimeMs
	return true
}

// Encode returns the same bytes for the same content.
func (s *Summary) Encode() []byte {
	data := appendBytes(appendUints(make([]byte, 0, s.estimateSize()), summaryVersion), s.ArchiveID)
	data = appendUints(appendCursor(data, s.GetStart()), uint64(s.commitTimeMs), uint64(len(s.headers)))
	for index, header := range s.headers {
		data = appendUints(appendCursor(data, header.End), uint64(header.PlainSize), uint64(s.topicSizes[index]))
	}
	data = appendUints(appendBytes(data, s.filters), uint64(len(s.pages)))
	var previous pageName
	for _, name := range slices.SortedFunc(maps.Keys(s.pages), comparePageNames) {
		if name.Source == previous.Source {
			data = appendBytes(data, "")
		} else {
			data = appendBytes(appendBytes(data, name.ClientID), name.Prefix)
		}
		data, previous = appendBytes(appendUints(data, name.number), appendPageRuns(nil, 0, s.pages[name])), name
	}
	var ids entryList
	for _, entry := range s.ids {
		ids = ids.appendEntry(entry)
	}
	data = appendUints(appendBytes(data, []byte(ids)), uint64(len(s.lastSeqs)))
	previousHash := uint64(0)
	for _, hash := range slices.Sorted(maps.Keys(s.lastSeqs)) {
		data, previousHash = binary.AppendUvarint(appendUints(data, hash-previousHash), s.GetEnd().Seq-s.lastSeqs[hash]), hash
	}
	return data
}

// DecodeSummary is the inverse of Encode. It checks that every entry names an event of the summary.
func DecodeSummary(data []byte) (*Summary, error) {
	d := decoder{data: data}
	if version := d.readUint(); version != summaryVersion {
		return nil, fmt.Errorf("summary has version %d, expected %d: %w", version, summaryVersion, eventlog.ErrCorrupt)
	}
	s := &Summary{ArchiveID: string(d.readBytes()), pages: map[pageName][]pageRun{}, lastSeqs: map[uint64]uint64{}}
	start, timeMs := d.readCursor(), d.readUint()
	end := start
	for range d.readCount(1) {
		header := newEvictedBlock(end, d.readCursor(), int(d.readUint()))
		topicSize := d.readUint()
		if header.End.Seq <= end.Seq || !hasValidPlainSize(&header) || topicSize > eventlog.MaxPlainSize {
			d.fail()
		}
		s.headers, s.topicSizes, end = append(s.headers, header), append(s.topicSizes, int(topicSize)), header.End
	}
	if s.filters = bytes.Clone(d.readBytes()); !hasEventCount(s.filters, end.Seq-start.Seq) {
		d.fail()
	}
	if s.commitTimeMs = int64(timeMs); len(s.headers) == 0 || end.Seq-start.Seq >= 1<<distanceBitCount || timeMs > eventlog.MaxCommitTimeMs {
		d.fail()
	}
	checkSeqs := func(firstSeq, lastSeq uint64) {
		if firstSeq <= start.Seq || lastSeq < firstSeq || lastSeq > end.Seq {
			d.fail()
		}
	}
	var name pageName
	for range d.readCount(1) {
		if clientID := d.readBytes(); len(clientID) > 0 {
			name.Source = lookup.Source{ClientID: string(clientID), Prefix: string(d.readBytes())}
		}
		name.number = d.readUint()
		if err := visitPage(d.readBytes(), func(run pageRun) bool {
			checkSeqs(run.firstSeq, run.lastSeq)
			s.addRun(name, run)
			return true
		}); err != nil || !isStorableName(name.ClientID) || !isStorableName(name.Prefix+".") {
			d.fail()
		}
	}
	ids := entryList(d.readBytes())
	for index := range ids.countEntries() {
		checkSeqs(ids.getSeq(index), ids.getSeq(index))
		s.ids = append(s.ids, idEntry{ids.getHash(index), ids.getSeq(index)})
	}
	hash := uint64(0)
	for range d.readCount(1) {
		hash += d.readUint()
		seq := end.Seq - d.readUint()
		if checkSeqs(seq, seq); hash>>(shardBitCount+fingerprintBitCount) != 0 {
			d.fail()
		}
		s.lastSeqs[hash] = seq
	}
	return s, d.finish("summary of archived events")
}
