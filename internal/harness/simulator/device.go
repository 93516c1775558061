package simulator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// silenceTimeout bounds the time until a device's system reports a broken connection, so that
// an idle store's heartbeat interval does not dominate a run. The planner often notices sooner.
const silenceTimeout = 3 * time.Second

var deviceTypes = []string{history.OnConflictDrop, history.OnConflictDrop, history.OnConflictRewrite, history.OnConflictRetry, typeRefuse}

var errStaleCondition = errors.New("the job has another revision")

// deviceDisk is the durable state of a device.
type deviceDisk struct {
	syncstate.State
	log   []eventlog.Record
	drops []eventstream.Drop
	// usesTopics marks a device that changes its subscription. It has no log, streams or snapshots.
	usesTopics bool
}

func newDeviceDisk(store *store) deviceDisk {
	return deviceDisk{State: syncstate.State{Cursor: eventlog.StartCursor(store.id), View: new(keyvalue.Table)}}
}

func (d deviceDisk) clone() deviceDisk {
	d.View, d.Pending, d.log, d.drops = keyvalue.NewTable(d.View.Entries()), slices.Clone(d.Pending), slices.Clip(d.log), slices.Clip(d.drops)
	d.Held = slices.Clone(d.Held)
	return d
}

// device runs a syncstate.Machine as the SDK does, with storage and a connection.
type device struct {
	world          *world
	store          *store
	name, clientID string
	recorder       *history.ActorRecorder
	roundTrip      time.Duration
	atomicShare    float64
	hasPoorLink    bool
	isOffline      bool
	disk           deviceDisk
	streams        []*stream
	// commitCount counts the events of this copy; the first resolvedCount have outcomes.
	commitCount, resolvedCount int

	*deviceProcess
}

// deviceProcess is the state that a crash loses.
type deviceProcess struct {
	process
	failoverState
	machine    *syncstate.Machine
	flushTimer timer
	log        []eventlog.Record
	unstored   []*syncstate.Checkpoint
	idPrefix   string
	idCount    int
	// nextSearchTime is when the device may look for another snapshot.
	nextSearchTime time.Duration
	isReadingLog   bool
}

// addDevice starts a device from disk, which may be the copy of another device's.
func (w *world) addDevice(store *store, clientID string, disk deviceDisk) *device {
	d := &device{world: w, store: store, name: fmt.Sprintf("device%d", len(w.devices)), clientID: clientID, disk: disk.clone()}
	d.recorder = store.recorder.AddDevice(d.name, clientID, disk.Cursor.Seq)
	d.roundTrip = drawItem(&w.scheduler, w.scenario.roundTrips...)
	d.atomicShare = drawItem(&w.scheduler, 0, 0, 0.1, 0.6)
	d.hasPoorLink = w.drawChance(0.25)
	for _, pending := range disk.Pending {
		d.recordCommit(&pending)
	}
	if disk.usesTopics {
		d.scheduleRequest(drawItem(&w.scheduler, 200*time.Millisecond, time.Second, 10*time.Second))
	}
	for !disk.usesTopics && w.drawChance(w.scenario.streamShare) && len(d.streams) < 2 {
		d.streams = append(d.streams, newStream(d))
	}
	w.devices, w.writers = append(w.devices, d), append(w.writers, d)
	d.start()
	return d
}

func (d *device) start() {
	w := d.world
	d.deviceProcess = &deviceProcess{process: process{scheduler: &w.scheduler}, log: slices.Clip(d.disk.log), idPrefix: w.newIDPrefix()}
	d.flushTimer = timer{owner: &d.process, fire: d.flush}
	d.machine = syncstate.New(syncstate.Config{
		StoreID: d.store.id, ClientID: d.clientID, Reduce: d.reduce, Rebase: d.rebase,
	}, d.disk.clone().State)
	d.recordView()
	d.flushTimer.fireWithin(0)
	d.startPlanner()
}

func (d *device) reduce(transaction syncstate.Transaction, event *eventlog.Event) error {
	isConfirmed := event.Seq != 0
	d.checkPermitted(event, isConfirmed)
	if d.world.scenario.isReducerStrict && !isConfirmed && d.world.scenario.rebase(transaction, event) != event {
		d.world.cover("device: reducer fails on a queued event")
		return errStaleCondition
	}
	reduce(transaction, event)
	return nil
}

func (d *device) rebase(view syncstate.View, event *eventlog.Event) syncstate.Decision {
	result := d.world.scenario.rebase(view, event)
	if result != event && event.Type == history.OnConflictRetry {
		// Like a timestamp, this gives the retry after a crash other content than the log has.
		result.Data = fmt.Appendf(nil, `%s,"process":%q}`, result.Data[:len(result.Data)-1], d.idPrefix)
	}
	if !syncstate.IsLocalView(view) {
		if result != nil && !isFollowed(result.ConflictKeys, d.machine.GetSubscription()) {
			d.world.cover("device: replacement outside the subscription")
			d.recorder.RecordReplay(view, event, nil)
		}
		d.recorder.RecordReplay(view, event, result)
	}
	return toDecision(event, result)
}

// crash loses the checkpoints that are not stored yet.
func (d *device) crash() {
	if len(d.unstored) > 0 {
		d.world.cover("device: checkpoint lost in a crash")
	}
	for _, c := range d.connections {
		c.closeFromDevice()
	}
	d.isStopped = true
	d.recorder.RecordRestart(d.world.now, d.disk.Cursor.Seq)
	for _, stream := range d.streams {
		stream.reopen()
	}
}

func (d *device) getProgress() progress {
	return progress{d.name, d.store, d.commitCount, d.resolvedCount, d.roundTrip}
}

func (d *device) requestFlush() {
	d.flushTimer.fireWithin(d.world.drawDuration(0, d.world.scenario.maxDeviceDelay))
}

func (d *device) receive(source *connection, data []byte) {
	w, envelope := d.world, new(wire.ServerEnvelope)
	w.require(proto.Unmarshal(data, envelope))
	if !d.acceptEnvelope(source, envelope.GetMessages()) {
		return
	}
	for _, message := range envelope.GetMessages() {
		if d.connection != source {
			return
		}
		w.observeServerMessage(d, message)
		// No fault damages a message, so the client must accept each one.
		if err := d.machine.Receive(d.readClock(), message); errors.Is(err, syncstate.ErrSubscriptionChanged) {
			d.disconnect(source, err.Error())
		} else if err != nil {
			w.fail(checker.P2, d.store, d.name, "the client rejected a message: %v", err)
			d.disconnect(source, err.Error())
		}
	}
	d.requestFlush()
}

func (d *device) flush() {
	w := d.world
	// loseAnswer may set d.connection to nil.
	flushedConnection, effects := d.connection, d.machine.Flush(d.readClock())
	if d.machine.GetSubscription() != nil {
		d.recordExcerpt(&effects)
	} else {
		d.recordDeliveries(effects.Confirmed)
	}
	if effects.Checkpoint != nil {
		d.checkGroups()
		d.unstored = append(d.unstored, effects.Checkpoint)
		d.schedule(d.drawCheckpointDelay(), d.storeCheckpoint)
	}
	if len(effects.Messages) > 0 && d.connection != nil {
		if d.planner.RecordSent(d.readClock(), effects.Messages) {
			d.plannerTimer.fireWithin(0)
		}
		d.connection.sendToNode(effects.Messages)
		d.connection.loseAnswer(effects.Messages)
	}
	if err := effects.Err; errors.Is(err, os.ErrDeadlineExceeded) {
		w.cover("device: delivery timeout")
		d.disconnect(flushedConnection, err.Error())
	} else if !errors.Is(err, syncstate.ErrSubscriptionChanged) {
		w.require(err)
	}
	d.flushTimer.setDeadline(d.machine.Deadline())
	d.wakeStreams()
	d.advanceSwitch(effects.Err)
}

func (d *device) recordDeliveries(records []eventlog.Record) {
	w := d.world
	for index := range records {
		event := &records[index].Event
		if expectedSeq := uint64(len(d.log) + index + 1); event.Seq != expectedSeq && !d.disk.usesTopics {
			w.fail(checker.P2, d.store, d.name, "the client delivered seq %d, expected %d", event.Seq, expectedSeq)
		}
		d.recorder.RecordDelivery(w.now, event)
		w.observeEvent(d.store, d.name, event)
	}
	if !d.disk.usesTopics {
		d.log = append(d.log, records...)
	}
}

func (d *device) storeCheckpoint() {
	if len(d.unstored) == 0 {
		return // A commit has stored it.
	}
	checkpoint, disk := d.unstored[0], &d.disk
	d.unstored = d.unstored[1:]
	if disk.Cursor = checkpoint.Cursor; !disk.usesTopics {
		disk.log = d.log[:checkpoint.Cursor.Seq]
	}
	disk.ApplyTopicChanges(checkpoint)
	disk.View.Apply(checkpoint.ViewChanges)
	findPending := func(id string) int {
		return slices.IndexFunc(disk.Pending, func(pending syncstate.Pending) bool { return pending.Event.ID == id })
	}
	for _, outcome := range checkpoint.DeferredOutcomes {
		d.world.cover("device: outcome deferred")
		disk.Pending[findPending(outcome.Event.ID)].Outcome = &outcome
	}
	for _, outcome := range checkpoint.Outcomes {
		d.world.log("%s resolves %s: %s at seq %d", d.name, outcome.Event.ID, outcome.Kind, outcome.Event.Seq)
		d.recorder.RecordOutcome(d.world.now, getOutcomeKind(&outcome), &outcome.Event)
		d.resolvedCount++
		if index := findPending(outcome.Event.ID); index >= 0 {
			if disk.Pending[index].GroupID != "" {
				d.world.cover("device: atomic commit " + getOutcomeKind(&outcome))
			}
			disk.Pending = slices.Delete(disk.Pending, index, index+1)
		}
		if outcome.Kind != syncstate.Confirmed {
			d.world.cover("device: event " + getOutcomeKind(&outcome))
			disk.drops = append(disk.drops, eventstream.Drop{EventID: outcome.Event.ID, Kind: outcome.Kind, Reason: outcome.Reason})
		}
	}
	d.wakeStreams()
}

func (d *device) wakeStreams() {
	for _, stream := range d.streams {
		stream.wake()
	}
}

// isSettled reports whether the device is live, and it and its streams have everything up to headSeq.
func (d *device) isSettled(headSeq uint64) bool {
	return d.disk.Cursor.Seq >= headSeq && d.machine.Status().IsLive && !d.machine.Status().IsChangingSubscription &&
		!slices.ContainsFunc(d.streams, func(s *stream) bool { return s.timer.isSet })
}

func (d *device) recordEnd() {
	if d.disk.usesTopics {
		d.flush()
		d.recordView()
	}
	d.recorder.RecordEnd(d.world.now)
	for _, stream := range d.streams {
		stream.recorder.RecordEnd(d.world.now)
	}
}
