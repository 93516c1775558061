package syncstate

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxRetainedWriteCount is the size above which a cleared layer releases its
// memory, because clearing costs time in proportion to a map's capacity.
const maxRetainedWriteCount = 256

// source is what a layer reads the keys from that it has not written.
type source interface {
	Get(key string) (value []byte, isFound bool)
	// ListKeys returns what r selects from a superset of the keys, which may have deleted ones.
	ListKeys(r keyvalue.Range) []string
	// CountKeys returns the exact number of keys in r, whatever its Limit.
	CountKeys(r keyvalue.Range) int
}

// layer holds writes on top of a base layer or, at the bottom, of stored values.
type layer struct {
	base source
	// stored is set if base is nil.
	stored *keyvalue.Table
	values map[string]*slot
	// recent is nil or the slot of values that was used last. A reducer often reads a key and then writes it.
	recent *slot
	// sortedKeys has the keys of values, from the first search by range on.
	sortedKeys *keyvalue.KeySet
	// mergedCount is the number of keys in the last merge, and so the likely size of values.
	mergedCount int
	// undo lists the writes that can be rolled back. The first has the number
	// firstWrite, and the others follow consecutively.
	undo       deque[undoRecord]
	firstWrite int
	// hasRead reports a read since the last call of reduce began, and hasReadSeq a GetSeq.
	hasRead, hasReadSeq bool
	// seq is the parameter of the last call of reduce or replayEvent.
	seq uint64
}

type slot struct {
	key string
	slotVersion
}

type slotVersion struct {
	value []byte // nil hides the key of the layers below
	write int    // -1 before the first
}

// undoRecord points to its slot, so that a rollback or a release needs no lookup.
type undoRecord struct {
	slot     *slot
	previous slotVersion
}

// findSlot returns nil if l has not written key.
func (l *layer) findSlot(key string) *slot {
	if l.recent != nil && l.recent.key == key {
		return l.recent
	}
	found := l.values[key]
	if found != nil {
		l.recent = found
	}
	return found
}

func (l *layer) GetSeq() uint64 {
	l.hasReadSeq = true
	return l.seq
}

func (l *layer) Get(key string) ([]byte, bool) {
	l.hasRead = true
	if found := l.findSlot(key); found != nil {
		return found.value, found.value != nil
	}
	if l.base == nil {
		return l.stored.Get(key)
	}
	return l.base.Get(key)
}

func (l *layer) Set(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	l.write(key, value)
}

func (l *layer) Delete(key string) { l.write(key, nil) }

func (l *layer) write(key string, value []byte) {
	if l.values == nil {
		l.values = make(map[string]*slot, l.mergedCount)
		l.undo.items = slices.Grow(l.undo.items, l.mergedCount)
	}
	written := l.findSlot(key)
	if written == nil {
		written = &slot{key, slotVersion{write: -1}}
		l.values[key] = written
		l.sortedKeys.Add(key)
	}
	previous := written.slotVersion
	written.slotVersion = slotVersion{value, l.getNextWrite()}
	l.undo.push(undoRecord{written, previous})
}

func (l *layer) forgetSlot(forgotten *slot) {
	if l.recent == forgotten {
		l.recent = nil
	}
	delete(l.values, forgotten.key)
	l.sortedKeys.Delete(forgotten.key)
}

func (l *layer) getNextWrite() int { return l.firstWrite + len(l.undo.items) }

func (l *layer) clear() {
	if len(l.undo.items) > maxRetainedWriteCount {
		l.values, l.undo = nil, deque[undoRecord]{}
	}
	l.clearForReuse()
}

// clearForReuse keeps the memory of l, unless its writes have used little of it.
func (l *layer) clearForReuse() {
	if len(l.undo.buffer) > max(8*len(l.undo.items), 2*maxRetainedWriteCount) {
		l.values, l.undo = nil, deque[undoRecord]{}
	}
	clear(l.values)
	l.sortedKeys, l.recent = nil, nil
	l.undo.truncate(0)
}

// reduce applies event as number seq of the log, or leaves l unchanged if the reducer fails.
func (l *layer) reduce(reducer Reducer, event *eventlog.Event, seq uint64) (err error) {
	if l.hasRead, l.hasReadSeq, l.seq = false, false, seq; reducer == nil || event.IsTombstone() {
		return nil
	}
	if event.Topics != nil {
		// Devices without a subscription receive no topics, and must get the same view.
		event = new(*event)
		event.Topics = nil
	}
	start := l.getNextWrite()
	defer func() {
		// An event that panics the reducer must not stop the app at every start.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("reducer panicked: %v", cause)
		}
		if err != nil {
			l.rollBack(start)
		}
	}()
	return reducer(l, event)
}

// rollBack undoes the writes from number start on.
func (l *layer) rollBack(start int) {
	for _, record := range slices.Backward(l.undo.items[start-l.firstWrite:]) {
		// Only the earliest write of a key needs to be undone.
		if record.previous.write < l.firstWrite {
			l.forgetSlot(record.slot)
		} else if record.previous.write < start {
			record.slot.slotVersion = record.previous
		}
	}
	l.undo.truncate(start - l.firstWrite)
}

// release forgets the writes before number end, whose event the base now has.
func (l *layer) release(end int) {
	for _, record := range l.undo.items[:end-l.firstWrite] {
		if record.slot.write < end {
			l.forgetSlot(record.slot)
		}
	}
	l.undo.removeFirst(end - l.firstWrite)
	l.firstWrite = end
}

// mergeIntoStored moves the writes of the bottom layer to its stored values, and returns them.
func (l *layer) mergeIntoStored() []keyvalue.Entry {
	if len(l.values) == 0 {
		return nil
	}
	changes := make([]keyvalue.Entry, 0, len(l.values))
	for key, written := range l.values {
		// A key or value that is part of an event would keep its whole block in memory.
		changes = append(changes, keyvalue.Entry{Key: key, Value: written.value}.Clone())
	}
	l.stored.Apply(changes)
	l.clear()
	l.mergedCount = len(changes)
	return changes
}
