package admission

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// BytesPerEvent is the size from which data counts as a further event.
	BytesPerEvent = 4 << 10
	// burstDuration is how far a sender may run ahead of its rate.
	burstDuration = 2 * time.Second
	// maxSenderCount bounds the state. The senders that are evicted are the least active.
	maxSenderCount = 1 << 15
)

// senderKey names a client, or a whole store if clientID is empty.
type senderKey struct{ storeID, clientID string }

// PushLimiter limits the events per second of each client and each store, with
// the generic cell rate algorithm. A push is admitted whole if its sender is
// within the limit before it, so no push is too large to pass.
type PushLimiter struct {
	clientRate, storeRate float64

	mutex sync.Mutex
	// paidUntil holds the time at which a sender's admitted events fit its rate.
	paidUntil *simplelru.LRU[senderKey, time.Time]
}

// NewPushLimiter takes positive rates, in events per second.
func NewPushLimiter(clientRate, storeRate float64) *PushLimiter {
	paidUntil, _ := simplelru.NewLRU[senderKey, time.Time](maxSenderCount, nil) // fails only for a size below 1
	return &PushLimiter{clientRate: clientRate, storeRate: storeRate, paidUntil: paidUntil}
}

// Admit charges a push of eventCount events and size bytes and returns 0, or
// charges nothing and returns the delay after which the push may pass.
func (p *PushLimiter) Admit(now time.Time, storeID, clientID string, eventCount, size int) (retryAfter time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clientKey, storeKey := senderKey{storeID, clientID}, senderKey{storeID: storeID}
	clientDebt, storeDebt := p.getDebt(now, clientKey), p.getDebt(now, storeKey)
	if excess := max(clientDebt, storeDebt) - burstDuration; excess > 0 {
		// The sender returns with half a burst, enough for several pipelined pushes.
		return excess + burstDuration/2
	}
	cost := float64(max(1, eventCount, size/BytesPerEvent)) * float64(time.Second)
	p.paidUntil.Add(clientKey, now.Add(clientDebt+time.Duration(cost/p.clientRate)))
	p.paidUntil.Add(storeKey, now.Add(storeDebt+time.Duration(cost/p.storeRate)))
	return 0
}

func (p *PushLimiter) getDebt(now time.Time, key senderKey) time.Duration {
	paidUntil, _ := p.paidUntil.Get(key)
	return max(paidUntil.Sub(now), 0)
}
