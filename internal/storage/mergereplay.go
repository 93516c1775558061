package storage

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// replayLogs applies the entries that the staged stores do not cover, each from the most recent log
// that can read it. It may be repeated. hasGrown reports whether a rebuilt store got an event.
func (m *merger) replayLogs(ctx context.Context) (hasGrown bool, err error) {
	sources := slices.SortedStableFunc(slices.Values(m.sources), func(a, b *sourceReader) int { return compareEntryIDs(b.Last, a.Last) })
	type logCursor struct {
		entry    *raftpb.Entry
		readNext func() (*raftpb.Entry, error, bool)
	}
	cursors := make([]logCursor, len(sources))
	for index, source := range sources {
		readNext, stop := iter.Pull2(source.listEntries)
		defer stop()
		cursors[index] = logCursor{&raftpb.Entry{}, readNext}
	}
	for previous := (EntryID{}); ; {
		var next *raftpb.Entry
		for index := range cursors {
			cursor := &cursors[index]
			if cursor.entry != nil && cursor.entry.GetIndex() == previous.Index {
				if cursor.entry, err, _ = cursor.readNext(); err != nil {
					return false, err
				}
			}
			if cursor.entry != nil && (next == nil || cursor.entry.GetIndex() < next.GetIndex()) {
				next = cursor.entry
			}
		}
		if next == nil {
			return hasGrown, nil
		}
		// An older log's entry that follows one of a later term was overwritten.
		if last := sources[0].Last; next.GetIndex() >= last.Index {
			previous.Term = max(previous.Term, last.Term)
		}
		if previous.Index = next.GetIndex(); next.GetTerm() < previous.Term && next != cursors[0].entry {
			continue
		}
		hasAppended, err := m.replayEntry(next)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		previous.Term, hasGrown = next.GetTerm(), hasGrown || hasAppended
	}
}

// listEntries yields the readable entries in ascending order.
func (r *sourceReader) listEntries(yield func(*raftpb.Entry, error) bool) {
	_, err := r.scanPairs(PartRequest{Kind: partEntries}, func(key, value []byte) error {
		if entry, err := decodeEntry(key, value); err == nil && !yield(entry, nil) {
			return errScanStopped
		}
		return nil
	})
	if err != nil {
		yield(nil, err)
	}
}

// replayEntry reports whether a rebuilt store got an event.
func (m *merger) replayEntry(entry *raftpb.Entry) (hasGrown bool, _ error) {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return false, nil
	}
	command, err := DecodeCommand(entry.GetData())
	if err != nil || command.Term != entry.GetTerm() {
		return false, ignoreDamage(err)
	}
	for _, commit := range command.Commits {
		covered, err := m.findCoverage(commit.StoreID)
		if err != nil {
			return false, err
		}
		if entry.GetIndex() > covered.completeIndex {
			hasAppended, err := m.replayCommit(commit.StoreID, commit.Commit)
			if err != nil {
				return false, err
			}
			hasGrown = hasGrown || hasAppended && covered.isRebuilt
		}
	}
	for _, summary := range command.Summaries {
		covered, err := m.findCoverage(summary.StoreID)
		if err == nil && entry.GetIndex() > covered.completeIndex {
			_, err = m.applyCommand(Command{Summaries: []StoreSummary{summary}})
		}
		if err != nil {
			return false, err
		}
	}
	for _, storeID := range command.DeletedStores {
		covered, err := m.findCoverage(storeID)
		if err == nil && entry.GetIndex() > covered.existenceIndex {
			err = m.deleteStore(storeID)
		}
		if err != nil {
			return false, err
		}
	}
	for _, storeID := range command.RevivedStores {
		covered, err := m.findCoverage(storeID)
		if index := entry.GetIndex(); err == nil && index > covered.existenceIndex {
			err = m.reviveStore(storeID, index)
		}
		if err != nil {
			return false, err
		}
	}
	if entry.GetIndex() > m.sources[0].minAppliedIndex {
		err = m.stagePhases(command.Values)
	}
	return hasGrown, err
}

func (m *merger) reviveStore(storeID string, index uint64) error {
	if head, err := m.staged.ReadHead(m.Group, storeID); err != nil || !head.IsDeleted {
		return err
	}
	m.stores[storeID] = coverage{index, index, index, m.stores[storeID].isRebuilt}
	_, err := m.applyCommand(Command{RevivedStores: []string{storeID}})
	return err
}

// findCoverage first rebuilds a store that no state machine has listed, because damage may have hidden it.
func (m *merger) findCoverage(storeID string) (_ coverage, err error) {
	if _, isListed := m.stores[storeID]; !isListed && isStorableName(storeID) {
		err = m.rebuildStore(storeID)
	}
	return m.stores[storeID], err
}

// replayCommit refuses events with an outcome, which an uncommitted entry may have.
func (m *merger) replayCommit(storeID string, commit eventlog.Commit) (hasAppended bool, _ error) {
	if !isStorableName(storeID) {
		return false, nil
	}
	head, err := m.staged.ReadHead(m.Group, storeID)
	if err != nil {
		return false, err
	}
	var keys []eventlog.EventKey
	addKey := func(record eventlog.Record) { keys = append(keys, record.Key()) }
	if block := commit.Block; block.Start == head.Cursor && hasValidPlainSize(&block) && visitRecords(block, addKey) == nil && len(keys) > 0 {
		unused, err := m.selectUnusedKeys(storeID, keys)
		if err == nil && len(unused) == len(keys) {
			hasAppended, err = m.applyCommit(storeID, eventlog.Commit{Block: block})
		}
		if err != nil {
			return false, err
		}
	}
	return hasAppended, m.addTombstones(storeID, commit.Tombstones)
}
