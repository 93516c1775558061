package link

import (
	"context"
	"sync/atomic"
	"time"
)

// preparationTime is how long before time 0 a new Clock starts.
const preparationTime = 10_000 * time.Hour

// Clock gives the time of a run from the monotonic clock. It is far before time 0
// until SetOrigin moves it forward. It is safe for concurrent use.
type Clock struct {
	creation time.Time
	// origin is time 0, relative to creation.
	origin atomic.Int64
}

// NewClock returns a Clock whose time 0 is not yet known.
func NewClock() *Clock {
	clock := &Clock{creation: time.Now()}
	clock.origin.Store(int64(preparationTime))
	return clock
}

// SetOrigin sets time 0. Later steps of the wall clock have no effect.
func (c *Clock) SetOrigin(origin time.Time) {
	c.origin.Store(int64(time.Since(c.creation) + time.Until(origin)))
}

func (c *Clock) hasOrigin() bool { return c.origin.Load() != int64(preparationTime) }

// Now returns the time since time 0.
func (c *Clock) Now() time.Duration { return time.Since(c.creation) - time.Duration(c.origin.Load()) }

// ConvertTime returns the moment at which Now returns at.
func (c *Clock) ConvertTime(at time.Duration) time.Time {
	return c.creation.Add(time.Duration(c.origin.Load()) + at)
}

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
