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

	maxNetworkDelay = 8 * time.Millisecond
	// The network's delay is known only after some round trips. So the rate falls at
	// most once in networkHoldTickCount ticks, and grows slowly near the link's capacity.
	networkHoldTickCount = 25
	networkRateIncrease  = 1.001
)

// rateController searches for the highest rate that does not delay live work.
type rateController struct {
	bytesPerS, minBytesPerS float64
	// The network's delay last reduced the rate from congestedRate, quietTickCount ticks ago.
	congestedRate  float64
	quietTickCount int
}

func newRateController() rateController {
	minBytesPerS := float64(minRatePerCore * runtime.GOMAXPROCS(0))
	return rateController{bytesPerS: 2 * minBytesPerS, minBytesPerS: minBytesPerS, quietTickCount: networkHoldTickCount}
}

// update takes the observations of one tick. isExhausted means that the rate was the limit.
func (c *rateController) update(schedulingDelay, networkDelay time.Duration, isExhausted bool) {
	c.quietTickCount++
	switch {
	case schedulingDelay > maxSchedulingDelay:
		c.bytesPerS *= rateDecrease
	case networkDelay > maxNetworkDelay:
		if c.quietTickCount >= networkHoldTickCount {
			c.congestedRate, c.quietTickCount = c.bytesPerS, 0
			c.bytesPerS *= rateDecrease
		}
	case isExhausted && c.bytesPerS >= c.congestedRate*rateDecrease && c.bytesPerS < c.congestedRate*3:
		c.bytesPerS *= networkRateIncrease
	case isExhausted:
		c.bytesPerS *= rateIncrease
	}
	c.bytesPerS = max(c.bytesPerS, c.minBytesPerS)
}
