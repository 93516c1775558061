package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// A merge builds one state machine from all that is readable on several replicas of a stopped group.
// It is staged in the next generation, so one write of a Bootstrap installs it.
//
//  1. A store that is intact in the most recent state machine is copied.
//  2. Any other store is rebuilt from the events, tombstones and deletions of all state machines: mergerebuild.go.
//  3. The entries that those lack are replayed from the Raft logs: mergereplay.go.

// storeTables lists the tables whose keys start with a store ID, in key order.
var storeTables = []byte{tableDirty, tableHead, tableID, tableConflict, tableSegment, tableEviction, tableOutcome, tablePage, tableWatermark}

// MergeRequest describes a merge.
type MergeRequest struct {
	Group uint64
	// Last is the expected end of the local log, or zero if the local replica is empty.
	Last   EntryID
	Donors []MergeSource
	// HasResetBetween reports whether the group may have given up entries between two indexes.
	HasResetBetween func(earlierIndex, laterIndex uint64) bool
	// CheckFreeSpace, if not nil, runs before each write. Its error ends the merge.
	CheckFreeSpace func() error
}

// merger is the state of one MergeReplicas.
type merger struct {
	MergeRequest
	installer *Installer
	// staged has the next generation as its current one.
	staged *DB
	// sources has the most recent state machine first.
	sources []*sourceReader
	stores  map[string]coverage
}

// MergeReplicas stages the merge of the local replica and the donors, for Bootstrap.NewerStores.
// An error that wraps eventlog.ErrCorrupt means that the local disk cannot read the result.
func (db *DB) MergeReplicas(ctx context.Context, request MergeRequest) (*Installer, error) {
	installer, err := db.beginMerge(request)
	if err != nil {
		return nil, err
	}
	m := &merger{MergeRequest: request, installer: installer, stores: map[string]coverage{}}
	m.staged = newDB(stagingEngine{db.engine, m}, db.options)
	m.staged.options.ReleaseTimeout, m.staged.generations[request.Group] = 0, installer.space.generation
	if err := m.stageGroup(ctx); err != nil {
		return nil, errors.Join(err, installer.Abort())
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	installer.isComplete = true
	return installer, nil
}

// beginMerge fails if the group has resumed since the merge was planned.
func (db *DB) beginMerge(request MergeRequest) (*Installer, error) {
	if state, err := db.LoadGroup(request.Group); err != nil {
		return nil, err
	} else if state.Last != request.Last && max(state.Last.Index, request.Last.Index) > 1 {
		return nil, fmt.Errorf("merge group %d: the stored log ends at %+v, expected %+v", request.Group, state.Last, request.Last)
	}
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if current := db.installers[request.Group]; current != nil && !current.isMerge {
		return nil, fmt.Errorf("merge group %d: it is receiving a snapshot", request.Group)
	}
	return db.replaceInstaller(request.Group, true)
}

// IsCurrent reports whether i has been neither installed nor aborted.
func (i *Installer) IsCurrent() bool {
	i.db.stateMutex.Lock()
	defer i.db.stateMutex.Unlock()
	return i.db.installers[i.space.group] == i
}

// stagingEngine refuses the writes of a merge that was aborted or lacks space.
type stagingEngine struct {
	kv.Engine
	merger *merger
}

// Write implements kv.Engine.
func (e stagingEngine) Write(batch *kv.Batch, shouldSync bool) error {
	if e.merger.CheckFreeSpace != nil {
		if err := e.merger.CheckFreeSpace(); err != nil {
			return err
		}
	}
	db := e.merger.installer.db
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	if db.installers[e.merger.Group] != e.merger.installer {
		return fmt.Errorf("stage stores of group %d: the installation has ended: %w", e.merger.Group, eventlog.ErrInvalid)
	}
	return e.Engine.Write(batch, shouldSync)
}

func (m *merger) stageGroup(ctx context.Context) error {
	db := m.installer.db
	local, err := db.OpenView(m.Group)
	if err != nil {
		return err
	}
	defer local.Close()
	for _, source := range append([]MergeSource{{m.Last, local.ReadPart}}, m.Donors...) {
		reader, err := openSource(source)
		if err != nil {
			return err
		}
		m.sources = append(m.sources, reader)
	}
	slices.SortStableFunc(m.sources, func(a, b *sourceReader) int { return cmp.Compare(b.maxAppliedIndex, a.maxAppliedIndex) })
	if err = m.copyPhases(); err == nil {
		err = m.stageStores(ctx)
	}
	if err == nil {
		err = m.extendStores(ctx)
	}
	if err == nil {
		err = m.staged.checkpointAll()
	}
	if err != nil {
		return err
	}
	// Local damage must be found before the reset, whose new epoch would rank this replica above the donors.
	return (&verifier{db: db}).verifyChecksums(ctx, m.installer.space.buildPrefix(0), skipPause)
}

// copyPhases stages the only values that a merge keeps. Without its phase, a half-restored store would open,
// and without its restore ID, a restored one could stay deleted in the archive.
func (m *merger) copyPhases() error {
	var values []Value
	_, err := m.sources[0].scanPairs(PartRequest{Kind: partKeys, Ranges: []keyRange{buildRange(tableValue)}}, func(key, data []byte) error {
		values = append(values, Value{string(key[1:]), bytes.Clone(data)})
		return nil
	})
	return cmp.Or(err, m.stagePhases(values))
}

func (m *merger) stagePhases(values []Value) (err error) {
	values = slices.DeleteFunc(values, func(value Value) bool {
		return !strings.HasPrefix(value.Key, phaseValuePrefix) && !strings.HasPrefix(value.Key, restoreValuePrefix)
	})
	if len(values) > 0 {
		_, err = m.applyCommand(Command{Values: values})
	}
	return err
}

func (m *merger) stageStores(ctx context.Context) error {
	storeIDs, err := m.listStoreIDs()
	if err != nil {
		return err
	}
	appliedIndex := m.sources[0].minAppliedIndex
	isOrderKnown := len(m.sources) == 1 || appliedIndex >= m.sources[1].maxAppliedIndex
	for _, storeID := range storeIDs {
		isCopied, err := m.copyStore(ctx, storeID)
		if isCopied && isOrderKnown {
			m.stores[storeID] = coverage{completeIndex: appliedIndex, existenceIndex: appliedIndex}
		} else if err == nil {
			err = m.rebuildStore(storeID)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("merge store %q: %w", storeID, err)
		}
	}
	return nil
}

// extendStores alternates between logs and state machines, because an entry can close a gap after which a state machine continues.
func (m *merger) extendStores(ctx context.Context) error {
	for {
		if hasGrown, err := m.replayLogs(ctx); err != nil || !hasGrown {
			return err
		}
		for _, storeID := range slices.Sorted(maps.Keys(m.stores)) {
			if !m.stores[storeID].isRebuilt {
				continue
			}
			if err := m.rebuildStore(storeID); err != nil {
				return fmt.Errorf("merge store %q: %w", storeID, err)
			}
		}
	}
}

// listStoreIDs finds a store with an unreadable head by its other keys.
func (m *merger) listStoreIDs() (storeIDs []string, err error) {
	var damaged []*sourceReader
	for _, source := range slices.Backward(m.sources) {
		var hasDamage bool
		if storeIDs, hasDamage, err = source.addStoreIDs(storeIDs, tableHead); err != nil {
			return nil, err
		} else if hasDamage {
			damaged = append(damaged, source)
		}
	}
	// The stores that the other tables add may lead to further heads, such as those of deleted stores.
	for _, table := range []byte{tableSegment, tableOutcome, tableHead} {
		for _, source := range damaged {
			if storeIDs, _, err = source.addStoreIDs(storeIDs, table); err != nil {
				return nil, err
			}
		}
	}
	return storeIDs, nil
}

// copyStore stages a store if the most recent state machine has it intact.
func (m *merger) copyStore(ctx context.Context, storeID string) (isCopied bool, _ error) {
	var copied batch
	isWritten := false
	writeCopied := func() error {
		defer copied.Reset()
		isWritten = true
		return m.staged.engine.Write(&copied.Batch, false)
	}
	isDamaged, err := m.sources[0].scanPairs(buildStoreRequest(storeID, storeTables...), func(key, value []byte) error {
		if copied.set(m.installer.space.expandKey(key), value); len(copied.Bytes()) < m.staged.options.ChunkSize {
			return ctx.Err()
		}
		return writeCopied()
	})
	if err == nil && !isDamaged && (isWritten || !copied.IsEmpty()) {
		if err = writeCopied(); err == nil {
			err = m.verifyStagedStore(ctx, storeID)
		}
		isCopied, err = err == nil, ignoreDamage(err)
	}
	if isCopied || !isWritten || err != nil {
		return isCopied, err
	}
	copied.Reset()
	for _, table := range storeTables {
		copied.deletePrefix(m.installer.space.buildKey(table, storeID))
	}
	return false, writeCopied()
}

func (m *merger) verifyStagedStore(ctx context.Context, storeID string) error {
	staged, err := m.installer.db.OpenView(m.Group)
	if err != nil {
		return err
	}
	defer staged.Close()
	staged.reader.space = m.installer.space
	return (&verifier{db: m.installer.db, snapshot: staged}).verifyStore(ctx, storeID, skipPause)
}
