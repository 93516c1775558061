// Package link emulates the device links of a workload.
//
// Model and Queue are the pure core: they take virtual time as a parameter, do no
// I/O and start no goroutine. Link applies them to real sockets. Times are relative
// to time 0 of the run. Before time 0 a link has the round trip of second 0 and no
// stalls or outages; these also end at the workload's duration.
package link

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wistera/lineal/internal/harness/workload"
)

// Forever is later than every time of a run.
const Forever = time.Duration(math.MaxInt64)

// Outage is a period in which a link is down, by a disconnect or an offline rule.
type Outage struct {
	workload.Interval
	// IsSilent means that neither end of the old connections is notified.
	IsSilent bool
}

// Model is the timeline of one link. It is immutable and safe for concurrent use.
type Model struct {
	Network *workload.Network
	// Outages is sorted by start. Its entries may overlap.
	Outages []Outage

	roundTrips workload.Stream
	// stalls and downtime are sorted and disjoint.
	stalls, downtime timeline
}

// NewModel draws the timeline of a device, or of a reader that has its own link.
func NewModel(store *workload.Store, device *workload.Device) *Model {
	network, end := device.Network, store.Workload.Duration
	model := &Model{Network: network, roundTrips: store.NewStream("rtt", device.Index)}

	stream := store.NewStream("stall", device.Index)
	for period := range drawPeriods(&stream, network.StallsPerMinute/60, network.StallMs, end) {
		model.stalls = model.stalls.add(period)
	}
	stream = store.NewStream("disconnect", device.Index)
	for period := range drawPeriods(&stream, network.DisconnectsPerHour/3600, network.OutageMs, end) {
		model.Outages = append(model.Outages, Outage{period, stream.Draw() < network.SilentShare})
	}
	for _, period := range device.OfflinePeriods {
		model.Outages = append(model.Outages, Outage{Interval: period})
	}
	slices.SortStableFunc(model.Outages, func(a, b Outage) int { return cmp.Compare(a.Start, b.Start) })
	for _, outage := range model.Outages {
		model.downtime = model.downtime.add(outage.Interval)
	}
	return model
}

// drawPeriods alternates a gap and a duration until end.
func drawPeriods(stream *workload.Stream, rate float64, durationMs workload.Distribution, end time.Duration) func(func(workload.Interval) bool) {
	return func(yield func(workload.Interval) bool) {
		for seconds := stream.DrawExponential(rate); seconds < end.Seconds(); seconds += stream.DrawExponential(rate) {
			start := workload.ToDuration(seconds)
			seconds += durationMs.Draw(stream) / 1000
			if !yield(workload.Interval{Start: start, End: min(end, workload.ToDuration(seconds))}) {
				return
			}
		}
	}
}

// GetRoundTrip returns the round-trip time during the second that contains at.
func (m *Model) GetRoundTrip(at time.Duration) time.Duration {
	stream := m.roundTrips
	stream.Skip(int(max(0, at/time.Second)))
	return workload.ToDuration(m.Network.RoundTripMs.Draw(&stream) / 1000)
}

// IsDown reports whether the link is offline or in an outage.
func (m *Model) IsDown(at time.Duration) bool { return m.downtime.findNext(at).Start <= at }

// HasBeenDown reports whether an outage or an offline period has begun by the given time.
func (m *Model) HasBeenDown(at time.Duration) bool {
	return len(m.downtime) > 0 && m.downtime[0].Start <= at
}

// GetWorkingTime returns how much of a period the link was neither down nor stalled.
func (m *Model) GetWorkingTime(start, end time.Duration) (workingTime time.Duration) {
	for start < end {
		next := m.downtime.findNext(start)
		if stall := m.stalls.findNext(start); stall.Start < next.Start {
			next = stall
		}
		workingTime, start = workingTime+max(min(next.Start, end)-start, 0), next.End
	}
	return workingTime
}

// GetFloor returns the arrival time of an empty message that is ready at the given
// time on an otherwise idle link. The message waits out stalls, outages and offline
// periods, including one that begins while it is in transit.
func (m *Model) GetFloor(at time.Duration) time.Duration {
	for {
		if stall := m.stalls.findNext(at); stall.Start <= at {
			at = stall.End
		}
		arrival, down := at+m.GetRoundTrip(at)/2, m.downtime.findNext(at)
		if down.Start > arrival {
			return arrival
		}
		at = down.End
	}
}

// GetConnectTime returns when a connection attempt that starts at the given time
// has completed its two round trips. It fails if an outage intervenes.
func (m *Model) GetConnectTime(at time.Duration) time.Duration {
	for range 4 {
		if stall := m.stalls.findNext(at); stall.Start <= at {
			at = stall.End
		}
		at += m.GetRoundTrip(at) / 2
	}
	return at
}

// FloorCache makes GetFloor and IsDown cheap for times within the latest few
// seconds. It is not safe for concurrent use.
type FloorCache struct {
	model   *Model
	seconds [4]cachedSecond
}

type cachedSecond struct {
	// end is the end of the second, so that the zero value matches no time.
	end, delay time.Duration
	// isUniform means that no stall or outage affects a message of this second.
	isUniform bool
}

// NewFloorCache returns an empty cache for model.
func NewFloorCache(model *Model) FloorCache { return FloorCache{model: model} }

// GetFloor is Model.GetFloor for a time that is not negative.
func (c *FloorCache) GetFloor(at time.Duration) time.Duration {
	if second := c.findSecond(at); second.isUniform {
		return at + second.delay
	}
	return c.model.GetFloor(at)
}

// IsDown is Model.IsDown for a time that is not negative.
func (c *FloorCache) IsDown(at time.Duration) bool {
	return len(c.model.downtime) > 0 && !c.findSecond(at).isUniform && c.model.IsDown(at)
}

func (c *FloorCache) findSecond(at time.Duration) *cachedSecond {
	index := uint64(at) / uint64(time.Second)
	second, start := &c.seconds[index%uint64(len(c.seconds))], time.Duration(index)*time.Second
	if end := start + time.Second; second.end != end {
		delay := c.model.GetRoundTrip(start) / 2
		isUniform := c.model.stalls.findNext(start).Start >= end && c.model.downtime.findNext(start).Start >= end+delay
		*second = cachedSecond{end, delay, isUniform}
	}
	return second
}

// timeline holds sorted, disjoint intervals that do not touch.
type timeline []workload.Interval

// add requires interval to start no earlier than the previous one.
func (t timeline) add(interval workload.Interval) timeline {
	if last := len(t) - 1; last >= 0 && interval.Start <= t[last].End {
		t[last].End = max(t[last].End, interval.End)
		return t
	}
	return append(t, interval)
}

// findNext returns the first interval that ends after at, or one that never starts.
func (t timeline) findNext(at time.Duration) workload.Interval {
	if index := sort.Search(len(t), func(index int) bool { return t[index].End > at }); index < len(t) {
		return t[index]
	}
	return workload.Interval{Start: Forever, End: Forever}
}
