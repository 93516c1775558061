package link

import (
	"context"
	"sync/atomic"
	"time"
)

// preparationTime is how long after the start of the process a new Clock has its time 0.
const preparationTime = 10_000 * time.Hour

// Clock gives the time of a run from the monotonic clock. It is far before time 0
// until SetOrigin moves it forward. It is safe for concurrent use.
type Clock struct {
	// origin is time 0, relative to processStart.
	origin atomic.Int64
}

// NewClock returns a Clock whose time 0 is not yet known.
func NewClock() *Clock {
	clock := new(Clock)
	clock.origin.Store(int64(preparationTime))
	return clock
}

// SetOrigin sets time 0. Later steps of the wall clock have no effect.
func (c *Clock) SetOrigin(origin time.Time) {
	c.origin.Store(int64(time.Since(processStart) + time.Until(origin)))
}

func (c *Clock) hasOrigin() bool { return c.getOrigin() != preparationTime }

func (c *Clock) getOrigin() time.Duration { return time.Duration(c.origin.Load()) }

// Now returns the time since time 0.
func (c *Clock) Now() time.Duration { return time.Since(processStart) - c.getOrigin() }

// ConvertTime returns the moment at which Now returns at.
func (c *Clock) ConvertTime(at time.Duration) time.Time { return processStart.Add(c.getOrigin() + at) }

// SleepUntil waits until the time at. It returns false if ctx has ended.
func (c *Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	if delay := at - c.Now(); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
