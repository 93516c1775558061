// Package admission decides which connection attempts and pushes a node takes on.
// Its types are safe for concurrent use.
package admission

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	minRetryAfter = 250 * time.Millisecond
	maxRetryAfter = 30 * time.Second

	// counterCount bounds the state. Sources whose hashes collide share a counter.
	counterCount = 1 << 16
	// maxRank is the sum of the bit lengths of an Attempt's four counters.
	maxRank = 4 * 16
	// loopAttemptCount is the count of a client's recent attempts that shows that it ignores retryAfter.
	loopAttemptCount = 32
)

// Attempt names the sources of a connection attempt. None of them is verified yet.
type Attempt struct{ StoreID, ClientID, Token, Host string }

// Gate limits the rate of connection attempts. It gives each refused attempt its
// own time to return, so a crowd comes back spread out even without jitter.
//
// An attempt's rank grows with the recent attempts of its sources, and it must leave
// tokens in the bucket in proportion. So clients in a reconnect loop get only the
// capacity that others leave, even if they change their IDs or share a proxy with them.
type Gate struct {
	attemptsPerS  float64
	tokensPerRank float64
	seed          maphash.Seed

	mutex     sync.Mutex
	limiter   *rate.Limiter
	nextRetry time.Time
	// attemptCounts are halved for each second after decayTime.
	attemptCounts [counterCount]uint16
	decayTime     time.Time
}

// NewGate admits attemptsPerS attempts per second, and burstCount to twice as many at once.
func NewGate(attemptsPerS float64, burstCount int) *Gate {
	return &Gate{
		attemptsPerS: attemptsPerS, tokensPerRank: float64(burstCount) / maxRank,
		seed: maphash.MakeSeed(), limiter: rate.NewLimiter(rate.Limit(attemptsPerS), 2*burstCount),
	}
}

// SetShare scales the rate of NewGate.
func (g *Gate) SetShare(now time.Time, share float64) {
	g.limiter.SetLimitAt(now, rate.Limit(share*g.attemptsPerS))
}

// Admit returns 0, or the delay after which attempt should be repeated.
func (g *Gate) Admit(now time.Time, attempt Attempt) (retryAfter time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.decayCounts(now)
	clientCount := g.countAttempt(Attempt{StoreID: attempt.StoreID, ClientID: attempt.ClientID})
	rank := bits.Len16(clientCount)
	for _, source := range [...]Attempt{{StoreID: attempt.StoreID}, {Token: attempt.Token}, {Host: attempt.Host}} {
		rank += bits.Len16(g.countAttempt(source))
	}
	if g.limiter.TokensAt(now) >= 1+float64(rank)*g.tokensPerRank && g.limiter.AllowN(now, 1) {
		return 0
	}
	retryAfter = max(g.nextRetry.Sub(now), minRetryAfter)
	if retryAfter > maxRetryAfter {
		retryAfter = minRetryAfter
	}
	if clientCount < loopAttemptCount {
		g.nextRetry = now.Add(retryAfter + time.Duration(float64(time.Second)/float64(g.limiter.Limit())))
	}
	return retryAfter
}

func (g *Gate) countAttempt(source Attempt) uint16 {
	count := &g.attemptCounts[maphash.Comparable(g.seed, source)%counterCount]
	*count = max(*count, *count+1) // saturates
	return *count
}

func (g *Gate) decayCounts(now time.Time) {
	if elapsedS := now.Sub(g.decayTime) / time.Second; elapsedS > 0 {
		g.decayTime = now
		for index := range g.attemptCounts {
			g.attemptCounts[index] >>= elapsedS
		}
	}
}
