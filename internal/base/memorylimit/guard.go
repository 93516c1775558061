package memorylimit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	pollInterval = 100 * time.Millisecond
	// The reserve of a limit covers the growth between two polls and during the shutdown.
	reserveDivisor, minReserveSize = 32, 64 << 20
)

// ErrExhausted means that less than the reserve of a limit is left.
var ErrExhausted = errors.New("out of memory")

func (l Limit) getReserveSize() int64 { return max(l.Size/reserveDivisor, minReserveSize) }

// Guard returns ErrExhausted when a limit is nearly reached, and nil when ctx ends.
// Meanwhile it lowers the garbage collector's soft limit, since garbage alone would
// otherwise double the heap. maxResidentSize, unless it is 0, limits this process alone.
func Guard(ctx context.Context, maxResidentSize int64) error {
	defer setSoftLimit(&softLimits.guard, math.MaxInt64)
	for ticks, softLimit := time.Tick(pollInterval), int64(math.MaxInt64); ; {
		runtimeSize, _ := readRuntimeSizes()
		headroom, err := computeHeadroom(readLimits("/", maxResidentSize))
		if err != nil {
			return fmt.Errorf("%w; the heap and stacks of this process take %s", err, formatSize(runtimeSize))
		}
		// A change stops the world, so small ones are skipped.
		if target := max(runtimeSize+headroom, 0); max(target-softLimit, softLimit-target) > max(headroom/4, minReserveSize/4) {
			softLimit = target
			setSoftLimit(&softLimits.guard, softLimit)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// computeHeadroom returns by how much the heap may grow and leave two reserves of each
// limit, one of them for the collector's overshoot. It is negative if the heap should shrink.
func computeHeadroom(limits []Limit) (headroom int64, err error) {
	headroom = math.MaxInt64 / 2
	for _, limit := range limits {
		freeSize := limit.Size - limit.UsedSize
		if freeSize < limit.getReserveSize() {
			return 0, fmt.Errorf("%w: %s uses %s of %s", ErrExhausted, limit.Name, formatSize(limit.UsedSize), formatSize(limit.Size))
		}
		headroom = min(headroom, freeSize-2*limit.getReserveSize())
	}
	return headroom, nil
}

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }
