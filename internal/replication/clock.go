package replication

import "time"

// Clock turns the times that a caller passes into a monotonic duration that
// skips jumps and pauses. After a pause of its own process a node has heard
// from nobody, but that says nothing about its peers, so no timeout may expire.
type Clock struct {
	lastTime time.Time
	elapsed  time.Duration
	maxStep  time.Duration
}

// NewClock returns a clock that counts at most maxStep between two calls of Advance.
func NewClock(now time.Time, maxStep time.Duration) Clock {
	return Clock{lastTime: now, maxStep: maxStep}
}

// Advance moves the clock to now and returns the elapsed duration.
func (c *Clock) Advance(now time.Time) time.Duration {
	c.elapsed += min(max(now.Sub(c.lastTime), 0), c.maxStep)
	c.lastTime = now
	return c.elapsed
}

// ConvertToTime returns the caller's time at which the clock will read elapsed.
func (c *Clock) ConvertToTime(elapsed time.Duration) time.Time {
	return c.lastTime.Add(elapsed - c.elapsed)
}
