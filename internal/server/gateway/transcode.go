package gateway

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A structured stream halves a backlog, but costs 2 µs per event for one connection, where a
// stored block costs almost nothing. So it is for slow links after an outage, within a
// budget: journal/structured-encoding.md.
const (
	// maxTranscodedBacklogCount covers what a busy store adds while a slow link downloads a snapshot.
	maxTranscodedBacklogCount = 1 << 18
	maxTranscodedLaneDelay    = 20 * time.Millisecond
	// The rates are in bytes per second. A link above maxSlowLinkRate gets only the budget that slow links leave.
	maxSlowLinkRate, maxTranscodedLinkRate = 1 << 20, 4 << 20
	// minStreamStartSize excludes the backlogs that end before a stream has learned much.
	minStreamStartSize = 64 << 10
	// The budget of a node, in uncompressed bytes per second and bytes: a tenth of a core.
	transcodeRate      = 16 << 20
	transcodeBurstSize = 32 << 20
	// streamStartCost is the charge for allocating a stream's tables.
	streamStartCost = 512 << 10
)

// transcoder holds the memory and CPU budgets for the streams of all catch-ups.
type transcoder struct {
	streams streamPool
	budget  *rate.Limiter
}

func newTranscoder(account *memory.Account) *transcoder {
	return &transcoder{streamPool{use: account.AddUse("catch_up_streams", 0.2)}, rate.NewLimiter(transcodeRate, transcodeBurstSize)}
}

// transcodeBlock returns an envelope with the events of block after afterSeq, in the
// connection's own structured stream. It returns nil if block should be sent as it is.
func (u *catchUp) transcodeBlock(block eventlog.Block, afterSeq, headSeq uint64, isPartial bool) []byte {
	c, t := u.connection, u.connection.gateway.transcoder
	u.mutex.Lock()
	linkRate := u.window.GetRate()
	u.mutex.Unlock()
	// Behind a busy lane every link seems slow, and the node has no processor time to spare.
	isThrottled := c.backlogEndSeq > 0 && c.gateway.scheduler.GetLaneDelay() > maxTranscodedLaneDelay
	isSlowLink, budgetShare := linkRate <= maxSlowLinkRate, t.budget.Tokens()/transcodeBurstSize
	isEligible := isSlowLink || (linkRate <= maxTranscodedLinkRate && budgetShare > 0.5)
	if !c.acceptsStructure || !isEligible || isThrottled || headSeq-afterSeq > maxTranscodedBacklogCount {
		u.releaseStream()
		return nil
	}
	hasHugeEvents := block.PlainSize > block.EventCount()*wire.MaxStreamInputSize
	if (!isSlowLink && budgetShare < 0.75) || hasHugeEvents || !u.prepareStream(block.PlainSize) {
		return nil
	}
	block, err := c.gateway.log.Decompress(c.feed.storeID, block)
	if err == nil && block.Start.Seq < afterSeq {
		block, err = block.SliceAfter(afterSeq)
	}
	if err != nil {
		return nil // The device reports a damaged block.
	}
	var envelope []byte
	// A large commit is stored as one block, which may exceed the stream's input.
	for part := range block.Split(wire.MaxStreamInputSize) {
		message := u.stream.EncodeBlock(part)
		if message == nil {
			message = wire.EncodeBlock(part.Compress())
		}
		envelope = appendBlock(envelope, message, isPartial)
	}
	if !t.streams.ReserveTables(u.stream) {
		u.releaseStream()
	}
	return envelope
}

// prepareStream reports whether u.stream may encode plainSize bytes.
func (u *catchUp) prepareStream(plainSize int) bool {
	t := u.connection.gateway.transcoder
	if u.stream != nil {
		return t.budget.AllowN(time.Now(), plainSize)
	}
	// Running streams gain most for their cost, so half of the burst is reserved for them.
	if plainSize < minStreamStartSize || t.budget.Tokens() < transcodeBurstSize/2 {
		return false
	}
	if u.stream = t.streams.Acquire(); u.stream == nil {
		return false
	}
	t.budget.ReserveN(time.Now(), streamStartCost+plainSize)
	u.stream.Reset(true)
	return true
}

func (u *catchUp) releaseStream() {
	if u.stream != nil {
		u.connection.gateway.transcoder.streams.Release(u.stream)
		u.stream = nil
	}
}
