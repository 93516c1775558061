package leader

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage"
)

// The least delays that a device is asked to keep after an overload, and after a refusal that may need an operator.
const (
	overloadRetryDelay = 500 * time.Millisecond
	refusalRetryDelay  = 3 * time.Second
)

// findRefusal returns why target accepts no new events, or the zero value. Every push,
// import and restore passes it, once the head of target is known. Deletions do not.
func (s *shard) findRefusal(target *store, isRestore bool) sequencer.Refusal {
	if owner := target.partition; owner.history.LostSeq != 0 {
		// The message names no store, which may be another tenant's.
		message := fmt.Sprintf("partition %d has lost acknowledged events, and refuses pushes until an operator runs: lineal admin accept-data-loss", owner.id)
		return sequencer.Refusal{Code: wire.CodeUnavailable, Message: message}
	}
	if target.partition.getPhase(target.id) == storage.PhaseDeleting {
		return sequencer.Refusal{Code: wire.CodeUnavailable, Message: "the store is being deleted; if that was interrupted, an operator must repeat: lineal admin delete-store"}
	}
	size := target.size
	if target.sequencer != nil {
		size += uint64(target.sequencer.UnconfirmedSize())
	}
	return s.config.Cluster.CheckCapacity(target.partition.id, target.id, size, isRestore)
}

var outdatedSchemaRefusal = sequencer.Refusal{Code: wire.CodeUnavailable, Message: "the node has not received the latest schemas yet"}

// usesOutdatedSchemas reports whether a node has checked events against the schemas of an earlier map, as after a pause or a restart.
func (s *shard) usesOutdatedSchemas(mapVersion uint64) bool {
	return mapVersion != 0 && mapVersion < s.config.Cluster.GetSchemaVersion()
}

// restartChain ends the chain of a refused message. Its device keeps the events pending, and reports refusal.
func (s *shard) restartChain(source *subscription, origin sequencer.Origin, chain uint64, refusal sequencer.Refusal, minDelay time.Duration) {
	s.disconnectOrigin(source.store, origin)
	delay := minDelay + time.Duration(rand.New(s.keySource).Int64N(int64(minDelay)))
	s.sendToDevice(source, origin.ID, &wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: &wire.Restart{
		Chain: chain, RetryAfterMs: uint32(delay.Milliseconds()), Code: refusal.Code, Message: refusal.Message,
	}}})
}
