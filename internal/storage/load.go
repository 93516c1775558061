package storage

import (
	"bytes"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// load requires s.mutex.
func (s *activeStore) load(db *DB) error {
	if s.isLoaded {
		return nil
	}
	if err := s.readFromEngine(db, s.space, s.id); err != nil {
		return err
	}
	s.isLoaded = true
	db.active.update(s, &db.options)
	return nil
}

// readFromEngine reads the head and replays the events that the index on disk lacks.
func (s *storeState) readFromEngine(db *DB, space space, storeID string) error {
	reader := stateReader{db.engine, space}
	head, err := reader.readHead(storeID)
	if err != nil {
		return err
	}
	s.head, s.index = head, memoryIndex{reader: reader, storeID: storeID, isDiskEmpty: head.indexedSeq == 0 && head.TombstoneCount == 0}
	if s.tail = (tailProgress{}); !head.isDirty {
		s.tail = tailProgress{head.Seq, head.Seq, head.LogSize}
	}
	if s.ids = (idIndex{}); head.Seq > 0 {
		if s.ids, err = reader.readIDIndex(storeID); err != nil {
			return err
		}
	}
	for seq := s.getIndexedSeq(); seq < head.Seq; {
		blocks, err := reader.readBlocks(storeID, seq, eventlog.TargetBlockSize)
		if err != nil {
			return err
		}
		if len(blocks) == 0 {
			return newMissingEventsError(storeID, seq, head.Seq)
		}
		for _, block := range blocks {
			events, err := appendIndexedEvents(nil, block)
			if err == nil {
				err = s.index.resolveSources(events)
			}
			if err != nil {
				return err
			}
			for _, event := range events {
				if event.hasCounter && event.seq > head.indexedSeq {
					s.index.addPending(&event)
				} else if !event.hasCounter && s.ids.isUsed && event.seq > s.ids.indexedSeq {
					s.ids.pending = append(s.ids.pending, idEntry{hashEventKey(event.key), event.seq})
				}
			}
			seq = block.End.Seq
		}
	}
	if head.sealedSeq > 0 {
		s.spans, err = reader.readSpanProgress(storeID)
	}
	return err
}

// lockLoadedStore returns a locked store that has its head and the sources of events in memory.
// It reads them without the store's mutex, for which Apply would wait.
func (db *DB) lockLoadedStore(group uint64, storeID string, events []indexedEvent) (*activeStore, error) {
	if err := db.checkPostponed(group, storeID); err != nil {
		return nil, err
	}
	if db.IsReleaseBehind() && !db.isLoaded(group, storeID) {
		if err := db.freeActiveMemory(); err != nil {
			return nil, err
		}
	}
	for {
		db.generationMutex.RLock()
		store := db.lockStore(db.getSpace(group), storeID)
		db.generationMutex.RUnlock()
		isCurrent, err := store.loadUnlocked(db)
		if isCurrent && err == nil {
			isCurrent, err = store.loadSourcesUnlocked(events)
		}
		if isCurrent && err == nil {
			db.active.update(store, &db.options)
			return store, nil
		}
		if store.mutex.Unlock(); isCurrent {
			return nil, err
		}
	}
}

func (db *DB) isLoaded(group uint64, storeID string) bool {
	store := db.active.find(group, storeID)
	if store == nil {
		return false
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.isLoaded
}

// readUnlocked releases s.mutex during read. The result is current unless something left the
// store's memory meanwhile, because a change to the engine is first made in memory.
func (s *activeStore) readUnlocked(read func() error) (isCurrent bool, err error) {
	resetCount := s.resetCount
	s.unlockedReadCount++
	s.mutex.Unlock()
	err = read()
	s.mutex.Lock()
	s.unlockedReadCount--
	return s.resetCount == resetCount && !s.isRemoved.Load(), err
}

// loadUnlocked is load by way of readUnlocked.
func (s *activeStore) loadUnlocked(db *DB) (isCurrent bool, err error) {
	if s.isLoaded {
		return true, nil
	}
	var loaded storeState
	isCurrent, err = s.readUnlocked(func() error { return loaded.readFromEngine(db, s.space, s.id) })
	if s.isLoaded {
		return isCurrent, nil
	}
	if isCurrent && err == nil {
		s.storeState, s.isLoaded = loaded, true
	}
	return isCurrent, err
}

func (s *activeStore) listMissingSources(events []indexedEvent) (missing []lookup.Source) {
	for index := range events {
		if event := &events[index]; event.hasCounter && s.index.sources[event.sourceKey] == nil {
			missing = append(missing, event.sourceKey)
		}
	}
	return missing
}

func (s *activeStore) loadSourcesUnlocked(events []indexedEvent) (isCurrent bool, err error) {
	missing := s.listMissingSources(events)
	if len(missing) == 0 {
		return true, nil
	}
	loaded := memoryIndex{reader: s.index.reader, storeID: s.id, isDiskEmpty: s.index.isDiskEmpty}
	isCurrent, err = s.readUnlocked(func() error {
		for _, key := range missing {
			if _, err := loaded.loadSource(key, true); err != nil {
				return err
			}
		}
		return nil
	})
	if !isCurrent || err != nil {
		return isCurrent, err
	}
	for key, added := range loaded.sources {
		if s.index.sources[key] == nil {
			s.index.addSource(added)
		}
	}
	return true, nil
}

// MissingState is a store, and events of it, for which Apply would have to read the disk.
type MissingState struct {
	storeID string
	events  []indexedEvent
}

// needsRead also resolves the sources that are in memory. It requires s.mutex.
func (s *activeStore) needsRead(events []indexedEvent) bool {
	for index := range events {
		if event := &events[index]; event.hasCounter {
			if event.source = s.index.sources[event.sourceKey]; event.source == nil && !s.index.isDiskEmpty {
				return true
			}
		}
	}
	return !s.isLoaded
}

// LoadState reads what a deferred ApplyRequest lacks, and delays no Apply meanwhile.
// The repeated request reports any error.
func (db *DB) LoadState(group uint64, missing []MissingState) {
	for _, state := range missing {
		if store, err := db.lockLoadedStore(group, state.storeID, state.events); err == nil {
			store.mutex.Unlock()
		}
	}
}

// loadForMaintenance saves changeStore from loading store while Apply waits.
func (db *DB) loadForMaintenance(store *activeStore) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if isCurrent, err := store.loadUnlocked(db); isCurrent {
		return err
	}
	return nil
}

// prefetchPages saves writePending from reading while Apply waits. Only maintenance
// changes pages, so they stay current. writePending reports any error.
func (s *activeStore) prefetchPages() map[string][]byte {
	s.mutex.Lock()
	var keys [][]byte
	for _, source := range s.index.pendingSources {
		for index, entry := range source.pending {
			if pageNumber := entry.counter >> pageShift; pageNumber<<pageShift >= source.storedLimit {
				break
			} else if index == 0 || source.pending[index-1].counter>>pageShift != pageNumber {
				keys = append(keys, s.index.buildPageKey(source.key, entry.counter))
			}
		}
	}
	reader, pages := s.index.reader, map[string][]byte{}
	s.mutex.Unlock()
	for _, key := range keys {
		pages[string(key)] = nil
	}
	slices.SortFunc(keys, bytes.Compare)
	if len(keys) == 0 || reader.GetSorted(keys, func(index int, value []byte) error {
		page, err := verifyValue(keys[index], value)
		pages[string(keys[index])] = bytes.Clone(page)
		return err
	}) != nil {
		return nil
	}
	return pages
}
