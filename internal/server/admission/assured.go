package admission

import (
	"sync"
	"time"
)

const (
	// The assured rate is assuredRateFactor times the node's usual rate, plus assuredPushShare of its cores.
	assuredRateFactor, assuredPushShare = 1.5, 0.05
	// assuredBurst is short, because the start of an overload gets it too.
	assuredBurst = 150 * time.Millisecond
	// maxAssuredDelay bounds the work in flight at that rate, for a leader that cannot even carry it.
	maxAssuredDelay = 1500 * time.Millisecond
	// maxQuietDuration is the time over which the usual rate is a mean.
	maxQuietDuration = 30 * time.Second
)

// assuredRate is the rate of pushes that a node admits although their receipts are late. A load that has not
// risen is not the cause of a longer delay, as of a slow disk or link, and a window would add its own queue to it.
type assuredRate struct {
	mutex sync.Mutex
	// These are in cores. usualRate is the mean over quietDuration, in which no window was full.
	minRate, usualRate float64
	quietDuration      time.Duration
	credit             time.Duration
	refillTime         time.Time
	// cost and wasFull describe the time since the last sample.
	cost    time.Duration
	wasFull bool
}

// hasRoom takes the cost in flight of a full window.
func (a *assuredRate) hasRoom(now time.Time, usedCost time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rate := a.refill(now)
	a.wasFull = true
	return a.credit > 0 && float64(usedCost) < rate*float64(maxAssuredDelay)
}

// charge takes every admitted push.
func (a *assuredRate) charge(now time.Time, cost time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rate := a.refill(now)
	a.cost, a.credit = a.cost+cost, max(a.credit-cost, -max(cost, time.Duration(rate*float64(assuredBurst))))
}

func (a *assuredRate) refill(now time.Time) (rate float64) {
	rate = a.minRate + assuredRateFactor*a.usualRate
	if now.After(a.refillTime) {
		a.credit = time.Duration(min(float64(a.credit)+rate*float64(now.Sub(a.refillTime)), rate*float64(assuredBurst)))
		a.refillTime = now
	}
	return rate
}

// takeSample ends a time of duration.
func (a *assuredRate) takeSample(duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The time before the first pushes would dilute the mean.
	if !a.wasFull && (a.cost > 0 || a.quietDuration >= maxQuietDuration) {
		a.quietDuration = max(min(a.quietDuration+duration, maxQuietDuration), duration)
		a.usualRate += (a.cost.Seconds() - a.usualRate*duration.Seconds()) / a.quietDuration.Seconds()
	}
	a.cost, a.wasFull = 0, false
}
