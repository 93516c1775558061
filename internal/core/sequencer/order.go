package sequencer

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// rejectOutdatedPush restarts c if a later connection of the same running device has
// pushed one of items. Between clones, and devices that send no order, the later push wins.
func (t *chainTable) rejectOutdatedPush(c *chain, items []*item) bool {
	if c.order == nil || len(t.unproposed) == len(c.items) {
		return false
	}
	for _, pushed := range items {
		if rival := t.unproposed[pushed.record.Key()]; rival != nil && isLaterConnection(rival.chain.order, c.order) {
			t.config.Counters.SupersededCount++
			t.restartChain(c, &wire.Restart{
				Code: wire.CodeSuperseded, Message: fmt.Sprintf("a later connection has pushed event %q too", pushed.record.ID),
				RetryAfterMs: uint32(supersededDelay.Milliseconds()),
			})
			return true
		}
	}
	return false
}

func isLaterConnection(order, other *wire.ConnectionOrder) bool {
	return order.GetInstanceId() == other.GetInstanceId() && order.GetNumber() > other.GetNumber()
}
