package syncstate

import (
	"fmt"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// NewHello returns the first message for another connection. The current one is unaffected.
func (m *Machine) NewHello(token string) *wire.Hello {
	subscription, cursor, backfillEndSeq := m.GetSubscription(), m.cursor, uint64(0)
	var heldHash uint64
	if m.IsBackfilling() {
		subscription, cursor, backfillEndSeq = m.topics.backfill.subscription, m.topics.backfill.cursor, m.cursor.Seq
	} else if subscription != nil {
		heldHash = m.topics.held.GetEnd().Hash
	}
	return &wire.Hello{
		StoreId: m.config.StoreID, ClientId: m.config.ClientID, CursorSeq: cursor.Seq, CursorHash: cursor.Hash, Token: token,
		StructureVersion: structure.Version, AcceptsPartialBlocks: true,
		Subscription: wire.EncodeSubscription(subscription), BackfillEndSeq: backfillEndSeq, HeldHash: heldHash,
	}
}

// Attach replaces the connection with the one that has sent hello. Receive must get all its messages.
//
// If the previous connection has delivered events since NewHello, the new one overlaps: it
// repeats them. It pushes nothing until it has reached the cursor, which proves that its
// node has the same history.
func (m *Machine) Attach(hello *wire.Hello) {
	m.Disconnect()
	m.connection.decoder.Cache = m.config.DecodeCache
	m.connection.excerpts = m.newExcerptState(hello)
	if hello.GetCursorSeq() != m.cursor.Seq && hello.GetBackfillEndSeq() == 0 {
		m.connection.overlap = new(tentative.Queue)
	}
}

// receiveOverlappingUpdate keeps the queue from replays for as long as it precedes the cursor.
func (m *Machine) receiveOverlappingUpdate(update decoding.Update) error {
	c := &m.connection
	start := c.overlap.Head
	if update.GetResetTerm() != 0 {
		start = update.Head()
	}
	if start.Seq > m.cursor.Seq {
		return fmt.Errorf("reset has seq %d, expected at most %d: %w", start.Seq, m.cursor.Seq, eventlog.ErrCorrupt)
	}
	records, err := update.Apply(c.overlap, nil, 0)
	if err != nil || c.overlap.Head.Seq < m.cursor.Seq {
		return err
	}
	if records, err = skipRecords(records, start, m.cursor); err != nil {
		return err
	}
	c.queue, c.overlap = *c.overlap, nil
	return m.applyConfirmed(decoding.Concatenate(m.effects.Confirmed, records), update.Head())
}

// skipRecords takes records that lead from start to cursor or beyond, and returns those after cursor.
func skipRecords(records []eventlog.Record, start, cursor eventlog.Cursor) ([]eventlog.Record, error) {
	skipCount := cursor.Seq - start.Seq
	if reached := advanceOverRecords(start, records[:skipCount]); reached != cursor {
		return nil, fmt.Errorf("the node has hash %016x at seq %d, expected %016x: %w", reached.Hash, cursor.Seq, cursor.Hash, eventlog.ErrHistoryMismatch)
	}
	return records[skipCount:], nil
}
