package sequencer

// QueuedEvent describes one event in the window of the rebase queue.
type QueuedEvent struct {
	ClientID string `json:"client_id"`
	ID       string `json:"id"`
	Type     string `json:"type"`
	// State is "replaying", "ready", "proposed" or "turn".
	State string `json:"state"`
}

// Stats describes a Sequencer for operators.
type Stats struct {
	HeadSeq uint64 `json:"head_seq"`
	// QueuedEventCount counts the events in the window, WaitingEventCount those beyond it.
	QueuedEventCount  int `json:"queued_event_count"`
	WaitingEventCount int `json:"waiting_event_count"`
	// Events lists the front of the queue.
	Events []QueuedEvent `json:"events"`
}

const maxListedEventCount = 100

// QueueDepth returns the number of events that are pushed but not proposed.
func (s *Sequencer) QueueDepth() int { return len(s.chains.unproposed) }

// UnconfirmedSize returns the size of the held, queued and proposed events, in bytes.
func (s *Sequencer) UnconfirmedSize() int {
	return s.index.heldSize + s.chains.unproposedSize + s.log.proposedSize
}

// Stats returns the current state of the queue.
func (s *Sequencer) Stats() Stats {
	stats := Stats{HeadSeq: s.log.head.Seq, QueuedEventCount: len(s.queue.items)}
	for _, c := range s.queue.waiting {
		stats.WaitingEventCount += len(c.items) - c.queuedCount
	}
	for _, queued := range s.queue.items[:min(len(s.queue.items), maxListedEventCount)] {
		event := QueuedEvent{queued.record.ClientID, queued.record.ID, queued.record.Type, "replaying"}
		switch {
		case queued.turn != nil:
			event.ClientID, event.State = queued.turn.link.clientID, "turn"
		case queued.isProposed:
			event.State = "proposed"
		case queued.isValid:
			event.State = "ready"
		}
		stats.Events = append(stats.Events, event)
	}
	return stats
}
