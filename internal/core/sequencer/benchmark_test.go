package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// BenchmarkFlushWithOverdueChains has the state of a store after a reconnect storm:
// 250 devices have pushed keyed events, and answer no offer until they have caught up.
func BenchmarkFlushWithOverdueChains(b *testing.B) {
	store := newTestStore()
	s, now := store.sequencer, store.now
	push := func(clientID string, chain, baseSeq uint64, events ...string) {
		message := &wire.Push{Chain: chain, BaseSeq: baseSeq}
		for index, text := range events {
			message.Versions = append(message.Versions, &wire.Version{Index: uint64(index), Record: parseEvent(clientID, text)})
		}
		s.Receive(now, store.getOrigin(clientID), clientID, 50*time.Millisecond, &wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: message}})
		for hasInput := true; hasInput; {
			hasInput = store.completeEffects(b, s.Flush(now))
		}
	}
	push("first", 1, 0, "whole-store")
	for deviceIndex := range 250 {
		var events []string
		for eventIndex := range 8 {
			events = append(events, fmt.Sprintf("e%d:job%d.%d", eventIndex, deviceIndex, eventIndex))
		}
		push(fmt.Sprint("device", deviceIndex), 1, 0, events...)
	}
	now = now.Add(10 * time.Second)
	for chain := uint64(1); b.Loop(); chain++ {
		now = now.Add(time.Millisecond)
		push("live", chain, s.log.head.Seq, fmt.Sprintf("e.%d:live", chain))
	}
}
