package gateway

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/admission"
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

// admitRate returns 0 if push, which has size bytes, is within the rates, and otherwise the retry delay.
func (c *connection) admitRate(push *wire.Push, size int) (retryAfter time.Duration) {
	credit, paidCount, paidSize := c.credit.applyPush(push)
	eventCount := len(push.GetVersions()) - paidCount + paidCount/repeatCostDivisor
	if retryAfter = c.gateway.AdmitPush(c.feed.storeID, c.clientID, eventCount, size-paidSize+paidSize/repeatCostDivisor); retryAfter == 0 {
		c.credit = credit
	}
	return retryAfter
}

// maxTruncationDuration is how long the admitted part of a chain may take to commit.
const maxTruncationDuration = 3 * time.Second

// truncation is a chain of which the leader gets only the events before endIndex.
type truncation struct{ chain, endIndex uint64 }

// trimMessage removes what follows the end from a Push or Replay of chain, and reports whether to forward the rest.
func (t truncation) trimMessage(chain uint64, message *wire.ClientMessage) bool {
	if t.chain == 0 || chain != t.chain {
		return true
	}
	replay := message.GetReplay()
	if replay != nil {
		replay.Versions = slices.DeleteFunc(replay.Versions, func(version *wire.Version) bool { return version.GetChainIndex() >= t.endIndex })
	}
	return replay != nil
}

// refuseExcessPush ends the chain of a push that exceeds a rate. If the leader has earlier events of
// that chain, the device hears of it later, so that it still answers their offers and they can commit.
func (c *connection) refuseExcessPush(push *wire.Push, retryAfter time.Duration) {
	const reason = "the client or the store exceeds its limit of events per second"
	chain := push.GetChain()
	if !c.hasForwarded || chain != c.lastChain || len(push.GetVersions()) == 0 {
		c.refuseChain(chain, wire.CodeRateLimited, reason, retryAfter)
		return
	}
	c.truncation = truncation{chain, push.GetVersions()[0].GetChainIndex()}
	delay := min(retryAfter, maxTruncationDuration)
	// Without a retry delay, the device would not report the error.
	time.AfterFunc(delay, func() { c.sendRestart(chain, wire.CodeRateLimited, reason, retryAfter-delay+time.Millisecond) })
}
