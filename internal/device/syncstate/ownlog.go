package syncstate

import (
	"cmp"
	"math"
	"slices"
	"sort"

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

func findOwnEvent(events []OwnEvent, seq uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(events, seq, func(event OwnEvent, seq uint64) int { return cmp.Compare(event.Seq, seq) })
}

// FindOwnTopics returns the topics of event seq, if events has it. They are in log order.
func FindOwnTopics(events []OwnEvent, seq uint64) (topics []string, isFound bool) {
	index, isFound := findOwnEvent(events, seq)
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
	// Unread counts the events that the device has never held, as after a snapshot. They may lie between Events.
	// It is nil in the storage of a release that did not count them. It is replaced, never modified.
	Unread *eventlog.EventRange
	size   int
}

// GetLastSeq returns the sequence number of the last event that was added, or 0.
func (l *OwnLog) GetLastSeq() uint64 {
	if len(l.Events) == 0 {
		return l.Discarded.LastSeq
	}
	return l.Events[len(l.Events)-1].Seq
}

// RecordCount takes a node's count of all the client's events up to a position that l has reached.
func (l *OwnLog) RecordCount(all eventlog.EventRange) {
	all.EventCount -= l.Discarded.EventCount + l.CountEvents(all.LastSeq)
	if l.Unread = cmp.Or(l.Unread, new(eventlog.EventRange)); all.EventCount > l.Unread.EventCount {
		l.Unread = &all
	}
}

// CountEvents counts the Events up to seq.
func (l *OwnLog) CountEvents(seq uint64) int {
	return sort.Search(len(l.Events), func(index int) bool { return l.Events[index].Seq > seq })
}

// GetUnreadBounds returns the part of the log that has unread events which l would keep. It is empty if there are none.
func (l *OwnLog) GetUnreadBounds() (afterSeq, lastSeq uint64) {
	if l.Unread == nil || l.Unread.EventCount == 0 {
		return 0, 0
	}
	return max(l.Discarded.LastSeq, l.Unread.FirstSeq-1), l.Unread.LastSeq
}

// Insert takes all the client's events between afterSeq and the end of Unread, in log order, and returns the new ones.
// The first of events may continue an atomic commit, which then stays unread.
func (l *OwnLog) Insert(events []OwnEvent, afterSeq uint64, maxSize int) (inserted []OwnEvent) {
	read, unread := OwnLog{}, *l.Unread
	read.Add(events, math.MaxInt)
	minSeq, _ := l.GetUnreadBounds()
	unread.LastSeq = afterSeq
	for _, event := range read.Events {
		if afterSeq > minSeq && event.Seq == unread.LastSeq+1 && event.GroupID != "" && event.GroupID == read.Events[0].GroupID {
			unread.LastSeq++
		} else if _, isHeld := findOwnEvent(l.Events, event.Seq); !isHeld && event.Seq > minSeq {
			inserted, l.size = append(inserted, event), l.size+len(event.Record)
		}
	}
	if unread.EventCount -= len(inserted); unread.EventCount <= 0 || unread.LastSeq < unread.FirstSeq {
		unread = eventlog.EventRange{}
	}
	if l.Unread = &unread; len(inserted) > 0 {
		l.Events = slices.Insert(l.Events, l.CountEvents(afterSeq), inserted...)
		slices.SortFunc(l.Events, func(a, b OwnEvent) int { return cmp.Compare(a.Seq, b.Seq) })
	}
	l.Add(nil, maxSize)
	return inserted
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
