package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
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

	// If MayDefer, Apply leaves out a request for which it would read the disk, and sets
	// Missing. The caller passes that to LoadState and repeats the request.
	MayDefer bool
	Missing  []MissingState
	// If MayPostpone, a commit to a damaged store gets StatusPostponed instead of failing the request.
	MayPostpone bool
}

// Status is the result of one commit or deletion. Except for StatusPostponed, it is the same on every replica.
type Status int

// Only StatusCommitted, StatusDeleted, StatusRevived and StatusSummarized change a store.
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
	// StatusPostponed means that the commit's store is damaged; see postponed.go.
	StatusPostponed
	// StatusValuesStored is the result of Command.Values. It has no store.
	StatusValuesStored
	// StatusRevived is the result of a revival, also of a store that is not deleted.
	StatusRevived
	// StatusSummarized is the result of a Summary, also of one that does not fit its store and is ignored.
	StatusSummarized
)

func (s Status) String() string {
	return [...]string{"committed", "deleted", "refused: store deleted", "head mismatch", "term mismatch", "invalid", "postponed: store damaged", "values stored", "revived", "summarized"}[s]
}

// ApplyResult is the result of one commit or deletion.
type ApplyResult struct {
	Group   uint64
	Entry   EntryID
	StoreID string
	Status  Status
	// Head, QuotaSize, CommitTimeMs and RevivalIndex are those of the store's head afterwards.
	Head         eventlog.Cursor
	QuotaSize    uint64
	CommitTimeMs int64
	RevivalIndex uint64
}

// Apply applies requests in order. It returns one result for each commit and deletion,
// in order, and may retain the data of the entries. After a *GroupError nothing was applied.
//
// The changes are visible on return. They survive a crash once a checkpoint and a sync
// have followed; a request with ConfState or Values takes the checkpoint at once.
func (db *DB) Apply(requests []ApplyRequest) ([]ApplyResult, error) {
	db.stateMutex.Lock()
	defer db.stateMutex.Unlock()
	application := &db.application
	application.db, application.now, application.batch = db, db.active.getTime(), acquireBatch()
	defer application.reset()
	// Everything that can fail precedes the first change, so nothing needs to be undone.
	for index := range requests {
		if err := application.prepareRequest(&requests[index]); err != nil {
			return nil, wrapGroupError(requests[index].Group, err)
		}
	}
	if application.hasValues {
		db.valueChangeCount.Add(1)
		defer db.valueChangeCount.Add(1)
	}
	results := make([]ApplyResult, len(application.operations))
	for index := range application.operations {
		if application.operations[index].result.Status == StatusRevived {
			application.reviveStore(application.operations[index:])
		}
		results[index] = application.applyOperation(&application.operations[index])
	}
	if application.summaryErr != nil {
		return nil, application.summaryErr
	}
	for index := range requests {
		if len(requests[index].Missing) == 0 {
			application.finishRequest(&requests[index])
		}
	}
	if len(application.dueGroups) > 0 {
		slices.Sort(application.dueGroups)
		if err := db.writeCheckpoints(application.batch, slices.Compact(application.dueGroups)); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// maxRetainedEventCount bounds the working memory that is kept between calls of Apply.
const maxRetainedEventCount = 1 << 16

// operation is a decoded commit or deletion.
type operation struct {
	// result has the status that the operation gets unless the store's head refuses it.
	result ApplyResult
	// store is nil if its name is invalid. It is loaded unless damage is set.
	store  *activeStore
	damage error
	commit *eventlog.Commit
	// summary is nil if it is malformed.
	summary *Summary
	// command is set only for the operation that stores its values.
	command *Command
	// revivalIndex is the Head.RevivalIndex after a revival.
	revivalIndex uint64
	// The operation's events and tombstones are application.events[eventStart:eventEnd].
	eventStart, eventEnd int
}

// application is the working memory of Apply.
type application struct {
	db  *DB
	now time.Time
	// batch holds the changes that cannot be buffered. Their groups are in dueGroups.
	batch      *batch
	dueGroups  []uint64
	dueSize    int
	operations []operation
	events     []indexedEvent
	hasValues  bool
	// postponedCount orders the postponed commits of one entry.
	postponedCount uint64
	overlays       map[*activeStore]*indexOverlay
	// summaryErr is a failed read after the first change, so it is no *GroupError and stops the node, like a failed write.
	summaryErr error
}

func (a *application) reset() {
	a.batch.release()
	if cap(a.events) > maxRetainedEventCount {
		a.events = nil
	}
	clear(a.operations)
	clear(a.events)
	*a = application{dueGroups: a.dueGroups[:0], operations: a.operations[:0], events: a.events[:0]}
}

func (a *application) prepareRequest(request *ApplyRequest) error {
	space, operationCount := a.db.getSpace(request.Group), len(a.operations)
	request.Missing = nil
	for _, entry := range request.Entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			if err := a.prepareCommand(request, space, EntryID{entry.GetIndex(), entry.GetTerm()}, entry.GetData()); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
	}
	isDeferred := len(request.Missing) > 0
	for _, current := range a.operations[operationCount:] {
		if current.store != nil {
			current.store.isPinned = isDeferred
		}
	}
	if isDeferred {
		a.operations = slices.Delete(a.operations, operationCount, len(a.operations))
		return nil
	}
	return writeGroupState(a.batch, space, request.ConfState, request.Values)
}

func (a *application) prepareCommand(request *ApplyRequest, space space, entry EntryID, data []byte) error {
	command, err := DecodeCommand(data)
	if err != nil {
		return err
	}
	prepare := func(storeID string, commit *eventlog.Commit, status Status) error {
		current := operation{commit: commit, eventStart: len(a.events)}
		if command.Term != entry.Term {
			status = StatusTermMismatch
		} else if !isStorableName(storeID) || commit != nil && !a.decodeCommit(commit) {
			status, a.events = StatusInvalid, a.events[:current.eventStart]
		}
		current.result, current.eventEnd = ApplyResult{Group: space.group, Entry: entry, StoreID: storeID, Status: status}, len(a.events)
		if isStorableName(storeID) {
			current.store = a.db.lockStore(space, storeID)
			defer current.store.mutex.Unlock()
			if events := a.events[current.eventStart:]; request.MayDefer && current.store.needsRead(events) {
				request.Missing = append(request.Missing, MissingState{storeID, slices.Clone(events)})
			} else if current.damage = a.loadOperation(&current); current.damage != nil {
				// A deletion needs nothing of its store.
				if !errors.Is(current.damage, eventlog.ErrCorrupt) || status == StatusSummarized || (status == StatusCommitted || status == StatusRevived) && !request.MayPostpone {
					return fmt.Errorf("store %q: %w", storeID, current.damage)
				}
			}
		}
		a.operations = append(a.operations, current)
		return nil
	}
	for index := range command.Commits {
		if err := prepare(command.Commits[index].StoreID, &command.Commits[index].Commit, StatusCommitted); err != nil {
			return err
		}
	}
	for _, encoded := range command.Summaries {
		if err := prepare(encoded.StoreID, nil, StatusSummarized); err != nil {
			return err
		}
		if summary, err := DecodeSummary(encoded.Data); err == nil {
			a.operations[len(a.operations)-1].summary = summary
		}
	}
	for _, storeID := range command.DeletedStores {
		if err := prepare(storeID, nil, StatusDeleted); err != nil {
			return err
		}
	}
	for _, storeID := range command.RevivedStores {
		if err := prepare(storeID, nil, StatusRevived); err != nil {
			return err
		}
		if !command.lacksRevivalIndex {
			a.operations[len(a.operations)-1].revivalIndex = entry.Index
		}
	}
	if len(command.Values) > 0 {
		result := ApplyResult{Group: space.group, Entry: entry, Status: StatusValuesStored}
		if command.Term != entry.Term {
			result.Status = StatusTermMismatch
		}
		a.operations, a.hasValues = append(a.operations, operation{result: result, command: new(command)}), true
	}
	return nil
}

func (a *application) storeValues(group uint64, command *Command) {
	space := a.db.getSpace(group)
	if command.ClearsValues {
		a.batch.deletePrefix(space.buildKey(tableValue))
	}
	_ = writeGroupState(a.batch, space, nil, command.Values) // Only a membership can fail.
	a.dueGroups = append(a.dueGroups, group)
	a.db.trackers[group].recordValues()
}

func (a *application) loadOperation(current *operation) error {
	if err := a.db.checkPostponed(current.store.space.group, current.store.id); err != nil {
		return err
	}
	if err := current.store.load(a.db); err != nil {
		return err
	}
	return current.store.index.resolveSources(a.events[current.eventStart:current.eventEnd])
}

// isStorableName checks only what keys require; the leader validates names in full.
func isStorableName(name string) bool { return name != "" && strings.IndexByte(name, 0) < 0 }

// decodeCommit appends to a.events. The command's checksum was right, so an invalid
// commit is the proposer's fault and every replica refuses it.
func (a *application) decodeCommit(commit *eventlog.Commit) (isValid bool) {
	if !hasValidPlainSize(&commit.Block) {
		return false
	}
	startIndex := len(a.events)
	var err error
	if a.events, err = appendIndexedEvents(a.events, commit.Block); err != nil {
		return false
	}
	for _, key := range commit.Tombstones {
		a.events = append(a.events, newIndexedEvent(key, 0))
	}
	for index := startIndex; index < len(a.events); index++ {
		if key := &a.events[index].key; !isStorableName(key.ClientID) || !isStorableName(key.ID) {
			return false
		}
	}
	return true
}

func (a *application) applyOperation(current *operation) ApplyResult {
	result, store := current.result, current.store
	if result.Status == StatusValuesStored {
		a.storeValues(result.Group, current.command)
	}
	if store == nil {
		return result
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	previousSize := store.head.QuotaSize()
	switch {
	case result.Status == StatusDeleted && (!store.isLoaded || !store.head.IsDeleted):
		if !store.isLoaded {
			delete(a.db.usages, result.Group) // The size of the store is unknown.
		}
		a.deleteStore(store)
		markErasure(a.batch, result.Group, store.id, result.Entry.Index)
		a.db.trackers[result.Group].recordChange(store, nil)
	case result.Status == StatusSummarized && current.summary != nil && !store.head.IsDeleted && store.head.canAppendSummary(current.summary):
		if err := a.applySummary(store, current.summary); err != nil {
			a.summaryErr = fmt.Errorf("apply a summary to store %q of group %d: %s", store.id, result.Group, err.Error())
		}
		a.db.trackers[result.Group].recordChange(store, nil)
	case result.Status != StatusCommitted:
	case store.isLoaded && store.head.IsDeleted:
		result.Status = StatusRefusedDeleted
	case current.damage != nil || a.db.checkPostponed(result.Group, store.id) != nil:
		result.Status = StatusPostponed
		a.postponeCommit(current)
	case current.commit.Block.Start != store.head.Cursor:
		result.Status = StatusHeadMismatch
	case current.eventStart < current.eventEnd:
		a.applyCommit(store, current.commit, a.events[current.eventStart:current.eventEnd])
		a.db.trackers[result.Group].recordChange(store, current.commit.Tombstones)
	}
	result.Head, result.QuotaSize, result.CommitTimeMs = store.head.Cursor, store.head.QuotaSize(), store.head.CommitTimeMs
	result.RevivalIndex = store.head.RevivalIndex
	if result.QuotaSize != previousSize {
		a.db.usages[result.Group].addSize(store.id, result.QuotaSize-previousSize)
	}
	return result
}

func (a *application) applyCommit(store *activeStore, commit *eventlog.Commit, events []indexedEvent) {
	buffer, isDue := a.db.getBuffer(store.space.group), false
	buffer.addStore(store)
	store.writeTime = a.now
	store.head.TombstoneCount += uint64(len(commit.Tombstones))
	for index := range events {
		switch event := &events[index]; {
		case event.seq == 0:
			store.index.writeTombstone(a.batch, event, store.head.TombstoneCount)
			isDue = true
		case event.hasCounter:
			store.index.addPending(event)
			event.source.isLive = !commit.Block.IsCompressed
		default:
			isDue = store.addPendingID(a.batch, event) || isDue
		}
	}
	if isDue {
		a.dueGroups = append(a.dueGroups, store.space.group)
	}
	if block := &commit.Block; block.EventCount() > 0 {
		store.appendBlock(block, uint64(a.db.options.BlockSize))
		buffer.size += block.GetSize()
		a.db.bufferSize += block.GetSize()
		if block.IsCompressed {
			// No checkpoint rewrites an imported block, so none would write its index.
			store.renewalCount = maxRenewalCount
		}
		if store.getPlainTailSize() >= 2*uint64(a.db.options.BlockSize) {
			buffer.dueTime = time.Time{}
		}
	}
}

func (a *application) deleteStore(store *activeStore) {
	a.db.deletionCounts[store.space.group]++
	a.db.getBuffer(store.space.group).addStore(store)
	a.dueGroups = append(a.dueGroups, store.space.group)
	for _, table := range eventTables {
		a.batch.deletePrefix(store.space.buildKey(table, store.id))
	}
	if _, wasPostponed := a.db.postponed.LoadAndDelete(storeKey{store.space.group, store.id}); wasPostponed {
		a.batch.deletePrefix(buildPostponedPrefix(store.space.group, store.id))
	}
	store.head = headRecord{Head: Head{Cursor: eventlog.StartCursor(store.id), IsDeleted: true}, isDirty: store.head.isDirty || !store.isLoaded}
	store.index, store.buffered, store.isLoaded = memoryIndex{reader: stateReader{a.db.engine, store.space}, storeID: store.id}, nil, true
	store.ids, store.tail, store.bufferedSize, store.writeTime = idIndex{}, tailProgress{}, 0, a.now
	store.resetCount++
}

func (a *application) finishRequest(request *ApplyRequest) {
	buffer := a.db.getBuffer(request.Group)
	if request.Applied.Index > 0 {
		buffer.applied = request.Applied
	} else if len(request.Entries) > 0 {
		last := request.Entries[len(request.Entries)-1]
		buffer.applied = EntryID{last.GetIndex(), last.GetTerm()}
	}
	if request.ConfState != nil || len(request.Values) > 0 || buffer.size >= maxGroupBufferSize || a.db.bufferSize-a.dueSize >= a.db.options.MaxBufferSize {
		a.dueGroups, a.dueSize = append(a.dueGroups, request.Group), a.dueSize+buffer.size
	}
}
