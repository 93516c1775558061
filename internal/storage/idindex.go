package storage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/storage/lookup"
)

const (
	// A store has one Bloom filter for each node at filterDepth, so that building one takes milliseconds.
	filterDepth = 2
	filterCount = 1 << (filterDepth * levelBitCount)
	// nodesPerFlush is Options.IndexFlushEventCount divided by the least capacity of a node.
	nodesPerFlush = 64
	// Searching the trie for one ID costs as much as adding entriesPerSearch entries to a filter.
	entriesPerSearch = 1024
	// A filter starts with 16 bits for each entry, and is discarded at 13.
	filterBlockSize                        = 32
	minEntriesPerBlock, maxEntriesPerBlock = 16, 20
	// pendingIDSize and filterOverhead estimate memory in bytes.
	pendingIDSize, filterOverhead = 64, 96
)

// idIndex is the part of the deduplication index for events whose IDs have no counter. Like
// memoryIndex, it keeps recent entries in memory, because the log can restore them.
type idIndex struct {
	// Unless isUsed, the store has no such events, except those of format version 2 in tableOutcome.
	isUsed bool
	// The trie has storedCount entries: those of the events up to indexedSeq.
	indexedSeq, storedCount uint64
	// pending is in the order of the log. pendingHashes has its first searchableCount entries.
	pending         []idEntry
	pendingHashes   map[uint64]struct{}
	searchableCount int
	// Filters exist only where searches have cost more than building them, which is on a busy leader.
	filters     map[nodeNumber]*idFilter
	filtersSize int
}

// idFilter is a Bloom filter that sets eight bits of one block for each hash. Without blocks, it excludes nothing.
type idFilter struct {
	blocks                  []filterBlock
	entryCount, searchCount int
}

type filterBlock [filterBlockSize / 4]uint32

// locateHash returns the block of hash, and five bits for each of its words.
func (f *idFilter) locateHash(hash uint64) (block *filterBlock, bitNumbers uint64) {
	return &f.blocks[uint64(uint32(hash))*uint64(len(f.blocks))>>32], hash * mixingFactor >> 24
}

func (f *idFilter) addHash(hash uint64) {
	block, bitNumbers := f.locateHash(hash)
	for index := range block {
		block[index] |= 1 << (bitNumbers >> (5 * index) % 32)
	}
	f.entryCount++
}

func (f *idFilter) excludesHash(hash uint64) bool {
	if f == nil || f.blocks == nil {
		return false
	}
	block, bitNumbers := f.locateHash(hash)
	for index, word := range block {
		if word&(1<<(bitNumbers>>(5*index)%32)) == 0 {
			return true
		}
	}
	return false
}

func (i *idIndex) estimateSize() int64 {
	return int64(len(i.pending)*pendingIDSize + len(i.filters)*filterOverhead + i.filtersSize)
}

func (r stateReader) readIDIndex(storeID string) (idIndex, error) {
	value, err := readValue(r, r.space.buildKey(tableID, storeID))
	if value == nil {
		return idIndex{}, err
	}
	decoder := decoder{data: value}
	index := idIndex{isUsed: true, indexedSeq: decoder.readUint(), storedCount: decoder.readUint()}
	return index, decoder.finish("progress of the ID trie")
}

func (s *activeStore) writeIDProgress(batch *batch, indexedSeq, storedCount uint64) {
	batch.set(s.space.buildKey(tableID, s.id), appendUints(nil, indexedSeq, storedCount))
}

// addPendingID reports whether it has written to batch. It requires s.mutex.
func (s *activeStore) addPendingID(batch *batch, event *indexedEvent) (isFirst bool) {
	if isFirst = !s.ids.isUsed; isFirst {
		s.ids.isUsed, s.ids.indexedSeq = true, event.seq-1
		s.writeIDProgress(batch, s.ids.indexedSeq, 0)
	}
	s.ids.pending = append(s.ids.pending, idEntry{hashEventKey(event.key), event.seq})
	return isFirst
}

func (o *Options) getTrieNodeCapacity() int { return max(o.IndexFlushEventCount/nodesPerFlush, 1) }

// flushIDs moves pending entries to the trie. It reads without a lock, because only maintenance changes the trie.
func (db *DB) flushIDs(store *activeStore) error {
	store.mutex.Lock()
	ids, endSeq, isCurrent := store.ids, store.head.Seq, store.isLoaded && !store.isRemoved.Load()
	store.mutex.Unlock()
	if !isCurrent || !ids.isUsed || endSeq == ids.indexedSeq {
		return nil
	}
	entries := ids.pending
	if maxCount := 4 * db.options.IndexFlushEventCount; len(entries) > maxCount {
		entries, endSeq = entries[:maxCount], entries[maxCount-1].seq
	}
	nodes := acquireBatch()
	defer nodes.release()
	var readErr error
	if len(entries) > 0 {
		readErr = idTrie{stateReader{db.engine, store.space}, store.id}.insertEntries(nodes, entries, db.options.getTrieNodeCapacity())
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	isWritten := false
	err := db.changeStore(store, func(batch *batch) error {
		if isWritten = !store.head.IsDeleted; !isWritten {
			return nil
		}
		batch.Batch, nodes.Batch = nodes.Batch, batch.Batch
		store.writeIDProgress(batch, endSeq, ids.storedCount+uint64(len(entries)))
		return readErr
	})
	if isWritten && err == nil {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		store.ids.removePending(len(entries), endSeq)
		db.active.update(store, &db.options)
	}
	return err
}

func (i *idIndex) removePending(entryCount int, endSeq uint64) {
	for _, entry := range i.pending[:entryCount] {
		if filter := i.filters[findNode(entry.hash, filterDepth)]; filter != nil && filter.blocks != nil {
			if filter.addHash(entry.hash); filter.entryCount > maxEntriesPerBlock*len(filter.blocks) {
				i.filtersSize -= filterBlockSize * len(filter.blocks)
				*filter = idFilter{}
			}
		}
	}
	i.indexedSeq, i.storedCount = endSeq, i.storedCount+uint64(entryCount)
	i.pending, i.pendingHashes, i.searchableCount = slices.Clone(i.pending[entryCount:]), nil, 0
}

// loggedQuery is a query that the event seq may answer.
type loggedQuery struct {
	seq   uint64
	query *lookup.EventQuery
}

// idSearch is what remains of a lookup after a store's memory was consulted.
type idSearch struct {
	queries map[uint64][]*lookup.EventQuery // by hash
	// pending is the store's list, if it has one of the hashes.
	pending     []idEntry
	dueFilters  []nodeNumber
	storedCount uint64
}

// startSearch requires the store's mutex.
func (i *idIndex) startSearch(events []indexedEvent, queries []lookup.EventQuery, options *Options) (search idSearch) {
	if !i.isUsed {
		return search
	}
	if i.pendingHashes == nil {
		i.pendingHashes = map[uint64]struct{}{}
	}
	if i.filters == nil {
		i.filters = map[nodeNumber]*idFilter{}
	}
	for ; i.searchableCount < len(i.pending); i.searchableCount++ {
		i.pendingHashes[i.pending[i.searchableCount].hash] = struct{}{}
	}
	search = idSearch{queries: map[uint64][]*lookup.EventQuery{}, storedCount: i.storedCount}
	for index := range events {
		if events[index].hasCounter {
			continue
		}
		hash := hashEventKey(events[index].key)
		number := findNode(hash, filterDepth)
		if _, isPending := i.pendingHashes[hash]; isPending {
			search.pending = i.pending
		} else if i.filters[number].excludesHash(hash) {
			continue
		}
		search.queries[hash] = append(search.queries[hash], &queries[index])
		if i.storedCount < uint64(options.IndexFlushEventCount) {
			continue
		}
		filter := cmp.Or(i.filters[number], &idFilter{})
		if i.filters[number] = filter; filter.blocks == nil {
			if filter.searchCount++; filter.searchCount > 1+int(i.storedCount/filterCount/entriesPerSearch) {
				search.dueFilters, filter.searchCount = append(search.dueFilters, number), 0
			}
		}
	}
	return search
}

// finishSearch returns the events that have the hashes of search.
func (db *DB) finishSearch(store *activeStore, search idSearch) (candidates []loggedQuery, err error) {
	addCandidates := func(entry idEntry) {
		for _, query := range search.queries[entry.hash] {
			candidates = append(candidates, loggedQuery{entry.seq, query})
		}
	}
	for _, entry := range search.pending {
		addCandidates(entry)
	}
	trie := idTrie{stateReader{db.engine, store.space}, store.id}
	err = trie.findEntries(slices.Sorted(maps.Keys(search.queries)), addCandidates)
	slices.Sort(search.dueFilters)
	for _, number := range slices.Compact(search.dueFilters) {
		if err == nil && db.active.hasRoomForCaches(&db.options) {
			err = db.buildFilter(store, trie, number, search.storedCount)
		}
	}
	return candidates, err
}

func (db *DB) buildFilter(store *activeStore, trie idTrie, number nodeNumber, expectedCount uint64) error {
	filter := &idFilter{blocks: make([]filterBlock, 2+expectedCount/filterCount/minEntriesPerBlock)}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	storedCount := store.ids.storedCount
	isCurrent, err := store.readUnlocked(func() error { return trie.visitSubtree(number, filterDepth, filter.addHash) })
	if previous := store.ids.filters[number]; isCurrent && err == nil && store.ids.storedCount == storedCount && previous != nil {
		store.ids.filtersSize += filterBlockSize * (len(filter.blocks) - len(previous.blocks))
		store.ids.filters[number] = filter
		db.active.update(store, &db.options)
	}
	return err
}
