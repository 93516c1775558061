package app

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// effectSlotsPerRate covers a few seconds of the queue's copies from three nodes.
const effectSlotsPerRate, maxEffectSlotCount = 16, 1 << 15

// effect is what the reducer derives from an event alone.
type effect struct {
	event *eventlog.Event
	// data tells another version at the same address.
	data []byte
	hash history.Digest
	// job is nil for an unconditional event.
	job *job
	// jobNumber is job.index + 1, or 0.
	jobNumber int32
	revision  []byte
}

// effectTable remembers effects by the address of the immutable event, since every device of a
// busy store reduces the very same queued events. Neighboring addresses have neighboring
// slots; with a hash, the cache misses would cost what the table saves.
type effectTable []atomic.Pointer[effect]

// findEffect does not remember the events of ownClientID, which no other device reduces.
func (s *Store) findEffect(event *eventlog.Event, ownClientID string) (found *effect, err error) {
	slot := &s.effects[uintptr(unsafe.Pointer(event))/unsafe.Sizeof(*event)%uintptr(len(s.effects))]
	if found = slot.Load(); found == nil || found.event != event || !bytes.Equal(found.data, event.Data) {
		found = &effect{event: event, data: event.Data, hash: history.HashEvent(event)}
		if found.job, found.revision, err = s.parseRevision(event); found.job != nil {
			found.jobNumber = int32(found.job.index + 1)
		}
		if err == nil && event.ClientID != ownClientID {
			slot.Store(found)
		}
	}
	return found, err
}
