package storage

// Estimated memory use in bytes, for Options.MaxActiveSize.
const (
	keyWriteSize      = 16
	blockWritesSize   = 96
	maxWriteCacheSize = 1 << 20
)

type keyWrite struct{ hash, seq uint64 }

// blockWrites holds the conflict keys of a block's events, in their order. It is immutable.
type blockWrites struct {
	writes []keyWrite
	endSeq uint64
}

// writeCache holds the blocks that a store's conflict searches have read in its current active
// period. Devices that return together all need those that the conflict index lacks.
type writeCache struct {
	byAfterSeq map[uint64]blockWrites
	size       int64
}

// readBlockWrites returns the block with event afterSeq+1. store may be nil. It must have been
// active before blocks was first used, so that it caches nothing of a replica that was replaced.
func (db *DB) readBlockWrites(store *activeStore, blocks *blockReader, afterSeq uint64) (blockWrites, error) {
	if store != nil {
		store.mutex.Lock()
		cached, isFound := store.writeCache.byAfterSeq[afterSeq]
		if store.mutex.Unlock(); isFound {
			return cached, nil
		}
	}
	block, err := blocks.readBlock(afterSeq)
	result := blockWrites{endSeq: block.End.Seq}
	if err == nil {
		err = visitWrites(block, func(hash, seq uint64) { result.writes = append(result.writes, keyWrite{hash, seq}) })
	}
	if err != nil || store == nil || !block.IsCompressed || !db.active.hasRoomForCaches(&db.options) {
		return result, err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if cache := &store.writeCache; cache.size < maxWriteCacheSize {
		if cache.byAfterSeq == nil {
			cache.byAfterSeq = map[uint64]blockWrites{}
		}
		cache.byAfterSeq[afterSeq], cache.size = result, cache.size+blockWritesSize+keyWriteSize*int64(cap(result.writes))
		db.active.update(store, &db.options)
	}
	return result, nil
}

func (db *DB) discardWriteCache(store *activeStore) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.writeCache.size > 0 {
		store.writeCache = writeCache{}
		db.active.update(store, &db.options)
	}
}
