package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	minRetryAfter = 250 * time.Millisecond
	maxRetryAfter = 30 * time.Second
)

// Gate limits the rate of connection attempts. It gives each refused attempt its
// own time to return, so a crowd comes back spread out even without jitter.
type Gate struct {
	limiter *rate.Limiter
	spacing time.Duration

	mutex     sync.Mutex
	nextRetry time.Time
}

// NewGate admits attemptsPerS attempts per second, and burstCount at once.
func NewGate(attemptsPerS float64, burstCount int) *Gate {
	return &Gate{limiter: rate.NewLimiter(rate.Limit(attemptsPerS), burstCount), spacing: time.Duration(float64(time.Second) / attemptsPerS)}
}

// Admit returns 0, or the delay after which the attempt should be repeated.
func (g *Gate) Admit(now time.Time) (retryAfter time.Duration) {
	if g.limiter.AllowN(now, 1) {
		return 0
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	retryAfter = max(g.nextRetry.Sub(now), minRetryAfter)
	if retryAfter > maxRetryAfter {
		retryAfter = minRetryAfter
	}
	g.nextRetry = now.Add(retryAfter + g.spacing)
	return retryAfter
}
