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
	mutex sync.Mutex
	// These belong to separate uses. In a small account, excess is granted only while its use is idle.
	typical, excess memory.Reservation
}

// loadReservationKey is the context key of a *loadReservation.
type loadReservationKey struct{}

func (l *loadReservation) releaseExcess() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.excess.Release()
}

func (l *loadReservation) releaseAll() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.excess.Release()
	l.typical.Release()
}

// reserveLoad returns the context for Source.ReadBlocks. Unless it fails, release must follow.
func (r *Reader) reserveLoad(ctx context.Context, storeID string) (_ context.Context, release func(), _ error) {
	load := &loadReservation{typical: r.loadMemory.NewReservation(storeID), excess: r.excessMemory.NewReservation(storeID)}
	if err := load.typical.WaitForSize(ctx, typicalReadSize); err != nil {
		return nil, nil, err
	}
	if err := load.excess.WaitForSize(ctx, maxLoadSize-typicalReadSize); err != nil {
		load.releaseAll()
		return nil, nil, err
	}
	timer := time.AfterFunc(stalledLoadDuration, load.releaseExcess)
	return context.WithValue(ctx, loadReservationKey{}, load), func() {
		timer.Stop()
		load.releaseAll()
	}, nil
}

// ReportWait tells the Reader that Source.ReadBlocks, which got ctx, is waiting for another node or the archive, and has no
// buffer. The reads of unavailable stores would otherwise hold all memory for reads until their timeouts.
func ReportWait(ctx context.Context) {
	if load, isFound := ctx.Value(loadReservationKey{}).(*loadReservation); isFound {
		load.releaseAll()
	}
}
