package storage

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/storage/lookup"
)

// ListAuthors returns the clients that have an outcome for an event ID of the form idPrefix.COUNTER.
// It takes two reads for each client of the store.
func (db *DB) ListAuthors(group uint64, storeID, idPrefix string) ([]string, error) {
	return readState(db, group, func(reader stateReader) ([]string, error) {
		store, err := db.lockLoadedStore(group, storeID, nil)
		if err != nil {
			return nil, err
		}
		// An outcome leaves the memory only once it is in the engine, so the memory comes first.
		isAuthor := map[string]bool{}
		for _, source := range store.index.pendingSources {
			if source.key.Prefix == idPrefix {
				isAuthor[source.key.ClientID] = true
			}
		}
		store.mutex.Unlock()

		index, start := memoryIndex{reader: reader, storeID: storeID}, reader.space.buildKey(tableWatermark, storeID)
		for end := prefixEnd(start); ; {
			var firstKey []byte
			err := reader.Scan(start, end, func(key, _ []byte) (bool, error) {
				firstKey = bytes.Clone(key)
				return false, nil
			})
			if err != nil || firstKey == nil {
				return slices.Sorted(maps.Keys(isAuthor)), err
			}
			names, err := parseNames(firstKey, 2)
			if err != nil {
				return nil, err
			}
			_, isFound, err := index.readNumber(index.buildSourceKey(tableWatermark, lookup.Source{ClientID: names[1], Prefix: idPrefix}))
			if err != nil {
				return nil, err
			} else if isFound {
				isAuthor[names[1]] = true
			}
			start = prefixEnd(reader.space.buildKey(tableWatermark, storeID, names[1]))
		}
	})
}
