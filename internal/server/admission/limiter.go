package admission

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// BytesPerEvent is the size from which data counts as a further event.
	BytesPerEvent = 4 << 10
	// burstDuration is how far a sender may run ahead of its rate.
	burstDuration = 2 * time.Second
	// maxWaivedDebt extends the burst by the longest timeout of a turn.
	maxWaivedDebt = burstDuration + 8*time.Second
	// generationSize bounds the state. A sender is forgotten after at least this many others have pushed.
	generationSize = 1 << 15
)

// senderKey names a client, or a whole store if clientID is empty.
type senderKey struct{ storeID, clientID string }

// PushLimiter enforces the configured rates, whatever the load. It limits the events per second of each client and each store, with
// the generic cell rate algorithm. A push is admitted whole if its sender is
// within the limit before it, so no push is too large to pass.
type PushLimiter struct {
	clientRate, storeRate float64
	seed                  maphash.Seed

	mutex     sync.Mutex
	startTime time.Time
	// Both generations map a sender's hash to the time after startTime at which its admitted
	// events fit its rate. Without strings and lists, a lookup misses the cache only once.
	current, previous map[uint64]time.Duration
	waiters           waiters
	// reserved maps a sender's hash to the cost of its pushes that hold a waiver.
	reserved map[uint64]time.Duration
}

// NewPushLimiter takes positive rates, in events per second.
func NewPushLimiter(clientRate, storeRate float64) *PushLimiter {
	return &PushLimiter{clientRate: clientRate, storeRate: storeRate, seed: maphash.MakeSeed(), current: map[uint64]time.Duration{}, reserved: map[uint64]time.Duration{}}
}

// Admit charges a push of eventCount events and size bytes and returns 0, or
// charges nothing and returns the delay after which the push may pass.
func (p *PushLimiter) Admit(now time.Time, storeID, clientID string, eventCount, size int) (retryAfter time.Duration) {
	return p.admitPush(now, storeID, clientID, eventCount, size, false)
}

// ReserveWaiver is for a push with the token of a turn that Admit has refused. It returns nil if a sender
// is beyond maxWaivedDebt. Until release, the push counts only against other waivers, since its token may be invalid.
func (p *PushLimiter) ReserveWaiver(now time.Time, storeID, clientID string, eventCount, size int) (release func()) {
	clientKey, storeKey := p.hashSenders(storeID, clientID)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := now.Sub(p.startTime)
	if max(p.getDebt(elapsed, clientKey)+p.reserved[clientKey], p.getDebt(elapsed, storeKey)+p.reserved[storeKey]) > maxWaivedDebt {
		return nil
	}
	clientCost, storeCost := p.computeCosts(eventCount, size)
	p.addReservedCost(clientKey, clientCost)
	p.addReservedCost(storeKey, storeCost)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.addReservedCost(clientKey, -clientCost)
		p.addReservedCost(storeKey, -storeCost)
	}
}

func (p *PushLimiter) addReservedCost(key uint64, cost time.Duration) {
	if p.reserved[key] += cost; p.reserved[key] == 0 {
		delete(p.reserved, key)
	}
}

func (p *PushLimiter) hashSenders(storeID, clientID string) (clientKey, storeKey uint64) {
	return maphash.Comparable(p.seed, senderKey{storeID, clientID}), maphash.Comparable(p.seed, senderKey{storeID: storeID})
}

func (p *PushLimiter) computeCosts(eventCount, size int) (clientCost, storeCost time.Duration) {
	cost := float64(max(1, eventCount, size/BytesPerEvent)) * float64(time.Second)
	return time.Duration(cost / p.clientRate), time.Duration(cost / p.storeRate)
}

// Charge counts a push that has committed although Admit had refused it.
func (p *PushLimiter) Charge(now time.Time, storeID, clientID string, eventCount, size int) {
	p.admitPush(now, storeID, clientID, eventCount, size, true)
}

func (p *PushLimiter) admitPush(now time.Time, storeID, clientID string, eventCount, size int, isForced bool) (retryAfter time.Duration) {
	clientKey, storeKey := p.hashSenders(storeID, clientID)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTime.IsZero() {
		p.startTime = now
	}
	elapsed := now.Sub(p.startTime)
	clientDebt, storeDebt := p.getDebt(elapsed, clientKey), p.getDebt(elapsed, storeKey)
	storeBurst := p.waiters.getStoreBurst(elapsed, storeKey, clientKey)
	if excess := max(clientDebt-burstDuration, storeDebt-storeBurst); excess > 0 && !isForced {
		// The sender returns with half a burst, enough for several pipelined pushes.
		if clientDebt > burstDuration {
			return excess + burstDuration/2
		}
		retryAfter = excess + storeBurst/2
		p.waiters.recordRefusal(elapsed, storeKey, clientKey, retryAfter)
		return retryAfter
	}
	p.waiters.recordAdmission(clientKey)
	clientCost, storeCost := p.computeCosts(eventCount, size)
	p.current[clientKey] = elapsed + clientDebt + clientCost
	p.current[storeKey] = elapsed + storeDebt + storeCost
	if len(p.current) >= generationSize {
		p.previous, p.current = p.current, map[uint64]time.Duration{}
	}
	return 0
}

func (p *PushLimiter) getDebt(elapsed time.Duration, key uint64) time.Duration {
	paidUntil, isFound := p.current[key]
	if !isFound {
		// A sender that is only refused must stay known too.
		if paidUntil, isFound = p.previous[key]; isFound {
			p.current[key] = paidUntil
		}
	}
	return max(paidUntil-elapsed, 0)
}
