package httpapi

import (
	"cmp"
	"context"
	"errors"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway"
)

// unreservedSize is the buffer that gateway.RequestSize includes, so that large transfers
// cannot block the ordinary pushes and live streams of their store.
const unreservedSize = 16 << 10

// memoryUses are the server's entries in the node's account. They are separate, so that
// stalled readers cannot block pushes.
type memoryUses struct {
	requests, requestBodies, responseBodies *memory.Use
	// turnWaiters is separate too, so that they cannot block the push that has the turn.
	turnWaiters *memory.Use
	// independentPushes wait only behind a whole-store turn, so the waiters for a key must not cause their refusal.
	independentPushes *memory.Use
}

func addMemoryUses(account *memory.Account) memoryUses {
	return memoryUses{
		requests:          account.AddUse("http_requests", 1),
		requestBodies:     account.AddUse("request_bodies", 1),
		responseBodies:    account.AddUse("response_bodies", 1),
		turnWaiters:       account.AddUse("turn_waiters", 1),
		independentPushes: account.AddUse("independent_pushes", 1),
	}
}

// rangeKey identifies events, because the hashes of the cursors cover them.
type rangeKey struct {
	log        eventlog.LogID
	start, end eventlog.Cursor
}

// admitRequest reserves the memory that every request needs. Unless it fails, release must follow.
func (s *Server) admitRequest(current *exchange, target endpoint) (release func(), err error) {
	group := current.grant.GetShareName()
	current.requestMemory = s.memory.requestBodies.NewGroupReservation(current.storeID, group)
	current.responseMemory = s.memory.responseBodies.NewGroupReservation(current.storeID, group)
	if target.isReader {
		reader, err := s.config.Gateway.AdmitReader(current.storeID, group, current.request)
		if err != nil {
			return nil, err
		}
		return reader.Release, nil
	}
	current.headerMemory = s.memory.requests.NewGroupReservation(current.storeID, group)
	return current.headerMemory.Release, current.headerMemory.GrowTo(gateway.EstimateRequestSize(current.request))
}

// moveWaitingMemory precedes the wait of a push for admission or behind a turn, so that its memory cannot cause the refusal of the turn's holder.
func (e *exchange) moveWaitingMemory(waitsForTurn bool) error {
	// Up to this fraction, small pushes cause no refusal of others, whereas the move could cause their own.
	const maxWaitingFraction = 1.0 / 16
	use := e.server.memory.independentPushes
	switch {
	case e.headerMemory.Size() == 0:
		return nil // It has moved before.
	case waitsForTurn || e.requestMemory.Size() > 0:
		use = e.server.memory.turnWaiters
	case !e.headerMemory.ExceedsShareFraction(maxWaitingFraction):
		return nil
	}
	size := e.headerMemory.Size() + e.requestMemory.Size()
	e.headerMemory.Release()
	e.requestMemory.Release()
	e.requestMemory = use.NewGroupReservation(e.storeID, e.grant.GetShareName())
	return e.requestMemory.GrowTo(size)
}

// reserveBuffer refuses instead of waiting: requests that each hold a part could deadlock.
func reserveBuffer(reservation *memory.Reservation, size int) error {
	if size <= unreservedSize {
		return nil
	}
	return reservation.GrowTo(size)
}

// prepareBody calls prepare again whenever it fails for lack of e.responseMemory, once that
// has the refused size. A failed call must move no position, or the next one would skip data,
// and must retain no buffer, so that a waiting reader costs none.
func (e *exchange) prepareBody(ctx context.Context, prepare func() error) error {
	for {
		err := prepare()
		shortage, isShortage := errors.AsType[*memory.ShortageError](err)
		if !isShortage {
			return cmp.Or(err, CheckTokenExpiry(e.expiresAt))
		}
		waitContext, cancel := context.WithTimeoutCause(ctx, stallTimeout, err)
		err = e.responseMemory.WaitForSize(waitContext, shortage.Size)
		cancel()
		if err != nil {
			return err
		}
	}
}

// estimateDecodedSize returns the memory of block together with its eventlog.Records.
func estimateDecodedSize(block eventlog.Block) int {
	const recordSize = 160
	return block.GetStoredSize() + block.PlainSize + recordSize*block.EventCount()
}
