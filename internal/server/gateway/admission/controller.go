package admission

import (
	"math"
	"runtime"
	"time"
)

const (
	// assuredRatePerCore takes about a tenth of the processors. Live work fills any that
	// are free with smaller batches, and a hypervisor delays idle nodes too, so the
	// scheduling delay alone would starve catch-up. Only the network lowers the rate
	// further, down to minRatePerCore.
	assuredRatePerCore = 32 << 20
	minRatePerCore     = 4 << 20
	// targetSchedulingDelay is above the 1 ms by which a timer of an idle process may be late.
	targetSchedulingDelay = 1500 * time.Microsecond
	// maxSchedulingDelay caps each sample, so that one pause of the process is not taken for load.
	maxSchedulingDelay = 4 * targetSchedulingDelay
	// rateGain doubles the rate of an idle node in about six periods. initialRateGain
	// applies until the first sign of load.
	rateGain        = 0.2
	initialRateGain = 0.8

	// Beyond the assured rate, the process may use only maxBusyShare of the processors.
	// Without idle ones, each garbage collection stalls live work while the mean delay
	// stays low. The limit also spreads the work that follows each finished download.
	maxBusyShare = 0.6
	// busyGain is the number of doublings by which a period changes the rate, for each unit of the busy share.
	busyGain = 1.0

	maxNetworkDelay = 20 * time.Millisecond
	// pingWakeUpCount is how often a ping and its answer wait for a processor, which is not the network's delay.
	pingWakeUpCount = 4
	// The network's delay is known only after some round trips. So the rate falls
	// only while the queue is not draining. For networkMemoryPeriodCount periods, it
	// then grows slowly beyond the reduced rate.
	networkRateDecrease      = 0.8
	networkRateIncrease      = 1.05
	networkMemoryPeriodCount = 100

	// lateTickDuration is the time between two ticks that shows a queue for the processors.
	lateTickDuration = tickInterval + 2*time.Millisecond
	// maxRefillDuration bounds the burst after a pause of the process.
	maxRefillDuration = 4 * tickInterval

	// periodTickCount is the number of ticks whose mean decides one change of the rate.
	periodTickCount = 25
)

// rateController searches for the highest rate that does not delay live work.
type rateController struct {
	bytesPerS, minBytesPerS, assuredBytesPerS float64
	gain                                      float64
	// skippedDuration is that of the previous tick if it added no credit, and else 0.
	skippedDuration time.Duration

	// Sums over the ticks of the current period.
	tickCount, exhaustedCount int
	schedulingDelay           time.Duration
	busyShare                 float64

	// safeRate is the rate after the latest reduction for the network's delay.
	safeRate float64
	// previousNetworkDelay is that of the previous period.
	previousNetworkDelay time.Duration
	slowPeriodCount      int
}

func newRateController() rateController {
	coreCount := float64(runtime.GOMAXPROCS(0))
	return rateController{
		bytesPerS: 2 * minRatePerCore * coreCount, minBytesPerS: minRatePerCore * coreCount,
		assuredBytesPerS: assuredRatePerCore * coreCount, gain: initialRateGain,
	}
}

// update takes the observations of one tick. busyShare is the share of the processors
// that the process used. isExhausted means that the rate was the limit.
func (c *rateController) update(schedulingDelay, networkDelay time.Duration, busyShare float64, isExhausted bool) {
	c.busyShare += busyShare
	c.schedulingDelay += min(schedulingDelay, maxSchedulingDelay)
	if isExhausted {
		c.exhaustedCount++
	}
	if c.tickCount++; c.tickCount < periodTickCount {
		return
	}

	load := float64(c.schedulingDelay) / float64(periodTickCount*targetSchedulingDelay)
	networkDelay -= pingWakeUpCount * c.schedulingDelay / periodTickCount
	if load > 1 || networkDelay > maxNetworkDelay/2 {
		c.gain = rateGain
	}
	factor := math.Exp2(c.gain * (1 - load))
	factor = min(factor, max(math.Exp2(busyGain*(maxBusyShare-c.busyShare/periodTickCount)), c.assuredBytesPerS/c.bytesPerS))
	// The rate approaches the assured one from below, and does not fall under it.
	factor = max(factor, min(c.assuredBytesPerS/c.bytesPerS, networkRateIncrease))
	switch {
	case networkDelay > maxNetworkDelay && networkDelay >= c.previousNetworkDelay:
		factor = min(factor, networkRateDecrease)
		c.safeRate, c.slowPeriodCount = c.bytesPerS*factor, networkMemoryPeriodCount
	case networkDelay > maxNetworkDelay, c.exhaustedCount < periodTickCount/2:
		factor = min(factor, 1)
	case c.slowPeriodCount > 0 && c.bytesPerS >= c.safeRate:
		factor = min(factor, networkRateIncrease)
	}
	c.bytesPerS = max(c.bytesPerS*factor, c.minBytesPerS)
	c.previousNetworkDelay, c.slowPeriodCount = networkDelay, max(c.slowPeriodCount-1, 0)
	c.tickCount, c.exhaustedCount, c.schedulingDelay, c.busyShare = 0, 0, 0, 0
}

// takeRefill returns the credit, in bytes, for a tick that lasted duration.
//
// A late tick adds none. The rate reacts too slowly for a garbage collection, and the Go
// scheduler polls sockets and resumes preempted goroutines promptly only when its queues
// empty. If the next tick is late too, the lane was not the cause, and gets both refills.
func (c *rateController) takeRefill(duration time.Duration) float64 {
	switch {
	case duration < lateTickDuration:
		c.skippedDuration = 0
	case c.skippedDuration == 0:
		c.skippedDuration, duration = duration, 0
	default:
		c.skippedDuration, duration = 0, duration+c.skippedDuration
	}
	return c.bytesPerS * min(duration, maxRefillDuration).Seconds()
}
