package gateway

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
)

// repeatCostDivisor reduces the charge for an event that an earlier chain has paid for. The rest bounds a loop of retries.
const repeatCostDivisor = 32

var creditSeed = maphash.MakeSeed()

// rateCredit keeps a connection's events from counting in full against the rates in each chain. The end
// of a chain discards its queued events, so a store would spend its rate on events that never commit.
type rateCredit struct {
	chain uint64
	// pushed has the hashes of the latest events of chain, and earlier those of previous chains that
	// it may still repeat. They are short, because an idle connection keeps them.
	pushed, earlier []uint16
}

// hashPaidEvent includes the size, so that a small version does not pay for a large one.
func hashPaidEvent(record []byte) uint16 {
	type paidEvent struct {
		id        string
		sizeClass int
	}
	return uint16(maphash.Comparable(creditSeed, paidEvent{eventlog.DecodeKey(record).ID, len(record) / admission.BytesPerEvent}))
}

// applyPush returns the credit after push, and the number and size of its events that are paid for. r stays valid.
func (r rateCredit) applyPush(push *wire.Push) (next rateCredit, paidCount, paidSize int) {
	for _, version := range push.GetVersions() {
		hash := hashPaidEvent(version.GetRecord())
		if push.GetChain() != r.chain {
			if r = (rateCredit{chain: push.GetChain(), earlier: slices.Concat(r.pushed, r.earlier)}); !slices.Contains(r.earlier, hash) {
				r.earlier = nil
			}
		}
		if index := slices.Index(r.earlier, hash); index >= 0 {
			r.earlier = r.earlier[index+1:]
			paidCount, paidSize = paidCount+1, paidSize+len(version.GetRecord())
		}
		r.pushed = append(r.pushed, hash)
	}
	r.pushed = r.pushed[max(len(r.pushed)-wire.MaxChainEventCount, 0):]
	r.earlier = r.earlier[:min(len(r.earlier), wire.MaxChainEventCount-len(r.pushed))]
	return r, paidCount, paidSize
}

// chargeRate returns 0 if push is within the rates, and otherwise the retry delay.
func (c *connection) chargeRate(push *wire.Push) (retryAfter time.Duration) {
	_, size := wire.MeasureVersions(push.GetVersions())
	credit, paidCount, paidSize := c.credit.applyPush(push)
	eventCount := len(push.GetVersions()) - paidCount + paidCount/repeatCostDivisor
	if retryAfter = c.gateway.AdmitPush(c.feed.storeID, c.clientID, eventCount, size-paidSize+paidSize/repeatCostDivisor); retryAfter == 0 {
		c.credit = credit
	}
	return retryAfter
}
