package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// coverage says which entries cannot change a staged store. An older log may have
// uncommitted entries at those indexes.
type coverage struct {
	// The store has every commit up to completeIndex, and was not deleted, or was revived, up to existenceIndex.
	completeIndex, existenceIndex uint64
	// revivalIndex is that of the latest replayed revival, which makes all earlier entries irrelevant.
	revivalIndex uint64
	isRebuilt    bool
}

// rebuildStore adds all that is readable in the state machines to a staged store. The hash chain
// admits only events that continue its log, so that ends at the first event that no replica can read.
func (m *merger) rebuildStore(storeID string) error {
	revivalIndex := m.stores[storeID].revivalIndex
	covered := coverage{revivalIndex, revivalIndex, revivalIndex, true}
	defer func() { m.stores[storeID] = covered }()
	for _, source := range m.sources {
		isDeleted, isKnown, err := m.findDeletion(source, storeID)
		if err != nil {
			return err
		}
		// A store that exists after its deletion was revived, unless a reset has lost the deletion.
		isRevived := covered.existenceIndex > source.maxAppliedIndex && !m.HasResetBetween(source.minAppliedIndex, covered.existenceIndex)
		if isDeleted && !isRevived {
			return m.deleteStore(storeID)
		} else if isKnown {
			covered.existenceIndex = max(covered.existenceIndex, source.minAppliedIndex)
		}
	}
	// isExhausted[i] says that the store has all events of m.sources[i].
	isExhausted := make([]bool, len(m.sources))
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for index, source := range m.sources {
			if isExhausted[index] {
				continue
			}
			hasAppended, isDamaged, err := m.appendSegments(source, storeID)
			if err != nil {
				return err
			}
			hasGrown, isExhausted[index] = hasGrown || hasAppended, !isDamaged
		}
	}
	for index, source := range m.sources {
		isDamaged, err := m.copyTombstones(source, storeID, false)
		if isDamaged && err == nil {
			_, err = m.copyTombstones(source, storeID, true)
		}
		if err != nil {
			return err
		}
		if isExhausted[index] && !isDamaged {
			covered.completeIndex = max(covered.completeIndex, source.minAppliedIndex)
		}
	}
	return nil
}

// findDeletion also recognizes a deletion whose head is unreadable: nothing else removes the keys that an older replica has.
func (m *merger) findDeletion(source *sourceReader, storeID string) (isDeleted, isKnown bool, _ error) {
	isDamaged, err := source.scanPairs(buildStoreRequest(storeID, tableHead), func(_, value []byte) error {
		head, err := decodeHead(value)
		isDeleted = err == nil && head.IsDeleted
		return nil
	})
	if err != nil || !isDamaged {
		return isDeleted, true, err
	}
	for _, table := range []byte{tableWatermark, tableOutcome, tableSegment} {
		hasKey, isDamaged, err := source.findStoreKey(storeID, table)
		if err != nil || hasKey {
			return false, true, err
		}
		for _, older := range m.sources {
			if isDamaged || isDeleted || older.maxAppliedIndex > source.minAppliedIndex || m.HasResetBetween(older.minAppliedIndex, source.maxAppliedIndex) {
				continue
			}
			if isDeleted, _, err = older.findStoreKey(storeID, table); err != nil {
				return false, false, err
			}
		}
	}
	return isDeleted, isDeleted, nil
}

func (r *sourceReader) findStoreKey(storeID string, table byte) (hasKey, isDamaged bool, err error) {
	isDamaged, err = r.scanPairs(PartRequest{Kind: partStoreIDs, Ranges: []keyRange{buildRange(table, storeID)}}, func(_, _ []byte) error {
		hasKey = true
		return errScanStopped
	})
	return hasKey, isDamaged, err
}

// appendSegments continues a staged store with the events of source.
func (m *merger) appendSegments(source *sourceReader, storeID string) (hasAppended, isDamaged bool, _ error) {
	head, err := m.staged.ReadHead(m.Group, storeID)
	if err != nil {
		return false, false, err
	}
	request, isContinued := buildStoreRequest(storeID, tableSegment), true
	request.Ranges[0].Start = space{}.buildSegmentKey(storeID, head.Seq+1)[spacePrefixSize:]
	isDamaged, err = source.scanPairs(request, func(_, value []byte) error {
		stored, err := decodeSegment(value)
		if err == nil && stored.isEvicted {
			blocks, err := m.installer.db.fetchEvictedBlocks(m.Group, storeID, []eventlog.Block{stored.Block})
			if err != nil {
				return err
			}
			stored.Block = blocks[0]
		}
		if err == nil && (!stored.isSealed || stored.Start != head.Cursor) {
			stored.Block, err = stored.ResumeAt(head.Cursor)
		}
		if isContinued = err == nil; isContinued {
			if isContinued, err = m.applyCommit(storeID, eventlog.Commit{Block: stored.Block}); err != nil {
				return err
			}
		}
		if !isContinued {
			return errScanStopped
		}
		head.Cursor, hasAppended = stored.End, true
		return nil
	})
	return hasAppended, isDamaged || !isContinued, err
}

func (m *merger) copyTombstones(source *sourceReader, storeID string, isBackward bool) (isDamaged bool, _ error) {
	var keys []eventlog.EventKey
	request := buildStoreRequest(storeID, tableOutcome)
	request.IsBackward = isBackward
	isDamaged, err := source.scanPairs(request, func(key, value []byte) (err error) {
		names, parseErr := parseNames(space{}.expandKey(key), 3)
		if _, isTombstone := decodeTombstone(value); isTombstone && parseErr == nil {
			keys = append(keys, eventlog.EventKey{ClientID: names[1], ID: names[2]})
		}
		if len(keys) == verifyPageSize {
			keys, err = nil, m.addTombstones(storeID, keys)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	return isDamaged, m.addTombstones(storeID, keys)
}

// addTombstones skips the keys that have an outcome, and the marks of lost events, which would apply to later ones.
func (m *merger) addTombstones(storeID string, keys []eventlog.EventKey) error {
	keys, err := m.selectUnusedKeys(storeID, keys)
	if err != nil || len(keys) == 0 {
		return err
	}
	head, err := m.staged.ReadHead(m.Group, storeID)
	if err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, func(key eventlog.EventKey) bool {
		if key.ClientID != eventlog.MarkClientID {
			return false
		}
		seq, err := eventlog.ParseMarkID(key.ID)
		return err != nil || seq > head.Seq
	})
	_, err = m.applyCommit(storeID, eventlog.Commit{Block: eventlog.Block{Start: head.Cursor, End: head.Cursor}, Tombstones: keys})
	return err
}

// selectUnusedKeys returns those of keys that name no event, tombstone or annotation of a staged store.
func (m *merger) selectUnusedKeys(storeID string, keys []eventlog.EventKey) (unused []eventlog.EventKey, _ error) {
	var queries lookup.Batch
	for _, key := range keys {
		queries.Events = append(queries.Events, lookup.EventQuery{Key: key})
	}
	err := m.staged.RunLookup(m.Group, storeID, &queries)
	for _, query := range queries.Events {
		if !query.IsFound && !query.IsAlias {
			unused = append(unused, query.Key)
		}
	}
	return unused, err
}

func (m *merger) applyCommit(storeID string, commit eventlog.Commit) (isCommitted bool, _ error) {
	status, err := m.applyCommand(Command{Commits: []StoreCommit{{storeID, commit}}})
	return status == StatusCommitted, err
}

func (m *merger) deleteStore(storeID string) error {
	_, err := m.applyCommand(Command{DeletedStores: []string{storeID}})
	return err
}

// applyCommand applies one operation to the staged state machine.
func (m *merger) applyCommand(command Command) (Status, error) {
	results, err := m.staged.Apply([]ApplyRequest{{Group: m.Group, Entries: []*raftpb.Entry{{Data: EncodeCommand(command)}}}})
	// At a constant time, maintenance does only the work that bounds the memory. The rest follows the installation.
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = m.staged.Maintain(time.Unix(1, 0))
	}
	if err != nil {
		return StatusInvalid, err
	}
	return results[0].Status, nil
}
