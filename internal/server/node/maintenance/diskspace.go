package maintenance

import (
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const (
	diskSpaceInterval = 100 * time.Millisecond
	// The space is exhausted below the reserve divided by exhaustionDivisor.
	exhaustionDivisor = 8
	// A catch-up may store a share of the reserve. Its events take up to four times their size until they are flushed.
	catchUpDivisor = 8
	// Near the reserve, it may store a share of the headroom in each interval, because a measurement misses the entries in memory.
	minUnlimitedHeadroom, headroomDivisor = 2 << 30, 16
	// A state improves only with a margin of its threshold divided by hysteresisDivisor.
	hysteresisDivisor = 8
)

// monitorDiskSpace tells the leaders when to refuse pushes for the sake of this node's disk.
func (r *Runner) monitorDiskSpace() {
	state, catchUpSize := replication.DiskSpaceAvailable, 0
	for isRunning := true; isRunning; isRunning = r.env.Sleep(diskSpaceInterval) {
		space, previous, previousSize := r.disk.Pebble.MeasureSpace(), state, catchUpSize
		state = classifyDiskSpace(space, previous)
		catchUpSize = computeCatchUpSize(space, state)
		if state != previous {
			r.env.Logger.Warn("free disk space crossed a threshold", "free_bytes", space.FreeSize, "required_bytes", space.RequiredSize,
				"is_full", state != replication.DiskSpaceAvailable, "stores_events", state != replication.DiskSpaceExhausted)
			r.env.DiskSpace.Store(uint32(state))
		} else if state != replication.DiskSpaceAvailable || max(catchUpSize, previousSize) == 0 {
			continue
		}
		next, nextSize := state, catchUpSize
		r.loop.Enqueue(func(now time.Time, core *engine.Engine) {
			core.Host.SetDiskSpace(next, nextSize)
			r.callbacks.ObserveDiskSpace(now)
		})
	}
}

// computeCatchUpSize returns the argument of Host.SetDiskSpace. It holds for one interval above the reserve, and otherwise until the state changes.
func computeCatchUpSize(space pebblekv.Space, state replication.DiskSpace) int {
	if state != replication.DiskSpaceAvailable {
		return int(space.ReserveSize / catchUpDivisor)
	}
	if headroom := space.FreeSize - space.RequiredSize; headroom < minUnlimitedHeadroom {
		return int(headroom/headroomDivisor) + 1
	}
	return 0
}

func classifyDiskSpace(space pebblekv.Space, previous replication.DiskSpace) replication.DiskSpace {
	isBelow := func(threshold uint64, state replication.DiskSpace) bool {
		return space.FreeSize < threshold || previous >= state && space.FreeSize < threshold+threshold/hysteresisDivisor
	}
	switch {
	case isBelow(space.ReserveSize/exhaustionDivisor, replication.DiskSpaceExhausted):
		return replication.DiskSpaceExhausted
	case isBelow(space.RequiredSize, replication.DiskSpaceLow):
		return replication.DiskSpaceLow
	}
	return replication.DiskSpaceAvailable
}
