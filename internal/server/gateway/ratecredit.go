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
