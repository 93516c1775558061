package syncstate

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// localView is the confirmed view plus the pending events, as the app sees it. It records
// what each replay read and wrote, and repeats only those whose reads have changed.
// Replays for the server never use it, so P6 does not depend on it.
type localView struct {
	confirmed *layer
	// accesses holds the accesses of each key, and scans the steps that scanned each prefix, by position.
	accesses map[string][]*access
	scans    map[string][]*localStep
	// sortedKeys has the keys of accesses, from the first search by range on.
	sortedKeys *keyvalue.KeySet
	// stale holds the steps to check. Every step before the first is up to date.
	stale stepHeap
	// A read sees the steps before readPosition. The events from nextPosition on have no step.
	readPosition, nextPosition int
	// top receives the writes of the step that is being replayed, and current its reads.
	top     layer
	current *localStep
	// records caches the versions of all steps, if it is not nil.
	records []eventlog.Record
}

// localStep is the latest replay of one group.
type localStep struct {
	position int
	members  group
	accesses map[string]*access
	prefixes []string
	// isStale means that the step is in the heap, and mustReplay that its reads need no check.
	isStale, mustReplay bool
}

// access is one step's use of one key. A nil value is an absent key.
type access struct {
	step          *localStep
	isRead        bool
	before, after []byte
}

type stepHeap []*localStep

func (h stepHeap) Len() int           { return len(h) }
func (h stepHeap) Less(a, b int) bool { return h[a].position < h[b].position }
func (h stepHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *stepHeap) Push(step any)     { *h = append(*h, step.(*localStep)) }

func (h *stepHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

func newLocalView(confirmed *layer) *localView {
	v := &localView{confirmed: confirmed}
	v.top.base = v
	return v
}

// IsLocalView reports whether the server never sees the decisions on view: those for the app, and those of checkDecision.
func IsLocalView(view View) bool {
	top, isLayer := view.(*layer)
	if isLayer && top.base != nil {
		_, isLayer = top.base.(*localView)
	}
	return isLayer
}

// GetPredictedSeq is for test apps. It takes the view of a reducer or a rebase function that is not local, and unlike GetSeq changes no scope.
func GetPredictedSeq(view View) uint64 { return view.(*layer).seq }

func areValuesEqual(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

func searchAccesses(accesses []*access, position int) (index int, isFound bool) {
	return slices.BinarySearchFunc(accesses, position, func(a *access, position int) int { return cmp.Compare(a.step.position, position) })
}

func searchSteps(steps []*localStep, position int) (index int, isFound bool) {
	return slices.BinarySearchFunc(steps, position, func(s *localStep, position int) int { return cmp.Compare(s.position, position) })
}

// readValue returns the value of key before the step at position.
func (v *localView) readValue(key string, position int) []byte {
	accesses := v.accesses[key]
	if index, _ := searchAccesses(accesses, position); index > 0 {
		return accesses[index-1].after
	}
	value, _ := v.confirmed.Get(key)
	return value
}

func (v *localView) Get(key string) ([]byte, bool) {
	value := v.readValue(key, v.readPosition)
	if step := v.current; step != nil && step.accesses[key] == nil {
		step.addAccess(key, access{isRead: true, before: value, after: value})
	}
	return value, value != nil
}

func (s *localStep) addAccess(key string, added access) {
	if added.step = s; s.accesses == nil {
		s.accesses = map[string]*access{}
	}
	s.accesses[key] = &added
}

func (v *localView) markStale(step *localStep, mustReplay bool) {
	if step.mustReplay = step.mustReplay || mustReplay; !step.isStale {
		step.isStale = true
		heap.Push(&v.stale, step)
	}
}

// invalidateKey follows a change of key before position. Only its next access is
// marked, which passes the change on if its own result differs.
func (v *localView) invalidateKey(key string, position int) {
	accesses := v.accesses[key]
	if index, _ := searchAccesses(accesses, position); index < len(accesses) && accesses[index].isRead {
		v.markStale(accesses[index].step, false)
	}
	for length := 0; length <= len(key) && len(v.scans) > 0; length++ {
		steps := v.scans[key[:length]]
		index, _ := searchSteps(steps, position)
		for _, step := range steps[index:] {
			v.markStale(step, true)
		}
		setList(&v.scans, key[:length], slices.Delete(steps, index, len(steps)))
	}
}

// invalidateWrites follows the writes of the confirmed view from number firstWrite on.
func (v *localView) invalidateWrites(firstWrite int) {
	if len(v.accesses)+len(v.scans) > 0 {
		for _, write := range v.confirmed.undo.items[firstWrite-v.confirmed.firstWrite:] {
			v.invalidateKey(write.slot.key, 0)
		}
	}
}

// invalidateEvent follows the outcome of pending.
func (v *localView) invalidateEvent(pending *pendingEvent) {
	if pending.position < v.nextPosition {
		v.markStale(pending.localStep, true)
	}
}

func setList[T any](lists *map[string][]T, key string, list []T) {
	switch {
	case len(list) == 0:
		delete(*lists, key)
	case *lists == nil:
		*lists = map[string][]T{key: list}
	default:
		(*lists)[key] = list
	}
}

// removeAt takes constant time for the first element, which is the usual one.
func removeAt[T any](list []T, index int) []T {
	if index == 0 {
		clear(list[:1])
		return list[1:]
	}
	return slices.Delete(list, index, index+1)
}

// update runs only when the app reads, so a long backlog costs at most one replay per batch.
func (v *localView) update(pending *pendingList, replayGroup func(*layer, group) []version) {
	for len(v.stale) > 0 {
		step := heap.Pop(&v.stale).(*localStep)
		if step.mustReplay || v.haveReadsChanged(step) {
			v.records = nil
			v.replayStep(step, replayGroup)
		}
		step.isStale, step.mustReplay = false, false
	}
	startIndex, _ := slices.BinarySearchFunc(pending.events, v.nextPosition, func(p *pendingEvent, position int) int { return cmp.Compare(p.position, position) })
	for added := pending.events[startIndex:]; len(added) > 0; {
		step := &localStep{position: added[0].position, members: slices.Clone(readGroup(added))}
		for _, member := range step.members {
			member.localStep = step
		}
		if v.replayStep(step, replayGroup); v.records != nil {
			v.records = step.members.appendLocalRecords(v.records)
		}
		added = added[len(step.members):]
	}
	v.readPosition, v.nextPosition = pending.nextPosition, pending.nextPosition
}

func (v *localView) haveReadsChanged(step *localStep) bool {
	for key, used := range step.accesses {
		if used.isRead && !areValuesEqual(used.before, v.readValue(key, step.position)) {
			return true
		}
	}
	return false
}

func (v *localView) replayStep(step *localStep, replayGroup func(*layer, group) []version) {
	for _, prefix := range step.prefixes {
		if index, isFound := searchSteps(v.scans[prefix], step.position); isFound {
			setList(&v.scans, prefix, removeAt(v.scans[prefix], index))
		}
	}
	previous := step.accesses
	step.accesses, step.prefixes, v.current, v.readPosition = nil, nil, step, step.position
	for members := step.members; len(members) > 0; {
		if members[0].outcome != nil {
			members[0].localRecord, members = nil, members[1:]
			continue
		}
		results := replayGroup(&v.top, readGroup(members))
		for index := range results {
			members[index].localRecord = &results[index].record
		}
		members = members[len(results):]
	}
	for key, written := range v.top.values {
		if used := step.accesses[key]; used != nil {
			used.after = written.value
		} else {
			step.addAccess(key, access{after: written.value})
		}
	}
	v.top.clear()
	v.current = nil
	v.indexStep(step, previous)
}

// indexStep replaces the previous accesses of step, and marks the steps that the difference affects.
func (v *localView) indexStep(step *localStep, previous map[string]*access) {
	for key := range previous {
		if step.accesses[key] == nil {
			v.setAccess(key, step.position, nil)
		}
	}
	for key, used := range step.accesses {
		v.setAccess(key, step.position, used)
	}
	for _, prefix := range step.prefixes {
		if index, isFound := searchSteps(v.scans[prefix], step.position); !isFound {
			setList(&v.scans, prefix, slices.Insert(v.scans[prefix], index, step))
		}
	}
}

// setAccess removes the access at position if used is nil.
func (v *localView) setAccess(key string, position int, used *access) {
	accesses, previousValue := v.accesses[key], v.readValue(key, position+1)
	switch index, isFound := searchAccesses(accesses, position); {
	case used == nil:
		setList(&v.accesses, key, removeAt(accesses, index))
		if len(accesses) == 1 {
			v.sortedKeys.Delete(key)
		}
	case isFound:
		accesses[index] = used
	default:
		setList(&v.accesses, key, slices.Insert(accesses, index, used))
		v.sortedKeys.Add(key)
	}
	if !areValuesEqual(previousValue, v.readValue(key, position+1)) {
		v.invalidateKey(key, position+1)
	}
}

func (g group) appendLocalRecords(records []eventlog.Record) []eventlog.Record {
	for _, member := range g {
		if record := member.localRecord; record != nil && !record.IsTombstone() {
			records = append(records, *record)
		}
	}
	return records
}
