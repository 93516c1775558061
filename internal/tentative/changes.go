package tentative

import "github.com/wistera/lineal/internal/wire"

// ChangeList builds the changes of an update and merges adjacent ones of a kind.
// The zero value is empty.
type ChangeList struct {
	changes []*wire.Change
	nextRef uint64 // the ref that continues the last change
}

// extend returns the last change if ref continues it, and else a new one.
func (c *ChangeList) extend(kind wire.ChangeKind, ref, nextRef uint64) *wire.Change {
	if count := len(c.changes); count == 0 || c.changes[count-1].GetKind() != kind || c.nextRef != ref {
		c.changes = append(c.changes, &wire.Change{Kind: kind, Ref: ref})
	}
	c.nextRef = nextRef
	return c.changes[len(c.changes)-1]
}

// AddConfirmRecords appends records to the log.
func (c *ChangeList) AddConfirmRecords(records []byte) {
	change := c.extend(wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, 0, 0)
	change.Records = append(change.Records, records...)
}

// AddConfirmQueued moves version ref from the queue to the log.
func (c *ChangeList) AddConfirmQueued(ref uint64) {
	c.extend(wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED, ref, ref+1).Count++
}

// AddEnqueue appends one record to the queue as version ref.
func (c *ChangeList) AddEnqueue(ref uint64, record []byte) {
	change := c.extend(wire.ChangeKind_CHANGE_KIND_ENQUEUE, ref, ref+1)
	change.Records = append(change.Records, record...)
}

// AddReplace puts record, as version ref, at the position of replacedRef.
func (c *ChangeList) AddReplace(replacedRef, ref uint64, record []byte) {
	c.changes = append(c.changes, &wire.Change{Kind: wire.ChangeKind_CHANGE_KIND_REPLACE, Ref: ref, ReplacedRef: replacedRef, Records: record})
}

// AddRemove removes version ref from the queue.
func (c *ChangeList) AddRemove(ref uint64) {
	c.extend(wire.ChangeKind_CHANGE_KIND_REMOVE, ref, ref+1).Count++
}

// Take returns the changes and empties the list.
func (c *ChangeList) Take() []*wire.Change {
	changes := c.changes
	c.changes = nil
	return changes
}
