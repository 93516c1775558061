package syncstate

import (
	"cmp"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// OwnEvent is a confirmed event of this client.
type OwnEvent struct {
	Seq uint64
	// Record is a result of eventlog.Record.EncodeWithTopics.
	Record  []byte
	GroupID string
	// IsFromOtherStorage is not stored. It reports that the event was never pending here, so GroupID is unknown.
	IsFromOtherStorage bool
}

// FindOwnTopics returns the topics of event seq, if events has it. They are in log order.
func FindOwnTopics(events []OwnEvent, seq uint64) (topics []string, isFound bool) {
	index, isFound := slices.BinarySearchFunc(events, seq, func(event OwnEvent, seq uint64) int { return cmp.Compare(event.Seq, seq) })
	if !isFound {
		return nil, false
	}
	record, _ := eventlog.DecodeStoredEvent(events[index].Record) // It was decoded before.
	return record.Topics, true
}

// OwnLog holds the client's latest confirmed events, in log order, for a recovery.
// The events of other clients never displace them.
type OwnLog struct {
	Events []OwnEvent
	// Discarded counts the events before them.
	Discarded eventlog.EventRange
	size      int
}

// GetLastSeq returns the sequence number of the last event that was added, or 0.
func (l *OwnLog) GetLastSeq() uint64 {
	if len(l.Events) == 0 {
		return l.Discarded.LastSeq
	}
	return l.Events[len(l.Events)-1].Seq
}

// DiscardAll replaces the content of l with discarded, if that counts later events.
func (l *OwnLog) DiscardAll(discarded eventlog.EventRange) {
	if discarded.EventCount > 0 && discarded.LastSeq > l.GetLastSeq() {
		*l = OwnLog{Discarded: discarded}
	}
}

// Add appends the events that are new to l. It discards the oldest beyond maxSize
// bytes, and never only a part of an atomic commit.
func (l *OwnLog) Add(events []OwnEvent, maxSize int) {
	for _, event := range events {
		if event.Seq > l.GetLastSeq() {
			if event.IsFromOtherStorage {
				event.GroupID = inferGroupID(event, l.Events)
			}
			l.Events, l.size = append(l.Events, event), l.size+len(event.Record)
		}
	}
	for groupID := ""; len(l.Events) > 0 && (l.size > maxSize || (groupID != "" && l.Events[0].GroupID == groupID)); {
		first := l.Events[0]
		l.Discarded = l.Discarded.Merge(eventlog.EventRange{FirstSeq: first.Seq, LastSeq: first.Seq, EventCount: 1})
		l.Events[0], l.Events = OwnEvent{}, l.Events[1:]
		l.size, groupID = l.size-len(first.Record), first.GroupID
	}
}
