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
	// subscription is that of the Hello. backfill is nil unless the connection serves one.
	subscription *eventlog.Subscription
	backfill     *backfill
	// partial holds the events from startSeq to position, which is the end of the last excerpt.
	startSeq uint64
	position eventlog.Cursor
	partial  []eventlog.Record
	isLive   bool
}

func (m *Machine) newExcerptState(hello *wire.Hello) excerptState {
	e := excerptState{startSeq: hello.GetCursorSeq(), position: eventlog.Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}}
	if e.subscription, _ = hello.GetSubscription().Decode(); hello.GetBackfillEndSeq() == 0 { // NewHello has encoded a valid one.
		return e
	}
	// A backfill that has changed since NewHello makes the connection outdated.
	if e.backfill = new(backfill); m.IsBackfilling() && m.topics.backfill.cursor == e.position {
		e.backfill = m.topics.backfill
	}
	return e
}

func (m *Machine) receiveExcerpt(frame *wire.Frame) error {
	c, e := &m.connection, &m.connection.excerpts
	e.isLive = false
	update, err := c.decoder.DecodeFrame(frame)
	if err != nil {
		return err
	}
	records, err := update.DecodeExcerpt(e.position)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(records, func(record eventlog.Record) bool { return !e.subscription.Selects(&record.Event) }); index >= 0 {
		return fmt.Errorf("the subscription does not select event seq %d: %w", records[index].Seq, eventlog.ErrCorrupt)
	}
	header := update.GetExcerpt()
	e.position, e.partial = update.Head(), decoding.Concatenate(e.partial, records)
	m.headSeq, c.waitStartTime = max(m.headSeq, e.position.Seq), time.Time{}
	if !header.GetIsPartial() || planted.IsActive(planted.ApplyPartialExcerpt) {
		if err := m.completeExcerpt(); err != nil {
			return err
		}
	}
	if e.isLive = !header.GetIsCatchUp() && c.overlap == nil && e.backfill == nil; header.GetIsCatchUp() {
		m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: e.position.Seq}}})
	}
	return nil
}

func (m *Machine) completeExcerpt() error {
	e := &m.connection.excerpts
	startSeq, records := e.startSeq, e.partial
	switch e.startSeq, e.partial = e.position.Seq, nil; {
	case e.backfill != nil && m.isConnectionOutdated():
		return nil // The next Flush ends it.
	case e.backfill != nil:
		e.backfill.records = append(e.backfill.records, records...)
		return m.advanceBackfill(e.position)
	case m.connection.overlap != nil:
		return m.skipRepeatedEvents(startSeq, records, e.position)
	}
	return m.applyExcerpt(records, e.position)
}

// skipRepeatedEvents takes an excerpt of a connection that has not reached the cursor; see Attach.
func (m *Machine) skipRepeatedEvents(startSeq uint64, records []eventlog.Record, end eventlog.Cursor) error {
	repeatedCount := countRecords(records, m.cursor.Seq)
	if err := m.topics.held.checkRepetition(records[:repeatedCount], startSeq, end.Seq); err != nil || end.Seq < m.cursor.Seq {
		return err
	}
	if end.Seq == m.cursor.Seq && end != m.cursor {
		return fmt.Errorf("the node has hash %016x at seq %d, expected %016x: %w", end.Hash, end.Seq, m.cursor.Hash, eventlog.ErrHistoryMismatch)
	}
	m.connection.overlap = nil
	return m.applyExcerpt(records[repeatedCount:], end)
}

// applyExcerpt applies all events up to end or none, because no cursor exists between them.
func (m *Machine) applyExcerpt(records []eventlog.Record, end eventlog.Cursor) error {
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

// checkMessageKind refuses a message that the Hello of the connection excludes.
func (m *Machine) checkMessageKind(message *wire.ServerMessage) error {
	e := &m.connection.excerpts
	isFiltered := e.subscription != nil
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		if isFiltered && !body.Welcome.GetHasSubscription() {
			return &ServerError{Code: wire.CodeUpgradeRequired, Message: "the node does not support topics; upgrade it"}
		}
	case *wire.ServerMessage_Block, *wire.ServerMessage_Frame, *wire.ServerMessage_Excerpt:
		if isFiltered != (message.GetExcerpt() != nil) {
			return fmt.Errorf("the node's events do not fit the subscription of the connection: %w", eventlog.ErrInvalid)
		}
		if e.backfill == nil && !e.subscription.Equal(m.GetSubscription()) {
			return ErrSubscriptionChanged
		}
	}
	return nil
}
