package deadline

import "time"

// MaxClockStep is twice the longest time for which a running node goes without a flush.
const MaxClockStep = 400 * time.Millisecond

// Clock turns the times that a caller passes into a monotonic time that
// skips jumps and pauses. After a pause of its own process a node has heard
// from nobody, but that says nothing about its peers, so no timeout may expire.
type Clock struct {
	startTime, lastTime time.Time
	elapsed             time.Duration
	maxStep             time.Duration
}

// NewClock returns a clock that counts at most maxStep between two calls of Advance.
// If now is zero, it starts with the first call.
func NewClock(now time.Time, maxStep time.Duration) Clock {
	return Clock{startTime: now, lastTime: now, maxStep: maxStep}
}

// Advance moves the clock to now and returns the elapsed duration.
func (c *Clock) Advance(now time.Time) time.Duration {
	if c.startTime.IsZero() {
		*c = NewClock(now, c.maxStep)
	}
	c.elapsed += min(max(now.Sub(c.lastTime), 0), c.maxStep)
	c.lastTime = now
	return c.elapsed
}

// ConvertToTime returns the caller's time at which the clock will read elapsed.
func (c *Clock) ConvertToTime(elapsed time.Duration) time.Time {
	return c.lastTime.Add(elapsed - c.elapsed)
}

// AdvanceTime is Advance for a state machine that keeps times instead of durations.
func (c *Clock) AdvanceTime(now time.Time) time.Time {
	elapsed := c.Advance(now)
	return c.startTime.Add(elapsed)
}

// ConvertDeadline returns the caller's time at which AdvanceTime will reach deadline, if that is set.
func (c *Clock) ConvertDeadline(deadline time.Time) time.Time {
	if deadline.IsZero() {
		return deadline
	}
	return c.ConvertToTime(deadline.Sub(c.startTime))
}
