package syncstate

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The times after which a device that knows of newer events pulls them over a new
// connection. Catch-up may have to wait for admission.
const (
	liveDeliveryTimeout    = 10 * time.Second
	catchUpDeliveryTimeout = 2 * time.Minute
)

// Receive handles one message. After an error, the caller must close the
// connection; the state up to the error stays valid.
func (m *Machine) Receive(now time.Time, message *wire.ServerMessage) error {
	if err := m.checkMessageKind(message); err != nil || m.connection.lookup.deferMessage(message) {
		return err
	}
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		m.connection.isWelcomed, m.connection.isCurrent = true, true
		m.headSeq = max(m.cursor.Seq, body.Welcome.GetHeadSeq())
	case *wire.ServerMessage_Block:
		block, err := m.connection.decoder.ConvertBlock(body.Block)
		if err != nil {
			return err
		}
		return m.receiveBlock(block, body.Block.GetIsPartial())
	case *wire.ServerMessage_Frame:
		if err := m.applyIncompleteGroup(); err != nil || m.connection.lookup.deferMessage(message) {
			return err
		}
		return m.receiveFrame(body.Frame)
	case *wire.ServerMessage_TopicLists:
		return m.receiveTopicLists(now, body.TopicLists)
	case *wire.ServerMessage_Excerpt:
		return m.receiveExcerpt(body.Excerpt)
	case *wire.ServerMessage_Offer:
		m.receiveOffer(body.Offer)
	case *wire.ServerMessage_Acknowledgement:
		m.receiveAcknowledgement(body.Acknowledgement)
	case *wire.ServerMessage_Deferral:
		m.receiveDeferral(body.Deferral)
	case *wire.ServerMessage_Restart:
		m.receiveRestart(now, body.Restart)
	case *wire.ServerMessage_Dropped:
		m.headSeq = max(m.headSeq, body.Dropped.GetSeq())
		for _, id := range body.Dropped.GetEventIds() {
			if dropped := m.findPending(m.config.ClientID, id); dropped != nil {
				m.resolveDropped(dropped, body.Dropped)
			}
		}
	case *wire.ServerMessage_Heartbeat:
		m.headSeq, m.connection.isCurrent = max(m.headSeq, body.Heartbeat.GetHeadSeq()), body.Heartbeat.GetIsCurrent()
		if id := body.Heartbeat.GetPingId(); id != 0 {
			m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Pong{Pong: &wire.Pong{PingId: id}}})
		}
	case *wire.ServerMessage_Error:
		return NewServerError(body.Error)
	}
	return nil
}

// NewServerError converts a node's Error.
func NewServerError(failure *wire.Error) error {
	return &ServerError{failure.GetCode(), failure.GetMessage(), failure.GetRetryAfterMs(), failure.GetRedirectUrl(), failure.GetForbiddenTopics()}
}

func (m *Machine) receiveBlock(block eventlog.Block, isPartial bool) error {
	m.connection.queue, m.connection.waitStartTime = tentative.Queue{}, time.Time{}
	held := m.connection.incompleteGroup
	if received := advanceOverRecords(m.cursor, held); block.End.Seq > received.Seq {
		records, err := m.decodeBlock(block, received)
		if err != nil {
			return err
		}
		m.connection.overlap = nil
		records, end := m.holdIncompleteGroup(decoding.Concatenate(held, records), block.End, isPartial)
		if err := m.applyConfirmed(decoding.Concatenate(m.effects.Confirmed, records), end); err != nil {
			return err
		}
	}
	if !m.connection.isPaused {
		m.send(&wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: block.End.Seq}}})
	}
	return nil
}

// decodeBlock returns the records that follow cursor, which precedes block.End.
func (m *Machine) decodeBlock(block eventlog.Block, cursor eventlog.Cursor) ([]eventlog.Record, error) {
	if block.Start.Seq > cursor.Seq {
		return nil, fmt.Errorf("block starts after seq %d, but the cursor is at seq %d: %w", block.Start.Seq, cursor.Seq, eventlog.ErrInvalid)
	}
	records, err := m.connection.decoder.DecodeBlock(block)
	if err != nil {
		return nil, fmt.Errorf("read block at cursor seq %d: %w", cursor.Seq, err)
	}
	return skipRecords(records, block.Start, cursor)
}

func (m *Machine) receiveFrame(frame *wire.Frame) error {
	update, err := m.connection.decoder.DecodeFrame(frame)
	if err != nil {
		return err
	}
	if m.connection.overlap != nil {
		return m.receiveOverlappingUpdate(update)
	}
	if update.GetResetTerm() != 0 && update.Head() != m.cursor {
		m.connection.queue = tentative.Queue{}
		return fmt.Errorf("reset has seq %d and hash %016x, expected %d and %016x: %w",
			update.GetHeadSeq(), update.GetHeadHash(), m.cursor.Seq, m.cursor.Hash, eventlog.ErrCorrupt)
	}
	if count := len(m.effects.Confirmed); planted.IsActive(planted.SkipEventAtLiveSwitch) && count > 1 && !m.connection.isInStep() {
		m.effects.Confirmed = slices.Delete(m.effects.Confirmed, count-2, count-1)
	}
	records, err := update.Apply(&m.connection.queue, m.effects.Confirmed, m.lastBatchSize)
	if err != nil {
		return err
	}
	m.connection.waitStartTime = time.Time{}
	return m.applyConfirmed(records, update.Head())
}

// applyConfirmed applies the records that extend Effects.Confirmed. They are
// verified to lead from the cursor to end.
func (m *Machine) applyConfirmed(records []eventlog.Record, end eventlog.Cursor) error {
	firstIndex := len(m.effects.Confirmed)
	m.headSeq = max(m.headSeq, end.Seq)
	if m.requestMissingTopics(records[firstIndex:], end) {
		return nil
	}
	appliedCount, err := m.reduceConfirmed(records[firstIndex:])
	if errors.Is(err, errNeedsTopics) {
		return m.applyConfirmed(records, end)
	}
	if failure, hasFailed := errors.AsType[*ReducerError](err); hasFailed {
		m.failedCursor = advanceOverRecords(m.cursor, records[firstIndex:][:failure.Seq-m.cursor.Seq])
		records = slices.Clip(records[:firstIndex+appliedCount])
		end = advanceOverRecords(m.cursor, records[firstIndex:])
		m.connection.queue, m.connection.incompleteGroup = tentative.Queue{}, nil
	}
	m.observeRecords(records[firstIndex:])
	m.cursor, m.effects.Confirmed = end, records
	return err
}

// observeRecords follows the confirmed view, which has applied records.
func (m *Machine) observeRecords(records []eventlog.Record) {
	for index := range records {
		record := &records[index]
		m.scratch.confirm(record)
		if m.recovery != nil || m.IsOwnClient(record.ClientID) || m.pending.copyableCount > 0 {
			m.observeConfirmed(record)
		}
	}
}

// FailedCursor returns the position after the last confirmed event that has stopped the cursor, or the zero value.
func (m *Machine) FailedCursor() eventlog.Cursor { return m.failedCursor }

// reduceConfirmed applies records to the confirmed view. A failure also undoes the
// earlier events of an atomic commit of this device.
func (m *Machine) reduceConfirmed(records []eventlog.Record) (appliedCount int, err error) {
	startWrite := m.confirmed.getNextWrite()
	endWrite := startWrite
	defer m.local.invalidateWrites(startWrite)
	for index := range records {
		event := &records[index].Event
		if m.checkDecision(&records[index]) {
			m.confirmed.rollBack(startWrite)
			return 0, errNeedsTopics
		}
		if err := m.reduceForeign(m.confirmed, event, event.Seq); err != nil {
			m.confirmed.rollBack(endWrite)
			return appliedCount, &ReducerError{Seq: event.Seq, Err: err}
		}
		if !m.pending.hasHadGroup || !m.hasSuccessor(event) {
			appliedCount, endWrite = index+1, m.confirmed.getNextWrite()
		}
	}
	return len(records), nil
}

// reduceForeign applies an event that this device can no longer change. Only the reducer
// sees seq, because a mark must not match a predicted one.
func (m *Machine) reduceForeign(target *layer, event *eventlog.Event, seq uint64) error {
	err := target.reduce(m.config.Reduce, event, seq)
	if err != nil && m.config.SkipEvent != nil && m.config.SkipEvent(event, err) {
		return nil
	}
	return err
}

// checkDelivery ends a connection that announces data and does not deliver it.
func (m *Machine) checkDelivery(now time.Time) {
	c, timeout := &m.connection, catchUpDeliveryTimeout
	if c.isInStep() {
		timeout = liveDeliveryTimeout
	}
	if c.isPaused || (m.headSeq <= m.cursor.Seq && c.chain.offer == nil) {
		c.waitStartTime = time.Time{}
		return
	}
	if c.waitStartTime.IsZero() {
		c.waitStartTime = now
	}
	if deadline := c.waitStartTime.Add(timeout); now.Before(deadline) {
		m.setDeadline(deadline)
	} else {
		m.effects.Err = fmt.Errorf("no data for %v at seq %d, head %d: %w", timeout, m.cursor.Seq, m.headSeq, os.ErrDeadlineExceeded)
	}
}
