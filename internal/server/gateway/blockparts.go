package gateway

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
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
	part, isPartial := blockstream.CutBlock(rest, max(eventlog.TargetBlockSize, linkSize))
	return part, true, isPartial
}

func encodePart(part eventlog.Block, isPartial bool) []byte {
	block := wire.EncodeBlock(part.Compress())
	block.IsPartial = isPartial
	return delivery.AppendMessage(nil, &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: block}})
}
