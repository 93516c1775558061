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

// dropLookupInterval separates two lookups of the same event IDs.
const dropLookupInterval = time.Minute

// dropLookup is a call of findRemoteDrops, which all reads share.
type dropLookup struct {
	done chan struct{}
	// drops and err are valid once done is closed.
	drops []eventstream.Drop
	err   error
}

func (l *dropLookup) hasSucceeded() bool {
	select {
	case <-l.done:
		return l.err == nil
	default:
		return false
	}
}

// advancePosition yields the messages of position.Advance, and then ends the events that the device has no record of.
// If isLive, it does not wait for the server, whose answer wakes the stream. A failure leaves them open.
func (s *Store) advancePosition(ctx context.Context, position *eventstream.Position, records []Record, snapshot storeSnapshot, filter apiwire.Filter, isLive bool) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for message := range position.Advance(records, snapshot.device, filter) {
			if !yield(message) {
				return
			}
		}
		ids := position.ListUnknownIDs(snapshot.device)
		if len(ids) == 0 || !snapshot.State.isAtHead() {
			return
		}
		lookup := s.startDropLookup(ids, snapshot.device, isLive)
		if !isLive {
			select {
			case <-lookup.done:
			case <-ctx.Done():
			}
		}
		if lookup != nil && lookup.hasSucceeded() {
			position.EndUnknownEvents(ids, lookup.drops)(yield)
		}
	}
}

// startDropLookup returns the running or recent lookup of ids, or starts one. The ids of a live
// stream may change at each step, so if isLive, it returns nil while any other lookup runs.
func (s *Store) startDropLookup(ids []string, device *eventstream.Device, isLive bool) *dropLookup {
	key := strings.Join(ids, "\n")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if recent := s.recentDropLookups[key]; recent != nil || (isLive && s.runningDropLookupCount > 0) {
		return recent
	}
	if s.recentDropLookups == nil {
		s.recentDropLookups = map[string]*dropLookup{}
	}
	lookup := &dropLookup{done: make(chan struct{})}
	s.recentDropLookups[key] = lookup
	s.runningDropLookupCount++
	go func() {
		lookup.drops, lookup.err = s.findRemoteDrops(s.ctx, ids, device)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		close(lookup.done)
		s.runningDropLookupCount--
		s.notifyChange()
		time.AfterFunc(dropLookupInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.recentDropLookups, key)
			// A live stream repeats a lookup that has failed.
			s.notifyChange()
		})
	}()
	return lookup
}

// findRemoteDrops returns those of ids that have a tombstone.
func (s *Store) findRemoteDrops(ctx context.Context, ids []string, device *eventstream.Device) (drops []eventstream.Drop, err error) {
	clientID := device.ClientID
	if slices.ContainsFunc(ids, s.isCopyable) {
		clientID = "" // The other copy may have replaced it.
	}
	err = s.callServer(ctx, device.Cursor.Seq, func(ctx context.Context) error {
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
	return drops, err
}
