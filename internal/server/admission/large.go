package admission

import "time"

const (
	// MinLargeEventSize is the mean size of a push's events, in bytes, from which it has Work.IsLarge.
	MinLargeEventSize = 32 << 10
	// largeWindow is about 10 ms of replication. One push may overshoot it.
	largeWindow = (512 << 10) * byteCost
	// A push leaves that window without a receipt after holdFactor times its cost, as it must if its leader is slow.
	holdFactor, maxHoldTimeout = 50, 250 * time.Millisecond
	// Even one large push at a time keeps the disks busy. While about largeOverloadCost waits,
	// each therefore holds the window for pauseFactor times its duration after its receipt.
	largeOverloadCost = (8 << 20) * byteCost
	pauseFactor       = 5
)

// largeCapacity bounds the pushes of large events that a node sends to all leaders together. Such an event
// cannot be split, and every push waits behind it in the links and the logs of all replicas. The windows of
// the leaders alone would admit one each, and more until the delay of all pushes has reached targetDelay.
type largeCapacity struct{}

func (largeCapacity) hasRoom(_ time.Time, used usage) bool      { return used.cost < largeWindow }
func (largeCapacity) recordStart(work Work) time.Duration       { return work.Cost }
func (largeCapacity) recordEnd(time.Time, Grant, time.Duration) {}
func (largeCapacity) startPeriod(time.Time, float64)            {}

// largeHold is a Grant of the largeCapacity, which its timer finishes.
type largeHold struct {
	grant Grant
	timer *time.Timer
}

func startLargeHold(grant Grant) *largeHold {
	return &largeHold{grant, time.AfterFunc(min(holdFactor*grant.cost, maxHoldTimeout), func() { grant.Finish(grant.cost) })}
}

// release ends h, which may be nil, after the pause for a push that wasExecuted.
func (h *largeHold) release(wasExecuted bool) {
	if h == nil || !h.timer.Stop() {
		return
	}
	r := h.grant.resource
	now := r.lock()
	isOverloaded := time.Duration(r.waiterCount)*h.grant.cost >= largeOverloadCost
	r.unlock(now)
	if duration := now.Sub(h.grant.startTime); !wasExecuted {
		h.grant.Finish(0)
	} else if isOverloaded {
		h.timer.Reset(min(pauseFactor*duration, maxHoldTimeout-duration))
	} else {
		h.grant.Finish(h.grant.cost)
	}
}
