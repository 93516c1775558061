package eventlog

// Commit is one atomic change to a store: the unit that is replicated and applied.
type Commit struct {
	// Block holds the new events, possibly none. Block.Start is the head that the
	// store must have. A compressed block comes from an import and is stored as it is.
	Block Block
	// Tombstones lists the dropped events.
	Tombstones []EventKey
	// TopicLists belongs to the events of a Block without Metadata. It is not replicated: the leader
	// puts it into the Metadata, together with the commit time.
	TopicLists []byte
}

// Outcome is the final, committed result for an event ID.
type Outcome struct {
	// Seq is the event's sequence number, or 0 if it was dropped.
	Seq uint64
	// IsRefused reports that a node, and not the author, has decided on the tombstone.
	IsRefused bool
	// IsFailure reports that the author's reducer or rebase function has failed on the event.
	IsFailure bool
}

// IsDropped reports whether the event ID has a tombstone.
func (o Outcome) IsDropped() bool { return o.Seq == 0 }
