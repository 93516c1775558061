// Package linklimit computes the commit-to-visible latency of an ideal protocol on the
// links of a store. The server takes no time, and no device waits for another. Unlike
// the network floor, it counts download bandwidth and reconnecting.
//
// An event commits in its device's order. With conflict keys, that is when it arrives or,
// if it is conditional, once its author has downloaded the job's previous such event. In
// store scope, it is one round trip after its author is within maxLag of the head.
//
// The model assumes a steady rate and rare conflicts: it is no bound for bursts or hot keys.
package linklimit

import (
	"iter"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// TickInterval is the model's resolution.
	TickInterval = 10 * time.Millisecond
	maxLag       = time.Second
	// Events that commit more than maxDrainTime after the load count as committed then.
	maxDrainTime = time.Minute
	// maxReceiverCount bounds the samples of one event.
	maxReceiverCount = 48
)

// Sample is the latency of one event on one receiver.
type Sample struct {
	Writer, Receiver *workload.Network
	Latency          time.Duration
}

// device is one link of the store.
type device struct {
	*link.Model
	// arrivals holds when the device has the events of each tick.
	arrivals []time.Duration
	// commitTick is that of its latest event.
	commitTick int
}

// findResumeTime returns when a message that is in transit from start to end can be sent again, or start.
func (d *device) findResumeTime(start, end time.Duration) time.Duration {
	for _, outage := range d.Outages {
		if outage.Start > end || outage.End+maxDrainTime < start {
			continue
		}
		connectTime := d.GetConnectTime(outage.End)
		if resumeTime := connectTime + d.GetRoundTrip(connectTime)/2; start < resumeTime {
			return resumeTime
		}
	}
	return start
}

// findUploadTick returns the tick that follows the arrival of a message that is ready at the given time.
func (d *device) findUploadTick(at time.Duration) int {
	for {
		arrival := d.GetFloor(at)
		resumeTime := d.findResumeTime(at, arrival)
		if resumeTime == at {
			return min(int(arrival/TickInterval)+1, len(d.arrivals)-1)
		}
		at = resumeTime
	}
}

func (d *device) computeArrivals(tickCount, tickSize int) {
	queue, sendTime := d.NewQueue(link.Down), time.Duration(0)
	for d.arrivals = make([]time.Duration, 0, tickCount); len(d.arrivals) < tickCount; {
		sendTime = max(sendTime, toTime(len(d.arrivals)))
		arrival := queue.Send(sendTime, tickSize)
		if resumeTime := d.findResumeTime(sendTime, arrival); resumeTime != sendTime {
			queue.Clear()
			sendTime = resumeTime
		} else {
			d.arrivals = append(d.arrivals, arrival)
		}
	}
}

func toTime(tick int) time.Duration { return time.Duration(tick) * TickInterval }

// ListSamples returns the latencies of the store's events after the warm-up, if each
// takes eventSize bytes on a link.
func ListSamples(store *workload.Store, usesKeys bool, eventSize float64) iter.Seq[Sample] {
	return func(yield func(Sample) bool) {
		load, devices := store.Workload, make([]device, store.Group.DeviceCount)
		for index := range devices {
			devices[index].Model = link.NewModel(store, new(store.GetDevice(index)))
			devices[index].computeArrivals(int((load.Duration+maxDrainTime)/TickInterval), int(eventSize*store.EventRate*TickInterval.Seconds()))
		}
		jobTicks, stride := map[int][]int{}, len(devices)/maxReceiverCount+1
		for eventIndex, event := range store.LiveEvents() {
			writer := &devices[event.Writer]
			tick := max(writer.findUploadTick(event.Time), writer.commitTick)
			if usesKeys && event.Type.IsConditional() {
				tick = writer.waitForConflicts(event.Time, tick, jobTicks[event.Job])
				position, _ := slices.BinarySearch(jobTicks[event.Job], tick)
				jobTicks[event.Job] = slices.Insert(jobTicks[event.Job], position, tick)
			}
			if writer.commitTick = tick; !usesKeys {
				tick = writer.waitForHead(tick, load.Duration)
			}
			if event.Time < load.Warmup || writer.IsDown(event.Time) {
				continue
			}
			for index := eventIndex % stride; index < len(devices); index += stride {
				receiver := &devices[index]
				if receiver != writer && !receiver.IsDown(event.Time) && !yield(Sample{writer.Network, receiver.Network, receiver.arrivals[tick] - event.Time}) {
					return
				}
			}
		}
	}
}

// waitForConflicts delays tick by a replay for each of the sorted conflictTicks that d had not seen at commitTime.
func (d *device) waitForConflicts(commitTime time.Duration, tick int, conflictTicks []int) int {
	for _, conflictTick := range conflictTicks {
		if conflictTick <= tick && d.arrivals[conflictTick] > commitTime {
			tick = max(tick, d.findUploadTick(d.arrivals[conflictTick]))
		}
	}
	return tick
}

func (d *device) waitForHead(tick int, loadEnd time.Duration) int {
	for d.arrivals[tick]-toTime(tick) > maxLag && toTime(tick) < loadEnd {
		tick++
	}
	return d.findUploadTick(d.arrivals[tick])
}
