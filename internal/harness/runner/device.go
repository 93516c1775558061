package runner

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// starvationTimeout is how long before the end of the load a writer's event must
// have been able to reach the cluster for the writer to count as starved.
const starvationTimeout = 5 * time.Second

// device runs one device of the workload, over its emulated link.
type device struct {
	workload.Device
	store *storeRun
	model *link.Model
	link  *link.Link
	app   *app.SharedDevice
	actor *history.ActorRecorder
	// client is nil before open.
	client syncClient
	// filtered is client, or nil for a device that follows the whole store.
	filtered *filteredClient

	mutex sync.Mutex
	// dueEvents wait for the goroutine that commits them, which runs if isCommitting.
	dueEvents    []workload.Event
	isCommitting bool
	// unresolvedTimes holds the scheduled times of the events without an outcome.
	unresolvedTimes []time.Duration
	deliveredSeq    uint64
	deliveryCount   int64
	snapshotCount   int
	floors          link.FloorCache
	catchUps        []catchUp
	// firstWaitTime is when the first event of the measured interval could reach the cluster.
	firstWaitTime time.Duration
	// outcomeTime is that of the latest outcome.
	outcomeTime, longestOutcomeGap, connectedOutcomeGap time.Duration
	// hasOutcome describes the measured interval.
	hasOutcome bool
	isLagging  bool
}

// catchUp tracks the return of a device from one offline period.
type catchUp struct {
	period workload.Interval
	// headSeq is the head at the end of the period. It is set with hasStarted.
	headSeq    uint64
	hasStarted bool
	// downloadEndTime is link.Forever until the device has received headSeq, and
	// endTime until the events that it committed offline have outcomes too.
	downloadEndTime, endTime time.Duration
}

func newDevice(store *storeRun, index int, loop *link.Loop) *device {
	d := &device{Device: store.GetDevice(index), store: store, firstWaitTime: link.Forever}
	d.model = link.NewModel(store.Store.Store, &d.Device)
	d.link, d.floors, d.deliveredSeq = link.New(d.model, store.clock, loop), link.NewFloorCache(d.model), uint64(d.StartSeq)
	d.actor = store.recorder.AddDevice("device "+strconv.Itoa(index), d.ID, d.deliveredSeq)
	d.app = store.NewSharedDevice(d.StartSeq, d.actor)
	for _, period := range d.OfflinePeriods {
		d.catchUps = append(d.catchUps, catchUp{period: period, downloadEndTime: link.Forever, endTime: link.Forever})
	}
	return d
}

// open starts the device with its pending events.
func (d *device) open() (err error) {
	if d.store.Group.IsFiltered(d.Index) {
		if d.filtered, err = d.openFiltered(); err != nil {
			return err
		}
		d.client = d.filtered
	} else if !d.store.config.usesSDK(d.store.Store.Store, &d.Device) {
		d.client = d.openLean()
	} else if d.client, err = d.openSDK(); err != nil {
		return err
	}
	for index := range d.PendingCount {
		event := d.store.GetPendingEvent(&d.Device, index)
		d.unresolvedTimes = append(d.unresolvedTimes, event.Time)
		if err := d.commit(&event); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilLive returns at once for a device that starts offline.
func (d *device) waitUntilLive(ctx context.Context, timeout time.Duration) error {
	isLive := func() bool {
		isLive, _ := d.client.getProgress()
		return isLive
	}
	if !d.StartsOffline && !waitUntil(ctx, time.Now().Add(timeout), isLive) {
		return fmt.Errorf("%v is not live after %v: %s", d, timeout.Round(time.Second), d.describeStatus())
	}
	return nil
}

func (d *device) String() string { return fmt.Sprintf("device %d of store %q", d.Index, d.store.ID) }

func (d *device) describeStatus() string {
	return fmt.Sprintf("network %s, %s", d.Network.Name, d.client.describeStatus())
}

func (d *device) endOfflinePeriod(index int) {
	headSeq := d.store.timeline.getHeadSeq()
	d.mutex.Lock()
	d.catchUps[index].headSeq, d.catchUps[index].hasStarted = headSeq, true
	d.updateCatchUps(d.store.clock.Now())
	d.mutex.Unlock()
	d.client.goOnline()
}

// updateCatchUps requires the mutex.
func (d *device) updateCatchUps(now time.Duration) {
	for index := range d.catchUps {
		c := &d.catchUps[index]
		if !c.hasStarted || c.endTime != link.Forever || d.deliveredSeq < c.headSeq {
			continue
		}
		c.downloadEndTime = min(c.downloadEndTime, now)
		if len(d.unresolvedTimes) == 0 || d.unresolvedTimes[0] >= c.period.End {
			c.endTime = now
			d.store.statistics.addCatchUp(c.period.End, now)
		}
	}
}

// endWaits counts the unfinished catch-ups and outcome gap with their time so far, since they are the longest.
func (d *device) endWaits(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.unresolvedTimes) > 0 {
		d.endOutcomeGap(now)
	}
	for index := range d.catchUps {
		if c := &d.catchUps[index]; c.hasStarted && c.endTime == link.Forever {
			c.endTime = now
			d.store.statistics.addCatchUp(c.period.End, now)
		}
	}
}

// schedule commits event without blocking, so that a busy device delays no other.
func (d *device) schedule(ctx context.Context, event *workload.Event) {
	d.mutex.Lock()
	d.unresolvedTimes = append(d.unresolvedTimes, event.Time)
	if !d.isCommitting && !d.client.isBusy() {
		d.mutex.Unlock()
		d.commitLiveEvent(event)
		return
	}
	defer d.mutex.Unlock()
	if d.dueEvents = append(d.dueEvents, *event); !d.isCommitting {
		d.isCommitting = true
		d.store.tasks.Go(func() { d.commitDueEvents(ctx) })
	}
}

func (d *device) commitDueEvents(ctx context.Context) {
	for {
		d.mutex.Lock()
		events := d.dueEvents
		d.dueEvents, d.isCommitting = nil, len(events) > 0
		d.mutex.Unlock()
		if len(events) == 0 {
			return
		}
		for index := range events {
			if ctx.Err() != nil {
				return
			}
			d.commitLiveEvent(&events[index])
		}
	}
}

func (d *device) commitLiveEvent(event *workload.Event) {
	d.store.statistics.addScheduledEvent(event.Time, d.store.clock.Now()-event.Time)
	if err := d.commit(event); err != nil {
		d.store.abort(err)
	}
}

func (d *device) commit(source *workload.Event) error {
	var event client.LogEvent
	if source.Type.IsConditional() {
		d.client.query(func(view syncstate.View) { event = d.app.NewEvent(view, source) })
	} else {
		event = d.app.NewEvent(nil, source)
	}
	readyTime := max(0, source.Time)
	d.mutex.Lock()
	timed := timedEvent{
		scheduledTime: source.Time, serverTime: d.floors.GetFloor(readyTime), writer: int32(d.Index), network: int16(d.Network.Index),
		isSampled: source.Time >= 0 && !d.floors.IsDown(readyTime),
	}
	if source.Time >= d.store.Workload.Warmup {
		d.firstWaitTime = min(d.firstWaitTime, timed.serverTime)
	}
	d.mutex.Unlock()
	d.store.timeline.addCommit(event.Data, timed)

	id, err := d.client.commit(event)
	if err != nil {
		return fmt.Errorf("commit on %v: %w", d, err)
	}
	event.ClientID, event.ID = d.ID, id
	d.actor.RecordCommit(source.Time, &event, string(source.Type.OnConflict))
	return nil
}

func (d *device) recordOutcome(outcome client.Outcome) {
	now := d.store.clock.Now()
	d.actor.RecordOutcome(now, string(outcome.Kind), &outcome.Event)
	counts := report.Counts{ConfirmedCount: 1}
	switch {
	case outcome.Kind != client.Confirmed:
		counts = report.Counts{DroppedCount: 1}
		d.store.timeline.removeCommit(outcome.Event.Data)
	case outcome.IsReplaced && d.store.GetPolicy(outcome.Event.Type) == workload.Unconditional:
		counts.RewrittenCount = 1
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The checker reports a surplus outcome.
	if len(d.unresolvedTimes) == 0 {
		return
	}
	scheduledTime := d.unresolvedTimes[0]
	d.endOutcomeGap(now)
	d.unresolvedTimes = d.unresolvedTimes[1:]
	d.hasOutcome = d.hasOutcome || (now >= d.store.Workload.Warmup && now < d.store.Workload.Duration)
	d.updateCatchUps(now)
	d.store.statistics.addOutcome(now, scheduledTime, counts, !d.model.IsDown(scheduledTime))
}

// endOutcomeGap requires the mutex and an event without an outcome.
func (d *device) endOutcomeGap(now time.Duration) {
	start := max(d.outcomeTime, d.unresolvedTimes[0], d.store.Workload.Warmup)
	for _, c := range d.catchUps {
		if c.period.Start <= now {
			start = max(start, c.downloadEndTime)
		}
	}
	if d.outcomeTime = now; start < now-d.longestOutcomeGap {
		d.longestOutcomeGap = max(d.longestOutcomeGap, d.model.GetWorkingTime(start, now))
		if !d.model.HasBeenDown(now) {
			d.connectedOutcomeGap = d.longestOutcomeGap
		}
	}
}

// isStarved requires that the device has stopped. A writer's wait counts from the end of
// its download. The end of its catch-up would hide a starved writer, because that needs its outcomes.
func (d *device) isStarved() bool {
	waitTime := d.firstWaitTime
	for _, c := range d.catchUps {
		if c.period.Start <= waitTime {
			waitTime = max(waitTime, c.downloadEndTime)
		}
	}
	return !d.hasOutcome && waitTime < d.store.Workload.Duration-starvationTimeout
}

// recordDeliveries is the hot path of a run: it sees every event on every device.
func (d *device) recordDeliveries(records []client.Record) {
	if len(records) == 0 {
		return
	}
	now := d.store.clock.Now()
	events := d.store.timeline.addDelivery(now, records)
	d.actor.RecordDeliveries(now, records, d.store.batchDigests)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.deliveredSeq = records[len(records)-1].Seq; d.deliveredSeq > d.store.timeline.preloadCount {
		d.addLatencies(now, records, events)
	}
	d.deliveryCount += int64(len(records))
	d.updateCatchUps(now)
}

// addLatencies requires the mutex.
func (d *device) addLatencies(now time.Duration, records []client.Record, timed timedEvents) {
	shard := d.store.statistics.lockShard()
	defer d.store.statistics.unlockShard(shard)
	pairs, firstSeq, events := shard.pairs[d.Network.Index], timed.firstSeq, timed.events
	entryTime := d.link.GetEntryTime()
	isOnOtherNode := len(d.store.Workload.Faults) > 0 && !d.store.usesFaultyNode[d.Index].Load()
	if offset := max(records[0].Seq, firstSeq) - firstSeq; offset < uint64(len(events)) {
		d.updateLag(events[offset].confirmedTime, entryTime, now)
	}
	// The events of one frame share their confirmedTime, and so the receiver's stages.
	stages, stagesTime := report.StageTimes{}, link.Forever
	for index := range records {
		// The offset of a preloaded event wraps around.
		offset := records[index].Seq - firstSeq
		if offset >= uint64(len(events)) {
			continue
		}
		if event := &events[offset]; event.isSampled && int(event.writer) != d.Index && d.isReceiving(event.scheduledTime) {
			isOnOtherNodes := isOnOtherNode && !d.store.usesFaultyNode[event.writer].Load()
			shard.addLatency(&pairs[event.network], event.scheduledTime, now-event.scheduledTime, now-d.floors.GetFloor(event.serverTime), isOnOtherNodes)
			if d.filtered != nil && event.scheduledTime >= shard.warmup {
				shard.Filtered.LatencyMs.Add(toMilliseconds(now - event.scheduledTime))
				shard.Filtered.ExcessMs.Add(toMilliseconds(now - d.floors.GetFloor(event.serverTime)))
			}
			if event.stages != nil && pairs[event.network].isReported {
				if event.confirmedTime != stagesTime {
					stages, stagesTime = d.splitReceiverTime(event.confirmedTime, entryTime, now), event.confirmedTime
				}
				shard.Slowest.Add(toMilliseconds(now-event.scheduledTime), event.stages, &stages)
			}
		}
	}
}

// isReceiving reports whether the device was online and caught up at the given time.
func (d *device) isReceiving(at time.Duration) bool {
	return !d.floors.IsDown(at) && !slices.ContainsFunc(d.catchUps, func(c catchUp) bool { return c.period.Start <= at && at < c.endTime })
}

// getProgress returns the device's position and its number of events without an outcome.
func (d *device) getProgress() (deliveredSeq uint64, unresolvedCount int) {
	if d.filtered != nil {
		d.filtered.followCursor()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.deliveredSeq, len(d.unresolvedTimes)
}

func (d *device) getDeliveryCount() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.deliveryCount
}

func (d *device) close() {
	// Resetting the link first spares Close the round trip of a graceful shutdown.
	d.link.Close()
	if d.client != nil {
		d.client.close()
	}
}
