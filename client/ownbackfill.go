package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// After a restore, a device may have the only copy of its client's events. It reads those that a snapshot or an
// earlier release has left out in the background, newest first. Until then, the own log counts them.

func (s *Store) listClientIDs() []string {
	return slices.DeleteFunc([]string{s.options.ClientID, s.origin.FormerClientID}, func(id string) bool { return id == "" })
}

// needsOwnBackfill is false with topics, because the cursor is then masked.
func (s *Store) needsOwnBackfill() bool {
	afterSeq, lastSeq := s.own.GetUnreadBounds()
	return (s.own.Unread == nil || afterSeq < lastSeq) && s.machineStatus.Subscription == nil
}

// startOwnBackfill follows each envelope. The backfill ends with primary, and so before a snapshot, a
// recovery or a change of topics. The caller holds the mutex.
func (s *Store) startOwnBackfill(primary *connection) {
	if primary.hasOwnBackfill || !s.machineStatus.IsLive || !s.needsOwnBackfill() {
		return
	}
	primary.hasOwnBackfill = true
	s.syncer.Go(func() {
		defer s.endpoint.close()
		for failureCount := 0; primary.ctx.Err() == nil; {
			switch isDone, err := s.extendOwnLog(primary.ctx); {
			case isDone || s.endpoint.isPermanent(err):
				return
			case err == nil:
				failureCount = 0
			default:
				failureCount++
				select {
				case <-time.After(getBackoff(failureCount)):
				case <-primary.ctx.Done():
				}
			}
		}
	})
}

// extendOwnLog counts the unread events, or reads some of them.
func (s *Store) extendOwnLog(ctx context.Context) (isDone bool, err error) {
	s.mutex.Lock()
	isNeeded, cursor, unread := s.needsOwnBackfill(), s.deliveredCursor, s.own.Unread
	minSeq, seq := s.own.GetUnreadBounds()
	s.mutex.Unlock()
	if !isNeeded {
		return true, nil
	}
	if unread == nil {
		all, err := s.endpoint.getAPI().CountClientEvents(ctx, s.options.StoreID, cursor, s.listClientIDs())
		if err != nil {
			return false, err
		}
		return false, s.updateOwnLog(ctx, func() { s.own.RecordCount(all) })
	}
	var events []syncstate.OwnEvent
	// An atomic commit may span several pages.
	for hasAdvanced := false; !hasAdvanced && err == nil; {
		var page []syncstate.OwnEvent
		if page, seq, err = s.readOwnPage(ctx, minSeq, seq, cursor); err != nil {
			return false, err
		}
		events = append(page, events...)
		err = s.updateOwnLog(ctx, func() {
			if inserted := s.own.Insert(events, seq, s.options.RecoverySize); s.database != nil {
				s.insertedOwnEvents = append(s.insertedOwnEvents, inserted...)
			}
			hasAdvanced = s.own.Unread.LastSeq < unread.LastSeq
		})
	}
	return false, err
}

func (s *Store) updateOwnLog(ctx context.Context, update func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	update()
	s.openCheckpoint()
	return nil
}

// readOwnPage returns the client's events from after startSeq up to lastSeq in the history of cursor, with startSeq at least minSeq.
func (s *Store) readOwnPage(ctx context.Context, minSeq, lastSeq uint64, cursor Cursor) (events []syncstate.OwnEvent, startSeq uint64, err error) {
	page, err := s.endpoint.getAPI().ReadPage(ctx, s.options.StoreID, apiwire.Query{
		AfterSeq: &lastSeq, UntilSeq: &minSeq, TrustsSeq: true, IsBackward: true, Filter: apiwire.Filter{ClientIDs: s.listClientIDs()},
	})
	if err != nil {
		return nil, 0, err
	}
	if page.Cursor.Seq >= lastSeq {
		return nil, 0, fmt.Errorf("the page before seq %d ends at seq %d: %w", lastSeq, page.Cursor.Seq, ErrInvalid)
	}
	for _, found := range slices.Backward(page.Events) {
		record := eventlog.NewRecord(&found.Event)
		events = append(events, syncstate.OwnEvent{Seq: found.Seq, Record: record.EncodeWithTopics(), IsFromOtherStorage: true})
	}
	return events, page.Cursor.Seq, s.endpoint.verifyCursor(ctx, cursor)
}
