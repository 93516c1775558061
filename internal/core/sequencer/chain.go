package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// supersededDelay keeps two clones of a device from superseding each other for ever.
const supersededDelay = 2 * time.Second

// item is the latest version of a pushed event, or the position of a turn.
type item struct {
	record eventlog.Record
	// scope covers the scope of every version so far, because the decision to
	// replace or drop an event depends on the scope that it had before.
	scope    eventlog.Scope
	chain    *chain
	turn     *turn
	pushTime time.Time // of the first attempt at the event
	// hasSuccessor reports that the next item of the chain belongs to the same atomic group; see version.
	hasSuccessor bool
	// refusal is the reason for a tombstone that stands for a forbidden event.
	refusal string

	// Unless isSpeculative, this version results from a replay on the log up to
	// baseSeq plus the current versions of the chain's earlier items.
	baseSeq       uint64
	isSpeculative bool
	wasWidened    bool
	check         logCheck
	// supersededCount counts the earlier attempts at the event that gave way to a later one.
	supersededCount int

	// stagedRef is 0 unless the item waits and the devices have its record.
	stagedRef uint64
	// ref is the published version, or 0 outside the queue.
	ref              uint64
	endsEntry        bool
	replacementCount int // since it was queued
	// isValid reports that the author replayed this version on everything ahead.
	// A replay validates it if it saw minRevision and minSeq.
	isValid             bool
	minRevision, minSeq uint64
	isProposed          bool
	isRemoved           bool
	isBlocking          bool // as of the last markBlockingItems
	wasInvalidated      bool // since the last demoteSlowChains
	demotionCount       int
	enqueueTime         time.Time
}

// chain is a sequence of pushes from one connection, each replayed on the ones
// before it, or the events of one queued append.
type chain struct {
	id     uint64 // unique within the Sequencer
	number uint64 // as the device counts
	origin Origin
	link   *link
	// order is nil unless the device has sent one.
	order    *wire.ConnectionOrder
	isAppend bool
	isEnded  bool

	// items are the unproposed events, from chain index firstIndex. The first
	// queuedCount are in the queue and the others wait beyond the window.
	items                        []*item
	firstIndex                   uint64
	queuedCount                  int
	size, queuedSize, stagedSize int
	// ownSeqs holds the chain's events in the log. Its later events were replayed on them.
	ownSeqs    lookup.SeqSet
	lastOwnSeq uint64

	// See lagging.go. needsAcknowledgement is membership of Sequencer.unacknowledged.
	isLagging, isFarBehind, needsAcknowledgement bool
	acknowledgedIndex                            uint64

	offers          []offer // outstanding, oldest first
	lastOfferNumber uint64
	lastOfferTime   time.Time
	needsOffer      bool
	timeoutFactor   float64   // see getTimeoutFactor
	entryTime       time.Time // when it last went from no queued items to some
	// isEvicted keeps the chain out of the queue until it answers.
	isEvicted bool
	// isDeferred marks a chain that is too slow to enter now. It gets probes.
	isDeferred bool
	// isContended caches a search of the queue until the next answer; see isUncontended.
	isContended bool

	isWaiting, isActive bool // membership of Sequencer.waiting and Sequencer.active
	activeTime          time.Time
}

func (c *chain) getNextIndex() uint64 { return c.firstIndex + uint64(len(c.items)) }

func (s *Sequencer) startChain(now time.Time, origin Origin, link *link, number uint64) *chain {
	if previous := s.chains[origin]; previous != nil {
		s.endChain(previous)
	}
	s.lastChainID++
	c := &chain{id: s.lastChainID, number: number, origin: origin, link: link, activeTime: now}
	s.chains[origin] = c
	return c
}

// endChain discards the unproposed items of c. The chain stays in s.chains, so
// that its pipelined pushes are ignored.
func (s *Sequencer) endChain(c *chain) {
	c.isEnded = true
	s.dequeueItems(c, 0)
	for _, discarded := range c.items {
		s.unstageItem(discarded)
		delete(s.unproposed, discarded.record.Key())
	}
	s.unproposedSize -= c.size
	c.items, c.size, c.offers, c.needsOffer = nil, 0, nil, false
}

// restartChain ends c and tells its author. The message follows the confirmation
// of everything proposed so far, so restart.MinSeq may be any proposed position.
func (s *Sequencer) restartChain(c *chain, restart *wire.Restart) {
	s.endChain(c)
	if c.isAppend {
		s.replyAfterConfirmation(c.origin, AppendResult{Status: AppendUnavailable, Message: restart.GetMessage()})
		return
	}
	restart.Chain = c.number
	s.sendAfterConfirmation(c.origin, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: restart}})
}

func (s *Sequencer) breakChain(c *chain, format string, arguments ...any) {
	s.restartChain(c, &wire.Restart{Code: wire.CodeChainBroken, Message: fmt.Sprintf(format, arguments...)})
}

func (s *Sequencer) receivePush(now time.Time, from Origin, link *link, push *wire.Push) {
	c := s.chains[from]
	if c == nil || push.GetChain() > c.number {
		c = s.startChain(now, from, link, push.GetChain())
		c.order = push.GetOrder()
	}
	if c.isEnded || c.number != push.GetChain() {
		return
	}
	c.activeTime = now
	versions, err := decodeVersions(push.GetVersions())
	if err != nil {
		s.breakChain(c, "decode push: %v", err)
		return
	}
	items, size := make([]*item, len(versions)), 0
	for offset, pushed := range versions {
		if expectedIndex := c.getNextIndex() + uint64(offset); pushed.index != expectedIndex {
			s.breakChain(c, "push has chain index %d, expected %d", pushed.index, expectedIndex)
			return
		}
		items[offset] = &item{
			record: pushed.record, scope: pushed.scope, hasSuccessor: pushed.hasSuccessor, baseSeq: push.GetBaseSeq(), isSpeculative: push.GetIsSpeculative(),
			refusal: pushed.refusal,
		}
		size += len(pushed.record.Bytes)
	}
	// Look for duplicates before checking the base: a retry has a stale base.
	if items = s.resolveDuplicates(c, items); c.isEnded {
		return
	}
	s.recordLag(c, push.GetIsLagging(), push.GetBaseSeq())
	switch {
	case push.GetBaseSeq() > s.head.Seq:
		s.breakChain(c, "base_seq %d is beyond this leader's head %d", push.GetBaseSeq(), s.head.Seq)
	case len(c.items)+len(items) > wire.MaxChainEventCount || c.size+size > 2*wire.MaxChainSize:
		s.breakChain(c, "chain has %d unresolved events and %d bytes, maximum %d and %d",
			len(c.items)+len(items), c.size+size, wire.MaxChainEventCount, wire.MaxChainSize)
	case !s.reserveSize(size):
		s.restartChain(c, &wire.Restart{Code: wire.CodeOverloaded, Message: overloadMessage, RetryAfterMs: 1000})
	default:
		s.addItems(c, items)
	}
}

const overloadMessage = "the store has too many unconfirmed events"

// reserveSize reports whether the store can hold size more bytes, and counts a refusal if not.
func (s *Sequencer) reserveSize(size int) bool {
	hasRoom := s.unproposedSize+s.proposedSize+size <= s.config.MaxSize
	if !hasRoom {
		s.config.Counters.RefusalCount++
	}
	return hasRoom
}

func (s *Sequencer) addItems(c *chain, items []*item) {
	if s.rejectOutdatedPush(c, items) {
		return
	}
	c.items = slices.Grow(c.items, len(items))
	for _, added := range items {
		added.chain, added.pushTime = c, c.activeTime
		if earlier := s.unproposed[added.record.Key()]; earlier != nil {
			// The event keeps its progress towards a turn, or slow clones would starve each other.
			added.supersededCount, added.pushTime = earlier.supersededCount+1, earlier.pushTime
		}
		if s.supersedeItem(added.record.Key()); c.isEnded {
			return // the chain repeated one of its own IDs
		}
		s.unproposed[added.record.Key()] = added
		c.items = append(c.items, added)
		c.size += len(added.record.Bytes)
		s.unproposedSize += len(added.record.Bytes)
	}
	s.markWaiting(c)
}

// supersedeItem ends the chain that holds an earlier attempt at key, if any.
func (s *Sequencer) supersedeItem(key eventlog.EventKey) {
	if earlier := s.unproposed[key]; earlier != nil {
		s.config.Counters.SupersededCount++
		delay := min(time.Duration(earlier.supersededCount+1)*supersededDelay, idleTimeout)
		s.restartChain(earlier.chain, &wire.Restart{
			Code: wire.CodeSuperseded, Message: fmt.Sprintf("a later push has event %q too", key.ID), RetryAfterMs: uint32(delay.Milliseconds()),
		})
	}
}
