package storage

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// keysPerSeek is the number of keys that a scan passes in about the time of starting another.
const keysPerSeek = 32

// ListAuthors returns the clients that have an outcome for an event ID of the form PREFIX.COUNTER, with one of idPrefixes.
// For each client of the store, it takes at most one read more than idPrefixes or that client has prefixes, whichever is less.
func (db *DB) ListAuthors(group uint64, storeID string, idPrefixes ...string) ([]string, error) {
	idPrefixes = slices.Sorted(slices.Values(idPrefixes))
	return readState(db, group, func(reader stateReader) ([]string, error) {
		store, err := db.lockLoadedStore(group, storeID, nil)
		if err != nil {
			return nil, err
		}
		// An outcome leaves the memory only once it is in the engine, so the memory comes first.
		isAuthor := map[string]bool{}
		for _, source := range store.index.pendingSources {
			if _, isFound := slices.BinarySearch(idPrefixes, source.key.Prefix); isFound {
				isAuthor[source.key.ClientID] = true
			}
		}
		store.mutex.Unlock()

		if err := addStoredAuthors(isAuthor, reader, storeID, idPrefixes); err != nil {
			return nil, err
		}
		maps.DeleteFunc(isAuthor, func(clientID string, _ bool) bool { return eventlog.IsAnnotationClientID(clientID) })
		return slices.Sorted(maps.Keys(isAuthor)), nil
	})
}

// addStoredAuthors merges sortedPrefixes with the stored prefixes of each client.
func addStoredAuthors(isAuthor map[string]bool, reader stateReader, storeID string, sortedPrefixes []string) error {
	nextKey := reader.space.buildKey(tableWatermark, storeID)
	end := prefixEnd(nextKey)
	for {
		skippedCount := 0
		err := reader.Scan(nextKey, end, func(key, _ []byte) (bool, error) {
			if bytes.Compare(key, nextKey) < 0 {
				skippedCount++
				return skippedCount < keysPerSeek, nil
			}
			names, err := parseNames(key, 3)
			if err != nil {
				return false, err
			}
			clientID := names[1]
			index, isFound := slices.BinarySearch(sortedPrefixes, names[2])
			if isFound {
				isAuthor[clientID] = true
			}
			if skippedCount = 0; isFound || index == len(sortedPrefixes) {
				nextKey = prefixEnd(reader.space.buildKey(tableWatermark, storeID, clientID))
			} else {
				nextKey = reader.space.buildKey(tableWatermark, storeID, clientID, sortedPrefixes[index])
			}
			return true, nil
		})
		if err != nil || skippedCount < keysPerSeek {
			return err
		}
	}
}

// CountClientEvents counts the events of a client up to maxSeq whose IDs have the form PREFIX.COUNTER. It reads only
// that client's pages. A run of evicted events that passes maxSeq can raise the count by up to 255.
func (db *DB) CountClientEvents(group uint64, storeID, clientID string, maxSeq uint64) (eventlog.EventRange, error) {
	return readState(db, group, func(reader stateReader) (events eventlog.EventRange, _ error) {
		addRun := func(firstSeq, lastSeq uint64, eventCount int) {
			if lastSeq = min(lastSeq, maxSeq); firstSeq <= lastSeq {
				events = events.Merge(eventlog.EventRange{FirstSeq: firstSeq, LastSeq: lastSeq, EventCount: min(eventCount, int(lastSeq-firstSeq)+1)})
			}
		}
		store, err := db.lockLoadedStore(group, storeID, nil)
		if err != nil {
			return events, err
		}
		// An outcome leaves the memory only once it is in the engine, so it may be in both.
		isInMemory := map[uint64]bool{}
		for _, source := range store.index.pendingSources {
			if source.key.ClientID == clientID {
				for _, entry := range source.pending {
					isInMemory[entry.seq] = true
					addRun(entry.seq, entry.seq, 1)
				}
			}
		}
		store.mutex.Unlock()

		prefix := reader.space.buildKey(tablePage, storeID, clientID)
		err = scanValues(reader, prefix, prefixEnd(prefix), func(_, page []byte) (bool, error) {
			return true, visitPage(page, func(run pageRun) bool {
				if !isInMemory[run.lastSeq] {
					addRun(run.firstSeq, run.lastSeq, run.lastByte-run.firstByte+1)
				}
				return true
			})
		})
		return events, err
	})
}

// resolveAliases gives each query that has found an alias the outcome of the event under another client ID.
func (db *DB) resolveAliases(group uint64, storeID string, queries []lookup.EventQuery, mayWait bool) error {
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
	if err := db.runLookup(group, storeID, &copies, mayWait); err != nil {
		return err
	}
	for index, copied := range copies.Events {
		if alias := aliases[index]; copied.Err != nil {
			alias.Err = copied.Err
		} else if copied.IsFound && alias.Outcome.IsDropped() {
			alias.IsFound, alias.Outcome = true, copied.Outcome
		}
	}
	return nil
}
