package admission

import "time"

const (
	// loadGroupSteady holds the stores that push at most steadyRateFactor times their usual rate, and run at most
	// steadyBurst ahead of that. The group gets the same share as all other stores of its tenant together, and divides
	// it by the usual rates. With an equal share for each store, a burst of many small stores would displace a large one whose load has not changed.
	loadGroupSteady               = "steady"
	steadyRateFactor, steadyBurst = 2, 500 * time.Millisecond
	// A store's usual rate is the mean of up to maxSampleCount periods without a backlog. A period that differs from
	// it by restartFactor starts a new mean, as after an import or when the store's devices or leader have moved.
	maxSampleCount, restartFactor = 60, 8
	// Below minSteadyCost in each period, a store has only its credit in the fair queue. Below minUsualCost, it is forgotten.
	minSteadyCost, minUsualCost = flowCredit / 8, flowCredit / 32
	// maxRateDebt is the longest time after which a load that has fallen counts as within its rate again.
	maxRateDebt = 2 * period
)

// rateDebt measures by how much a load is ahead of an allowed cost for each period.
type rateDebt struct {
	// paidTime is when the added work fits that rate.
	paidTime time.Time
}

// predict returns the debt after a further cost.
func (d *rateDebt) predict(now time.Time, cost, allowedCost time.Duration) time.Duration {
	return max(d.paidTime.Sub(now), 0) + time.Duration(float64(period)*float64(cost)/float64(allowedCost))
}

func (d *rateDebt) add(now time.Time, cost, allowedCost time.Duration) {
	d.paidTime = now.Add(min(d.predict(now, cost, allowedCost), maxRateDebt))
}

// usualRate has the costs of a mean period and of the current one.
type usualRate struct {
	meanCost, cost time.Duration
	sampleCount    int
}

// addSample ends a period, which gets a weight of at least 1/maxCount in meanCost.
func (u *usualRate) addSample(maxCount int) {
	u.sampleCount = min(u.sampleCount+1, maxCount)
	u.meanCost, u.cost = u.meanCost+(u.cost-u.meanCost)/time.Duration(u.sampleCount), 0
}

type storeRate struct {
	usualRate
	debt rateDebt
}

// storeRates holds the recently active stores by their IDs. It only orders the fair queue, and never widens a window.
type storeRates map[string]*storeRate

func (r storeRates) recordArrival(now time.Time, work Work) {
	rate := r[work.StoreID]
	if rate == nil {
		rate = &storeRate{}
		r[work.StoreID] = rate
	}
	if rate.cost += work.Cost; rate.meanCost >= minSteadyCost {
		rate.debt.add(now, work.Cost, steadyRateFactor*rate.meanCost)
	}
}

// findSteadyCost returns the usual cost of a period, if the store is steady and stays so with work.
func (r storeRates) findSteadyCost(now time.Time, work Work) (usualCost time.Duration, isSteady bool) {
	rate := r[work.StoreID]
	if rate == nil || rate.meanCost < minSteadyCost {
		return 0, false
	}
	return rate.meanCost, rate.debt.predict(now, work.Cost, steadyRateFactor*rate.meanCost) <= steadyBurst
}

// finishPeriod raises a rate only after a period that isQuiet, so that an overload does not become usual.
func (r storeRates) finishPeriod(isQuiet bool) {
	for storeID, rate := range r {
		if isQuiet && restartFactor*min(rate.cost, rate.meanCost) < max(rate.cost, rate.meanCost) {
			rate.sampleCount, rate.debt = 0, rateDebt{}
		}
		if isQuiet || rate.cost == 0 {
			rate.addSample(maxSampleCount)
		}
		if rate.cost = 0; rate.meanCost < minUsualCost {
			delete(r, storeID)
		}
	}
}
