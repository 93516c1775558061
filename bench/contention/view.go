package main

import (
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
)

type event struct {
	original      eventlog.Record
	writer        *device
	commitTime    time.Duration
	isConditional bool
	isMeasured    bool

	// version is the record of the latest replay, which writes effect.
	version []byte
	effect  effect
	index   uint64

	seq             uint64
	confirmedEffect effect
	isDropped       bool
}

// effect is the one write that the workload's reducer makes to a job, if any.
type effect struct {
	key   string
	value []byte
}

func (e *effect) Get(string) ([]byte, bool) { return nil, false }

func (e *effect) Scan(string, ...syncstate.ScanOption) iter.Seq2[string, []byte] {
	return func(func(string, []byte) bool) {}
}

func (e *effect) Count(string, ...syncstate.ScanOption) int { return 0 }

func (e *effect) GetSeq() uint64 { return 0 }
func (e *effect) Delete(string)  {}
func (e *effect) Set(key string, value []byte) {
	if !strings.HasPrefix(key, "#") { // the keys of the checker's witness
		*e = effect{key, value}
	}
}

func (m *model) findEffect(version *eventlog.Event) (result effect) {
	if m.store.GetPolicy(version.Type) != "" {
		must(0, m.app.Reduce(&result, version))
	}
	return result
}

// snapshot is the log's head and the queue after one frame.
type snapshot struct {
	term              uint64
	headSeq, revision uint64
	queue             []tentative.Entry
	// positions and effects index the conditional events of queue.
	positions map[*event]int
	effects   map[string][]queuedEffect
}

type queuedEffect struct {
	event    *event
	position int
	value    []byte
}

type queuedVersion struct {
	event  *event
	effect effect
}

func (m *model) findVersion(entry tentative.Entry) (*event, effect) {
	for uint64(len(m.versions)) <= entry.Ref {
		m.versions = append(m.versions, queuedVersion{})
	}
	cached := &m.versions[entry.Ref]
	if cached.event == nil {
		*cached = queuedVersion{m.events[entry.ID], m.findEffect(&entry.Event)}
	}
	return cached.event, cached.effect
}

func (m *model) takeSnapshot(confirmed []eventlog.Record) {
	for _, record := range confirmed {
		e := m.events[record.ID]
		e.seq, e.confirmedEffect = record.Seq, m.findEffect(&record.Event)
		m.log, m.logSize = append(m.log, e), m.logSize+len(record.Bytes)
		m.revisions[e.confirmedEffect.key] = append(m.revisions[e.confirmedEffect.key], e)
	}
	s := &snapshot{m.queue.Term, m.queue.Head.Seq, m.queue.Revision, slices.Clone(m.queue.Entries), map[*event]int{}, map[string][]queuedEffect{}}
	for position, entry := range s.queue {
		if e, written := m.findVersion(entry); e.isConditional {
			s.positions[e], s.effects[written.key] = position, append(s.effects[written.key], queuedEffect{e, position, written.value})
		}
	}
	m.snapshot = s
}

func (s *snapshot) findPosition(e *event) int {
	if position, isQueued := s.positions[e]; isQueued {
		return position
	}
	return math.MaxInt
}

// view is what a device sees when it replays an event or, if that is nil, commits one.
type view struct {
	device   *device
	replayed *event
}

func (v view) Scan(string, ...syncstate.ScanOption) iter.Seq2[string, []byte] {
	return func(func(string, []byte) bool) {}
}

func (v view) Count(string, ...syncstate.ScanOption) int { return 0 }

func (v view) Get(key string) (value []byte, isFound bool) {
	d, s, position := v.device, v.device.snapshot, -1
	for _, confirmed := range slices.Backward(d.model.revisions[key]) {
		if confirmed.seq <= s.headSeq {
			value = confirmed.confirmedEffect.value
			break
		}
	}
	for _, queued := range s.effects[key] {
		if v.replayed != nil && queued.event.writer != d && queued.position < s.findPosition(v.replayed) {
			value, position = queued.value, queued.position
		}
	}
	for _, own := range d.pending {
		if own == v.replayed {
			break
		}
		if own.effect.key == key && s.findPosition(own) > position {
			value = own.effect.value
		}
	}
	return value, value != nil
}

// replayEvent returns the new version of e.
func (d *device) replayEvent(e *event) []byte {
	e.version = e.original.Bytes
	if !e.isConditional {
		return e.version
	}
	result := &e.original.Event
	if decision := d.model.app.Rebase(view{d, e}, result); decision.IsDropped {
		result = &eventlog.Event{ClientID: result.ClientID, ID: result.ID, ConflictKeys: result.ConflictKeys}
	} else if decision.Replacement != nil {
		result = decision.Replacement
	}
	e.version, e.effect = eventlog.AppendRecord(nil, result), d.model.findEffect(result)
	return e.version
}
