package client

import (
	"bytes"
	"math"
	"slices"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// takeUnsavedOwnEvents returns the part of the own log that the storage lacks, or nil.
func (s *Store) takeUnsavedOwnEvents() *syncstate.OwnLog {
	if s.savedOwnSeq == s.own.GetLastSeq() && len(s.insertedOwnEvents) == 0 {
		return nil
	}
	events := slices.Concat(s.insertedOwnEvents, s.own.Events[s.own.CountEvents(s.savedOwnSeq):])
	s.savedOwnSeq, s.insertedOwnEvents = s.own.GetLastSeq(), nil
	return &syncstate.OwnLog{Events: events, Discarded: s.own.Discarded}
}

// loadOwnEvents also takes the retained events, which in a file of schema version 2 are the only copy.
func (s *Store) loadOwnEvents(stored syncstate.OwnLog, header *viewHeader) {
	var events []syncstate.OwnEvent
	for _, record := range s.retained.decodeAll() {
		if record.Seq > max(stored.GetLastSeq(), header.SnapshotSeq) && s.machine.IsOwnClient(record.ClientID) {
			events = append(events, syncstate.OwnEvent{Seq: record.Seq, Record: bytes.Clone(record.Bytes)})
		}
	}
	s.own, s.savedOwnSeq = stored, stored.GetLastSeq()
	s.own.Unread = header.UnreadOwnEvents
	s.own.Add(events, s.options.RecoverySize)
}

func (t *sqliteTransaction) saveOwnLog(unsaved *syncstate.OwnLog) {
	if unsaved == nil {
		return
	}
	for _, event := range unsaved.Events {
		t.execute(`INSERT OR IGNORE INTO own_events VALUES (?, ?, ?)`, event.Seq, event.Record, event.GroupID)
	}
	if unsaved.Discarded.EventCount > 0 {
		t.execute(`DELETE FROM own_events WHERE seq <= ?`, unsaved.Discarded.LastSeq)
		t.saveProperty(discardedProperty, unsaved.Discarded)
	}
}

func (t *sqliteTransaction) loadOwnLog() (log syncstate.OwnLog) {
	t.loadProperty(discardedProperty, &log.Discarded)
	var event syncstate.OwnEvent
	t.scanRows(`SELECT seq, record, group_id FROM own_events ORDER BY seq`, []any{&event.Seq, &event.Record, &event.GroupID}, func() error {
		log.Add([]syncstate.OwnEvent{event}, math.MaxInt)
		_, err := eventlog.DecodeStoredEvent(event.Record)
		return err
	})
	return log
}

// deleteLostHistory precedes the checkpoint of a recovery.
func (t *sqliteTransaction) deleteLostHistory() {
	t.execute(`DELETE FROM own_events; DELETE FROM confirmed; DELETE FROM held; DELETE FROM recovered`)
	t.execute(`DELETE FROM properties WHERE name IN (?, ?)`, discardedProperty, abandonedProperty)
}

func (t *sqliteTransaction) saveRecovered(changes []syncstate.RecoveredChange) {
	for _, change := range changes {
		if change.IsRemoved {
			t.deleteRecovered(change.Event.ID)
			continue
		}
		t.execute(`INSERT INTO recovered (event_id, record, group_id, reason, is_refused) VALUES (?, ?, ?, ?, ?)
			ON CONFLICT DO UPDATE SET reason = excluded.reason`,
			change.Event.ID, encodeStoredEvent(&change.Event), change.GroupID, change.Reason, change.IsRefused)
	}
}

func (t *sqliteTransaction) deleteRecovered(ids ...string) {
	for _, id := range ids {
		t.execute(`DELETE FROM recovered WHERE event_id = ?`, id)
	}
}

func (t *sqliteTransaction) loadRecovered() (events []syncstate.RecoveredEvent) {
	var (
		data  []byte
		event syncstate.RecoveredEvent
	)
	t.scanRows(`SELECT record, group_id, reason, is_refused FROM recovered ORDER BY position`, []any{&data, &event.GroupID, &event.Reason, &event.IsRefused}, func() error {
		record, err := eventlog.DecodeStoredEvent(data)
		event.Event = record.Event
		events = append(events, event)
		return err
	})
	return events
}
