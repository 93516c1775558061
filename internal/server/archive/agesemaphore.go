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
	holderCount          int
	// waiters is in the order of eventTime.
	waiters []*ageWaiter
}

type ageWaiter struct {
	eventTime time.Time
	weight    int64
	isGranted chan struct{}
}

// acquire waits until the holders leave some capacity, which weight may exceed.
func (s *ageSemaphore) acquire(ctx context.Context, eventTime time.Time, weight int64) (release func(), _ error) {
	waiter := &ageWaiter{eventTime, weight, make(chan struct{})}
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
				s.holderCount, s.usedWeight = s.holderCount-1, s.usedWeight-weight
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
	for change(); len(s.waiters) > 0 && (s.usedWeight < s.capacity || s.holderCount < s.minHolderCount); s.waiters = s.waiters[1:] {
		s.holderCount, s.usedWeight = s.holderCount+1, s.usedWeight+s.waiters[0].weight
		close(s.waiters[0].isGranted)
	}
}
