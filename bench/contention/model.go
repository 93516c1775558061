package main

import (
	"container/heap"
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

const (
	commitLatency = 3 * time.Millisecond
	// The encoded sizes of a frame and of a change, without records, and of a message to one device.
	frameHeaderSize, changeHeaderSize, directMessageSize = 32, 4, 24
)

type timer struct {
	at    time.Duration
	order int
	run   func()
}

type timerHeap []timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].order < h[j].order)
}
func (h *timerHeap) Push(value any) { *h = append(*h, value.(timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// model is one leader, one gateway and the devices of a store.
type model struct {
	now        time.Duration
	timers     timerHeap
	timerCount int

	store     *app.Store
	devices   []*device
	generator generator
	sequencer *sequencer.Sequencer
	applied   lookuptest.Log
	wakeTime  time.Time
	config    sequencer.Config
	term      uint64
	// confirmTime keeps the commits in order when ServerDelay decreases.
	confirmTime time.Duration

	hasLeader, isDegraded bool
	stalls                [nodeCount]stallSchedule

	options  options
	update   *wire.Update // not yet sent
	queue    tentative.Queue
	log      []*event
	snapshot *snapshot
	// revisions lists the confirmed events that set each key of the view.
	revisions map[string][]*event
	app       *app.Device
	actor     *history.ActorRecorder
	// versions caches the event and the effect of each published version, by ref.
	versions []queuedVersion

	events                        map[string]*event // by ID
	latencies                     latencies
	counters                      *sequencer.Counters
	catchUpTimes                  report.Distribution // in seconds
	scheduledCount, resolvedCount int
	// frameSize counts the compressed bytes, logSize the plain bytes of the confirmed events.
	frameSize, logSize int
}

func newModel(store *app.Store, config sequencer.Config, options options) *model {
	head := eventlog.StartCursor(store.ID)
	m := &model{
		store: store, options: options, counters: config.Counters, queue: tentative.Queue{Term: 1, Head: head},
		events: map[string]*event{}, revisions: map[string][]*event{},
		actor:    new(history.Recorder).OpenStore(store.ID, history.Preload{}).AddDevice("all", "all", 0),
		snapshot: &snapshot{term: 1}, config: config, term: 1, hasLeader: true, stalls: options.drawStalls(store.Workload),
	}
	m.latencies.outcomeCounts = make([]int, max(store.Workload.Duration, burstStart+report.WindowDuration)/report.WindowDuration)
	m.app = store.NewDevice(store.PreloadCount, m.actor)
	m.sequencer = sequencer.New(config, 1, head)
	for index := range store.Group.DeviceCount {
		m.devices = append(m.devices, newDevice(m, index))
	}
	return m
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var origin = time.Unix(1e9, 0)

func (m *model) getTime() time.Time { return origin.Add(m.now) }

func (m *model) schedule(at time.Duration, run func()) {
	m.timerCount++
	heap.Push(&m.timers, timer{max(at, m.now), m.timerCount, run})
}

// scheduleDeadline runs flush at deadline, unless it is due to run earlier.
func (m *model) scheduleDeadline(wakeTime *time.Time, deadline time.Time, flush func()) {
	if !deadline.IsZero() && (!wakeTime.After(m.getTime()) || deadline.Before(*wakeTime)) {
		*wakeTime = deadline
		m.schedule(deadline.Sub(origin), func() {
			if wakeTime.Equal(deadline) {
				flush()
			}
		})
	}
}

func (m *model) run() {
	w := m.store.Workload
	for _, event := range m.store.LiveEvents() {
		m.schedule(event.Time, func() { m.devices[event.Writer].commit(m.app, &event) })
	}
	m.scheduleFaults()
	m.flushGateway()
	for m.now < w.Duration || (m.resolvedCount < m.scheduledCount && m.now < w.Duration+w.DrainTimeout) {
		next := heap.Pop(&m.timers).(timer)
		m.now = next.at
		next.run()
	}
}

func (m *model) countStarvedWriters() (count int) {
	for _, d := range m.devices {
		if d.hasWaited && !d.hasOutcome {
			count++
		}
	}
	return count
}

func (m *model) flushSequencer() {
	if !m.hasLeader {
		return
	}
	if resumeTime := m.stalls[leaderIndex].getResumeTime(m.now); resumeTime > m.now {
		m.scheduleDeadline(&m.wakeTime, origin.Add(resumeTime+loopInterval), m.flushSequencer)
		return
	}
	effects := m.sequencer.Flush(m.getTime())
	for _, proposed := range effects.Commits {
		m.confirmTime = max(m.confirmTime, m.getConfirmTime(m.now+commitLatency+m.options.ServerDelay))
		m.schedule(m.confirmTime, func() {
			if !m.hasLeader {
				return
			}
			must(0, m.applied.ApplyCommit(proposed))
			m.sequencer.Confirm()
			m.flushSequencer()
		})
	}
	if effects.Lookup != nil {
		m.schedule(m.now, func() {
			m.applied.RunLookup(effects.Lookup)
			m.sequencer.CompleteLookup(nil)
			m.flushSequencer()
		})
	}
	if update := effects.Update; update != nil {
		update.Changes = append(m.update.GetChanges(), update.Changes...)
		m.update = update
	}
	for _, message := range effects.Messages {
		if d := m.devices[message.To.NodeID%uint64(len(m.devices))]; d.origin == message.To {
			d.outbox = append(d.outbox, message.Message)
		}
	}
	m.scheduleDeadline(&m.wakeTime, m.sequencer.Deadline(), m.flushSequencer)
}

func (m *model) getEncodedSize(plainSize int) int {
	return int(float64(plainSize) / m.options.CompressionRatio)
}

func (m *model) flushGateway() {
	frameSize := 0
	if m.update != nil {
		m.takeSnapshot(must(m.queue.Apply(m.update, nil)))
		frameSize = frameHeaderSize
		for _, change := range m.update.GetChanges() {
			frameSize += changeHeaderSize + m.getEncodedSize(len(change.GetRecords()))
		}
		m.frameSize += frameSize
		m.update = nil
	}
	for _, d := range m.devices {
		if size := frameSize + directMessageSize*len(d.outbox); d.isSubscribed && size > 0 {
			d.deliver(d.outbox, size)
		}
		d.outbox = nil
	}
	m.schedule(m.now+m.options.FlushInterval, m.flushGateway)
}
