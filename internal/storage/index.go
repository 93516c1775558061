package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// A page holds the outcomes of up to 256 consecutive counters of one source.
	pageShift = 8
	// maxCachedSourceCount bounds the sources that a store keeps only to speed up lookups.
	maxCachedSourceCount = 4096
)

// indexedEvent is an outcome to be added to the index. Its strings may point into a block.
type indexedEvent struct {
	key        eventlog.EventKey
	seq        uint64 // 0 for a tombstone
	sourceKey  lookup.Source
	counter    uint64
	hasCounter bool
	source     *source // set by resolveSources
}

func newIndexedEvent(key eventlog.EventKey, seq uint64) indexedEvent {
	event := indexedEvent{key: key, seq: seq}
	event.sourceKey, event.counter, event.hasCounter = lookup.ParseEventKey(key)
	return event
}

func appendIndexedEvents(events []indexedEvent, block eventlog.Block) ([]indexedEvent, error) {
	err := visitRecords(block, func(record eventlog.Record) { events = append(events, newIndexedEvent(record.Key(), record.Seq)) })
	return events, err
}

type pendingEntry struct{ counter, seq uint64 }

type source struct {
	key lookup.Source
	// storedLimit is the watermark: every counter on disk, tombstones included, is below it.
	storedLimit uint64
	// pending holds the outcomes that are not on disk, ordered by counter.
	pending []pendingEntry
	// pendingLimit is above every counter in pending. It saves reading that array for a new event.
	pendingLimit uint64
	// isLive says that it had a pushed event since the last discardIdleSources.
	isLive bool
}

func (s *source) findPending(counter uint64) (index int, isFound bool) {
	if counter >= s.pendingLimit {
		return len(s.pending), false
	}
	return slices.BinarySearchFunc(s.pending, counter, func(entry pendingEntry, counter uint64) int { return cmp.Compare(entry.counter, counter) })
}

// memoryIndex is the deduplication index of one store. It keeps the outcomes of
// recent events with counters in memory, because the log can restore them, and
// writes them to pages in bulk. Tombstones get one key each at once, and idIndex has the other events.
type memoryIndex struct {
	reader  stateReader
	storeID string
	// isDiskEmpty says that the store has no watermark on disk.
	isDiskEmpty bool
	sources     map[lookup.Source]*source
	// pendingSources lists the sources with pending outcomes, in a deterministic order.
	pendingSources []*source
	pendingCount   int
}

func (m *memoryIndex) estimateSize() int64 {
	return int64(len(m.sources))*sourceSize + int64(m.pendingCount)*pendingEntrySize
}

func (m *memoryIndex) buildSourceKey(table byte, key lookup.Source) []byte {
	return m.reader.space.buildKey(table, m.storeID, key.ClientID, key.Prefix)
}

func (m *memoryIndex) buildPageKey(key lookup.Source, counter uint64) []byte {
	return binary.BigEndian.AppendUint64(m.buildSourceKey(tablePage, key), counter>>pageShift)
}

func (m *memoryIndex) buildOutcomeKey(key eventlog.EventKey) []byte {
	return m.reader.space.buildKey(tableOutcome, m.storeID, key.ClientID, key.ID)
}

// loadSource keeps the source in memory if isRequired or if there is room.
func (m *memoryIndex) loadSource(key lookup.Source, isRequired bool) (*source, error) {
	if cached := m.sources[key]; cached != nil {
		return cached, nil
	}
	loaded := &source{key: key.Clone()}
	if !m.isDiskEmpty {
		var err error
		if loaded.storedLimit, err = m.readNumber(m.buildSourceKey(tableWatermark, key)); err != nil {
			return nil, err
		}
	}
	if isRequired || len(m.sources) < maxCachedSourceCount {
		m.addSource(loaded)
	}
	return loaded, nil
}

func (m *memoryIndex) addSource(added *source) {
	if m.sources == nil {
		m.sources = map[lookup.Source]*source{}
	}
	m.sources[added.key] = added
}

func (m *memoryIndex) readNumber(key []byte) (uint64, error) {
	value, err := readValue(m.reader, key)
	if value == nil {
		return 0, err
	}
	return decodeNumber(value)
}

// decodeNumber returns 0 for a tombstone.
func decodeNumber(value []byte) (uint64, error) {
	decoder := decoder{data: value}
	number := decoder.readUint()
	if number == 0 && len(decoder.data) > 0 {
		decoder.readUint()
	}
	return number, decoder.finish("index value")
}

// find returns the events among which is that of key, which are none for a tombstone. It reads no key for a new event of a known source.
func (m *memoryIndex) find(key eventlog.EventKey) (seqInterval, error) {
	if sourceKey, counter, hasCounter := lookup.ParseEventKey(key); hasCounter {
		source, err := m.loadSource(sourceKey, false)
		if err != nil {
			return seqInterval{}, err
		}
		if index, isFound := source.findPending(counter); isFound {
			return newSeqInterval(source.pending[index].seq), nil
		}
		if counter >= source.storedLimit {
			return seqInterval{}, nil
		}
		page, err := readValue(m.reader, m.buildPageKey(sourceKey, counter))
		if err != nil {
			return seqInterval{}, err
		}
		if interval, isFound, err := scanPage(page, int(byte(counter))); isFound || err != nil {
			return interval, err
		}
	}
	seq, err := m.readNumber(m.buildOutcomeKey(key))
	return newSeqInterval(seq), err
}

// resolveSources loads what addPending and writeTombstone need.
func (m *memoryIndex) resolveSources(events []indexedEvent) (err error) {
	for index := range events {
		if event := &events[index]; event.hasCounter {
			if event.source == nil {
				if event.source, err = m.loadSource(event.sourceKey, true); err != nil {
					return err
				}
			}
			if event.seq > 0 {
				// The strings would keep every decompressed block of a batch in memory.
				event.key, event.sourceKey = eventlog.EventKey{}, lookup.Source{}
			}
		}
	}
	return nil
}

// tombstonePrefix starts the value of a tombstone. The store's Head.TombstoneCount after its
// commit follows, unless an earlier version wrote it or it has arrived in a snapshot.
const tombstonePrefix = "\x00"

// decodeTombstone returns the tombstoneCount that writeTombstone stored, or 0.
func decodeTombstone(value []byte) (tombstoneCount uint64, isTombstone bool) {
	rest, isTombstone := bytes.CutPrefix(value, []byte(tombstonePrefix))
	tombstoneCount, _ = binary.Uvarint(rest)
	return tombstoneCount, isTombstone
}

func (m *memoryIndex) writeTombstone(batch *batch, event *indexedEvent, tombstoneCount uint64) {
	batch.set(m.buildOutcomeKey(event.key), appendUints([]byte(tombstonePrefix), tombstoneCount))
	if event.hasCounter {
		m.raiseWatermark(batch, event.source, event.counter)
	}
}

func (m *memoryIndex) addPending(event *indexedEvent) {
	source := event.source
	if len(source.pending) == 0 {
		m.pendingSources = append(m.pendingSources, source)
	}
	if index, isFound := source.findPending(event.counter); !isFound {
		source.pending = slices.Insert(source.pending, index, pendingEntry{event.counter, event.seq})
		source.pendingLimit = max(source.pendingLimit, event.counter+1)
		m.pendingCount++
	}
}

func (m *memoryIndex) raiseWatermark(batch *batch, source *source, counter uint64) {
	if counter >= source.storedLimit {
		source.storedLimit, m.isDiskEmpty = counter+1, false
		batch.set(m.buildSourceKey(tableWatermark, source.key), appendUints(nil, source.storedLimit))
	}
}

// writePending adds the pending outcomes to batch, at most once for each batch. They
// stay in memory until clearPending, so that lookups find them in the meantime.
// It reads the pages that prefetched lacks.
func (m *memoryIndex) writePending(batch *batch, prefetched map[string][]byte) error {
	for _, source := range m.pendingSources {
		for rest := source.pending; len(rest) > 0; {
			pageNumber, key := rest[0].counter>>pageShift, m.buildPageKey(source.key, rest[0].counter)
			page, isPrefetched := prefetched[string(key)]
			if !isPrefetched && pageNumber<<pageShift < source.storedLimit {
				var err error
				if page, err = readValue(m.reader, key); err != nil {
					return err
				}
			}
			last, _, err := scanPage(page, -1)
			if err != nil {
				return err
			}
			for lastSeq := last.untilSeq; len(rest) > 0 && rest[0].counter>>pageShift == pageNumber; rest = rest[1:] {
				page = binary.AppendVarint(append(page, byte(rest[0].counter)), int64(rest[0].seq-lastSeq))
				lastSeq = rest[0].seq
			}
			batch.set(key, page)
		}
		m.raiseWatermark(batch, source, source.pending[len(source.pending)-1].counter)
	}
	return nil
}

// clearPending is called once the batch of writePending is written.
func (m *memoryIndex) clearPending() {
	for _, source := range m.pendingSources {
		source.pending = nil
	}
	m.pendingSources, m.pendingCount = nil, 0
	if len(m.sources) >= maxCachedSourceCount {
		m.sources = nil
	}
}

// discardIdleSources bounds the memory of a store that stays active while its devices change their
// ID prefixes, or after an import. It requires DB.stateMutex and s.mutex.
func (s *activeStore) discardIdleSources() {
	previous := s.index.sources
	s.index.sources = nil
	s.resetCount++
	for _, current := range previous {
		if current.isLive || len(current.pending) > 0 {
			current.isLive = false
			s.index.addSource(current)
		}
	}
}

// lockStore activates a store and locks its mutex.
func (db *DB) lockStore(space space, storeID string) *activeStore {
	for {
		store := db.active.activate(space, storeID)
		store.mutex.Lock()
		if !store.isRemoved.Load() {
			return store
		}
		store.mutex.Unlock()
	}
}
