package client

import (
	"sync"
	"time"
)

// deadlineTimer calls fire, with mutex locked, by the deadline of a state machine. mutex also guards it.
type deadlineTimer struct {
	mutex *sync.Mutex
	fire  func()
	// timer fires at dueTime, or is stopped if that is zero.
	timer   *time.Timer
	dueTime time.Time
}

// fireBy takes the zero time for no deadline. One that moves later leaves the timer
// alone: an early call is cheaper than a timer update for every frame.
func (t *deadlineTimer) fireBy(now, deadline time.Time) {
	if deadline.IsZero() || (!t.dueTime.IsZero() && !deadline.Before(t.dueTime)) {
		return
	}
	if t.dueTime = deadline; t.timer != nil {
		t.timer.Reset(deadline.Sub(now))
		return
	}
	t.timer = time.AfterFunc(deadline.Sub(now), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.dueTime = time.Time{}
		t.fire()
	})
}

func stopTimer(timer **time.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}
