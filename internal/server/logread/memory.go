package logread

import (
	"context"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// typicalReadSize is that of a read of ordinary blocks.
	typicalReadSize = readAheadSize + eventlog.TargetBlockSize
	// maxLoadSize is reserved at first, because the size of a block is unknown until it is in memory.
	// The storage engine holds it as stored and decompressed, beside the copy that it returns.
	maxLoadSize = 3 * eventlog.MaxPushSize
	// A load that has run for stalledLoadDuration is waiting for the disk. It keeps typicalReadSize, so that it blocks no other.
	stalledLoadDuration = 100 * time.Millisecond
)

// loadReservation is the memory of one load. It is safe for concurrent use.
type loadReservation struct {
	mutex       sync.Mutex
	reservation memory.Reservation
}

// loadReservationKey is the context key of a *loadReservation.
type loadReservationKey struct{}

func (l *loadReservation) shrinkTo(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reservation.Resize(min(size, l.reservation.Size()))
}

// reserveLoad returns the context for Source.ReadBlocks. Unless it fails, release must follow.
func (r *Reader) reserveLoad(ctx context.Context, storeID string) (_ context.Context, release func(), _ error) {
	load := &loadReservation{reservation: r.loadMemory.NewReservation(storeID)}
	if err := load.reservation.WaitForSize(ctx, maxLoadSize); err != nil {
		return nil, nil, err
	}
	timer := time.AfterFunc(stalledLoadDuration, func() { load.shrinkTo(typicalReadSize) })
	return context.WithValue(ctx, loadReservationKey{}, load), func() {
		timer.Stop()
		load.shrinkTo(0)
	}, nil
}

// ReportWait tells the Reader that Source.ReadBlocks, which got ctx, is waiting for another node and has no
// buffer. The reads of unavailable stores would otherwise hold all memory for reads until their timeouts.
func ReportWait(ctx context.Context) {
	if load, isFound := ctx.Value(loadReservationKey{}).(*loadReservation); isFound {
		load.shrinkTo(0)
	}
}
