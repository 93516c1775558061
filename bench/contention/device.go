package main

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// silenceTimeout is how long a device takes to open a second connection in a silent outage.
	silenceTimeout = 2 * time.Second
	// A device is live again once it has missed at most maxResumeSize bytes.
	maxResumeSize = 16 << 10
	// preloadedEventSize is the plain size of a preloaded event.
	preloadedEventSize = 385
	// A push has fewer events than a frame, so it compresses less.
	uploadCompressionRatio = 3
	// The bounds of the unresolved bytes, as in syncstate.
	minInFlightSize, maxInFlightSize = 64 << 10, 256 << 10
	// minDeferredSize bounds Deferral.PushSize.
	minDeferredSize = 16 << 10
	// starvationTimeout is as in the harness's count of starved writers.
	starvationTimeout = 5 * time.Second
	// loopInterval batches the leader's input, as a busy node does.
	loopInterval = time.Millisecond
)

// device sends what syncstate.Machine would, but reads shared snapshots instead of
// reducing every event, which would take 300 times the work.
type device struct {
	model    *model
	index    int
	clientID string
	link     *link.Model
	up, down link.Queue
	// arrivalTime is that of the connection's latest download.
	arrivalTime, uploadArrivalTime time.Duration
	// backlogCount is the number of preloaded events that it has yet to receive.
	backlogCount int
	// returnTime is the end of its offline period, until it has caught up at liveTime.
	returnTime, liveTime  time.Duration
	hasWaited, hasOutcome bool
	outcomeTime           time.Duration // of its latest outcome
	// origin.NodeID modulo the device count is index, and origin.ID counts its connections.
	origin       sequencer.Origin
	isSubscribed bool
	isInStep     bool
	outbox       []*wire.ServerMessage

	snapshot *snapshot // the latest that has arrived
	pending  []*event
	// The first sentCount pending events are in the chain.
	sentCount        int
	resolvedSize     int // on this connection
	chain, nextIndex uint64
	offer            *wire.Offer
	// isDeferred lasts until a push has been resolved without hasDeferral.
	isDeferred, hasDeferral bool
	deferredSize            int
	minSeq                  uint64
	retryTime               time.Duration
	busyTime                time.Duration // when its CPU is free again
	wakeTime                time.Time
	generatorState
}

func newDevice(m *model, index int) *device {
	description := m.store.GetDevice(index)
	d := &device{
		model: m, index: index, clientID: description.ID, snapshot: m.snapshot, isSubscribed: true, isInStep: true,
		link: link.NewModel(m.store.Store, &description), origin: sequencer.Origin{NodeID: uint64(index)},
	}
	d.up, d.down = d.link.NewQueue(link.Up), d.link.NewQueue(link.Down)
	for _, outage := range d.link.Outages {
		m.schedule(outage.Start, func() { d.startOutage(outage) })
	}
	if description.StartsOffline {
		d.isInStep, d.backlogCount, d.returnTime = false, m.store.PreloadCount-description.StartSeq, description.OfflinePeriods[0].End
		offlineApp := m.store.NewDevice(description.StartSeq, m.actor)
		for index := range description.PendingCount {
			d.commit(offlineApp, new(m.store.GetPendingEvent(&description, index)))
		}
	}
	return d
}

func (d *device) startOutage(outage link.Outage) {
	m, closed, noticeTime := d.model, d.origin, outage.Start
	d.origin.ID++
	d.isSubscribed, d.isInStep = false, false
	d.isDeferred, d.hasDeferral = false, false
	d.up.Clear()
	d.down.Clear()
	d.sentCount, d.resolvedSize, d.arrivalTime, d.uploadArrivalTime, d.offer = 0, 0, 0, 0, nil
	if outage.IsSilent {
		// The node notices later than the device's next connection supersedes the chain.
		noticeTime += silenceTimeout
	} else {
		m.sequencer.Disconnect(closed)
		m.flushSequencer()
	}
	opened := d.origin
	m.schedule(d.link.GetConnectTime(max(outage.End, noticeTime)), func() {
		if d.origin == opened {
			d.catchUp(d.snapshot.headSeq)
		}
	})
}

// catchUp sends the log after seq, and then subscribes the device.
func (d *device) catchUp(seq uint64) {
	m, headSeq := d.model, d.model.snapshot.headSeq
	size := m.getEncodedSize(d.backlogCount*preloadedEventSize + int(headSeq-seq)*(m.logSize/max(len(m.log), 1)))
	if size <= maxResumeSize {
		d.isSubscribed = true
		d.deliver(nil, size+m.getEncodedSize(proto.Size(m.queue.Snapshot())))
		return
	}
	connection := d.origin
	// The next blocks follow without a pause.
	m.schedule(d.down.Send(m.now, size)-d.link.GetRoundTrip(m.now)/2, func() {
		if d.origin == connection {
			d.backlogCount = 0
			d.catchUp(headSeq)
		}
	})
}

// transmit runs receive when size bytes have crossed queue, unless the connection has ended.
func (d *device) transmit(queue *link.Queue, size int, receive func()) {
	connection := d.origin
	stalls := &d.model.stalls
	arrivalTime := queue.Send(d.model.now, size) + d.model.options.ServerDelay
	if queue == &d.down {
		stallDelay := stalls[d.index%nodeCount].getResumeTime(d.model.now) - d.model.now
		arrivalTime = max(arrivalTime+stallDelay+d.getFaultDelay(), d.arrivalTime)
		d.arrivalTime = arrivalTime
	} else {
		arrivalTime = max(stalls[leaderIndex].getResumeTime(stalls[d.index%nodeCount].getResumeTime(arrivalTime)), d.uploadArrivalTime)
		d.uploadArrivalTime = arrivalTime
	}
	d.model.schedule(arrivalTime, func() {
		if d.origin == connection {
			receive()
		}
	})
}

func (d *device) send(message *wire.ClientMessage) {
	m := d.model
	// About half of the queue differs from the previous replay.
	d.spendCPU(len(d.snapshot.queue) / 2)
	if m.options.GeneratorCores > 0 {
		d.spendReplayTime(message.GetPush() != nil)
	}
	connection, term := d.origin, d.snapshot.term
	m.schedule(d.busyTime, func() {
		d.transmit(&d.up, directMessageSize+proto.Size(message)/uploadCompressionRatio, func() {
			if !m.hasLeader || term != m.term {
				return
			}
			m.sequencer.Receive(m.getTime(), connection, d.clientID, d.link.GetRoundTrip(m.now), message)
			m.scheduleDeadline(&m.wakeTime, m.getTime().Add(loopInterval), m.flushSequencer)
		})
	})
}

func (d *device) spendCPU(eventCount int) {
	d.busyTime = max(d.busyTime, d.model.now) + time.Duration(eventCount)*d.model.options.EventCost
}

func (d *device) deliver(messages []*wire.ServerMessage, size int) {
	m, delivered := d.model, d.model.snapshot
	d.transmit(&d.down, size, func() {
		d.recordLatencies(m.log[d.snapshot.headSeq:delivered.headSeq])
		if delivered.term != d.snapshot.term {
			d.sentCount, d.offer = 0, nil
		}
		// A new leader's revision jumps from 0 to above the previous leader's.
		changeCount := min(int(delivered.revision-min(d.snapshot.revision, delivered.revision)), len(delivered.queue))
		defer d.spendCPU(changeCount + int(delivered.headSeq-d.snapshot.headSeq))
		d.inputCost += time.Duration(delivered.headSeq-d.snapshot.headSeq) * deliveryCost
		d.snapshot, d.isInStep = delivered, true
		for _, message := range messages {
			if offer := message.GetOffer(); offer.GetChain() == d.chain {
				d.offer = offer
			} else if message.GetDeferral().GetChain() == d.chain && d.sentCount > 0 {
				d.isDeferred, d.hasDeferral, d.deferredSize = true, true, max(int(message.GetDeferral().GetPushSize()), minDeferredSize)
			} else if restart := message.GetRestart(); restart.GetChain() == d.chain {
				d.sentCount, d.minSeq = 0, restart.GetMinSeq()
				d.retryTime = m.now + time.Duration(restart.GetRetryAfterMs())*time.Millisecond
			}
			for _, id := range message.GetDropped().GetEventIds() {
				m.events[id].isDropped = true
			}
		}
		d.flush()
	})
}

func (d *device) commit(author *app.Device, scheduled *workload.Event) {
	m := d.model
	original := author.NewEvent(view{d, nil}, scheduled)
	// The prefix has the length and the entropy of an SDK's.
	original.ClientID, original.ID = d.clientID, d.clientID[24:]+"."+strconv.Itoa(m.scheduledCount)
	added := &event{original: eventlog.NewRecord(&original), writer: d, commitTime: scheduled.Time, isConditional: scheduled.Type.IsConditional()}
	m.events[original.ID] = added
	m.scheduledCount++
	w := m.store.Workload
	added.isMeasured = scheduled.Time >= w.Warmup && d.wasLive(scheduled.Time)
	d.hasWaited = d.hasWaited || (m.now >= w.Warmup && d.link.GetFloor(m.now)+starvationTimeout < w.Duration)
	d.pending = append(d.pending, added)
	d.replayEvent(added)
	d.flush()
}

func (d *device) flush() {
	const pauseInterval = 10 * time.Second
	m := d.model
	if d.awaitGenerator() {
		return
	}
	if d.busyTime = max(d.busyTime, m.now.Truncate(pauseInterval)+m.options.Pause); d.busyTime > m.now {
		m.scheduleDeadline(&d.wakeTime, origin.Add(d.busyTime), d.flush)
		return
	}
	for len(d.pending) > 0 && (d.pending[0].isDropped || (d.pending[0].seq != 0 && d.pending[0].seq <= d.snapshot.headSeq)) {
		d.recordOutcome(d.pending[0])
		d.resolvedSize += len(d.pending[0].version)
		d.pending, d.sentCount = d.pending[1:], max(d.sentCount-1, 0)
		if d.sentCount == 0 && d.isDeferred {
			d.isDeferred, d.hasDeferral, d.resolvedSize = d.hasDeferral, false, 2*d.deferredSize-minInFlightSize
		}
		d.hasOutcome = d.hasOutcome || (m.now >= m.store.Workload.Warmup && m.now < m.store.Workload.Duration)
		m.resolvedCount++
	}
	if d.returnTime > 0 && d.isInStep && (len(d.pending) == 0 || d.pending[0].commitTime >= d.returnTime) {
		m.catchUpTimes.Add((m.now - d.returnTime).Seconds())
		d.returnTime, d.liveTime = 0, m.now
	}
	if d.sentCount == 0 {
		d.offer = nil
	}
	if d.offer != nil && d.snapshot.revision >= d.offer.GetMinRevision() && d.snapshot.headSeq >= d.offer.GetMinSeq() {
		d.answerOffer()
	}
	if d.isInStep && d.sentCount < len(d.pending) && d.snapshot.headSeq >= d.minSeq && d.model.now >= d.retryTime {
		d.push()
	}
}

func (d *device) answerOffer() {
	replay := &wire.Replay{Chain: d.chain, Term: d.snapshot.term, OfferNumber: d.offer.GetNumber(), BaseSeq: d.snapshot.headSeq, Revision: d.snapshot.revision}
	for _, sent := range d.pending[:d.sentCount] {
		if previous := sent.version; sent.index >= d.offer.GetFirstIndex() && !bytes.Equal(d.replayEvent(sent), previous) {
			replay.Versions = append(replay.Versions, &wire.Version{Index: sent.index, Record: sent.version})
		}
	}
	d.offer = nil
	d.send(&wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}})
}

func (d *device) push() {
	room := min(minInFlightSize+d.resolvedSize, maxInFlightSize)
	for _, sent := range d.pending[:d.sentCount] {
		room -= len(sent.version)
	}
	if room <= 0 || (d.isDeferred && d.sentCount > 0) {
		return
	} else if d.isDeferred {
		room = min(room, d.deferredSize)
	}
	if d.sentCount == 0 {
		d.chain, d.nextIndex = d.chain+1, 0
	}
	push := &wire.Push{Chain: d.chain, BaseSeq: d.snapshot.headSeq}
	for _, unsent := range d.pending[d.sentCount:min(len(d.pending), wire.MaxChainEventCount)] {
		if room <= 0 {
			break
		}
		room -= len(unsent.original.Bytes)
		unsent.index = d.nextIndex
		d.nextIndex++
		d.sentCount++
		push.Versions = append(push.Versions, &wire.Version{Index: unsent.index, Record: d.replayEvent(unsent)})
		push.IsSpeculative = push.IsSpeculative || slices.ContainsFunc(d.snapshot.queue, func(queued tentative.Entry) bool {
			return queued.ClientID != d.clientID && unsent.original.ConflictKeys.DependsOn(queued.ConflictKeys)
		})
	}
	if len(push.Versions) > 0 {
		d.send(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}})
	}
}
