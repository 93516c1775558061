package admission

import "time"

const (
	// minLaneRate guarantees progress on a saturated node, at about 1% of a core.
	minLaneRate     = 8 << 20
	initialLaneRate = 32 << 20
	// maxSchedulingDelay is above the 1 ms by which a timer of an idle process may be late.
	maxSchedulingDelay = 2500 * time.Microsecond
	// With these factors, the rate settles where about one tick in 12 is late.
	rateIncrease = 1.02
	rateDecrease = 0.8
)

// rateController searches for the highest rate that does not delay live work.
type rateController struct {
	bytesPerS float64
}

func newRateController() rateController { return rateController{bytesPerS: initialLaneRate} }

// update takes the observations of one tick. isExhausted means that the rate was the limit.
func (c *rateController) update(schedulingDelay time.Duration, isExhausted bool) {
	switch {
	case schedulingDelay > maxSchedulingDelay:
		c.bytesPerS = max(c.bytesPerS*rateDecrease, minLaneRate)
	case isExhausted:
		c.bytesPerS *= rateIncrease
	}
}
