package admission

import "time"

const (
	// maxBurstReduction is the part of a store's burst that is kept for its longest waiting clients.
	maxBurstReduction = burstDuration * 3 / 4
	// minWaitScale keeps the reduction small while all waits are short.
	minWaitScale = 5 * time.Second
	// waitLifetime is how long after its retry delay a wait still counts. It covers an SDK's backoff.
	waitLifetime = 10 * time.Second
)

// wait has times after PushLimiter.startTime.
type wait struct{ duration, updateTime, expiryTime time.Duration }

// waiters orders the clients that a store's rate has refused. With equal bursts they would
// all return at the same time, and the nearest ones would take the whole rate.
type waiters struct {
	// byClient holds each client's wait since its last admitted push, and byStore the longest recent one.
	byClient, byStore map[uint64]wait
}

func (w *waiters) getClientWait(now time.Duration, clientKey uint64) time.Duration {
	if known := w.byClient[clientKey]; now < known.expiryTime {
		return known.duration + now - known.updateTime
	}
	return 0
}

// getStoreBurst returns how far ahead of its rate the store may be at a push of the client.
func (w *waiters) getStoreBurst(now time.Duration, storeKey, clientKey uint64) time.Duration {
	longest := w.byStore[storeKey]
	if now >= longest.expiryTime {
		return burstDuration
	}
	difference := max(longest.duration-w.getClientWait(now, clientKey), 0)
	return burstDuration - time.Duration(float64(maxBurstReduction)*float64(difference)/float64(max(longest.duration, minWaitScale)))
}

func (w *waiters) recordRefusal(now time.Duration, storeKey, clientKey uint64, retryAfter time.Duration) {
	refused := wait{w.getClientWait(now, clientKey), now, now + retryAfter + waitLifetime}
	if w.byClient == nil || len(w.byClient) >= generationSize || len(w.byStore) >= generationSize {
		w.byClient, w.byStore = map[uint64]wait{}, map[uint64]wait{}
	}
	w.byClient[clientKey] = refused
	if longest := w.byStore[storeKey]; now >= longest.expiryTime || refused.duration >= longest.duration {
		w.byStore[storeKey] = refused
	}
}

func (w *waiters) recordAdmission(clientKey uint64) { delete(w.byClient, clientKey) }
