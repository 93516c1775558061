package simulator

import (
	"cmp"
	"math"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// unmaskCursor replaces the cursor of the Hello with the plain one, and then calls join.
func (c *connection) unmaskCursor(join func()) {
	w, state := c.world, c.catchUp
	accept := func(plain eventlog.Cursor) {
		if c.subscription.MaskCursor(plain) != state.cursor {
			w.fail(checker.Topics, c.feed.store, c.device.name, "the cursor at seq %d is not masked for the subscription", plain.Seq)
		}
		state.cursor = plain
		join()
	}
	if state.cursor.Seq == 0 {
		accept(eventlog.StartCursor(c.feed.store.id))
		return
	}
	state.isReading = true
	c.node.readBlocks(c.feed.store, state.cursor.Seq-1, 0, w.now+readFailureTimeout, func(blocks []eventlog.Block) {
		switch {
		case c.isClosed:
		case len(blocks) == 0:
			c.closeFromNode("no replica is readable")
		default:
			accept(w.sliceBlock(blocks[0], state.cursor.Seq-1, state.cursor.Seq).End)
		}
	})
}

// stepCatchUp is Feed.Resume, except that a backfill never becomes live.
func (c *connection) stepCatchUp(cursor eventlog.Cursor) (delivery.Action, eventlog.Block) {
	switch endSeq := c.hello.GetBackfillEndSeq(); {
	case endSeq == 0:
		return c.feed.state.Resume(c.id, cursor)
	case cursor.Seq < endSeq:
		return c.feed.state.Read(cursor)
	}
	return delivery.ActionWait, eventlog.Block{}
}

// sendExcerpt sends the selected events of block, sometimes only the first ones.
func (c *connection) sendExcerpt(block eventlog.Block) {
	w, state := c.world, c.catchUp
	block = w.sliceBlock(block, state.cursor.Seq, cmp.Or(c.hello.GetBackfillEndSeq(), block.End.Seq))
	builder := eventlog.NewExcerptBuilder(c.subscription, state.cursor)
	end, err := builder.AddBlock(block, drawItem(&w.scheduler, 1, 300, math.MaxInt, math.MaxInt))
	w.require(err)
	update := wire.EncodeExcerpt(new(builder.Build(end)))
	if update.Excerpt.IsCatchUp, update.Excerpt.IsPartial = true, end != block.End; end != block.End {
		w.cover("gateway: partial excerpt")
	}
	if c.hello.GetBackfillEndSeq() != 0 {
		w.cover("gateway: backfill")
	}
	data := delivery.EncodeExcerpt(update, c.AcceptsStructure())
	state.cursor = end
	c.paceCatchUp()
	state.window.RecordSend(c.node.readClock(), end.Seq, len(data))
	c.Send(nil, data)
}
