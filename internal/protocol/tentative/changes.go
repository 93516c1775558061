package tentative

import (
	"slices"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// ChangeList builds the changes of an update and merges adjacent ones of a kind.
// The zero value is empty.
type ChangeList struct {
	changes []*wire.Change
	nextRef uint64 // the ref that continues the last change
	// reserved is memory for the records of the next changes; see Reserve.
	reserved []byte
}

// Reserve allocates size bytes for the records of AddEnqueue and AddStage. Growing
// step by step, the snapshot of a long queue would allocate five times its size.
func (c *ChangeList) Reserve(size int) { c.reserved = make([]byte, size) }

// addRecord adds record as ref to a change of kind.
func (c *ChangeList) addRecord(kind wire.ChangeKind, ref uint64, record []byte) {
	change := c.extend(kind, ref, ref+1)
	if change.Records == nil {
		change.Records = c.reserved[:0]
	}
	change.Records, c.reserved = append(change.Records, record...), c.reserved[min(len(record), len(c.reserved)):]
}

// extend returns the last change if ref continues it, and else a new one.
func (c *ChangeList) extend(kind wire.ChangeKind, ref, nextRef uint64) *wire.Change {
	if count := len(c.changes); count == 0 || c.changes[count-1].GetKind() != kind || c.nextRef != ref {
		c.changes = append(c.changes, &wire.Change{Kind: kind, Ref: ref})
	}
	c.nextRef = nextRef
	return c.changes[len(c.changes)-1]
}

// AddConfirmRecords appends records to the log. It may retain records.
func (c *ChangeList) AddConfirmRecords(records []byte) {
	change := c.extend(wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, 0, 0)
	if change.Records == nil {
		change.Records = slices.Clip(records)
	} else {
		change.Records = append(change.Records, records...)
	}
}

// AddConfirmQueued moves version ref from the queue to the log.
func (c *ChangeList) AddConfirmQueued(ref uint64) {
	c.extend(wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED, ref, ref+1).Count++
}

// AddEnqueue appends one record to the queue as version ref.
func (c *ChangeList) AddEnqueue(ref uint64, record []byte) {
	c.addRecord(wire.ChangeKind_CHANGE_KIND_ENQUEUE, ref, record)
}

// AddReplace puts record, as version ref, at the position of replacedRef.
func (c *ChangeList) AddReplace(replacedRef, ref uint64, record []byte) {
	c.changes = append(c.changes, &wire.Change{Kind: wire.ChangeKind_CHANGE_KIND_REPLACE, Ref: ref, ReplacedRef: replacedRef, Records: record})
}

// AddRemove removes version ref from the queue.
func (c *ChangeList) AddRemove(ref uint64) {
	c.extend(wire.ChangeKind_CHANGE_KIND_REMOVE, ref, ref+1).Count++
}

// AddStage stages one record as stagedRef.
func (c *ChangeList) AddStage(stagedRef uint64, record []byte) {
	c.addRecord(wire.ChangeKind_CHANGE_KIND_STAGE, stagedRef, record)
}

// AddEnqueueStaged appends the record stagedRef to the queue as version ref.
func (c *ChangeList) AddEnqueueStaged(stagedRef, ref uint64) {
	c.addMove(wire.ChangeKind_CHANGE_KIND_ENQUEUE_STAGED, stagedRef, ref)
}

// AddStageQueued removes version ref from the queue and stages it as stagedRef.
func (c *ChangeList) AddStageQueued(ref, stagedRef uint64) {
	c.addMove(wire.ChangeKind_CHANGE_KIND_STAGE_QUEUED, ref, stagedRef)
}

// AddRemoveStaged discards the record stagedRef.
func (c *ChangeList) AddRemoveStaged(stagedRef uint64) {
	c.extend(wire.ChangeKind_CHANGE_KIND_REMOVE_STAGED, stagedRef, stagedRef+1).Count++
}

func (c *ChangeList) addMove(kind wire.ChangeKind, sourceRef, ref uint64) {
	change := c.extend(kind, ref, ref+1)
	if change.Count > 0 && change.ReplacedRef+uint64(change.Count) != sourceRef {
		change = &wire.Change{Kind: kind, Ref: ref}
		c.changes = append(c.changes, change)
	}
	change.ReplacedRef = sourceRef - uint64(change.Count)
	change.Count++
}

// Take returns the changes and empties the list.
func (c *ChangeList) Take() []*wire.Change {
	changes := c.changes
	c.changes = nil
	return changes
}
