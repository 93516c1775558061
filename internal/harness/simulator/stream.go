package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// stream reads a device's log in pages. Like a consumer in another process, it
// outlives a crash of the device and resumes from the last cursor that it received.
type stream struct {
	device          *device
	name            string
	recorder        *history.ActorRecorder
	includesPending bool
	pageSize        int
	maxDelay        time.Duration
	timer           timer

	position *eventstream.Position
	cursor   string
	shown    []eventlog.Event
}

func newStream(d *device) *stream {
	w := d.world
	s := &stream{
		device: d, name: fmt.Sprintf("%s/stream%d", d.name, len(d.streams)), includesPending: w.drawChance(0.8),
		pageSize: drawItem(&w.scheduler, 1, 3, 20, 1000), maxDelay: drawItem(&w.scheduler, time.Millisecond, 40*time.Millisecond),
		cursor: eventlog.StartCursor(d.store.id).String(),
	}
	s.recorder = d.store.recorder.AddReader(s.name, d.clientID, 0)
	s.reopen()
	return s
}

func (s *stream) reopen() {
	var err error
	s.position, err = eventstream.ParsePosition(s.cursor)
	s.device.world.require(err)
}

func (s *stream) wake() {
	if s.timer.owner != &s.device.process {
		s.timer = timer{owner: &s.device.process, fire: s.readPage}
	}
	s.timer.fireWithin(s.device.world.drawDuration(0, s.maxDelay))
}

func (s *stream) readPage() {
	d, w := s.device, s.device.world
	cursor := d.machine.Status().Cursor
	if cursor.Seq != uint64(len(d.log)) {
		return // The device's next flush wakes the stream.
	}
	if w.drawChance(0.2) {
		s.reopen()
	}
	var state *eventstream.Device
	if s.includesPending {
		state = &eventstream.Device{ClientID: d.clientID, Cursor: cursor, Pending: d.machine.PendingEvents(), Drops: d.disk.drops}
		for _, pending := range d.disk.Pending {
			state.Unsettled.Append(pending.Event.ID)
		}
	}
	messageCount := 0
	for message := range s.position.Advance(d.log[min(s.position.Confirmed.Seq, cursor.Seq):], state, apiwire.Filter{}) {
		s.consume(message)
		if messageCount++; messageCount == s.pageSize {
			s.wake()
			return
		}
	}
	isEqual := func(shown eventlog.Event, pending eventlog.Record) bool {
		return history.HashEvent(&shown) == history.HashEvent(&pending.Event)
	}
	if state != nil && s.position.Confirmed == cursor && !slices.EqualFunc(s.shown, state.Pending, isEqual) {
		w.fail(checker.P4, d.store, s.name, "the consumer's %d pending events differ from the %d of the device's view", len(s.shown), len(state.Pending))
	}
}

func (s *stream) consume(message eventstream.Message) {
	w := s.device.world
	w.log("%s yields %s %s %q", s.name, message.Kind, message.Event.ID, message.EventIDs)
	s.cursor = message.Cursor
	switch message.Kind {
	case eventstream.Confirmed:
		s.recorder.RecordDelivery(w.now, &message.Event)
		s.shown = s.shown[min(1, len(s.shown)):]
	case eventstream.Pending:
		s.recorder.RecordPending(w.now, &message.Event)
		s.shown = append(s.shown, message.Event)
	case eventstream.Rollback:
		w.cover("stream: rollback")
		s.recorder.RecordRollback(w.now, message.EventIDs)
		s.shown = s.shown[:max(0, len(s.shown)-len(message.EventIDs))]
	}
}
