package gateway

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// rateCredit keeps the events of a refused chain from counting against the rates again. A refusal discards
// the chain's queued events, so a contended store would spend its rate on events that never commit.
type rateCredit struct {
	// chain has had chargedCount events admitted, the last of which has the ID with lastIDHash.
	chain, lastIDHash uint64
	chargedCount      int
	// isRefunded means that the gateway has ended that chain.
	isRefunded bool
}

func hashEventID(version *wire.Version) uint64 {
	return xxh3.HashString(eventlog.DecodeKey(version.GetRecord()).ID)
}

// countPaidEvents returns the number of leading events of push that a refused chain has paid for.
func (r *rateCredit) countPaidEvents(push *wire.Push) int {
	if !r.isRefunded {
		return 0
	}
	lastIndex := slices.IndexFunc(push.GetVersions(), func(version *wire.Version) bool { return hashEventID(version) == r.lastIDHash })
	return min(lastIndex+1, r.chargedCount)
}

// recordPush follows the admission of push.
func (r *rateCredit) recordPush(push *wire.Push) {
	versions := push.GetVersions()
	if len(versions) == 0 {
		return
	}
	if r.isRefunded || push.GetChain() != r.chain {
		*r = rateCredit{chain: push.GetChain()}
	}
	r.lastIDHash, r.chargedCount = hashEventID(versions[len(versions)-1]), r.chargedCount+len(versions)
}

// admitRate returns 0 if push, which has size bytes, is within the rates, and otherwise the retry delay.
func (c *connection) admitRate(push *wire.Push, size int) (retryAfter time.Duration) {
	versions := push.GetVersions()
	paidCount := c.credit.countPaidEvents(push)
	for _, paid := range versions[:paidCount] {
		size -= len(paid.GetRecord())
	}
	if retryAfter = c.gateway.AdmitPush(c.feed.storeID, c.clientID, len(versions)-paidCount, size); retryAfter == 0 {
		c.credit.recordPush(push)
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
	c.truncation, c.credit.isRefunded = truncation{chain, push.GetVersions()[0].GetChainIndex()}, true
	delay := min(retryAfter, maxTruncationDuration)
	// Without a retry delay, the device would not report the error.
	time.AfterFunc(delay, func() { c.sendRestart(chain, wire.CodeRateLimited, reason, retryAfter-delay+time.Millisecond) })
}
