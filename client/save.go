package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
)

const (
	// checkpointDelay is how long changes accumulate before a checkpoint stores them.
	checkpointDelay = 200 * time.Millisecond
	// viewChangesSlackSize bounds the overwritten values that wait for a stalled disk.
	viewChangesSlackSize = 64 << 20
)

// summedCheckpoint is the sum of consecutive checkpoints.
type summedCheckpoint struct {
	syncstate.Checkpoint
	summedChanges
	// isRecovery deletes what the storage has of the lost history, before the other changes.
	isRecovery bool
	// rebuild precedes the changes to the view.
	rebuild  rebuildChange
	download tableChange
	tail     tailChange
}

func (c *summedCheckpoint) add(next *syncstate.Checkpoint) {
	c.Cursor, c.ViewSize = next.Cursor, next.ViewSize
	c.Recovery = cmp.Or(next.Recovery, c.Recovery)
	c.RecoveredChanges = append(c.RecoveredChanges, next.RecoveredChanges...)
	c.Outcomes = append(c.Outcomes, next.Outcomes...)
	c.DeferredOutcomes = append(c.DeferredOutcomes, next.DeferredOutcomes...)
	if c.HeldChanges = append(c.HeldChanges, next.HeldChanges...); next.HasSwitched {
		c.HasSwitched, c.Subscription = true, next.Subscription
	}
	c.addChanges(next.ViewChanges)
}

// saveState is the work that waits for the storage. The Store's mutex guards it.
type saveState struct {
	// group follows savingGroup, which is being written. Both may be nil.
	group, savingGroup *commitGroup
	// checkpoint is the sum of the checkpoints since the last one that was saved.
	checkpoint      *summedCheckpoint
	isCheckpointDue bool
	isSaving        bool
	// deliveredCursor is that of the latest addCheckpoint. The machine's may be ahead, by events that wait for a callback.
	deliveredCursor Cursor
	// callbackCheckpoint covers the events of the running OnConfirmed, until a commit makes it part of checkpoint.
	callbackCheckpoint *syncstate.Checkpoint
	// unreportedCursor precedes those events from then on.
	unreportedCursor Cursor
	// savedSeq is the cursor of the last checkpoint that was handed to the storage.
	savedSeq   uint64
	storageErr error
	// isStoreDeleted is the latest answer of a node, and isDeletionSaved its stored value.
	isStoreDeleted, isDeletionSaved bool
}

// commitGroup holds the commits that share one transaction.
type commitGroup struct {
	receipts []*Receipt
	// discardedIDs leave the recovered events.
	discardedIDs []string
	// hasRequest stores the latest requested subscription.
	hasRequest bool
	// saved is closed once err is set.
	saved chan struct{}
	err   error
}

func (s *Store) addToGroup(receipts []*Receipt) *commitGroup {
	if s.group == nil {
		s.group = &commitGroup{saved: make(chan struct{})}
	}
	s.group.receipts = append(s.group.receipts, receipts...)
	s.addCallbackCheckpoint()
	// After a crash, no node might be reachable to supply the unsaved events on which the commits were made.
	s.isCheckpointDue = s.isCheckpointDue || (s.checkpoint != nil && s.checkpoint.Cursor.Seq > s.savedSeq)
	s.startSaver()
	return s.group
}

// saveNow stores the open checkpoint and removes discardedIDs. It releases the caller's mutex while it waits.
func (s *Store) saveNow(discardedIDs []string) error {
	if s.database == nil {
		return nil
	}
	group := s.addToGroup(nil)
	group.discardedIDs, s.isCheckpointDue = append(group.discardedIDs, discardedIDs...), true
	s.mutex.Unlock()
	defer s.mutex.Lock()
	<-group.saved
	return group.err
}

// addCallbackCheckpoint lets the stored view pass the running OnConfirmed, whose position is then stored beside it.
func (s *Store) addCallbackCheckpoint() {
	if s.callbackCheckpoint == nil {
		return
	}
	checkpoint := *s.callbackCheckpoint
	s.callbackCheckpoint.ViewChanges, s.callbackCheckpoint.OwnEvents, s.callbackCheckpoint.RecoveredChanges = nil, nil, nil
	s.callbackCheckpoint.HeldChanges = nil
	s.callbackCheckpoint, s.unreportedCursor = nil, s.deliveredCursor
	s.own.Add(checkpoint.OwnEvents, s.options.RecoverySize)
	s.addCheckpoint(deferOutcomes(checkpoint))
}

// deferOutcomes returns a copy of checkpoint in which no outcome is final.
func deferOutcomes(checkpoint syncstate.Checkpoint) *syncstate.Checkpoint {
	checkpoint.Outcomes, checkpoint.DeferredOutcomes = nil, slices.Concat(checkpoint.Outcomes, checkpoint.DeferredOutcomes)
	return &checkpoint
}

func (s *Store) addCheckpoint(checkpoint *syncstate.Checkpoint) {
	if s.deliveredCursor = checkpoint.Cursor; s.database == nil {
		s.forgetOutcomes(checkpoint.Outcomes)
		return
	}
	s.openCheckpoint().add(checkpoint)
	s.saveCheckpointIfDisconnected()
}

// openCheckpoint schedules a checkpoint and returns it. That of an InMemory storage is discarded.
func (s *Store) openCheckpoint() *summedCheckpoint {
	if s.database == nil {
		return &summedCheckpoint{}
	}
	if s.checkpoint == nil {
		s.checkpoint = &summedCheckpoint{Checkpoint: syncstate.Checkpoint{Cursor: s.deliveredCursor}}
		time.AfterFunc(checkpointDelay, s.requestCheckpoint)
	}
	return s.checkpoint
}

// saveCheckpointIfDisconnected stores the view at once, because after a crash no node
// might be reachable to supply the unsaved events again.
func (s *Store) saveCheckpointIfDisconnected() {
	if s.connection == nil && s.checkpoint != nil && !s.isClosed {
		s.isCheckpointDue = true
		s.startSaver()
	}
}

func (s *Store) requestCheckpoint() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isCheckpointDue = true
		s.startSaver()
	}
}

// setStoreDeleted makes commits fail or work again, also after a restart without a connection.
func (s *Store) setStoreDeleted(isDeleted bool) {
	if s.isStoreDeleted = isDeleted; isDeleted != s.isDeletionSaved && s.database != nil {
		s.isCheckpointDue = true
		s.startSaver()
	}
}

func (s *Store) startSaver() {
	if !s.isSaving {
		s.isSaving = true
		s.saver.Go(s.runSaver)
	}
}

func (s *Store) runSaver() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.group != nil || s.isCheckpointDue {
		group, change := s.takeChange()
		if s.storageErr == nil {
			s.savingGroup = group
			s.saveChange(change)
			s.savingGroup = nil
		}
		// Uploads need no write: losing their checkpoints is the same as a crash before them.
		if s.storageErr != nil && (len(s.pending)+s.machineStatus.RecoveringCount == 0 || !isDiskFull(s.storageErr)) {
			s.stopSync(s.storageErr)
		}
		if group != nil {
			group.err = s.storageErr
			close(group.saved)
		}
	}
	s.isSaving = false
}

func (s *Store) takeChange() (*commitGroup, *storageChange) {
	group, change := s.group, &storageChange{}
	if group != nil {
		change.commits, change.discardedIDs = group.receipts, group.discardedIDs
		change.hasRequest, change.requested = group.hasRequest, s.requested
	}
	if s.isCheckpointDue && s.checkpoint != nil {
		change.checkpoint, change.header, s.checkpoint = s.checkpoint, s.header, nil
		change.header.CallbackCursor, change.header.UnreadOwnEvents = s.getCallbackCursor(), s.own.Unread
		change.confirmed = s.retained.selectBatches(s.savedSeq, change.checkpoint.Cursor.Seq)
		change.retainedAfterSeq, change.own = s.retained.getStartSeq(), s.takeUnsavedOwnEvents()
		s.savedSeq = change.checkpoint.Cursor.Seq
	}
	if s.isDeletionSaved != s.isStoreDeleted {
		change.isStoreDeleted, s.isDeletionSaved = new(s.isStoreDeleted), s.isStoreDeleted
	}
	s.group, s.isCheckpointDue = nil, false
	return group, change
}

// saveChange releases the mutex during the write. A failed write may or may not
// be on the disk, so it is the last.
func (s *Store) saveChange(change *storageChange) {
	s.mutex.Unlock()
	err := s.database.save(change)
	s.mutex.Lock()
	if err != nil {
		s.storageErr = fmt.Errorf("%w: %w", ErrStorage, err)
		s.notifyChange()
		return
	}
	if change.checkpoint != nil {
		s.forgetOutcomes(change.checkpoint.Outcomes)
	}
	if len(change.commits) > 0 {
		s.applyCommits(change.commits)
	}
	if change.hasRequest {
		s.applyRequest(change.requested)
	}
}

// forgetOutcomes records that the storage no longer holds these events as pending.
func (s *Store) forgetOutcomes(outcomes []Outcome) {
	for _, outcome := range outcomes {
		s.unsettled.Remove(outcome.Event.ID)
		if outcome.Kind == Dropped || outcome.Kind == Refused {
			s.drops = append(s.drops, eventstream.Drop{EventID: outcome.Event.ID, Kind: outcome.Kind, Reason: outcome.Reason})
		}
	}
	// Streams hold earlier slices of drops, so elements are never overwritten.
	s.drops = s.drops[max(0, len(s.drops)-eventstream.MaxDropCount):]
	if len(outcomes) > 0 {
		s.notifyChange()
	}
}

// closeDatabase runs after the sync goroutine has ended.
func (s *Store) closeDatabase() error {
	if s.database == nil {
		return nil
	}
	s.mutex.Lock()
	s.isCheckpointDue = s.isCheckpointDue || s.checkpoint != nil
	s.startSaver()
	s.mutex.Unlock()
	s.saver.Wait()
	return errors.Join(s.storageErr, s.database.close())
}
