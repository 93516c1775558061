package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// turnTimeout is the time that a client gets to pull, replay and push. It
	// doubles with each turn that the client misses.
	turnTimeout  = time.Second
	maxTurnCount = 10_000
)

// turn is a request for exclusive use of the front of the queue, from a client
// that cannot replay tentative events. One turn at a time holds a position, so
// turns and devices that answer offers alternate.
type turn struct {
	origin   Origin
	link     *link
	eventID  string // the first of the push
	position *item  // nil until it is queued
	token    string // empty until it is granted
	deadline time.Time
}

// requestTurn lets a retry replace its earlier request. A turn that was granted to an
// abandoned request would be missed, and the penalty would outlast the retry too.
func (s *Sequencer) requestTurn(from Origin, link *link, eventID string) {
	for _, earlier := range s.turns {
		if earlier.link == link && earlier.eventID == eventID && earlier.token == "" {
			s.rejectAppend(earlier.origin, "")
			earlier.origin = from
			return
		}
	}
	if len(s.turns) >= maxTurnCount {
		s.config.Counters.RefusalCount++
		s.reply(from, AppendResult{Status: AppendUnavailable, Message: fmt.Sprintf("%d requests wait for a turn", len(s.turns))})
		return
	}
	s.turns = append(s.turns, &turn{origin: from, link: link, eventID: strings.Clone(eventID)})
}

// getQueuedTurn returns the turn that holds a position, or nil.
func (s *Sequencer) getQueuedTurn() *turn {
	if len(s.turns) > 0 && s.turns[0].position != nil {
		return s.turns[0]
	}
	return nil
}

func (s *Sequencer) findGrantedTurn(token string, link *link) *turn {
	if queued := s.getQueuedTurn(); queued != nil && token != "" && queued.token == token && queued.link == link {
		return queued
	}
	return nil
}

// advanceTurns queues the next turn, and grants it once everything ahead is confirmed.
func (s *Sequencer) advanceTurns(now time.Time) {
	if s.getQueuedTurn() == nil {
		s.enqueueTurn(now)
	}
	queued := s.getQueuedTurn()
	if queued == nil {
		return
	}
	if queued.token == "" && s.queue[0] == queued.position && len(s.batches) == 0 {
		counters := s.config.Counters
		counters.TurnCount++
		queued.token = fmt.Sprintf("%d.%d", s.term, counters.TurnCount)
		queued.deadline = now.Add(queued.link.growTimeout(turnTimeout, s.config.MaxTimeout))
		s.rejectAppend(queued.origin, queued.token)
	}
	if queued.token != "" {
		s.setDeadline(queued.deadline)
	}
}

func (s *Sequencer) enqueueTurn(now time.Time) {
	for index, next := range s.turns {
		if now.Before(next.link.admissionTime) {
			s.setDeadline(next.link.admissionTime)
			continue
		}
		copy(s.turns[1:], s.turns[:index])
		s.turns[0] = next
		next.position = &item{turn: next}
		s.queue, s.needsSearch = append(s.queue, next.position), true
		return
	}
}

func (s *Sequencer) expireTurn(now time.Time) {
	if granted := s.getQueuedTurn(); granted != nil && granted.token != "" && !now.Before(granted.deadline) {
		s.config.Counters.EvictionCount++
		link := granted.link
		link.admissionTime = now.Add(4 * link.growTimeout(turnTimeout, s.config.MaxTimeout))
		link.missCount++
		s.removeTurn(granted)
	}
}

// endTurn follows the proposal of events with scope, which the queue never showed.
func (s *Sequencer) endTurn(used *turn, scope eventlog.Scope) {
	s.removeTurn(used)
	for _, queued := range s.queue {
		if queued.scope.DependsOn(scope) {
			s.invalidateItem(queued)
		}
	}
}

func (s *Sequencer) removeTurn(removed *turn) {
	s.turns = slices.DeleteFunc(s.turns, func(other *turn) bool { return other == removed })
	if removed.position != nil {
		removed.position.isRemoved, s.isQueueDirty = true, true
		s.compactQueue()
	}
}
