package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// defaultReducerVersion is the version of an app or a storage that names none.
const defaultReducerVersion = 1

// rebuildState replaces an outdated view with the current reducer's view at the same
// cursor. The Store does not connect until then, so it pushes nothing, and its callbacks
// and streams see no event twice. Only the sync goroutine changes it, under the mutex.
type rebuildState struct {
	header viewHeader
	// rebuildView is the state at header.RebuildCursor. It is nil unless the view is outdated.
	rebuildView *keyvalue.Table
	// isRebuilding reports that events for it are arriving.
	isRebuilding bool
}

// prepareRebuild resumes, starts or discards a rebuild. initial is the state that start describes.
func (s *Store) prepareRebuild(state, initial *storedState, start *Snapshot) {
	s.header, s.rebuildView = state.header, state.rebuildView
	version := s.options.ReducerVersion
	if s.rebuildView != nil || (s.header.ReducerVersion == version && s.header.RebuildVersion == 0) {
		return
	}
	change := &s.openCheckpoint().rebuild
	change.isCleared, s.header.RebuildVersion, s.header.RebuildCursor = true, 0, Cursor{}
	if s.header.ReducerVersion == version {
		return
	}
	cursor, entries := eventlog.StartCursor(state.storeID), state.initialView
	if state.Subscription == nil && start.canStartRebuild(version, state.Cursor) {
		cursor, entries = initial.Cursor, initial.View.Entries()
	}
	s.header.RebuildVersion, s.header.RebuildCursor, s.header.StartSeq = version, cursor, cursor.Seq
	s.rebuildView = keyvalue.NewTable(entries)
	change.addChanges(slices.Clone(entries)) // A table changes its entries in place.
	change.size = s.rebuildView.Size()
}

// canStartRebuild demands the current version of a view that follows any event, because an app may
// still pass the one that its previous reducer built. One after target would make the callbacks skip.
func (s *Snapshot) canStartRebuild(version int, target Cursor) bool {
	switch {
	case s == nil:
		return false
	case s.ReducerVersion == 0:
		return s.Cursor.Seq == 0 && len(s.View) > 0
	}
	return s.ReducerVersion == version && s.Cursor.Seq <= target.Seq
}

// rebuildFromRetained completes the rebuild if the device has all events that it lacks.
func (s *Store) rebuildFromRetained() {
	s.mutex.Lock()
	retained, held, target, hasFailed := s.retained.clone(), s.machine.GetHeldLog(), s.machineStatus.Cursor, s.reducerErr != nil
	s.mutex.Unlock()
	if seq := s.header.RebuildCursor.Seq; hasFailed || (held == nil && seq < target.Seq && !retained.containsEvent(seq+1)) {
		return
	}
	var err error
	if held != nil {
		err = s.advanceRebuild(held.Records[held.CountEvents(s.header.RebuildCursor.Seq):], target)
	}
	for seq := s.header.RebuildCursor.Seq; seq < target.Seq && err == nil; seq += batchEventCount {
		cursor, records := decodeBatches(retained.selectBatches(seq, seq+batchEventCount), seq, seq+batchEventCount)
		if err = errors.Join(s.ctx.Err(), checkCursor(s.header.RebuildCursor, cursor)); err == nil {
			for index := range records {
				cursor = cursor.Advance(records[index].Bytes, 1)
			}
			err = s.advanceRebuild(records, cursor)
		}
	}
	if err = s.endRebuild(err); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// The only other cause is the end of sync.
		if !s.recordReducerError(err) && errors.Is(err, ErrHistoryMismatch) {
			s.haltForRecovery(err)
		}
	}
}

// rebuildFromServer also returns how long it ran, or 0 if it made no progress.
func (s *Store) rebuildFromServer(ctx context.Context) (uptime time.Duration, err error) {
	start, target, startTime := s.header.RebuildCursor, s.Status().Cursor, time.Now()
	// Another history is reported before the download instead of after it.
	if err = s.endpoint.verifyCursor(ctx, target); err == nil {
		err = s.downloadEvents(ctx, start, target.Seq)
	}
	if s.isRebuilding {
		uptime = time.Since(startTime)
	}
	return uptime, s.endRebuild(exposeServerError(err))
}

func (s *Store) downloadEvents(ctx context.Context, after Cursor, untilSeq uint64) error {
	query := apiwire.Query{UntilSeq: &untilSeq}.ResumeAt(after)
	return s.endpoint.readRecords(ctx, query, func(block eventlog.Block, records []Record) error {
		return s.advanceRebuild(records, block.End)
	})
}

func (s *Store) advanceRebuild(records []Record, end Cursor) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes, err := s.machine.ReduceInto(s.rebuildView, records)
	if err != nil {
		return err
	}
	change := &s.openCheckpoint().rebuild
	change.addChanges(changes)
	change.size = s.rebuildView.Size()
	s.header.RebuildCursor, s.isRebuilding, s.connectionErr = end, true, nil
	s.notifyChange()
	return nil
}

// endRebuild switches to the rebuilt view, unless reading the events ended with err.
func (s *Store) endRebuild(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRebuilding = false
	s.notifyChange()
	if err == nil {
		err = checkCursor(s.header.RebuildCursor, s.machineStatus.Cursor)
	}
	if err != nil {
		return fmt.Errorf("rebuild the view for ReducerVersion %d: %w", s.options.ReducerVersion, err)
	}
	s.machine.ReplaceView(s.rebuildView)
	s.completeRebuild()
	s.saveCheckpointIfDisconnected()
	return nil
}

// completeRebuild makes the stored view of the rebuild the current one, whose unsaved changes are obsolete.
func (s *Store) completeRebuild() {
	s.header.ReducerVersion, s.header.RebuildVersion, s.header.RebuildCursor, s.rebuildView = s.options.ReducerVersion, 0, Cursor{}, nil
	checkpoint := s.openCheckpoint()
	checkpoint.rebuild.isComplete, checkpoint.summedChanges = true, summedChanges{}
}
