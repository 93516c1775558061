package archive

import (
	"context"
	"slices"
	"sync"
	"time"
)

// ageSemaphore is a weighted semaphore that serves the waiter with the oldest events first. It is safe for concurrent use.
type ageSemaphore struct {
	// minHolderCount holders are admitted at any capacity, so that one stalled request does not stop the others.
	minHolderCount int

	mutex                sync.Mutex
	capacity, usedWeight int64
	holders              []*ageWaiter
	// waiters is in the order of eventTime.
	waiters []*ageWaiter
}

type ageWaiter struct {
	eventTime time.Time
	weight    int64
	isGranted chan struct{}
	// From lateDuration after grantTime on, a holder is late, unless that is 0.
	lateDuration time.Duration
	grantTime    time.Time
}

// acquire waits until the holders leave some capacity, which weight may exceed. If the caller holds it for longer
// than a positive lateDuration, only minHolderCount others that are not late hold it meanwhile.
func (s *ageSemaphore) acquire(ctx context.Context, eventTime time.Time, weight int64, lateDuration time.Duration) (release func(), _ error) {
	waiter := &ageWaiter{eventTime: eventTime, weight: weight, isGranted: make(chan struct{}), lateDuration: lateDuration}
	s.applyChange(func() {
		index := len(s.waiters)
		for index > 0 && s.waiters[index-1].eventTime.After(eventTime) {
			index--
		}
		s.waiters = slices.Insert(s.waiters, index, waiter)
	})
	release = func() {
		s.applyChange(func() {
			if index := slices.Index(s.waiters, waiter); index >= 0 {
				s.waiters = slices.Delete(s.waiters, index, index+1)
			} else {
				index = slices.Index(s.holders, waiter)
				s.holders, s.usedWeight = slices.Delete(s.holders, index, index+1), s.usedWeight-weight
			}
		})
	}
	select {
	case <-waiter.isGranted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// addCapacity ignores a positive change unless there are waiters, because an unused capacity has not been tested.
func (s *ageSemaphore) addCapacity(change, minCapacity int64) {
	s.applyChange(func() {
		if change < 0 || len(s.waiters) > 0 {
			s.capacity = max(s.capacity+change, minCapacity)
		}
	})
}

// applyChange calls change with the mutex, and then admits the waiters that fit.
func (s *ageSemaphore) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for change(); len(s.waiters) > 0 && s.hasCapacity(); s.waiters = s.waiters[1:] {
		first := s.waiters[0]
		s.holders, s.usedWeight, first.grantTime = append(s.holders, first), s.usedWeight+first.weight, time.Now()
		close(first.isGranted)
	}
}

// hasCapacity requires the mutex.
func (s *ageSemaphore) hasCapacity() bool {
	lateCount := 0
	for _, holder := range s.holders {
		if holder.lateDuration > 0 && time.Since(holder.grantTime) > holder.lateDuration {
			lateCount++
		}
	}
	return len(s.holders) < s.minHolderCount || s.usedWeight < s.capacity && (lateCount == 0 || len(s.holders)-lateCount < s.minHolderCount)
}
