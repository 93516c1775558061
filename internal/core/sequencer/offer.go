package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// A device may answer each outstanding offer with a replay and an upload, and the later ones wait for the earlier.
// So offers overlap only while that costs little. Otherwise the leader would measure the delay that it causes.
const (
	// maxOutstandingSize bounds the bytes that they ask to replay. An event counts as at least minReplaySize.
	maxOutstandingSize, minReplaySize = 64 << 10, 256
	// maxOutstandingUploadSize bounds the bytes of replacements that they may cause, judging by the latest answer.
	// One that replaces the whole chain counts as at least minUploadSize, because a push in flight may have added many events.
	maxOutstandingUploadSize, minUploadSize = 16 << 10, 4 << 10
	// An answer predicts the cost of a chain with up to maxSizeGrowth times its size.
	maxSizeGrowth = 8
)

// offer is an outstanding request to replay.
type offer struct {
	message  *wire.Offer
	sendTime time.Time
}

// findInvalidOffset returns the offset of the first queued item that needs a
// replay, or queuedCount.
func (c *chain) findInvalidOffset() int {
	if offset := slices.IndexFunc(c.items[:c.queuedCount], func(queued *item) bool { return !queued.isValid }); offset >= 0 {
		return offset
	}
	return c.queuedCount
}

// isLatestOfferIncomplete reports whether an item that the latest outstanding offer lets
// the device keep has become invalid. The reducer may fail on that version, and the
// device can then answer only an offer that includes it.
func (c *chain) isLatestOfferIncomplete() bool {
	offset := c.findInvalidOffset()
	return offset < c.queuedCount && c.firstIndex+uint64(offset) < c.offers[len(c.offers)-1].message.GetFirstIndex()
}

func (c *chain) getReplaySize() int { return max(c.size, len(c.items)*minReplaySize) }

// isBusy reports whether another offer for c would only wait behind the outstanding ones.
func (c *chain) isBusy() bool {
	if len(c.offers) == 0 {
		return false
	}
	l, size := c.link, c.getReplaySize()
	isLarge := len(c.offers)*size >= maxOutstandingSize
	switch {
	case len(c.offers)*l.uploadSize >= maxOutstandingUploadSize:
		return true
	case c.queuedCount == 0 || l.missCount > 0:
		return isLarge || l.isCostly(max(l.sample, l.roundTrip))
	}
	// Others wait for a queued chain, and its delay is usually the link's. So its offers overlap unless their cost is unknown.
	return isLarge && size > maxSizeGrowth*l.answeredSize
}

func (s *scheduler) sendOffers(now time.Time) {
	s.queue.active = slices.DeleteFunc(s.queue.active, func(c *chain) bool {
		if c.needsOffer && ((len(c.offers) < s.config.MaxOfferCount && !c.isBusy()) || c.isLatestOfferIncomplete()) {
			if sendTime := c.lastOfferTime.Add(s.config.OfferInterval); len(c.offers) > 0 && now.Before(sendTime) {
				s.output.setDeadline(sendTime)
			} else {
				s.sendOffer(now, c)
			}
		}
		c.isActive = c.needsOffer || len(c.offers) > 0
		return !c.isActive
	})
}

// sendOffer asks for a replay. For a deferred chain it is a probe: it measures
// the link and updates the versions while a late answer delays nobody.
func (s *scheduler) sendOffer(now time.Time, c *chain) {
	c.needsOffer = false
	offset := c.findInvalidOffset()
	if offset == c.queuedCount && !c.isDeferred {
		return
	}
	minSeq := s.log.reorderedSeq
	if c.isDeferred {
		s.queue.stageItems(c)
	}
	if c.isFiltered {
		s.sendFilteredOffer(now, c, offset)
		return
	}
	if offset < c.queuedCount && s.queue.byScope.wholeStoreCount == 0 {
		minSeq = min(minSeq, s.log.head.Seq)
		for _, queued := range c.items[offset:c.queuedCount] {
			if !queued.isValid {
				minSeq = max(minSeq, queued.minSeq)
			}
		}
	}
	s.addOffer(now, c, &wire.Offer{Term: s.log.term, FirstIndex: c.firstIndex + uint64(offset), MinSeq: minSeq, MinRevision: s.queue.revision})
}

func (s *scheduler) addOffer(now time.Time, c *chain, message *wire.Offer) {
	c.lastOfferNumber++
	c.lastOfferTime = now
	message.Chain, message.Number = c.number, c.lastOfferNumber
	c.offers = append(c.offers, offer{message: message, sendTime: now})
	s.config.Counters.OfferCount++
	sent := &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: message}}
	if c.isFiltered {
		// The gateway advances the device's cursor before each message. MinSeq may be an event that the device skips.
		message.MinRevision = 0
		s.log.sendAfterConfirmation(c.origin, sent)
	} else {
		s.output.effects.Messages = append(s.output.effects.Messages, Message{c.origin, sent})
	}
}
