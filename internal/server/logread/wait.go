package logread

import (
	"context"

	"github.com/wistera/lineal/internal/base/memory"
)

// loadMemoryKey is the context key of the *memory.Reservation of a load.
type loadMemoryKey struct{}

// ReportWait tells the Reader that Source.ReadBlocks, which got ctx, is waiting for another node and has no
// buffer. The reads of unavailable stores would otherwise hold all memory for reads until their timeouts.
// It must be called on the goroutine of ReadBlocks.
func ReportWait(ctx context.Context) {
	if reservation, isFound := ctx.Value(loadMemoryKey{}).(*memory.Reservation); isFound {
		reservation.Release()
	}
}
