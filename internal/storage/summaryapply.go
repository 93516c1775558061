package storage

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/storage/kv"
)

// canAppendSummary is the same on every replica. Evicted blocks must be a prefix that every index covers,
// and a tombstone may contradict an event of a Summary.
func (h *headRecord) canAppendSummary(summary *Summary) bool {
	return h.Cursor == summary.GetStart() && h.TombstoneCount == 0 && (h.Seq == 0 || h.isSummarized)
}

// indexOverlay reads a store's indexes as the earlier summaries of one Apply have left them.
type indexOverlay struct {
	kv.Reader
	// isEngineStale means that the store was empty, while the engine may still have the keys from before a deletion.
	isEngineStale bool
	values        map[string][]byte
}

// Get implements kv.Reader.
func (o *indexOverlay) Get(key []byte) (value []byte, isFound bool, _ error) {
	if value, isFound = o.values[string(key)]; isFound || o.isEngineStale {
		return bytes.Clone(value), isFound, nil
	}
	return o.Reader.Get(key)
}

// GetSorted implements kv.Reader.
func (o *indexOverlay) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	for index, key := range keys {
		value, isFound, err := o.Get(key)
		if isFound {
			err = visit(index, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applySummary appends the events of summary as evicted ones. It requires store.mutex.
func (a *application) applySummary(store *activeStore, summary *Summary) error {
	overlay := a.overlays[store]
	if overlay == nil {
		overlay = &indexOverlay{a.db.engine, store.head.Seq == 0, map[string][]byte{}}
		if a.overlays == nil {
			a.overlays = map[*activeStore]*indexOverlay{}
		}
		a.overlays[store] = overlay
	}
	a.batch.written = overlay.values
	defer func() { a.batch.written = nil }()
	reader := stateReader{overlay, store.space}
	if err := store.writeSummaryPages(a.batch, reader, summary); err != nil {
		return err
	}
	end := summary.GetEnd()
	if len(summary.ids) > 0 || store.ids.isUsed {
		if err := (idTrie{reader, store.id}).insertEntries(a.batch, summary.ids, a.db.options.getTrieNodeCapacity()); err != nil {
			return err
		}
		store.ids = idIndex{isUsed: true, indexedSeq: end.Seq, storedCount: store.ids.storedCount + uint64(len(summary.ids))}
		store.writeIDProgress(a.batch, store.ids.indexedSeq, store.ids.storedCount)
	}
	a.batch.written = nil

	a.db.getBuffer(store.space.group).addStore(store)
	a.dueGroups = append(a.dueGroups, store.space.group)
	head := &store.head
	for index, header := range summary.headers {
		store.buffered = append(store.buffered, bufferedCommit{segment: segment{header, true, true}})
		head.Advance(&header)
		head.LogSize += uint64(summary.topicSizes[index])
	}
	head.CommitTimeMs, head.sealedSeq, head.indexedSeq, head.isSummarized = summary.commitTimeMs, end.Seq, end.Seq, true
	store.writeFilters(a.batch, summary.GetStart().Seq, end.Seq, summary.filters)
	store.writeSpan(a.batch, spanProgress{end.Seq, head.LogSize}, encodeSpanPages(summary.GetStart().Seq, end.Seq, summary.lastSeqs))
	a.batch.set(store.space.buildKey(tableEviction, store.id), evictionRecord{end.Seq, head.LogSize, end.Seq, summary.ArchiveID}.encode())
	// An Eviction that has read the previous record would take these headers for blocks.
	a.db.deletionCounts[store.space.group]++
	store.writeTime = a.now
	store.resetCount++
	return nil
}

func (s *activeStore) writeSummaryPages(batch *batch, reader stateReader, summary *Summary) error {
	stored := memoryIndex{reader: reader, storeID: s.id}
	for _, name := range slices.SortedFunc(maps.Keys(summary.pages), comparePageNames) {
		current, err := stored.loadSource(name.Source, true)
		if err != nil {
			return err
		}
		key, runs := stored.buildPageKey(name.Source, name.number<<pageShift), summary.pages[name]
		var page []byte
		if name.number<<pageShift < current.storedLimit {
			if page, err = readValue(reader, key); err != nil {
				return err
			}
		}
		last, _, err := scanPage(page, -1)
		if err != nil {
			return err
		}
		batch.set(key, appendPageRuns(page, last.untilSeq, runs))
		lastByte := slices.MaxFunc(runs, func(a, b pageRun) int { return a.lastByte - b.lastByte }).lastByte
		stored.raiseWatermark(batch, current, name.number<<pageShift|uint64(lastByte))
		if cached := s.index.sources[name.Source]; cached != nil {
			cached.storedLimit = current.storedLimit
		}
	}
	s.index.isDiskEmpty = false
	return nil
}
