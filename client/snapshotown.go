package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// pageOverheadSize is about the size of an event in a JSON page, without its data.
const pageOverheadSize = 128

// skippedOwnEvents holds the latest events of this client that a snapshot includes. After a restore they may be the only copy.
type skippedOwnEvents struct {
	// events is in reverse log order, and has size bytes.
	events []LogEvent
	size   int
	// earlier counts the client's events before those, from the start of the log. It is nil until a node has answered.
	earlier *eventlog.EventRange
	// isAbandoned reports that the nodes could not read the earlier events, as during an outage of the archive.
	isAbandoned bool
}

// abandon ends the read. The last page may have split an atomic commit, so a run of IDs at its end is only counted.
func (o *skippedOwnEvents) abandon() {
	o.isAbandoned = true
	for expectedID := ""; len(o.events) > 0; o.events = o.events[:len(o.events)-1] {
		first := &o.events[len(o.events)-1]
		prefix, counter := eventlog.ParseGeneratedID(first.ID)
		isAlone := counter <= eventlog.MinRunCounter && !eventlog.IsLegacyID(first.ID)
		if isAlone || first.Seq != o.earlier.LastSeq+1 || first.ID != cmp.Or(expectedID, first.ID) {
			return
		}
		o.earlier.LastSeq, o.earlier.EventCount = first.Seq, o.earlier.EventCount+1
		expectedID = eventlog.FormatGeneratedID(prefix, counter+1)
	}
}

func (s *Store) listClientIDs() []string {
	return slices.DeleteFunc([]string{s.options.ClientID, s.origin.FormerClientID}, func(id string) bool { return id == "" })
}

// estimateOwnSize returns the least that readOwnEvents would download. It leaves errors to that call.
func (s *Store) estimateOwnSize(ctx context.Context, snapshotCursor Cursor) int {
	all, err := s.endpoint.getAPI().CountClientEvents(ctx, s.options.StoreID, snapshotCursor, s.listClientIDs())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || all.LastSeq <= s.machineStatus.Cursor.Seq {
		return 0
	}
	skippedCount := all.EventCount - len(s.own.Events) - s.own.Discarded.EventCount
	return max(0, min(skippedCount*pageOverheadSize, s.options.RecoverySize))
}

// readOwnEvents extends own backward to the device's cursor, or beyond RecoverySize. After an error, another call continues.
func (s *Store) readOwnEvents(ctx context.Context, own *skippedOwnEvents, snapshotCursor Cursor, clientIDs []string) error {
	if own.earlier == nil {
		all, err := s.endpoint.getAPI().CountClientEvents(ctx, s.options.StoreID, snapshotCursor, clientIDs)
		if err != nil {
			return err
		}
		own.earlier = &all
	}
	for earlier := own.earlier; !own.isAbandoned && earlier.EventCount > 0 && own.size <= s.options.RecoverySize; {
		untilSeq := max(s.Status().Cursor.Seq, earlier.FirstSeq-1)
		if earlier.LastSeq <= untilSeq {
			break
		}
		page, err := s.endpoint.getAPI().ReadPage(ctx, s.options.StoreID, apiwire.Query{
			AfterSeq: new(earlier.LastSeq), UntilSeq: &untilSeq, TrustsSeq: true, IsBackward: true, Filter: apiwire.Filter{ClientIDs: clientIDs},
		})
		if err != nil {
			// A rate limit passes, and a failure of the network affects any request.
			if refusal, isRefusal := errors.AsType[*apiwire.Error](err); (isRefusal && refusal.Status == http.StatusTooManyRequests) ||
				s.endpoint.verifyCursor(ctx, snapshotCursor) != nil {
				return err
			}
			own.abandon()
			break
		}
		if page.Cursor.Seq >= earlier.LastSeq {
			return fmt.Errorf("the page before seq %d ends at seq %d: %w", earlier.LastSeq, page.Cursor.Seq, ErrInvalid)
		}
		for _, found := range page.Events {
			record := eventlog.NewRecord(&found.Event)
			own.events, own.size = append(own.events, found.Event), own.size+record.GetSize()
		}
		earlier.LastSeq, earlier.EventCount = page.Cursor.Seq, earlier.EventCount-len(page.Events)
		s.mutex.Lock()
		s.snapshotFailureCount = 0
		s.mutex.Unlock()
	}
	return nil
}
