package sequencer

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup/lookuptest"
)

const (
	modelCommitLatency = 3 * time.Millisecond
	modelFlushInterval = 20 * time.Millisecond
	// modelDrainTimeout ends a run whose events do not commit.
	modelDrainTimeout = 5 * time.Minute
)

// writerGroup describes writers of one kind.
type writerGroup struct {
	count int
	// rate is the events per second of each writer.
	rate float64
	// startDelay postpones the events at that rate.
	startDelay time.Duration
	// The round trips are between roundTrip and 1.5 times that.
	roundTrip time.Duration
	// An event has keyCount of sharedKeyCount keys that start with keyPrefix. A keyCount of 0 is the whole store, as is wholeStoreShare of the events.
	keyCount, sharedKeyCount int
	keyPrefix                string
	wholeStoreShare          float64
	// backlogCount events are pending when a device connects.
	backlogCount, paddingSize int
	reducerCost               time.Duration
	uplinkBytesPerSecond      int
	isFiltered                bool
	// If requestTimeout is not 0, the writers use HTTP and wait for turns. They repeat a request after that time.
	requestTimeout time.Duration
}

// modelApp describes the writers of a store and their functions.
type modelApp struct {
	groups   []writerGroup
	duration time.Duration
	// isCounter gives each event the next number of its first key, so that each change ahead of it replaces it.
	// With isValidating, the reducer fails on any other number.
	isCounter, isValidating bool
	// wholeStoreKey is the counter of the whole-store events, if they share one.
	wholeStoreKey string
}

func (app *modelApp) getCounterKey(event *eventlog.Event) string {
	if len(event.ConflictKeys) == 0 {
		return cmp.Or(app.wholeStoreKey, "store")
	}
	return event.ConflictKeys[0]
}

func (app *modelApp) getNextNumber(view syncstate.View, event *eventlog.Event) string {
	value, _ := view.Get(app.getCounterKey(event))
	number, _ := strconv.Atoi(string(value))
	return strconv.Itoa(number + 1)
}

func getNumber(event *eventlog.Event) string {
	number, _, _ := strings.Cut(string(event.Data[1:]), " ")
	return number
}

func encodeNumber(number string, paddingSize int) []byte {
	return []byte(`"` + number + " " + strings.Repeat("x", paddingSize) + `"`)
}

type modelTimer struct {
	at    time.Time
	order int
	run   func()
}

type modelTimerHeap []modelTimer

func (h modelTimerHeap) Len() int      { return len(h) }
func (h modelTimerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h modelTimerHeap) Less(i, j int) bool {
	return h[i].at.Before(h[j].at) || (h[i].at.Equal(h[j].at) && h[i].order < h[j].order)
}
func (h *modelTimerHeap) Push(value any) { *h = append(*h, value.(modelTimer)) }
func (h *modelTimerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// progressModel runs a Sequencer and the devices' real state machines in virtual time, without faults.
type progressModel struct {
	t          *testing.T
	app        modelApp
	random     *rand.Rand
	now        time.Time
	timers     modelTimerHeap
	timerCount int

	sequencer *Sequencer
	log       lookuptest.Log
	commits   []eventlog.Commit // unconfirmed
	// numbers holds the confirmed value of each counter.
	numbers map[string]int
	// update and records, the newly confirmed ones, wait for the next frame.
	update  *wire.Update
	records []byte

	writers      []*modelWriter
	requests     map[Origin]*modelWriter
	pendingCount int
}

// modelWriter is a device, or an HTTP client if machine is nil.
type modelWriter struct {
	model      *progressModel
	group      *writerGroup
	origin     Origin
	clientID   string
	roundTrip  time.Duration
	eventCount int

	machine *syncstate.Machine
	outbox  []*wire.ServerMessage
	inbox   [][]*wire.ServerMessage
	// clock is ahead of the model's while the device computes.
	clock, uplinkTime, wakeTime time.Time
	requestedEvents             []eventlog.Event

	// commitTimes belongs to the events without an outcome.
	commitTimes []time.Time
	outcomeTime time.Time
	latencies   []time.Duration
	longestGap  time.Duration
}

// groupResult counts an event without an outcome with its wait so far.
type groupResult struct {
	// longestGap is the longest time in which a writer had pending events and no outcome.
	longestGap, p99 time.Duration
	pendingCount    int
}

func (r groupResult) String() string {
	return fmt.Sprintf("gap=%v p99=%v pending=%d", r.longestGap.Round(10*time.Millisecond), r.p99.Round(10*time.Millisecond), r.pendingCount)
}

// runApp returns a result for each group of app.
func runApp(t *testing.T, app modelApp, seed uint64) (results []groupResult, counters *Counters) {
	config := DefaultConfig()
	m := &progressModel{
		t: t, app: app, random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1000, 0),
		sequencer: New(config, 1, eventlog.StartCursor("store")), numbers: map[string]int{}, requests: map[Origin]*modelWriter{},
	}
	endTime, cache := m.now.Add(app.duration), decoding.NewCache(0, 64<<20)
	for index := range app.groups {
		for range app.groups[index].count {
			m.addWriter(&app.groups[index], endTime, cache)
		}
	}
	m.sendFrames()
	m.runLoop()
	for m.now.Before(endTime) || (m.pendingCount > 0 && m.now.Before(endTime.Add(modelDrainTimeout))) {
		next := heap.Pop(&m.timers).(modelTimer)
		m.now = next.at
		next.run()
	}
	for index := range app.groups {
		results = append(results, m.summarizeGroup(&app.groups[index]))
	}
	return results, config.Counters
}

func (m *progressModel) summarizeGroup(group *writerGroup) (result groupResult) {
	latencies := []time.Duration{0}
	for _, w := range m.writers {
		if w.group == group {
			for result.pendingCount += len(w.commitTimes); len(w.commitTimes) > 0; {
				w.recordOutcome()
			}
			latencies, result.longestGap = append(latencies, w.latencies...), max(result.longestGap, w.longestGap)
		}
	}
	slices.Sort(latencies)
	result.p99 = latencies[len(latencies)*99/100]
	return result
}

func (m *progressModel) schedule(at time.Time, run func()) {
	if m.timerCount++; at.Before(m.now) {
		at = m.now
	}
	heap.Push(&m.timers, modelTimer{at, m.timerCount, run})
}

// runLoop batches the leader's input, as a busy node does.
func (m *progressModel) runLoop() {
	m.schedule(m.now.Add(modelCommitLatency), m.runLoop)
	for _, commit := range m.commits {
		require.NoError(m.t, m.log.ApplyCommit(commit))
		m.checkNumbers(commit.Block)
		m.records = append(m.records, commit.Block.Data...)
		m.sequencer.Confirm()
	}
	effects := m.sequencer.Flush(m.now)
	if m.commits = effects.Commits; effects.Lookup != nil {
		m.log.RunLookup(effects.Lookup)
		m.sequencer.CompleteLookup(nil)
	}
	if update := effects.Update; update != nil {
		update.Changes = append(m.update.GetChanges(), update.Changes...)
		m.update = update
	}
	for _, message := range effects.Messages {
		w := m.writers[message.To.NodeID]
		w.outbox = append(w.outbox, message.Message)
	}
	for _, reply := range effects.Replies {
		if w := m.requests[reply.To]; w != nil {
			delete(m.requests, reply.To)
			m.schedule(m.now.Add(w.roundTrip/2), func() { w.receiveResult(reply.Result) })
		}
	}
}

// checkNumbers checks P6 for a counter: a blind write repeats or skips a number.
func (m *progressModel) checkNumbers(block eventlog.Block) {
	records, err := eventlog.DecodeRecords(block.Data)
	require.NoError(m.t, err)
	for index := range records {
		if event := &records[index].Event; m.app.isCounter {
			m.numbers[m.app.getCounterKey(event)]++
			require.Equal(m.t, strconv.Itoa(m.numbers[m.app.getCounterKey(event)]), getNumber(event))
		}
	}
}

func (m *progressModel) encodeFrame(update *wire.Update) []*wire.ServerMessage {
	data, err := update.MarshalVT()
	require.NoError(m.t, err)
	return []*wire.ServerMessage{{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: data}}}}
}

// sendFrames gives a filtered device the whole log and an empty queue.
func (m *progressModel) sendFrames() {
	m.schedule(m.now.Add(modelFlushInterval), m.sendFrames)
	var frame, filteredFrame []*wire.ServerMessage
	if update := m.update; update != nil {
		frame = m.encodeFrame(update)
		if update.Revision, update.Changes = 0, nil; len(m.records) > 0 {
			update.Changes = []*wire.Change{{Kind: wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, Records: m.records}}
		}
		filteredFrame, m.update, m.records = m.encodeFrame(update), nil, nil
	}
	for _, w := range m.writers {
		envelope := slices.Concat(frame, w.outbox)
		if w.group.isFiltered {
			envelope = slices.Concat(filteredFrame, w.outbox)
		}
		if w.outbox = nil; w.machine != nil && len(envelope) > 0 {
			m.schedule(m.now.Add(w.roundTrip/2), func() {
				w.inbox = append(w.inbox, envelope)
				w.runDevice()
			})
		}
	}
}

func (m *progressModel) addWriter(group *writerGroup, endTime time.Time, cache *decoding.Cache) {
	w := &modelWriter{
		model: m, group: group, origin: Origin{NodeID: uint64(len(m.writers))}, clientID: fmt.Sprint("writer", len(m.writers)),
		roundTrip: scaleDuration(group.roundTrip, 1+m.random.Float64()/2),
	}
	if m.writers = append(m.writers, w); group.requestTimeout == 0 {
		w.machine = syncstate.New(syncstate.Config{
			StoreID: "store", ClientID: w.clientID, Reduce: w.reduceEvent, Rebase: w.rebaseEvent, GetTime: func() time.Time { return w.clock }, DecodeCache: cache,
		}, syncstate.State{})
		welcome := &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}
		w.inbox = append(w.inbox, append([]*wire.ServerMessage{welcome}, m.encodeFrame(m.sequencer.Snapshot())...))
		w.runDevice()
	}
	if group.backlogCount > 0 {
		m.schedule(m.now.Add(2*time.Second), func() { w.commitEvents(group.backlogCount) })
	}
	for at := m.now.Add(group.startDelay); group.rate > 0; {
		if at = at.Add(scaleDuration(time.Second, m.random.ExpFloat64()/group.rate)); !at.Before(endTime) {
			break
		}
		m.schedule(at, func() { w.commitEvents(1) })
	}
}

func (w *modelWriter) reduceEvent(transaction syncstate.Transaction, event *eventlog.Event) error {
	if w.clock = w.clock.Add(w.group.reducerCost); !w.model.app.isCounter {
		return nil
	}
	if expected := w.model.app.getNextNumber(transaction, event); w.model.app.isValidating && getNumber(event) != expected {
		return fmt.Errorf("event %s has number %s, expected %s", event.ID, getNumber(event), expected)
	}
	transaction.Set(w.model.app.getCounterKey(event), []byte(getNumber(event)))
	return nil
}

func (w *modelWriter) rebaseEvent(view syncstate.View, event *eventlog.Event) (decision syncstate.Decision) {
	if w.model.app.isCounter {
		event.Data, decision.Replacement = encodeNumber(w.model.app.getNextNumber(view, event), w.group.paddingSize), event
	}
	return decision
}

func (w *modelWriter) commitEvents(count int) {
	m, g := w.model, w.group
	for range count {
		w.eventCount++
		event := eventlog.Event{ClientID: w.clientID, ID: fmt.Sprint("e.", w.eventCount), Type: "t", Data: encodeNumber("0", g.paddingSize)}
		if g.keyCount > 0 && m.random.Float64() >= g.wholeStoreShare {
			for _, key := range m.random.Perm(g.sharedKeyCount)[:g.keyCount] {
				event.ConflictKeys = append(event.ConflictKeys, fmt.Sprint(g.keyPrefix, key))
			}
		}
		if w.commitTimes, m.pendingCount = append(w.commitTimes, m.now), m.pendingCount+1; w.machine != nil {
			w.machine.Commit(event)
		} else if w.requestedEvents = append(w.requestedEvents, event); len(w.requestedEvents) == 1 {
			w.sendRequest("")
		}
	}
	if w.machine != nil {
		w.runDevice()
	}
}

func (w *modelWriter) recordOutcome() {
	m := w.model
	latency := m.now.Sub(w.commitTimes[0])
	w.latencies, w.longestGap = append(w.latencies, latency), max(w.longestGap, min(latency, m.now.Sub(w.outcomeTime)))
	w.commitTimes, w.outcomeTime, m.pendingCount = w.commitTimes[1:], m.now, m.pendingCount-1
}

// runDevice flushes after each envelope, as the Go SDK does.
func (w *modelWriter) runDevice() {
	m := w.model
	if w.clock.After(m.now) {
		w.wakeAt(w.clock)
		return
	}
	if w.clock = m.now; len(w.inbox) > 0 {
		for _, message := range w.inbox[0] {
			require.NoError(m.t, w.machine.Receive(m.now, message))
		}
		w.inbox = w.inbox[1:]
	}
	effects := w.machine.Flush(w.clock)
	require.NoError(m.t, effects.Err)
	for _, message := range effects.Messages {
		w.uploadMessage(message)
	}
	if effects.Checkpoint != nil {
		for _, outcome := range effects.Checkpoint.Outcomes {
			require.Equal(m.t, syncstate.Confirmed, outcome.Kind)
			w.recordOutcome()
		}
	}
	if len(w.inbox) > 0 {
		w.wakeAt(w.clock)
	} else if deadline := w.machine.Deadline(); !deadline.IsZero() {
		w.wakeAt(deadline)
	}
}

func (w *modelWriter) wakeAt(at time.Time) {
	if w.wakeTime.IsZero() || at.Before(w.wakeTime) {
		w.wakeTime = at
		w.model.schedule(at, func() {
			if w.wakeTime.Equal(at) {
				w.wakeTime = time.Time{}
				w.runDevice()
			}
		})
	}
}

func (w *modelWriter) uploadMessage(message *wire.ClientMessage) {
	m := w.model
	if push := message.GetPush(); push != nil {
		push.IsFiltered = w.group.isFiltered
	}
	if w.clock.After(w.uplinkTime) {
		w.uplinkTime = w.clock
	}
	if rate := w.group.uplinkBytesPerSecond; rate > 0 {
		w.uplinkTime = w.uplinkTime.Add(time.Duration(message.SizeVT()) * time.Second / time.Duration(rate))
	}
	m.schedule(w.uplinkTime.Add(w.roundTrip/2), func() {
		if m.sequencer.Receive(m.now, w.origin, w.clientID, w.roundTrip, message); message.GetTopicsRequest() != nil {
			w.outbox = append(w.outbox, newEmptyTopicLists(m.sequencer))
		}
	})
}

// sendRequest pushes the first event of an HTTP writer, which has just read the log.
func (w *modelWriter) sendRequest(turn string) {
	const retryDelay = 100 * time.Millisecond
	m, event := w.model, w.requestedEvents[0]
	event.Data = encodeNumber(strconv.Itoa(m.numbers[m.app.getCounterKey(&event)]+1), w.group.paddingSize)
	request := AppendRequest{Records: eventlog.NewRecord(&event).Bytes, BaseSeq: m.sequencer.log.head.Seq, WaitForTurn: true, Turn: turn}
	w.origin.ID++
	origin := w.origin
	m.requests[origin] = w
	m.schedule(m.now.Add(w.roundTrip/2), func() { m.sequencer.Append(m.now, origin, request) })
	m.schedule(m.now.Add(w.group.requestTimeout), func() {
		if m.requests[origin] != nil {
			delete(m.requests, origin)
			m.sequencer.Disconnect(origin)
			m.schedule(m.now.Add(retryDelay), func() { w.sendRequest("") })
		}
	})
}

func (w *modelWriter) receiveResult(result AppendResult) {
	if result.Status == AppendCommitted || result.Status == AppendDuplicate {
		w.recordOutcome()
		w.requestedEvents = w.requestedEvents[1:]
	}
	if len(w.requestedEvents) > 0 {
		w.sendRequest(result.Turn)
	}
}
