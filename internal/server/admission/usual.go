package admission

import "time"

const (
	// Under overload, a store may push at usualRateFactor times its usual rate, and run usualBurst ahead of that.
	usualRateFactor = 2
	usualBurst      = 500 * time.Millisecond
	// A usual rate is the mean of up to maxSampleCount periods. After minSampleCount, a period counts
	// with at most usualRateFactor times the mean, so that a burst does not become usual.
	minSampleCount, maxSampleCount = 2, 60
	// minUsualCost, for each period, is that of a store whose credit in the fair queue suffices.
	minUsualCost = flowCredit / 8
)

// usualRate is the load of a store that has caused no overload. With equal shares alone, a burst of
// many small stores would displace a large one whose load has not changed.
type usualRate struct {
	// These are the costs of a mean period and of the current one.
	meanCost, cost time.Duration
	sampleCount    int
	// hasExceededShare keeps the current period from raising meanCost, if pushes waited in it.
	hasExceededShare bool
	// paidTime is when the work that take has admitted fits the rate.
	paidTime time.Time
}

// take reports whether the window hasRoom and cost is within the rate, and if so charges it.
func (u *usualRate) take(now time.Time, cost time.Duration, hasRoom bool) bool {
	u.hasExceededShare = true
	debt := max(u.paidTime.Sub(now), 0).Seconds() + period.Seconds()*cost.Seconds()/(usualRateFactor*u.meanCost.Seconds())
	if !hasRoom || debt > usualBurst.Seconds() {
		return false
	}
	u.paidTime = now.Add(time.Duration(debt * float64(time.Second)))
	return true
}

// exceeds reports whether the cost of the current period is above factor times a known mean.
func (u *usualRate) exceeds(factor float64) bool {
	return u.sampleCount >= minSampleCount && float64(u.cost) > factor*float64(u.meanCost)
}

func (u *usualRate) finishPeriod(isQuiet bool) {
	if u.hasExceededShare && !isQuiet {
		u.cost = min(u.cost, u.meanCost)
	} else if u.exceeds(usualRateFactor) {
		u.cost = usualRateFactor * u.meanCost
	}
	u.sampleCount = min(u.sampleCount+1, maxSampleCount)
	u.meanCost += (u.cost - u.meanCost) / time.Duration(u.sampleCount)
	if u.cost, u.hasExceededShare = 0, false; u.meanCost < minUsualCost {
		*u = usualRate{}
	}
}

// usualRates holds the recently active stores by their IDs.
type usualRates map[string]*usualRate

func (r usualRates) open(storeID string) *usualRate {
	opened := r[storeID]
	if opened == nil {
		opened = &usualRate{}
		r[storeID] = opened
	}
	return opened
}
