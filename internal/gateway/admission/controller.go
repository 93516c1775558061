package admission

import (
	"runtime"
	"time"
)

const (
	// minRatePerCore guarantees progress on a saturated node, at about 1% of its processors.
	minRatePerCore = 4 << 20
	// maxSchedulingDelay is above the 1 ms by which a timer of an idle process may be late.
	maxSchedulingDelay = 2500 * time.Microsecond
	// With these factors, the rate settles where about one tick in 12 is late.
	rateIncrease = 1.02
	rateDecrease = 0.8

	maxNetworkDelay = 20 * time.Millisecond
	// The network's delay is known only after some round trips. So the rate falls at
	// most once in networkHoldTickCount ticks, and only while the queue is not draining.
	// For networkMemoryTickCount ticks, it then grows slowly beyond the reduced rate.
	networkHoldTickCount   = 25
	networkMemoryTickCount = 2500
	networkRateIncrease    = 1.002
)

// rateController searches for the highest rate that does not delay live work.
type rateController struct {
	bytesPerS, minBytesPerS float64
	// safeRate is the rate after the latest reduction for the network's delay.
	safeRate float64
	// checkedDelay is the excessive delay of checkTickCount ticks ago, or 0 once it has ended.
	checkedDelay   time.Duration
	checkTickCount int
}

func newRateController() rateController {
	minBytesPerS := float64(minRatePerCore * runtime.GOMAXPROCS(0))
	return rateController{bytesPerS: 2 * minBytesPerS, minBytesPerS: minBytesPerS, checkTickCount: networkMemoryTickCount}
}

// update takes the observations of one tick. isExhausted means that the rate was the limit.
func (c *rateController) update(schedulingDelay, networkDelay time.Duration, isExhausted bool) {
	c.checkTickCount++
	switch {
	case schedulingDelay > maxSchedulingDelay:
		c.bytesPerS *= rateDecrease
	case networkDelay <= maxNetworkDelay:
		c.checkedDelay = 0
		if isExhausted && c.checkTickCount < networkMemoryTickCount && c.bytesPerS >= c.safeRate {
			c.bytesPerS *= networkRateIncrease
		} else if isExhausted {
			c.bytesPerS *= rateIncrease
		}
	case c.checkTickCount >= networkHoldTickCount:
		if networkDelay >= c.checkedDelay {
			c.bytesPerS *= rateDecrease
			c.safeRate = c.bytesPerS
		}
		c.checkedDelay, c.checkTickCount = networkDelay, 0
	}
	c.bytesPerS = max(c.bytesPerS, c.minBytesPerS)
}
