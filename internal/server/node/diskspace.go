package node

import (
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const (
	diskSpaceInterval = 100 * time.Millisecond
	// The space is exhausted below the reserve divided by exhaustionDivisor.
	exhaustionDivisor = 8
	// A catch-up may store a share of the reserve. Its events take up to four times their size until they are flushed.
	catchUpDivisor = 8
	// A state improves only with a margin of its threshold divided by hysteresisDivisor.
	hysteresisDivisor = 8
)

// monitorDiskSpace tells the leaders when to refuse pushes for the sake of this node's disk.
func (m *Maintenance) monitorDiskSpace() {
	state := replication.DiskSpaceAvailable
	for isRunning := true; isRunning; isRunning = m.sleep(diskSpaceInterval) {
		space := m.disk.pebble.MeasureSpace()
		next := classifyDiskSpace(space, state)
		if next == state {
			continue
		}
		state = next
		m.logger.Warn("free disk space crossed a threshold", "free_bytes", space.FreeSize, "required_bytes", space.RequiredSize,
			"is_full", next != replication.DiskSpaceAvailable, "stores_events", next != replication.DiskSpaceExhausted)
		m.leadership.diskSpace.Store(uint32(next))
		m.loop.inbox.add(func(now time.Time) {
			m.loop.engine.Host.SetDiskSpace(next, int(space.ReserveSize/catchUpDivisor))
			m.leadership.updateLeadershipPolicy(now)
		})
	}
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
