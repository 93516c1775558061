package client

import (
	"slices"
	"sort"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ownLog holds the client's latest confirmed events, in log order, for a recovery.
// The events of other clients never displace them.
type ownLog struct {
	events []syncstate.OwnEvent
	size   int
	// discarded counts the events before them.
	discarded syncstate.EventRange
	// savedSeq is the last event that was handed to the storage.
	savedSeq uint64
}

func (l *ownLog) getLastSeq() uint64 {
	if len(l.events) == 0 {
		return l.discarded.LastSeq
	}
	return l.events[len(l.events)-1].Seq
}

// add appends the events that are new to l. It discards the oldest beyond maxSize
// bytes, and never only a part of an atomic commit.
func (l *ownLog) add(events []syncstate.OwnEvent, maxSize int) {
	for _, event := range events {
		if event.Seq > l.getLastSeq() {
			if event.IsFromOtherStorage {
				event.GroupID = inferGroupID(event, l.events)
			}
			l.events, l.size = append(l.events, event), l.size+len(event.Record)
		}
	}
	for groupID := ""; len(l.events) > 0 && (l.size > maxSize || (groupID != "" && l.events[0].GroupID == groupID)); {
		first := l.events[0]
		l.discarded = l.discarded.Merge(syncstate.EventRange{FirstSeq: first.Seq, LastSeq: first.Seq, EventCount: 1})
		l.events[0], l.events = syncstate.OwnEvent{}, l.events[1:]
		l.size, groupID = l.size-len(first.Record), first.GroupID
	}
}

// takeUnsaved returns the part of l that the storage lacks, or nil.
func (l *ownLog) takeUnsaved() *ownLog {
	if l.savedSeq == l.getLastSeq() {
		return nil
	}
	index := sort.Search(len(l.events), func(index int) bool { return l.events[index].Seq > l.savedSeq })
	l.savedSeq = l.getLastSeq()
	return &ownLog{events: slices.Clone(l.events[index:]), discarded: l.discarded}
}

func (t *sqliteTransaction) saveOwnLog(unsaved *ownLog) {
	if unsaved == nil {
		return
	}
	for _, event := range unsaved.events {
		t.execute(`INSERT INTO own_events VALUES (?, ?, ?)`, event.Seq, event.Record, event.GroupID)
	}
	if unsaved.discarded.EventCount > 0 {
		t.execute(`DELETE FROM own_events WHERE seq <= ?`, unsaved.discarded.LastSeq)
		t.saveProperty(discardedProperty, unsaved.discarded)
	}
}

func (t *sqliteTransaction) loadOwnLog() (log ownLog) {
	t.loadProperty(discardedProperty, &log.discarded)
	var event syncstate.OwnEvent
	t.scanRows(`SELECT seq, record, group_id FROM own_events ORDER BY seq`, []any{&event.Seq, &event.Record, &event.GroupID}, func() error {
		log.events, log.size = append(log.events, event), log.size+len(event.Record)
		_, err := eventlog.DecodeRecord(event.Record)
		return err
	})
	log.savedSeq = log.getLastSeq()
	return log
}
