package pacing

import "time"

const (
	// MaxInterval leaves most of a device's shortest timeout for queues.
	MaxInterval = 250 * time.Millisecond

	// BusyInterval is that of a node with enough load to avoid needless work.
	BusyInterval = 15 * time.Millisecond
	// OverloadInterval is that of a node past its capacity, where throughput counts more than latency.
	OverloadInterval = 80 * time.Millisecond

	// A node that has no queues uses referenceInterval at referencePacketRate per second,
	// and four times as much at twice that rate.
	referenceInterval   = 10 * time.Millisecond
	referencePacketRate = 11_500
	// Without queues, the interval is at most the devices' round trip by roundTripDivisor.
	roundTripDivisor = 2

	// queueDelayFactor is about the number of queues that an event passes.
	queueDelayFactor = 5
	// The loop batches by itself, so its delay stays short until it is nearly saturated.
	loopDelayFactor = 45
	// toleratedDelay is the jitter of an idle node's timers and wake-ups.
	toleratedDelay = time.Millisecond
	// Queues raise the interval to at most maxIntervalPerPacket for each packet in a second.
	// With few packets, their cause is not work that batching could save.
	maxIntervalPerPacket = 20 * time.Microsecond

	// A period moves the interval by a smoothingDivisor-th of the way to its target. That
	// target is at most maxTargetFactor times the interval, so one stall is not taken for load.
	smoothingDivisor = 5
	maxTargetFactor  = 2

	// marginFactor is about the ratio of the p99 latency to the interval.
	marginFactor = 8

	iterationsPerInterval = 12
	// minIterationInterval is the resolution of timers.
	minIterationInterval = time.Millisecond
)

type intervalController struct{ value time.Duration }

// update makes the interval proportional to the delay in queues. Batching thus adds a
// bounded multiple of what events wait anyway, and ends together with its cause.
func (c *intervalController) update(load Load) {
	packetRate := float64(load.PacketCount) / load.Duration.Seconds()
	relativeRate := packetRate / referencePacketRate
	preventive := min(time.Duration(relativeRate*relativeRate*float64(referenceInterval)), load.DeviceRoundTrip/roundTripDivisor)

	queueDelay := max(load.NetworkDelay, load.SchedulingDelay) - toleratedDelay
	corrective := min(max(queueDelayFactor*queueDelay, loopDelayFactor*load.LoopDelay), time.Duration(packetRate)*maxIntervalPerPacket)

	target := min(max(preventive, corrective), maxTargetFactor*max(c.value, referenceInterval), MaxInterval)
	c.value += (target - c.value) / smoothingDivisor
}

// GetIterationInterval returns how long input may wait for the next iteration of the node's
// loop. The inputs of an iteration share its wake-up, its syncs and its message to each peer.
func GetIterationInterval(interval time.Duration) time.Duration {
	if interval < iterationsPerInterval*minIterationInterval {
		return 0
	}
	return interval / iterationsPerInterval
}

// GetConnectionShare returns the share of its usual rate at which a node admits connections. Past
// its capacity, devices take its delays for dead links, and their attempts would sustain the overload.
func GetConnectionShare(interval time.Duration) float64 {
	ratio := float64(OverloadInterval) / float64(max(interval, OverloadInterval))
	return ratio * ratio * ratio
}

// GetMinMargin returns the delay that devices should expect of a node with interval.
func GetMinMargin(interval time.Duration) time.Duration { return marginFactor * interval }
