package storage

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// ListAuthors returns the clients that have an outcome for an event ID of the form PREFIX.COUNTER, with one of idPrefixes.
// For each client of the store, it takes at most one read more than idPrefixes or that client has prefixes, whichever is less.
func (db *DB) ListAuthors(group uint64, storeID string, idPrefixes ...string) ([]string, error) {
	return readState(db, group, func(reader stateReader) ([]string, error) {
		store, err := db.lockLoadedStore(group, storeID, nil)
		if err != nil {
			return nil, err
		}
		// An outcome leaves the memory only once it is in the engine, so the memory comes first.
		isAuthor := map[string]bool{}
		for _, source := range store.index.pendingSources {
			if slices.Contains(idPrefixes, source.key.Prefix) {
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
				maps.DeleteFunc(isAuthor, func(clientID string, _ bool) bool { return eventlog.IsAnnotationClientID(clientID) })
				return slices.Sorted(maps.Keys(isAuthor)), err
			}
			names, err := parseNames(firstKey, 2)
			if err != nil {
				return nil, err
			}
			start = prefixEnd(reader.space.buildKey(tableWatermark, storeID, names[1]))
			for _, idPrefix := range idPrefixes {
				key := index.buildSourceKey(tableWatermark, lookup.Source{ClientID: names[1], Prefix: idPrefix})
				if order := bytes.Compare(key, firstKey); order == 0 {
					isAuthor[names[1]] = true
				} else if order > 0 && bytes.Compare(key, start) < 0 {
					start = key
				}
			}
		}
	})
}

// resolveAliases gives each query that has found an alias the outcome of the event under another client ID.
func (db *DB) resolveAliases(group uint64, storeID string, queries []lookup.EventQuery) error {
	authorsByPrefix := map[string][]string{}
	var (
		copies  lookup.Batch
		aliases []*lookup.EventQuery // aliases[i] gets the result of copies.Events[i]
	)
	for index := range queries {
		query := &queries[index]
		key, isAlias := eventlog.ParseAliasKey(query.Key)
		source, _, hasCounter := lookup.ParseEventKey(key)
		if !isAlias || !query.IsFound || !hasCounter {
			continue
		}
		authors, isListed := authorsByPrefix[source.Prefix]
		if !isListed {
			var err error
			if authors, err = db.ListAuthors(group, storeID, source.Prefix); err != nil {
				return err
			}
			authorsByPrefix[source.Prefix] = authors
		}
		query.IsFound, query.IsAlias = false, true
		for _, clientID := range authors {
			if clientID != key.ClientID {
				copies.Events, aliases = append(copies.Events, lookup.EventQuery{Key: eventlog.EventKey{ClientID: clientID, ID: key.ID}}), append(aliases, query)
			}
		}
	}
	if len(aliases) == 0 {
		return nil
	}
	if err := db.RunLookup(group, storeID, &copies); err != nil {
		return err
	}
	for index, copied := range copies.Events {
		if alias := aliases[index]; copied.IsFound && alias.Outcome.IsDropped() {
			alias.IsFound, alias.Outcome = true, copied.Outcome
		}
	}
	return nil
}
