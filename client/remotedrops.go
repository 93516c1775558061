package client

import (
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// dropLookupInterval separates two lookups of the same event IDs if the first has found nothing or failed.
const dropLookupInterval = time.Minute

// advancePosition yields the messages of position.Advance, and then the drops that only the server knows.
func (s *Store) advancePosition(ctx context.Context, position *eventstream.Position, records []Record, snapshot storeSnapshot, filter apiwire.Filter) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for message := range position.Advance(records, snapshot.device, filter) {
			if !yield(message) {
				return
			}
		}
		if ids := position.ListUnknownIDs(snapshot.device); len(ids) > 0 && snapshot.State.isAtHead() {
			position.ReportDrops(s.findRemoteDrops(ctx, ids, snapshot.device))(yield)
		}
	}
}

// findRemoteDrops returns those of ids that have a tombstone. A failure leaves them open, and fails no local read.
func (s *Store) findRemoteDrops(ctx context.Context, ids []string, device *eventstream.Device) (drops []eventstream.Drop) {
	key := strings.Join(ids, "\n")
	if _, isRecent := s.recentDropLookups.Load(key); isRecent {
		return nil
	}
	clientID := device.ClientID
	if device.HasRandomClientID {
		clientID = "" // The other copy may have replaced it.
	}
	_ = s.callServer(ctx, device.Cursor.Seq, func(ctx context.Context) error {
		for chunk := range slices.Chunk(ids, eventlog.MaxPushEventCount) {
			found, err := s.endpoint.getAPI().FindDrops(ctx, s.options.StoreID, apiwire.OutcomeRequest{ClientID: clientID, IDs: chunk})
			if err != nil {
				return err
			}
			for _, drop := range found {
				kind := Dropped
				if drop.IsRefused {
					kind = Refused
				}
				drops = append(drops, eventstream.Drop{EventID: drop.ID, Kind: kind})
			}
		}
		return nil
	})
	if len(drops) == 0 && ctx.Err() == nil {
		s.recentDropLookups.Store(key, true)
		time.AfterFunc(dropLookupInterval, func() {
			s.recentDropLookups.Delete(key)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			// A new tombstone wakes no live stream.
			s.notifyChange()
		})
	}
	return drops
}
