package syncstate

import (
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A replay for the server numbers the unconfirmed events from the cursor on, in the order in which
// it applies them. For an event with the whole store as its scope, that prediction is exact: the
// server accepts only a replay on all earlier events in their final order. For an event with keys,
// the log may put other events in between. If a predicted Seq can have affected such a version, the
// version is widened: it is pushed with the whole store as its scope, and keeps its keys in the log.

// seqUse says what the reducer does with the Seq of one event.
type seqUse uint8

const (
	seqUseUnknown seqUse = iota
	seqIgnored
	seqAffectsWrites
	seqAffectsFailure
)

// distantSeq exceeds every real Seq, and is a multiple of 1 to 22, of 65,536 and of a million.
const distantSeq = 1 << 16 * 15625 * 9 * 7 * 11 * 13 * 17 * 19

// spareAccessCount is added to the limit of view accesses for each probe but the first.
const spareAccessCount = 256

// IsPredictedView reports whether view belongs to a replay for the server, where Event.Seq is a prediction.
func IsPredictedView(view View) bool {
	top, isLayer := view.(*layer)
	return isLayer && top.base != nil && !IsLocalView(view)
}

func withSeq(event *eventlog.Event, seq uint64) *eventlog.Event {
	if event.Seq == seq {
		return event
	}
	numbered := *event
	numbered.Seq = seq
	return &numbered
}

// probeSeq is target.reduce that also compares the result with those for other values of Seq, because
// Go cannot observe the read of a field. The lowest is that of an event that passes all unconfirmed ones.
func (m *Machine) probeSeq(target *layer, event *eventlog.Event) (seqUse, error) {
	if m.loopGuard.isExhausted() {
		return seqAffectsFailure, target.reduce(m.config.Reduce, event)
	}
	start, maxAccessCount := target.getNextWrite(), 0
	reduce := func(seq uint64) error {
		target.rollBack(start)
		if target.accessCount = 0; seq != event.Seq {
			// A loop up to Seq might never end. It counts as a failure, which widens the version.
			target.maxAccessCount = maxAccessCount
		}
		err := target.reduce(m.config.Reduce, withSeq(event, seq))
		target.maxAccessCount = 0
		return err
	}
	var (
		writes [4][]keyvalue.Entry
		errs   [4]error
	)
	seqs := slices.Compact([]uint64{event.Seq + 1, distantSeq, m.cursor.Seq + 1, event.Seq})
	for index, seq := range seqs {
		if seq == distantSeq && m.loopGuard.detectLoop(m.config.GetTime, event.Seq, func(seq uint64) { _ = reduce(seq) }) {
			return seqAffectsFailure, reduce(event.Seq)
		}
		if errs[index] = reduce(seq); index == 0 {
			maxAccessCount = 2*target.accessCount + spareAccessCount
		}
		writes[index] = target.listWrites(start)
	}
	lastIndex := len(seqs) - 1
	use, err := seqIgnored, errs[lastIndex]
	for index := range lastIndex {
		if (errs[index] == nil) != (err == nil) {
			return seqAffectsFailure, err
		}
		if !slices.EqualFunc(writes[index], writes[lastIndex], func(a, b keyvalue.Entry) bool { return a.Key == b.Key && areValuesEqual(a.Value, b.Value) }) {
			use = seqAffectsWrites
		}
	}
	return use, err
}

// dependsOnPrediction reports whether scope depends on a step of the current replay that its Seq has affected.
func (m *Machine) dependsOnPrediction(scope eventlog.Scope) bool {
	s := &m.scratch
	for index := range s.nextIndex {
		applied := &s.steps.items[index]
		if applied.seqUse == seqIgnored || applied.record.IsTombstone() || !scope.DependsOn(applied.record.ConflictKeys) {
			continue
		}
		if applied.seqUse == seqUseUnknown {
			before := &layer{base: earlierView{&s.layer, s.findStartWrite(index)}}
			applied.seqUse, _ = m.probeSeq(before, withSeq(&applied.record.Event, applied.seq))
		}
		if applied.seqUse != seqIgnored {
			return true
		}
	}
	return false
}

// widenVersions completes the results of replaying members after the current steps. A group
// stays widened in its chain, because the server never narrows a scope.
func (m *Machine) widenVersions(members group, results []version) {
	isWidened := results[0].isWidened || (members[0].sent != nil && members[0].sent.isWidened)
	for index, member := range members {
		scope := member.original.ConflictKeys.Union(results[index].record.ConflictKeys)
		if member.original.ConflictKeys.IsWholeStore() {
			isWidened = false
			break
		}
		isWidened = isWidened || (len(scope) > 0 && m.dependsOnPrediction(scope))
	}
	for index := range results {
		results[index].isWidened = isWidened
	}
}

// earlierView reads a layer as it was before the write with the number endWrite.
type earlierView struct {
	*layer
	endWrite int
}

func (v earlierView) Get(key string) ([]byte, bool) {
	found, isFound := v.values[key]
	for isFound && found.write >= v.endWrite {
		undone := v.undo.items[found.write-v.firstWrite]
		found, isFound = undone.previous, undone.isFound
	}
	if isFound && found.write >= v.firstWrite {
		return found.value, found.value != nil
	}
	return v.base.Get(key)
}
