package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/wire"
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

func (s *Sequencer) sendOffers(now time.Time) {
	s.active = slices.DeleteFunc(s.active, func(c *chain) bool {
		if c.needsOffer && len(c.offers) < s.config.MaxOfferCount {
			if sendTime := c.lastOfferTime.Add(s.config.OfferInterval); now.Before(sendTime) {
				s.setDeadline(sendTime)
			} else {
				s.sendOffer(now, c)
			}
		}
		if len(c.offers) > 0 && !c.isEvicted {
			if deadline := s.getOfferDeadline(now, c); deadline.After(now) {
				s.setDeadline(deadline)
			} else if s.isBlocking(c) {
				s.setDeadline(now) // an item was admitted behind it in this flush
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
	c.lastOfferNumber++
	c.lastOfferTime = now
	message := &wire.Offer{
		Chain: c.number, Term: s.term, Number: c.lastOfferNumber, FirstIndex: c.firstIndex + uint64(offset),
		MinSeq: s.reorderedSeq, MinRevision: s.revision,
	}
	c.offers = append(c.offers, offer{message: message, sendTime: now})
	s.config.Counters.OfferCount++
	s.effects.Messages = append(s.effects.Messages, Message{c.origin, &wire.ServerMessage{Body: &wire.ServerMessage_Offer{Offer: message}}})
}

func (s *Sequencer) getOfferDeadline(now time.Time, c *chain) time.Time {
	timeout := min(max(c.timeout, scaleDuration(s.getSlowThreshold(now), s.config.TimeoutFactor)), s.config.MaxTimeout)
	// A probe that is still outstanding on admission counts from the admission.
	if c.offers[0].sendTime.Before(c.entryTime) {
		return c.entryTime.Add(timeout)
	}
	return c.offers[0].sendTime.Add(timeout)
}

// isBlocking reports whether another device waits for the replay of c. If none
// does, a timeout has no reason to evict it.
func (s *Sequencer) isBlocking(c *chain) bool {
	offset := c.findInvalidOffset()
	if offset == c.queuedCount {
		return false
	}
	if !s.hasWindowRoom() && len(s.waiting) > 0 {
		return true
	}
	var stalled scopeSet
	for _, queued := range s.queue[slices.Index(s.queue, c.items[offset]):] {
		if queued.chain == c {
			stalled.add(queued.scope)
		} else if !queued.isProposed && stalled.blocks(queued.scope) {
			return true
		}
	}
	return false
}

func (s *Sequencer) evictOverdueChains(now time.Time) {
	for _, c := range s.active {
		if len(c.offers) == 0 || c.isEvicted || s.getOfferDeadline(now, c).After(now) || !s.isBlocking(c) {
			continue
		}
		s.config.Counters.EvictionCount++
		// From the second miss on, a device stays out for several times the delay
		// that it caused, which bounds its share of the store's time.
		if c.link.missCount > 0 {
			c.link.admissionTime = now.Add(4 * c.timeout)
		}
		c.link.missCount++
		c.isEvicted = true
		s.dequeueItems(c, c.findInvalidOffset())
		s.markWaiting(c)
	}
}
