package sequencer

import (
	"cmp"
	"fmt"
	"maps"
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
	refusal   string
	isFailure bool
	// randomClientID is empty unless the event is inherited; see copies.go.
	randomClientID string

	// Unless isSpeculative, this version results from a replay on the log up to
	// baseSeq plus the current versions of the chain's earlier items.
	baseSeq       uint64
	isSpeculative bool
	wasWidened    bool
	wasAdopted    bool
	check         logCheck

	// stagedRef is 0 unless the item waits and the devices have its record.
	stagedRef uint64
	// position orders the queue.
	position uint64
	// ref is the published version, or 0. firstRef orders the devices' copy of the queue.
	ref, firstRef uint64
	// isDependent reports that it depended on an unproposed item outside its chain when it was queued.
	isDependent      bool
	isLazy           bool // see lazy.go
	endsEntry        bool
	filteredBlocker  *item // see serial.go
	isInCascade      bool  // It ends an entry that cascadeWindow counts.
	replacementCount int   // since it was queued
	// ticket is the one with which its chain has entered.
	ticket uint64
	// isValid reports that the author replayed this version on everything ahead.
	// A replay validates it if it saw minRevision and minSeq.
	isValid             bool
	minRevision, minSeq uint64
	blockedRevision     uint64 // see recordBlockage
	isProposed          bool
	isRemoved           bool
	isBlocking          bool // as of the last markBlockingItems
	blocksByOrder       bool // as of the last proposeReadyItems; see passing.go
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
	order      *wire.ConnectionOrder
	isAppend   bool
	isEnded    bool
	isFiltered bool // see filtered.go
	// A chain whose connection has closed ends at expiryTime; see adoption.go.
	isClosed   bool
	expiryTime time.Time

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
	// isDeferred means that the chain is too slow to enter. It gets probes meanwhile.
	isDeferred bool
	// deferralTime is that of the first deferral since its latest proposal, or zero. An entry that is demoted does not reset it.
	deferralTime time.Time
	// slowEndIndex is 0, or the end of the items that the current slow phase serves; see backlog.go.
	slowEndIndex uint64
	// isContended caches a search of the queue until the next answer; see isUncontended.
	isContended bool

	isWaiting, isActive bool // membership of rebaseQueue.waiting and rebaseQueue.active
	activeTime          time.Time
	// ticket orders rebaseQueue.waiting.
	ticket uint64
	// reportedWait is how long its first event has waited at earlier leaders.
	reportedWait time.Duration
}

func (c *chain) getNextIndex() uint64 { return c.firstIndex + uint64(len(c.items)) }

// chainTable holds the unproposed items, and applies the pushes and replays of their authors.
type chainTable struct {
	config *Config
	output *flushOutput
	log    *proposalLog
	index  *logIndex
	queue  *rebaseQueue
	links  *linkMonitor

	byOrigin       map[Origin]*chain
	lastChainID    uint64
	unproposed     map[eventlog.EventKey]*item
	unproposedSize int
	unacknowledged []*chain
	closed         []*chain // see closeChain
	firstPushTime  time.Time
	// byFormerKey has the unproposed items that have a former key. It is nil while it is empty.
	byFormerKey map[eventlog.EventKey]*item
}

func (t *chainTable) startChain(now time.Time, origin Origin, link *link, number uint64) *chain {
	if previous := t.byOrigin[origin]; previous != nil {
		t.endChain(previous)
	}
	t.lastChainID++
	c := &chain{id: t.lastChainID, number: number, origin: origin, link: link, activeTime: now}
	t.byOrigin[origin] = c
	return c
}

// endChain discards the unproposed items of c. The chain stays in t.byOrigin, so
// that its pipelined pushes are ignored.
func (t *chainTable) endChain(c *chain) {
	if c.isEnded = true; len(c.items) > 0 {
		c.link.interruptedWait = c.getWaitProgress()
	}
	t.queue.releaseItems(c, 0)
	t.queue.removeReleasedItems()
	for _, discarded := range c.items {
		t.queue.unstageItem(discarded)
		t.removeUnproposed(discarded)
	}
	t.unproposedSize -= c.size
	c.items, c.size, c.offers, c.needsOffer = nil, 0, nil, false
}

// restartChain ends c and tells its author. The message follows the confirmation
// of everything proposed so far, so restart.MinSeq may be any proposed position.
func (t *chainTable) restartChain(c *chain, restart *wire.Restart) {
	t.endChain(c)
	if c.isAppend {
		t.log.replyAfterConfirmation(c.origin, AppendResult{Status: AppendUnavailable, Message: restart.GetMessage()})
		return
	}
	restart.Chain = c.number
	t.log.sendAfterConfirmation(c.origin, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: restart}})
}

func (t *chainTable) breakChain(c *chain, format string, arguments ...any) {
	t.restartChain(c, &wire.Restart{Code: wire.CodeChainBroken, Message: fmt.Sprintf(format, arguments...)})
}

func (t *chainTable) receivePush(now time.Time, from Origin, link *link, push *wire.Push) {
	c := t.byOrigin[from]
	if c == nil || push.GetChain() > c.number {
		c = t.startChain(now, from, link, push.GetChain())
		c.order, c.isFiltered, c.reportedWait = push.GetOrder(), push.GetIsFiltered(), t.acceptReportedWait(now, link, push)
	}
	if c.isEnded || c.number != push.GetChain() {
		return
	}
	c.activeTime = now
	versions, err := decodeVersions(push.GetVersions())
	if err != nil {
		t.breakChain(c, "decode push: %v", err)
		return
	}
	items, size := make([]*item, len(versions)), 0
	for offset, pushed := range versions {
		if expectedIndex := c.getNextIndex() + uint64(offset); pushed.index != expectedIndex {
			t.breakChain(c, "push has chain index %d, expected %d", pushed.index, expectedIndex)
			return
		}
		items[offset] = &item{
			record: pushed.record, scope: pushed.scope, hasSuccessor: pushed.hasSuccessor, baseSeq: push.GetBaseSeq(),
			isSpeculative: push.GetIsSpeculative() && !pushed.isIndependent, refusal: pushed.refusal, isFailure: pushed.isFailure,
			randomClientID: decodeRandomClientID(push.GetVersions()[offset], pushed.record.ID),
		}
		size += pushed.record.GetSize()
	}
	// Look for duplicates before checking the base: a retry has a stale base.
	if items = t.resolveDuplicates(c, items); c.isEnded {
		return
	}
	t.recordLag(c, push.GetIsLagging(), push.GetBaseSeq())
	switch {
	case push.GetBaseSeq() > t.log.head.Seq:
		t.breakChain(c, "base_seq %d is beyond this leader's head %d", push.GetBaseSeq(), t.log.head.Seq)
	case len(c.items)+len(items) > wire.MaxChainEventCount || c.size+size > 2*wire.MaxChainSize:
		t.breakChain(c, "chain has %d unresolved events and %d bytes, maximum %d and %d",
			len(c.items)+len(items), c.size+size, wire.MaxChainEventCount, wire.MaxChainSize)
	case !t.reserveSize(size):
		t.restartChain(c, &wire.Restart{Code: wire.CodeOverloaded, Message: overloadMessage, RetryAfterMs: 1000})
	default:
		t.index.requireReplayOfAliasedItems(items)
		t.addItems(c, items)
	}
}

const overloadMessage = "the store has too many unconfirmed events"

// reserveSize reports whether the store can hold size more bytes, and counts a refusal if not.
func (t *chainTable) reserveSize(size int) bool {
	hasRoom := t.unproposedSize+t.log.proposedSize+size <= t.config.MaxSize
	if !hasRoom {
		t.config.Counters.RefusalCount++
	}
	return hasRoom
}

func (t *chainTable) addItems(c *chain, items []*item) {
	if t.rejectOutdatedPush(c, items) || t.rejectForeignCopy(c, items) {
		return
	}
	items = t.adoptItems(c, items)
	pushTime := c.activeTime
	if len(c.items) == 0 && len(items) > 0 {
		pushTime = t.resumeWait(c, items[0])
	}
	c.items = slices.Grow(c.items, len(items))
	for _, added := range items {
		added.chain, added.pushTime = c, pushTime
		if earlier := t.unproposed[added.record.Key()]; earlier != nil {
			// The event keeps its progress towards a turn, or slow clones would starve each other.
			added.pushTime = earlier.pushTime
		}
		if formerKey, hasFormerKey := added.getFormerKey(); hasFormerKey {
			t.supersedeItem(c.activeTime, formerKey)
		}
		if t.supersedeItem(c.activeTime, added.record.Key()); c.isEnded {
			return // the chain repeated one of its own IDs
		}
		t.addUnproposed(added)
		c.items = append(c.items, added)
		c.size += added.record.GetSize()
		t.unproposedSize += added.record.GetSize()
	}
	t.queue.markWaiting(c)
}

func (t *chainTable) addUnproposed(added *item) {
	t.unproposed[added.record.Key()] = added
	if formerKey, hasFormerKey := added.getFormerKey(); hasFormerKey {
		if t.byFormerKey == nil {
			t.byFormerKey = map[eventlog.EventKey]*item{}
		}
		t.byFormerKey[formerKey] = added
	}
}

func (t *chainTable) removeUnproposed(removed *item) {
	delete(t.unproposed, removed.record.Key())
	if formerKey, hasFormerKey := removed.getFormerKey(); hasFormerKey {
		if delete(t.byFormerKey, formerKey); len(t.byFormerKey) == 0 {
			t.byFormerKey = nil
		}
	}
}

// supersedeItem ends the chain that holds an earlier attempt at key, if any. That may have key as its former key.
func (t *chainTable) supersedeItem(now time.Time, key eventlog.EventKey) {
	if earlier := cmp.Or(t.unproposed[key], t.byFormerKey[key]); earlier != nil {
		t.supersedeChain(now, earlier.chain, earlier)
	}
}

// supersedeChain ends c, because a later push has the event of repeated too. The retry delay includes
// that event's wait at this leader, so each attempt has twice the time of the last. An earlier outage does not count.
func (t *chainTable) supersedeChain(now time.Time, c *chain, repeated *item) {
	if c.isClosed {
		t.endChain(c)
		return
	}
	t.config.Counters.SupersededCount++
	delay := min(supersededDelay+min(now.Sub(repeated.pushTime), now.Sub(t.firstPushTime)), idleTimeout)
	t.restartChain(c, &wire.Restart{
		Code: wire.CodeSuperseded, Message: fmt.Sprintf("a later push has event %q too", repeated.record.ID), RetryAfterMs: uint32(delay.Milliseconds()),
	})
}

func (t *chainTable) removeChains(isMatch func(*chain) bool) {
	matches := slices.DeleteFunc(slices.Collect(maps.Values(t.byOrigin)), func(c *chain) bool { return !isMatch(c) })
	slices.SortFunc(matches, func(a, b *chain) int { return int(a.id) - int(b.id) })
	for _, c := range matches {
		t.endChain(c)
		c.recordDisconnect()
		delete(t.byOrigin, c.origin)
	}
}
