package sequencer

import (
	"bytes"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
)

// Removing a queued item costs everything behind it another replay, so a store commits almost
// nothing while the devices of a node move one by one. Instead, the queued items of a closed
// connection stay for a grace period, and the device's next chain adopts them at their positions.

// gracePeriodFactor times the slow threshold is the grace period. An unanswered offer still times out during it.
const gracePeriodFactor = 4

// closeChain ends the input of c. Its items may still be proposed, as if the disconnect had come later.
func (t *chainTable) closeChain(c *chain) {
	delete(t.byOrigin, c.origin)
	c.recordDisconnect()
	if c.isAppend || c.queuedCount == 0 {
		t.endChain(c)
		return
	}
	c.isClosed, c.isEvicted = true, true
	t.closed = append(t.closed, c)
}

func (t *chainTable) expireClosedChains(now time.Time) {
	t.closed = slices.DeleteFunc(t.closed, func(c *chain) bool {
		if c.expiryTime.IsZero() {
			c.expiryTime = now.Add(min(gracePeriodFactor*t.links.getSlowThreshold(now), t.config.MaxTimeout))
		}
		if c.queuedCount > 0 && now.Before(c.expiryTime) {
			t.output.setDeadline(c.expiryTime)
			return false
		}
		t.endChain(c)
		return true
	})
}

// adoptItems moves to c the queued items that the leading pushed ones repeat, and returns the
// other pushed items. An adopted item stays valid, because its version and position are unchanged.
func (t *chainTable) adoptItems(c *chain, pushed []*item) (rest []*item) {
	// A lagging chain could not answer an offer.
	if len(pushed) == 0 || len(c.items) > 0 || c.isLagging || c.isAppend {
		return pushed
	}
	first := t.unproposed[pushed[0].record.Key()]
	if first == nil || first.chain.isAppend || first.chain.isFiltered != c.isFiltered {
		return pushed
	}
	previous := first.chain
	count := countAdoptableItems(previous.items[:previous.queuedCount], pushed)
	if count == 0 {
		return pushed
	}
	for offset, adopted := range previous.items[:count] {
		t.queue.addToWindow(adopted, -adopted.record.GetSize())
		adopted.chain, adopted.wasAdopted = c, true
		// The earlier base is no proof without the own events of the previous chain.
		adopted.baseSeq, adopted.isSpeculative, adopted.check = pushed[offset].baseSeq, pushed[offset].isSpeculative, logCheck{}
		t.queue.addToWindow(adopted, adopted.record.GetSize())
		c.items, c.size = append(c.items, adopted), c.size+adopted.record.GetSize()
	}
	previous.items, previous.queuedCount, previous.size = previous.items[count:], previous.queuedCount-count, previous.size-c.size
	c.queuedCount, c.entryTime, c.timeoutFactor = count, c.activeTime, previous.timeoutFactor
	t.config.Counters.AdoptionCount++
	t.queue.requestOffer(c)
	t.supersedeChain(c.activeTime, previous, first)
	return pushed[count:]
}

// countAdoptableItems counts the leading items, in whole atomic groups, that are equal in queued and
// pushed. An adoption restarts the timeout, so a second one would let a device hold the queue for ever.
func countAdoptableItems(queued, pushed []*item) (count int) {
	for offset := range min(len(queued), len(pushed)) {
		earlier, later := queued[offset], pushed[offset]
		isSameVersion := bytes.Equal(earlier.record.Bytes, later.record.Bytes) ||
			(planted.IsActive(planted.AdoptChangedVersion) && earlier.record.Key() == later.record.Key())
		if !isSameVersion || !slices.Equal(earlier.record.Topics, later.record.Topics) || earlier.isFailure != later.isFailure || earlier.wasAdopted ||
			earlier.hasSuccessor != later.hasSuccessor || earlier.refusal != later.refusal ||
			earlier.randomClientID != later.randomClientID || !earlier.scope.Covers(later.scope) {
			break
		}
		if !later.hasSuccessor {
			count = offset + 1
		}
	}
	return count
}
