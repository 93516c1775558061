package gateway

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

// A block of more than minSplitSize bytes is sent in parts if it may take longer than maxBlockDuration.
const (
	minSplitSize     = 2 * eventlog.TargetBlockSize
	maxBlockDuration = 2 * time.Second
)

// limitBlock returns the part of a large block that follows cursor and fits the link, or else block.
// Pings wait behind a message, and a device keeps nothing of an incomplete one.
func (u *catchUp) limitBlock(block eventlog.Block, cursor eventlog.Cursor) (_ eventlog.Block, isPart, isPartial bool) {
	u.mutex.Lock()
	linkSize := int(u.window.GetRate() * maxBlockDuration.Seconds())
	u.mutex.Unlock()
	if len(block.Data) <= max(minSplitSize, linkSize) {
		return block, false, false
	}
	rest, err := block.SliceAfter(cursor.Seq)
	if err != nil {
		return block, false, false // The device reports a damaged block.
	}
	part, isPartial := cutBlock(rest, max(eventlog.TargetBlockSize, linkSize))
	return part, true, isPartial
}

// cutBlock returns the start of an uncompressed block, of at most maxSize bytes if possible. The log does not
// mark atomic commits, so the part ends between two clients' events, or else is partial.
func cutBlock(block eventlog.Block, maxSize int) (part eventlog.Block, isPartial bool) {
	size, eventCount, completeSize, completeCount, clientID := 0, 0, 0, 0, ""
	for reader := eventlog.NewReader(block.Data); reader.Next(); eventCount++ {
		if reader.Record.ClientID != clientID {
			completeSize, completeCount, clientID = size, eventCount, reader.Record.ClientID
		}
		if size+len(reader.Record.Bytes) > maxSize {
			if completeCount > 0 {
				return eventlog.NewBlock(block.Start, block.Data[:completeSize], completeCount), false
			}
			if eventCount > 0 {
				return eventlog.NewBlock(block.Start, block.Data[:size], eventCount), true
			}
		}
		size += len(reader.Record.Bytes)
	}
	return block, false
}

func appendBlock(envelope []byte, block *wire.Block, isPartial bool) []byte {
	block.IsPartial = isPartial
	return delivery.AppendMessage(envelope, &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: block}})
}
