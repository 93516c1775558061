package pacing

import "time"

// The length of an epoch is 0, or MinEpochLength times a power of two. The ends of a long epoch
// are thus also ends of the shorter ones, and nodes with different loads still share rounds.
const (
	// MinEpochLength is twice the resolution of timers.
	MinEpochLength = 2 * time.Millisecond
	// BusyEpochLength is the longest epoch of a node with idle processors.
	BusyEpochLength = 16 * time.Millisecond
	// TargetEpochLength is the longest epoch of a node without queues.
	TargetEpochLength = 32 * time.Millisecond
	// MaxEpochLength leaves most of a device's shortest timeout for queues.
	MaxEpochLength = 128 * time.Millisecond
)

const (
	// With idle processors, the length is at most the devices' round trip by roundTripDivisor, or maxNearLength.
	roundTripDivisor = 2
	maxNearLength    = 4 * time.Millisecond
	// Processors count as scarce if live work takes maxLiveShare of all cores or the loop maxLoopShare of one,
	// and from maxContendedShare if other work makes this process wait for maxSchedulingWait.
	maxLiveShare      = 0.45
	maxLoopShare      = 0.6
	maxContendedShare = 0.15
	maxSchedulingWait = 1400 * time.Microsecond
	// Beyond BusyEpochLength, a doubling saves roundCoreCount for each replica set and half of the large feeds' flushes.
	// If that is below minSavedShare of the live work, as with many events of small stores, processors
	// count as scarce only without an idle core, or from maxUnbatchedWait.
	roundCoreCount, minSavedShare = 0.08, 0.1
	maxUnbatchedWait              = 2 * maxSchedulingWait
	// That wait has one sample in each period, so its average is longer and its samples are capped.
	schedulingPeriodCount = 10
	// minQueueDelay is above the jitter of an idle node's timers and wake-ups.
	minQueueDelay = 2 * time.Millisecond
	// An epoch is halved only if the load is below shorteningMargin times the limit that doubled it,
	// because the shorter epoch costs more.
	shorteningMargin = 0.6
	// The averages follow a change of the length within these numbers of periods.
	lengtheningPeriodCount = 2
	shorteningPeriodCount  = 5
	averagedPeriodCount    = 3

	// Each replica set has its own rounds, so a node counts its load once for each, up to maxSetCount.
	// Otherwise more nodes would only shorten the epochs of the same work: journal/replica-sets.md.
	maxSetCount = 4

	// At TargetEpochLength, large feeds skip every other epoch once work waits for maxFanOutDelay on average, and until
	// it waits for less than minFanOutDelay. The average is slow, and its samples are capped, so that a garbage
	// collection is no cause. journal/slow-fan-out.md has the measurements.
	minFanOutDelay, maxFanOutDelay = TargetEpochLength / 20, TargetEpochLength / 8
	fanOutPeriodCount              = 20

	// marginFactor is about the ratio of the p99 latency to the length.
	marginFactor = 8
)

// getLiveCoreLimit returns the cores of live work from which an epoch of length is doubled to save
// processor time, although processors are idle. Below getLiveCoreLimit(0), batching has nothing to save.
func getLiveCoreLimit(length time.Duration) float64 {
	if length == 0 {
		return 0.15
	}
	return 0.24
}

// EpochController chooses the length of a node's epochs. Its zero value is that of an idle node.
type EpochController struct {
	length time.Duration
	// periodCount counts the periods since length changed.
	periodCount int
	coreCount   int
	// These are moving averages.
	liveCoreCount, liveShare, loopShare, savedShare float64
	queueDelay, fanOutDelay, schedulingWait         time.Duration
	isFanOutSlow                                    bool
}

// GetLength returns the time for which live input is collected, or 0.
func (c *EpochController) GetLength() time.Duration { return c.length }

// IsFanOutSlow reports whether large feeds should be flushed only in every other epoch. That saves
// most of what a longer epoch would, and delays no small store.
func (c *EpochController) IsFanOutSlow() bool { return c.isFanOutSlow && c.length == TargetEpochLength }

// Update takes the latest period.
func (c *EpochController) Update(load Load) {
	c.coreCount = load.CoreCount
	liveCoreCount := load.LiveTime.Seconds() / load.Duration.Seconds()
	setCount := float64(min(max(load.SetCount, 1), maxSetCount))
	c.liveCoreCount += (liveCoreCount*setCount - c.liveCoreCount) / averagedPeriodCount
	savedCoreCount := roundCoreCount*setCount + load.FanOutTime.Seconds()/load.Duration.Seconds()/2
	c.savedShare += (savedCoreCount/max(liveCoreCount, savedCoreCount) - c.savedShare) / averagedPeriodCount
	c.liveShare += (liveCoreCount/float64(load.CoreCount) - c.liveShare) / averagedPeriodCount
	c.loopShare += (load.LoopTime.Seconds()/load.Duration.Seconds() - c.loopShare) / averagedPeriodCount
	// The cap keeps one stall from being taken for load.
	queueDelay := min(max(load.LoopDelay, load.FlushDelay, load.NetworkDelay), 2*(c.length+minQueueDelay))
	c.queueDelay += (queueDelay - c.queueDelay) / averagedPeriodCount
	c.fanOutDelay += (min(queueDelay, 2*maxFanOutDelay) - c.fanOutDelay) / fanOutPeriodCount
	isWaiting := c.fanOutDelay > maxFanOutDelay || c.isFanOutSlow && c.fanOutDelay > minFanOutDelay
	c.isFanOutSlow = isWaiting && c.length >= TargetEpochLength && c.savedShare >= minSavedShare && c.liveCoreCount > getLiveCoreLimit(0)

	c.schedulingWait += (min(load.SchedulingDelay, 4*maxSchedulingWait) - c.schedulingWait) / schedulingPeriodCount

	shorter := (c.length / 2).Truncate(MinEpochLength)
	switch c.periodCount++; {
	case c.periodCount >= lengtheningPeriodCount && c.isTooShort(c.length, 1, load.DeviceRoundTrip):
		c.length, c.periodCount = max(2*c.length, MinEpochLength), 0
	case c.periodCount >= shorteningPeriodCount && c.length > 0 && !c.IsFanOutSlow() && !c.isTooShort(shorter, shorteningMargin, load.DeviceRoundTrip):
		c.length, c.periodCount = shorter, 0
	}
}

// isTooShort reports whether the load exceeds margin times a limit of an epoch of length.
func (c *EpochController) isTooShort(length time.Duration, margin float64, deviceRoundTrip time.Duration) bool {
	switch {
	case c.liveCoreCount <= margin*getLiveCoreLimit(0):
		return false
	case 2*length <= min(max(deviceRoundTrip/roundTripDivisor, maxNearLength), BusyEpochLength) && c.liveCoreCount > margin*getLiveCoreLimit(length):
		return true
	case length < TargetEpochLength && c.areProcessorsScarce(length, margin):
		return true
	}
	// The burst of a node that keeps up delays its work by at most half an epoch on average.
	return length < MaxEpochLength && float64(c.queueDelay-length/2) > margin*float64(length/2+minQueueDelay)
}

func (c *EpochController) areProcessorsScarce(length time.Duration, margin float64) bool {
	if length == BusyEpochLength && c.savedShare < minSavedShare {
		margin = max(margin, 1-minSavedShare)
		return c.liveShare > margin*max(1-1/float64(c.coreCount), maxLiveShare) || float64(c.schedulingWait) > margin*float64(maxUnbatchedWait)
	}
	isContended := c.liveShare > margin*maxContendedShare && float64(c.schedulingWait) > margin*float64(maxSchedulingWait)
	return isContended || c.liveShare > margin*maxLiveShare || c.loopShare > margin*maxLoopShare
}

// GetEpochDelay returns the time from now to the end of the current epoch. Epochs end at the
// multiples of their length on the wall clock, so nodes agree on them without messages.
func GetEpochDelay(now time.Time, length time.Duration) time.Duration {
	return length - time.Duration(now.UnixNano())%length
}

// GetMinMargin returns the delay that devices should expect of a node with epochLength.
func GetMinMargin(epochLength time.Duration) time.Duration { return marginFactor * epochLength }
