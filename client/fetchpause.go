package client

import (
	"context"
	"time"
)

// fetchPauseFactor times its duration is the longest pause after a download of events that the device no longer retains.
const fetchPauseFactor = 3

// recordFetch follows such a download, which began at startTime.
func (s *Store) recordFetch(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fetchPauseEndTime = time.Now().Add(fetchPauseFactor * time.Since(startTime))
}

// yieldToSync leaves the link to sync until the device is at the head and its current pending events have
// their outcomes. A download takes half of a narrow link, with which sync may fall behind without bound.
func (s *Store) yieldToSync(ctx context.Context) {
	s.mutex.Lock()
	ctx, cancel := context.WithDeadline(ctx, s.fetchPauseEndTime)
	awaitedCount := s.getStatus().PendingCount
	s.mutex.Unlock()
	defer cancel()
	previousCount := awaitedCount
	for status := range s.Changes(ctx) {
		// A commit in the same change hides an outcome, which only prolongs the pause.
		awaitedCount, previousCount = awaitedCount-max(previousCount-status.PendingCount, 0), status.PendingCount
		if status.State != StateCatchingUp && (status.State != StateLive || awaitedCount <= 0) {
			return
		}
	}
}
