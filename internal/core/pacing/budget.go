package pacing

import (
	"math"
	"time"
)

const (
	// byteCost is the processor time for sending or decoding a byte of history, with the kernel's share.
	byteCost = 3 * time.Nanosecond

	// Background work gets assuredShare of the cores however busy they are, because a hypervisor
	// delays idle nodes too. Only the network lowers the budget further, down to minShare.
	assuredShare = 0.1
	minShare     = assuredShare / 8
	// targetSchedulingDelay is above the 1 ms by which a timer of an idle process may be late.
	targetSchedulingDelay = 1500 * time.Microsecond
	// maxSchedulingDelay bounds the effect of one pause of the process.
	maxSchedulingDelay = 3 * targetSchedulingDelay
	// budgetGain doubles the budget of an idle node in about six periods. initialBudgetGain
	// applies until assuredShare or the first sign of load.
	budgetGain        = 0.2
	initialBudgetGain = 0.8
	// unusedDecrease keeps a storm from starting with the budget that an idle node once had.
	unusedDecrease = 0.95

	// Beyond assuredShare, the process may use only maxBusyShare of the cores.
	// Without idle ones, each garbage collection stalls live work while the mean delay
	// stays low. The limit also spreads the work that follows each finished download.
	maxBusyShare = 0.6

	maxNetworkDelay = 20 * time.Millisecond
	// pingWakeUpCount is how often a ping and its answer wait for a processor, which is not the network's delay.
	pingWakeUpCount = 4
	// The network's delay is known only after some round trips. So the budget falls
	// only while the queue is not draining. For networkMemoryPeriodCount periods, it
	// then grows slowly beyond the reduced value.
	networkDecrease          = 0.8
	networkIncrease          = 1.05
	networkMemoryPeriodCount = 100
)

// EstimateCost returns the charge to the budget for sending or decoding size bytes.
func EstimateCost(size int) time.Duration { return time.Duration(size) * byteCost }

// BudgetController searches for the highest budget that does not delay live work.
type BudgetController struct {
	coreCount, value, gain float64
	// usableCoreCount is below coreCount while other processes take the cores.
	usableCoreCount float64

	// safeValue is the budget after the latest reduction for the network's delay.
	safeValue float64
	// previousNetworkDelay is that of the previous period.
	previousNetworkDelay time.Duration
	slowPeriodCount      int
}

// NewBudgetController returns that of an idle node.
func NewBudgetController(coreCount int) *BudgetController {
	return &BudgetController{coreCount: float64(coreCount), usableCoreCount: float64(coreCount), value: 2 * minShare * float64(coreCount), gain: initialBudgetGain}
}

// GetBudget returns the number of cores that background work may use.
func (c *BudgetController) GetBudget() float64 { return c.value }

// Update takes the latest period.
func (c *BudgetController) Update(load Load) {
	schedulingDelay := min(load.SchedulingDelay, maxSchedulingDelay)
	pressure := float64(schedulingDelay) / float64(targetSchedulingDelay)
	networkDelay := load.NetworkDelay - pingWakeUpCount*schedulingDelay
	c.updateUsableCoreCount(load)
	assuredFactor := assuredShare * c.usableCoreCount / c.value
	if pressure > 1 || networkDelay > maxNetworkDelay/2 || assuredFactor < 1 {
		c.gain = budgetGain
	}
	busyShare := load.CPUTime.Seconds() / (c.coreCount * load.Duration.Seconds())
	factor := min(math.Exp2(c.gain*(1-pressure)), max(math.Exp2(maxBusyShare-busyShare), assuredFactor))
	if !load.IsBudgetExhausted {
		factor = min(factor, unusedDecrease)
	}
	// The budget approaches the assured one from below, and does not fall under it.
	factor = max(factor, min(assuredFactor, networkIncrease))
	switch {
	case networkDelay > maxNetworkDelay && networkDelay >= c.previousNetworkDelay:
		factor = min(factor, networkDecrease)
		c.safeValue, c.slowPeriodCount = c.value*factor, networkMemoryPeriodCount
	case networkDelay > maxNetworkDelay, !load.IsBudgetExhausted:
		factor = min(factor, 1)
	case c.slowPeriodCount > 0 && c.value >= c.safeValue:
		factor = min(factor, networkIncrease)
	}
	c.value = max(c.value*factor, minShare*c.usableCoreCount)
	c.previousNetworkDelay, c.slowPeriodCount = networkDelay, max(c.slowPeriodCount-1, 0)
}

// GetUsableCoreCount returns the cores to which assured shares refer.
func (c *BudgetController) GetUsableCoreCount() float64 { return c.usableCoreCount }

// updateUsableCoreCount takes a long wait for a processor to mean that the process gets no more than it
// uses. Several nodes on the same cores would otherwise assure background work more than all of them.
func (c *BudgetController) updateUsableCoreCount(load Load) {
	if usedCoreCount := load.CPUTime.Seconds() / load.Duration.Seconds(); load.SchedulingDelay > 2*targetSchedulingDelay && load.CPUTime > 0 {
		c.usableCoreCount += (min(max(usedCoreCount, minUsableCoreCount), c.coreCount) - c.usableCoreCount) * contentionGain
	} else {
		c.usableCoreCount = min(c.usableCoreCount*recoveryFactor, c.coreCount)
	}
}

// usableCoreCount follows contention within a few periods, and doubles in 2.5 s without it.
// With less than minUsableCoreCount, a storm takes minutes: journal/storm-admission.md.
const minUsableCoreCount, contentionGain, recoveryFactor = 2, 0.6, 1.03
