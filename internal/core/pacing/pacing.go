package pacing

import "time"

// Period is the least duration of a Load.
const Period = 100 * time.Millisecond

// Load holds the measurements of one period.
type Load struct {
	Duration  time.Duration
	CoreCount int
	// SetCount is the number of replica sets in the cluster, or 0.
	SetCount int
	// LiveTime is the sum of the durations of reads from devices, iterations of the node's loop and flushes.
	// It includes their preemptions. LoopTime is the part of the iterations, and FanOutTime that of the flushes of large feeds.
	LiveTime, LoopTime, FanOutTime time.Duration
	// CPUTime is that of the whole process.
	CPUTime time.Duration
	// SchedulingDelay is the mean wait for a processor, whether the cause is this
	// process, another one, a hypervisor or a CPU quota.
	SchedulingDelay time.Duration
	// NetworkDelay is by how much a round trip to a typical peer exceeds that link's best.
	NetworkDelay time.Duration
	// LoopDelay is the mean time for which an input waits until the running iteration of the node's loop ends.
	LoopDelay time.Duration
	// FlushDelay is the mean time for which a feed that is due waits for its flush.
	FlushDelay time.Duration
	// DeviceRoundTrip is the mean over the node's devices.
	DeviceRoundTrip time.Duration
	// IsBudgetExhausted means that background work has mostly waited for the budget.
	IsBudgetExhausted bool
}
