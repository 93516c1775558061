package syncstate

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// excerptState is the part of a connection that only excerpts use.
type excerptState struct {
	// position is the end of the last excerpt, or the cursor of the Hello.
	position eventlog.Cursor
	// unapplied holds the events after the device's cursor, while position may be inside an atomic commit.
	unapplied []eventlog.Record
	isLive    bool
}

func (m *Machine) receiveExcerpt(frame *wire.Frame) error {
	c, e := &m.connection, &m.connection.excerpts
	update, err := c.decoder.DecodeFrame(frame)
	if err != nil {
		return err
	}
	start, end, header := e.position, update.Head(), update.GetExcerpt()
	records, err := update.DecodeExcerpt(start)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(records, func(record eventlog.Record) bool { return !c.route.subscription.Selects(&record.Event) }); index >= 0 {
		return fmt.Errorf("the subscription does not select event seq %d: %w", records[index].Seq, eventlog.ErrCorrupt)
	}
	switch {
	case c.route.backfillEndSeq != 0:
		err = m.extendBackfill(start, records, end)
	case c.overlap != nil:
		err = m.skipRepeatedEvents(start, records, end, header)
	default:
		err = m.applyExcerpt(records, end, header)
	}
	if err != nil {
		e.isLive = false
		return err
	}
	e.position, c.waitStartTime = end, time.Time{}
	if e.isLive = !header.GetIsCatchUp() && c.overlap == nil && c.route.backfillEndSeq == 0; header.GetIsCatchUp() {
		m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: end.Seq}}})
	}
	return nil
}

func (m *Machine) extendBackfill(start eventlog.Cursor, records []eventlog.Record, end eventlog.Cursor) error {
	if m.isConnectionOutdated() || start != m.topics.backfill.cursor {
		return ErrSubscriptionChanged
	}
	m.topics.backfill.records = append(m.topics.backfill.records, records...)
	return m.advanceBackfill(end)
}

// skipRepeatedEvents takes an excerpt of a connection that has not reached the cursor; see Attach.
func (m *Machine) skipRepeatedEvents(start eventlog.Cursor, records []eventlog.Record, end eventlog.Cursor, header *wire.Excerpt) error {
	repeatedCount := countRecords(records, m.cursor.Seq)
	if err := m.topics.held.checkRepetition(records[:repeatedCount], start.Seq, end.Seq); err != nil || end.Seq < m.cursor.Seq {
		return err
	}
	if end.Seq == m.cursor.Seq && end != m.cursor {
		return fmt.Errorf("the node has hash %016x at seq %d, expected %016x: %w", end.Hash, end.Seq, m.cursor.Hash, eventlog.ErrHistoryMismatch)
	}
	m.connection.overlap = nil
	return m.applyExcerpt(records[repeatedCount:], end, header)
}

// applyExcerpt applies all events up to end or none, because no cursor exists between them.
func (m *Machine) applyExcerpt(records []eventlog.Record, end eventlog.Cursor, header *wire.Excerpt) error {
	e := &m.connection.excerpts
	records, m.headSeq = decoding.Concatenate(e.unapplied, records), max(m.headSeq, end.Seq)
	if e.unapplied = nil; header.GetIsPartial() && !planted.IsActive(planted.ApplyPartialExcerpt) {
		e.unapplied = records
		return nil
	}
	startWrite := m.confirmed.getNextWrite()
	if _, err := m.reduceConfirmed(records); err != nil {
		m.confirmed.rollBack(startWrite)
		return err
	}
	m.observeRecords(records)
	m.topics.held.appendRecords(records)
	m.topics.heldChanges = append(m.topics.heldChanges, records...)
	m.cursor, m.effects.Confirmed = end, decoding.Concatenate(m.effects.Confirmed, records)
	return nil
}

// checkRoute refuses a message that the Hello of the connection excludes.
func (m *Machine) checkRoute(message *wire.ServerMessage) error {
	isFiltered := m.connection.route.subscription != nil
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		if isFiltered && !body.Welcome.GetHasSubscription() {
			return &ServerError{Code: wire.CodeUpgradeRequired, Message: "the node does not support topics; upgrade it"}
		}
	case *wire.ServerMessage_Block, *wire.ServerMessage_Frame, *wire.ServerMessage_Excerpt:
		if isFiltered != (message.GetExcerpt() != nil) {
			return fmt.Errorf("the node's events do not fit the subscription of the connection: %w", eventlog.ErrInvalid)
		}
		if m.connection.route.backfillEndSeq == 0 && !m.connection.route.subscription.Equal(m.GetSubscription()) {
			return ErrSubscriptionChanged
		}
	}
	return nil
}
