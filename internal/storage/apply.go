package storage

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/eventlog"
)

// ApplyRequest advances the state machine of one group.
type ApplyRequest struct {
	Group uint64
	// Entries are committed and not yet applied. Those of the normal type that have
	// data must be the results of EncodeCommand; the others are skipped.
	Entries []*raftpb.Entry
	// Applied is the new applied entry. The default is the last of Entries.
	Applied EntryID
	// ConfState is the membership at Applied, or nil if it is unchanged.
	ConfState *raftpb.ConfState
	Values    []Value
}

// Status is the result of one commit or deletion. It is the same on every replica.
type Status int

// Only StatusCommitted and StatusDeleted change a store.
const (
	StatusCommitted Status = iota
	// StatusDeleted is the result of a deletion, also of a repeated one.
	StatusDeleted
	// StatusRefusedDeleted means that the commit's store was deleted before.
	StatusRefusedDeleted
	// StatusHeadMismatch means that the commit does not start at the store's head.
	StatusHeadMismatch
	// StatusTermMismatch means that the command was proposed in another term than its entry's.
	StatusTermMismatch
	// StatusInvalid means that the commit's block does not match its cursors, or that a name is malformed.
	StatusInvalid
)

func (s Status) String() string {
	return [...]string{"committed", "deleted", "refused: store deleted", "head mismatch", "term mismatch", "invalid"}[s]
}

// ApplyResult is the result of one commit or deletion.
type ApplyResult struct {
	Group   uint64
	Entry   EntryID
	StoreID string
	Status  Status
	// Head is the store's head afterwards.
	Head eventlog.Cursor
}

// Apply applies requests in order and atomically, without a sync. It returns one
// result for each commit and deletion, in order. After an error nothing was applied.
func (db *DB) Apply(requests []ApplyRequest) ([]ApplyResult, error) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	application := application{stateWrite: db.newStateWrite()}
	defer application.release()
	for index := range requests {
		if err := application.addRequest(&requests[index]); err != nil {
			return nil, wrapGroupError(requests[index].Group, err)
		}
	}
	for _, store := range application.stores {
		if err := application.finishStore(store); err != nil {
			return nil, wrapGroupError(store.space.group, fmt.Errorf("index store %q: %w", store.id, err))
		}
	}
	if err := application.commit(); err != nil {
		return nil, fmt.Errorf("apply entries of %d groups: %w", len(requests), err)
	}
	return application.results, nil
}

// stateWrite is a batch together with the active stores that it has changed in
// memory. DB.stateMutex must be held from newStateWrite to release.
type stateWrite struct {
	batch  *batch
	db     *DB
	stores []*activeStore
}

func (db *DB) newStateWrite() stateWrite { return stateWrite{batch: acquireBatch(), db: db} }

// addStore must precede the first change to store.
func (w *stateWrite) addStore(store *activeStore) {
	if !store.isInBatch {
		store.isInBatch = true
		w.stores = append(w.stores, store)
	}
}

func (w *stateWrite) commit() error {
	if err := w.db.engine.Write(&w.batch.Batch, false); err != nil {
		return err
	}
	for _, store := range w.stores {
		store.mutex.Lock()
		if store.isInBatch = false; store.head.indexedSeq == store.head.Seq {
			store.index.clearPending()
		}
		w.db.active.update(store, w.db.options.BlockSize)
		store.mutex.Unlock()
	}
	w.stores = nil
	return nil
}

// release undoes the changes in memory unless commit succeeded.
func (w *stateWrite) release() {
	for _, store := range w.stores {
		store.mutex.Lock()
		store.isInBatch, store.isLoaded = false, false
		store.mutex.Unlock()
	}
	w.batch.release()
}

// flushIndex requires store.mutex.
func (w *stateWrite) flushIndex(store *activeStore) error {
	store.head.indexedSeq = store.head.Seq
	return store.index.writePending(w.batch)
}

type application struct {
	stateWrite
	results []ApplyResult
	events  []indexedEvent
}

func (a *application) addRequest(request *ApplyRequest) error {
	space, applied := a.db.getSpace(request.Group), EntryID{}
	for _, entry := range request.Entries {
		applied = EntryID{entry.GetIndex(), entry.GetTerm()}
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			if err := a.addCommand(space, applied, entry.GetData()); err != nil {
				return fmt.Errorf("apply entry %d: %w", applied.Index, err)
			}
		}
	}
	if request.Applied.Index > 0 {
		applied = request.Applied
	}
	return writeGroupState(a.batch, space, applied, request.ConfState, request.Values)
}

func (a *application) addCommand(space space, entry EntryID, data []byte) error {
	command, err := DecodeCommand(data)
	if err != nil {
		return err
	}
	a.results = slices.Grow(a.results, len(command.Commits))
	for index := range command.Commits {
		commit := &command.Commits[index]
		// Decompression precedes the store's mutex, which FindOutcome needs.
		isValid := a.decodeCommit(&commit.Commit)
		err := a.addOperation(space, entry, command.Term, commit.StoreID, func(store *activeStore) (Status, error) {
			if !isValid {
				return StatusInvalid, nil
			}
			return a.addCommit(store, &commit.Commit)
		})
		if err != nil {
			return err
		}
	}
	for _, storeID := range command.DeletedStores {
		if err := a.addOperation(space, entry, command.Term, storeID, a.deleteStore); err != nil {
			return err
		}
	}
	return nil
}

// addOperation calls change with the loaded and locked store, and records the result.
func (a *application) addOperation(space space, entry EntryID, term uint64, storeID string, change func(*activeStore) (Status, error)) error {
	result := ApplyResult{Group: space.group, Entry: entry, StoreID: storeID, Status: StatusInvalid}
	if isStorableName(storeID) {
		store := a.db.lockStore(space, storeID)
		defer store.mutex.Unlock()
		err := store.load(a.db)
		if result.Status = StatusTermMismatch; err == nil && term == entry.Term {
			result.Status, err = change(store)
		}
		if err != nil {
			return fmt.Errorf("store %q: %w", storeID, err)
		}
		result.Head = store.head.Cursor
	}
	a.results = append(a.results, result)
	return nil
}

// isStorableName checks only what keys require; the leader validates names in full.
func isStorableName(name string) bool { return name != "" && strings.IndexByte(name, 0) < 0 }

// decodeCommit sets a.events. The command's checksum was right, so an invalid commit
// is the proposer's fault and every replica refuses it.
func (a *application) decodeCommit(commit *eventlog.Commit) (isValid bool) {
	if !hasValidPlainSize(&commit.Block) {
		return false
	}
	var err error
	if a.events, err = appendIndexedEvents(a.events[:0], commit.Block); err != nil {
		return false
	}
	for _, key := range commit.Tombstones {
		a.events = append(a.events, newIndexedEvent(key, 0))
	}
	for index := range a.events {
		if key := &a.events[index].key; !isStorableName(key.ClientID) || !isStorableName(key.ID) {
			return false
		}
	}
	return true
}

func (a *application) addCommit(store *activeStore, commit *eventlog.Commit) (Status, error) {
	head, block := &store.head, &commit.Block
	switch {
	case head.IsDeleted:
		return StatusRefusedDeleted, nil
	case block.Start != head.Cursor:
		return StatusHeadMismatch, nil
	case len(a.events) == 0:
		return StatusCommitted, nil
	}
	a.addStore(store)
	for index := range a.events {
		if err := store.index.add(a.batch, &a.events[index]); err != nil {
			return 0, err
		}
	}
	head.TombstoneCount += uint64(len(commit.Tombstones))
	if block.EventCount() == 0 {
		return StatusCommitted, nil
	}
	writeSegment(a.batch, store.space, store.id, &segment{Block: *block, isSealed: block.IsCompressed})
	if block.IsCompressed && head.sealedSeq == head.Seq {
		head.sealedSeq = block.End.Seq
	} else {
		head.tailSize += uint64(block.PlainSize)
	}
	head.Cursor, head.LogSize = block.End, head.LogSize+uint64(block.PlainSize)
	return StatusCommitted, nil
}

func (a *application) deleteStore(store *activeStore) (Status, error) {
	if store.head.IsDeleted {
		return StatusDeleted, nil
	}
	a.addStore(store)
	for _, table := range []byte{tableSegment, tableOutcome, tablePage, tableWatermark} {
		a.batch.deletePrefix(store.space.buildKey(table, store.id))
	}
	store.head = headRecord{Head: Head{Cursor: eventlog.StartCursor(store.id), IsDeleted: true}, isDirty: store.head.isDirty}
	store.index = memoryIndex{}
	return StatusDeleted, nil
}

// finishStore writes the head once for all commits of the batch.
func (a *application) finishStore(store *activeStore) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.head.Seq-store.head.indexedSeq >= uint64(a.db.options.IndexFlushEventCount) {
		if err := a.flushIndex(store); err != nil {
			return err
		}
	}
	store.writeHead(a.batch, !store.head.IsDeleted)
	return nil
}
