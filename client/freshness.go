package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/wistera/lineal/internal/device/freshness"
)

var monotonicOrigin = time.Now()

// freshnessState is guarded by the Store's mutex.
type freshnessState struct {
	freshness *freshness.Tracker
	// announcedFreshness is what the consumers of Changes were last woken for.
	announcedFreshness viewFreshness
}

type viewFreshness struct {
	// state replaces StateLive.
	state         ConnectionState
	syncedAt      int64
	answeredCount int
}

func convertTime(now time.Time) freshness.Time {
	return freshness.Time{Unix: now.UnixMilli(), Monotonic: now.Sub(monotonicOrigin).Milliseconds()}
}

// readFreshness depends on now, so that it is right after a suspension and while a callback blocks sync.
func (s *Store) readFreshness(now time.Time) viewFreshness {
	status := s.freshness.GetStatus(convertTime(now))
	result := viewFreshness{StateLive, status.SyncedAt, status.AnsweredCount}
	if status.IsLate {
		result.state = StateCatchingUp
	} else if now.UnixMilli() >= status.ExpiryTime {
		result.state = StateStale
	}
	return result
}

// announceFreshness returns when it must be called again without further input, or the zero time.
func (s *Store) announceFreshness(now time.Time) time.Time {
	if current := s.readFreshness(now); current != s.announcedFreshness {
		s.announcedFreshness = current
		s.notifyChange()
	}
	expiryTime := s.freshness.GetStatus(convertTime(now)).ExpiryTime
	if expiryTime == math.MaxInt64 || expiryTime <= now.UnixMilli() {
		return time.Time{}
	}
	return now.Add(time.Duration(expiryTime-now.UnixMilli()) * time.Millisecond)
}

// WaitUntilSynced waits until the view has every event that was acknowledged before the call, to any
// client, no event is pending and the topics are the requested ones.
// It asks the store's leader, so it also waits while the Store is
// offline or its node has no contact with a majority. It fails when ctx ends or sync stops.
func (s *Store) WaitUntilSynced(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var tracker *freshness.Tracker
	for requestNumber, headSeq, hasHead := 0, uint64(0), false; ; {
		// A recovery replaces the tracker, and makes its heads obsolete.
		if tracker != s.freshness {
			tracker, requestNumber, hasHead = s.freshness, s.freshness.RequestHead(), false
			s.flushIfConnected()
		}
		if !hasHead {
			headSeq, hasHead = s.freshness.GetHead(requestNumber)
		}
		status := s.getStatus()
		if status.State != StateStopped && hasHead && s.machineStatus.IsLive && status.Cursor.Seq >= headSeq && status.PendingCount == 0 && !status.IsChangingTopics {
			return nil
		}
		if status.State == StateStopped || ctx.Err() != nil {
			return fmt.Errorf("wait for store %q, which is %s with %d pending events: %w",
				s.options.StoreID, status.State, status.PendingCount, errors.Join(context.Cause(ctx), status.LastError))
		}
		changed := s.getChangeSignal()
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
}
