package peer

import (
	"context"
	"maps"
	"slices"
	"time"
)

// ping is a ping without an answer yet.
type ping struct {
	sendTime time.Time
	// isFinal means that the ping follows every message that Drain waits for.
	isFinal bool
}

// Drain returns once each peer's Handler has received the messages that were sent before the
// call, or their connection has failed. Close alone discards the queues, and a peer may
// see the end of its own connection before it has read the last messages on this node's.
// Drain may be called only once.
func (t *Transport) Drain(ctx context.Context) error {
	t.mutex.RLock()
	senders := slices.Collect(maps.Values(t.senders))
	t.mutex.RUnlock()
	for _, draining := range slices.DeleteFunc(senders, func(s *sender) bool { return !s.startDrain() }) {
		select {
		case <-draining.drained:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// startDrain returns false if the sender is idle.
func (s *sender) startDrain() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDraining.Store(s.isRunning)
	signal(s.queued)
	return s.isRunning
}

func (s *sender) endDrain() {
	if s.isDraining.Swap(false) {
		signal(s.drained)
	}
}

// advanceDrain follows the answer to a ping.
func (s *sender) advanceDrain(answered *ping) {
	if answered.isFinal {
		s.endDrain()
	} else if s.isDraining.Load() {
		signal(s.queued)
	}
}
