package main

import (
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/sequencer"
	"github.com/wistera/lineal/internal/syncstate"
	"github.com/wistera/lineal/internal/wire"
)

const (
	// silenceTimeout is how long a silent outage goes unnoticed.
	silenceTimeout = 3 * time.Second
	// One device in receiverStride records latencies.
	receiverStride = 10
)

type device struct {
	model    *model
	clientID string
	app      *app.Device
	machine  *syncstate.Machine
	link     *link.Model
	up, down link.Queue
	// origin.NodeID is the device's index, and origin.ID counts its connections.
	origin       sequencer.Origin
	isSubscribed bool
	outbox       []*wire.ServerMessage
	wakeTime     time.Time
}

func newDevice(m *model, index int) *device {
	description := m.store.GetDevice(index)
	actor := new(history.Recorder).OpenStore(m.store.ID, history.Preload{}).AddDevice(description.ID, description.ID, 0)
	d := &device{
		model: m, clientID: description.ID, app: m.store.NewDevice(0, actor),
		link: link.NewModel(m.store.Store, &description), origin: sequencer.Origin{NodeID: uint64(index)},
	}
	d.up, d.down = d.link.NewQueue(link.Up), d.link.NewQueue(link.Down)
	reduce := func(transaction syncstate.Transaction, event *eventlog.Event) error {
		m.reduceCount++
		return d.app.Reduce(transaction, event)
	}
	d.machine = syncstate.New(syncstate.Config{StoreID: m.store.ID, ClientID: d.clientID, Reduce: reduce, Rebase: d.app.Rebase},
		syncstate.State{View: d.app.NewStartView()})
	d.connect()
	for _, outage := range d.link.Outages {
		m.schedule(outage.Start, func() { d.startOutage(outage) })
	}
	return d
}

func (d *device) isPoor() bool { return d.link.Network.Name == "poor" }

func (d *device) startOutage(outage link.Outage) {
	m, closed, noticeTime := d.model, d.origin, outage.Start
	d.origin.ID++
	d.isSubscribed = false
	d.up.Clear()
	d.down.Clear()
	d.machine.Disconnect()
	if outage.IsSilent {
		noticeTime += silenceTimeout
	}
	m.schedule(noticeTime, func() {
		m.sequencer.Disconnect(closed)
		m.flushSequencer()
	})
	m.schedule(d.link.GetConnectTime(max(outage.End, noticeTime)), func() {
		if !d.isSubscribed && !d.link.IsDown(m.now) {
			d.connect()
		}
	})
}

func (d *device) connect() {
	m, cursor := d.model, d.machine.Status().Cursor
	d.machine.Connect(m.getTime(), "")
	d.isSubscribed = true
	var records []byte
	for _, record := range m.log[cursor.Seq:] {
		records = append(records, record.Bytes...)
	}
	block := eventlog.NewBlock(cursor, records, len(m.log)-int(cursor.Seq))
	reset := newFrame(m.queue.Snapshot())
	d.deliver([]*wire.ServerMessage{
		{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}, {Body: &wire.ServerMessage_Block{Block: wire.EncodeBlock(block)}}, reset,
	}, len(eventlog.Compress(records))+len(eventlog.Compress(reset.GetFrame().GetData())))
}

// transmit runs receive when size bytes have crossed queue, unless the connection has ended.
func (d *device) transmit(queue *link.Queue, size int, receive func()) {
	connection := d.origin
	d.model.schedule(queue.Send(d.model.now, size), func() {
		if d.origin == connection {
			receive()
		}
	})
}

func (d *device) deliver(messages []*wire.ServerMessage, size int) {
	if len(messages) == 0 {
		return
	}
	d.transmit(&d.down, size, func() {
		for _, message := range messages {
			must(0, d.machine.Receive(d.model.getTime(), message))
		}
		d.flush()
	})
}

func (d *device) commit(scheduled *workload.Event) {
	m := d.model
	event := d.app.NewEvent(d.machine.View(), scheduled)
	// The prefix has the length and the entropy of an SDK's.
	event.ID = d.clientID[24:] + "." + strconv.Itoa(m.scheduledCount)
	m.scheduledCount++
	m.commits[event.ID] = commit{m.now, d}
	d.machine.Commit(event)
	d.flush()
}

func (d *device) flush() {
	m := d.model
	effects := d.machine.Flush(m.getTime())
	if effects.Checkpoint != nil {
		m.resolvedCount += len(effects.Checkpoint.Outcomes)
	}
	if d.origin.NodeID%receiverStride == 0 && !d.isPoor() {
		d.recordLatencies(effects.Confirmed)
	}
	for _, message := range effects.Messages {
		if message.GetPush() == nil && message.GetReplay() == nil {
			continue
		}
		d.transmit(&d.up, proto.Size(message), func() {
			m.sequencer.Receive(m.getTime(), d.origin, d.clientID, d.link.GetRoundTrip(m.now), message)
			m.flushSequencer()
		})
	}
	m.scheduleDeadline(&d.wakeTime, d.machine.Deadline(), d.flush)
}

func (d *device) recordLatencies(confirmed []eventlog.Record) {
	m := d.model
	for index := range confirmed {
		c := m.commits[confirmed[index].ID]
		if c.at < m.store.Workload.Warmup || c.writer.link.IsDown(c.at) || d.link.IsDown(c.at) {
			continue
		}
		latencies := &m.latencies[0]
		if c.writer.isPoor() {
			latencies = &m.latencies[1]
		}
		latencies.Add(float64(m.now-c.at) / float64(time.Millisecond))
	}
}
