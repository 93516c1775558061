package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

const (
	// An excerpt ends with the block after the one that fills targetExcerptSize, or inside one at maxExcerptSize.
	targetExcerptSize = eventlog.TargetBlockSize
	maxExcerptSize    = 4 * eventlog.TargetBlockSize
	// maxScanDuration bounds the wait for an excerpt, so that a scan without matches shows progress and survives a disconnect.
	maxScanDuration = 250 * time.Millisecond
	// routeSize is the memory of one value of a subscription apart from its bytes, with its entry in the feed's router.
	routeSize = 128
)

// scanBuffers holds the decompressed blocks. A scan would displace the shared cache of those, and keeps 1% of each.
var scanBuffers = sync.Pool{New: func() any { return new([2 * eventlog.TargetBlockSize]byte) }}

func estimateSubscriptionSize(message *wire.Subscription) int {
	return message.SizeVT() + routeSize*(len(message.GetNames())+len(message.GetPrefixes())+len(message.GetAuthors()))
}

// acceptSubscription must precede the check of the token.
func (c *connection) acceptSubscription(hello *wire.Hello) (err error) {
	c.backfillEndSeq = hello.GetBackfillEndSeq()
	if c.subscription, err = hello.GetSubscription().Decode(); err != nil {
		return err
	}
	if c.backfillEndSeq != 0 && (c.subscription == nil || c.backfillEndSeq < hello.GetCursorSeq()) {
		return fmt.Errorf("backfill_end_seq %d needs a subscription, and must not be before cursor_seq %d: %w", c.backfillEndSeq, hello.GetCursorSeq(), eventlog.ErrInvalid)
	}
	return nil
}

// verifyCursor returns the position of the cursor in hello, unmasked. head is that of the feed.
func (c *connection) verifyCursor(ctx context.Context, hello *wire.Hello, head eventlog.Cursor) (cursor eventlog.Cursor, err error) {
	g, storeID := c.gateway, hello.GetStoreId()
	if cursor = (eventlog.Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}); cursor == (eventlog.Cursor{}) {
		cursor = c.subscription.MaskCursor(eventlog.StartCursor(storeID))
	}
	if c.subscription == nil {
		var proof eventlog.SignedCursor
		_ = proof.UnmarshalBinary(hello.GetSignedHead()) // A missing or malformed one proves nothing.
		return cursor, g.log.CheckProof(ctx, g.backend, storeID, proof, g.log.VerifyOnly(ctx, c.feed.getLogID(), cursor, head))
	}
	if c.backfillEndSeq > head.Seq {
		// After a restore, the backfill would otherwise wait for events of another history.
		if _, err := g.log.Resolve(ctx, c.feed.getLogID(), c.backfillEndSeq, head); err != nil {
			return cursor, err
		}
	}
	return g.log.Unmask(ctx, c.feed.getLogID(), c.subscription, cursor, head)
}

// runFiltered sends excerpts until the connection is live, or has reached the end of its backfill.
func (u *catchUp) runFiltered(ctx context.Context, cursor eventlog.Cursor) error {
	c, f := u.connection, u.connection.feed
	for c.backfillEndSeq == 0 || cursor.Seq < c.backfillEndSeq {
		if err := u.waitForCapacity(ctx); err != nil {
			return err
		}
		step := f.state.Read
		if c.backfillEndSeq == 0 {
			step = func(cursor eventlog.Cursor) (delivery.Action, eventlog.Block) { return f.state.Resume(c.id, cursor) }
		}
		f.mutex.Lock()
		action, _ := step(cursor)
		head, flushed := f.state.Head(), f.getFlushSignal()
		f.mutex.Unlock()

		var err error
		switch action {
		case delivery.ActionLive:
			return nil
		case delivery.ActionWait:
			select {
			case <-flushed:
			case <-ctx.Done():
			}
		default:
			if err = u.checkMove(cursor.Seq, head.Seq); err == nil {
				cursor, err = u.sendExcerpt(ctx, cursor, head)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendExcerpt sends one excerpt that starts at cursor, which is before head, and returns its end.
func (u *catchUp) sendExcerpt(ctx context.Context, cursor, head eventlog.Cursor) (_ eventlog.Cursor, err error) {
	c := u.connection
	builder, endSeq, isPartial := eventlog.NewExcerptBuilder(c.subscription, cursor), head.Seq, false
	if c.backfillEndSeq != 0 {
		endSeq = min(endSeq, c.backfillEndSeq)
	}
	reservation := c.gateway.memory.unsent.NewReservation(c.feed.storeID)
	defer reservation.Release()
	for deadline, isLast := time.Now().Add(maxScanDuration), false; cursor.Seq < endSeq && !isLast && !isPartial; {
		var block eventlog.Block
		if block, cursor, err = u.readCandidates(ctx, cursor, endSeq, head); err == nil {
			reservation.Resize(builder.GetSize() + block.GetStoredSize() + block.PlainSize)
			isLast = builder.GetSize() >= targetExcerptSize || time.Now().After(deadline)
			cursor, isPartial, err = scanBlock(builder, block, cursor, endSeq, isLast)
		}
		if err != nil {
			return cursor, err
		}
		reservation.Resize(builder.GetSize())
	}
	excerpt := builder.Build(cursor)
	update := wire.EncodeExcerpt(&excerpt)
	update.Excerpt.IsCatchUp, update.Excerpt.IsPartial = true, isPartial
	u.send(nil, delivery.EncodeExcerpt(update, c.acceptsStructure), cursor.Seq)
	return cursor, nil
}

// readCandidates skips unselected events after cursor, and returns the block with the next event.
func (u *catchUp) readCandidates(ctx context.Context, cursor eventlog.Cursor, endSeq uint64, head eventlog.Cursor) (_ eventlog.Block, _ eventlog.Cursor, err error) {
	c, f := u.connection, u.connection.feed
	f.mutex.Lock()
	action, block := f.state.Read(cursor)
	query := eventlog.TopicQuery{LogID: f.getLogID(), Subscription: c.subscription}
	f.mutex.Unlock()
	if action == delivery.ActionSendBlock {
		return block, cursor, nil
	}
	// If the skip fails, readBlock meets the cause too, and retries.
	if skipped, err := c.gateway.log.SkipUnselected(ctx, query, cursor, endSeq, head); err == nil {
		cursor = skipped
	}
	block, err = u.readBlock(ctx, cursor.Seq)
	return block, cursor, err
}

// scanBlock adds the selected events of block from cursor up to endSeq, and returns the position that it has reached.
// If isLast, an excerpt ends there. isPartial means that the position may be inside an atomic commit, and that one must end.
func scanBlock(
	builder *eventlog.ExcerptBuilder, block eventlog.Block, cursor eventlog.Cursor, endSeq uint64, isLast bool,
) (_ eventlog.Cursor, isPartial bool, err error) {
	buffer := scanBuffers.Get().(*[2 * eventlog.TargetBlockSize]byte)
	defer scanBuffers.Put(buffer)
	if block, err = block.DecompressInto(buffer[:]); err == nil {
		block, err = block.ResumeAt(cursor)
	}
	if err == nil {
		block, err = block.SliceUntil(endSeq)
	}
	if err == nil && isLast && block.End.Seq < endSeq {
		block, isPartial, err = trimOpenRun(block)
	}
	if err == nil {
		cursor, err = builder.AddBlock(block, maxExcerptSize)
	}
	return cursor, isPartial || cursor.Seq < block.End.Seq, err
}

// trimOpenRun ends block before an atomic commit whose last event it may lack, unless that is all of it.
// The blocks of a restored or imported log can end inside a commit, and the device does not see the event IDs that show it.
func trimOpenRun(block eventlog.Block) (_ eventlog.Block, isPartial bool, _ error) {
	records, err := eventlog.DecodeRecords(block.Data)
	openCount := eventlog.CountOpenRun(records)
	if err != nil || openCount == len(records) {
		return block, true, err
	}
	block, err = block.SliceUntil(block.End.Seq - uint64(openCount))
	return block, false, err
}
