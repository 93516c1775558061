package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// receiptTag starts SelectionReceipt.data, and no signed head. The store's generation follows.
	receiptTag             = 2
	selectionRetryInterval = 10 * time.Second
)

// checkSelection answers Hello.held_hash. Cursors omit topics, so another generation of the store may have the device's
// cursor and yet select other events. The scan may be long or wait for the archive, so it does not delay the delivery.
func (c *connection) checkSelection(hello *wire.Hello, cursor eventlog.Cursor) {
	if c.subscription == nil || hello.GetHeldHash() == 0 {
		return
	}
	stored, heldHash := hello.GetSignedHead(), hello.GetHeldHash()
	receipt := binary.BigEndian.AppendUint64([]byte{receiptTag}, uint64(c.feed.getLogID().Generation))
	message := &wire.ServerMessage{Body: &wire.ServerMessage_SelectionReceipt{SelectionReceipt: &wire.SelectionReceipt{Data: receipt}}}
	if bytes.Equal(stored, receipt) {
		return
	} else if len(stored) == 0 || stored[0] != receiptTag {
		c.sendMessage(message)
		return
	}
	c.openTopicReader(0, cursor.Seq)
	go func(reader *topicReader) {
		for reader.ctx.Err() == nil {
			if err := reader.verifySelection(cursor, heldHash); err == nil {
				c.sendMessage(message)
				return
			} else if errors.Is(err, errOtherSelection) {
				c.fail(err)
				return
			}
			_ = sleep(reader.ctx, selectionRetryInterval)
		}
	}(c.topicReader)
}

var errOtherSelection = fmt.Errorf("the subscription now selects other events or topics: %w", eventlog.ErrHistoryMismatch)

// verifySelection compares the selected events up to end with heldHash. The store's cut cannot replace the scan:
// it describes only the latest change of generation, and the device's receipt may be of any earlier one.
func (r *topicReader) verifySelection(end eventlog.Cursor, heldHash uint64) error {
	c, storeID := r.connection, r.connection.feed.storeID
	cursor := eventlog.StartCursor(storeID)
	local := eventlog.NewLocalCursor(0, c.subscription.MaskCursor(cursor).Hash)
	for cursor.Seq < end.Seq {
		block, start, err := r.readCandidates(r.ctx, cursor, end.Seq, end)
		if err != nil {
			return err
		}
		records, err := block.AppendRecords(nil, start.Seq)
		if err != nil {
			return err
		}
		for index := range records {
			if record := &records[index]; record.Seq <= end.Seq && c.subscription.Selects(&record.Event) {
				local = eventlog.AdvanceLocalCursor(local, record)
			}
		}
		cursor = block.End
	}
	if local.Hash != heldHash {
		return fmt.Errorf("store %q up to seq %d: %w", storeID, end.Seq, errOtherSelection)
	}
	return nil
}
