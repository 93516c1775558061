package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// offer is an outstanding request to replay.
type offer struct {
	message  *wire.Offer
	sendTime time.Time
}

func (s *Sequencer) requestOffer(c *chain) {
	c.needsOffer = true
	if !c.isActive {
		c.isActive = true
		s.active = append(s.active, c)
	}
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

func (s *Sequencer) sendOffers(now time.Time) {
	s.active = slices.DeleteFunc(s.active, func(c *chain) bool {
		if c.needsOffer && (len(c.offers) < s.config.MaxOfferCount || c.isLatestOfferIncomplete()) {
			if sendTime := c.lastOfferTime.Add(s.config.OfferInterval); len(c.offers) > 0 && now.Before(sendTime) {
				s.setDeadline(sendTime)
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
func (s *Sequencer) sendOffer(now time.Time, c *chain) {
	c.needsOffer = false
	offset := c.findInvalidOffset()
	if offset == c.queuedCount && !c.isDeferred {
		return
	}
	if c.isDeferred {
		s.stageItems(c)
	}
	s.addOffer(now, c, &wire.Offer{Term: s.term, FirstIndex: c.firstIndex + uint64(offset), MinSeq: s.reorderedSeq, MinRevision: s.revision})
}

func (s *Sequencer) addOffer(now time.Time, c *chain, message *wire.Offer) {
	c.lastOfferNumber++
	c.lastOfferTime = now
	message.Chain, message.Number = c.number, c.lastOfferNumber
	c.offers = append(c.offers, offer{message: message, sendTime: now})
	s.config.Counters.OfferCount++
	s.effects.Messages = append(s.effects.Messages, Message{c.origin, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: message}}})
}
