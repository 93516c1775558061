package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/storage"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	diskCheckInterval   = time.Second

	// The scrubber starts after the load of a restart has passed, and then reads for
	// at most one part in scrubPauseFactor of the time.
	firstScrubDelay  = time.Minute
	scrubInterval    = 24 * time.Hour
	scrubPauseFactor = 50
	scrubSlice       = time.Millisecond
	// maxScrubPause keeps a stall of the process from being multiplied.
	maxScrubPause = time.Second
	// maxScrubSnapshotAge bounds how long the scrubber delays the release of deleted data.
	maxScrubSnapshotAge = 5 * time.Second
)

// Maintenance does the background work on this node's storage.
type Maintenance struct {
	*environment
	loop       *loop
	disk       *datadir.Disk
	leadership *Leadership
	// canRebuild reports whether a damaged database may be replaced now.
	canRebuild func(*outage.Salvage) bool
}

func (m *Maintenance) start() {
	m.env.Goroutines.Go(m.monitorDiskSpace)
	m.env.Goroutines.Go(m.measureUsage)
	m.env.Goroutines.Go(m.maintainStorage)
	m.env.Goroutines.Go(m.eraseDeletedData)
	m.env.Goroutines.Go(m.monitorDisk)
	m.env.Goroutines.Go(m.monitorDamage)
	m.env.Goroutines.Go(m.runScrubber)
}

// maintainStorage seals blocks and releases the memory of idle stores.
func (m *Maintenance) maintainStorage() {
	for pause := maintenanceInterval; m.env.Sleep(pause); {
		start := time.Now()
		hasMore, err := m.disk.DB.Maintain(start)
		if groupErr, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError {
			m.loop.ReportDamage(groupErr.Group, err)
		} else if err != nil {
			m.env.Logger.Error("storage maintenance failed", "error", err)
			hasMore = false
		}
		switch {
		case !hasMore:
			pause = maintenanceInterval
		case m.disk.DB.IsMaintenanceOverdue():
			pause = 0
		default:
			// Stores that fill their blocks together would take a whole processor from live work for seconds.
			m.env.Admission.Charge(m.env.Context, "sealing", time.Since(start))
			pause = 0
		}
	}
}

// monitorDamage stops the node once a damaged file can be replaced.
func (m *Maintenance) monitorDamage() {
	findIntactGroups := sync.OnceValue(m.disk.FindSalvage)
	findSalvage := func() *outage.Salvage {
		if !m.disk.Directory.HasRoomForCopy() {
			return &outage.Salvage{DeletesDatabase: true}
		}
		return findIntactGroups()
	}
	canOpenFiles := true
	for m.env.Sleep(diskCheckInterval) {
		damage := m.disk.Pebble.Damage()
		if damage == nil || !m.canRebuild(findSalvage()) {
			continue
		}
		// The salvage may depend on an open file that was deleted before or during the wait.
		var confirmedSalvage *outage.Salvage
		if canOpenFiles = canOpenFiles && m.disk.Pebble.VerifyFilesOpen(m.env.Context) == nil; canOpenFiles || !m.disk.Directory.HasRoomForCopy() {
			confirmedSalvage = findSalvage()
		}
		if !m.canRebuild(confirmedSalvage) {
			continue
		}
		if findSalvage() != nil {
			damage = fmt.Errorf("%w; %s", damage, datadir.SalvageNote)
		}
		m.env.Stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, damage))
	}
}

// monitorDisk stops the node when its disk fails.
func (m *Maintenance) monitorDisk() {
	select {
	case <-m.env.Context.Done():
	case <-m.disk.Pebble.Failed():
		m.env.Stop(fmt.Errorf("data directory %s: %w", m.config.DataDirectory, m.disk.Pebble.Err()))
	}
}

// runScrubber finds damage in data that nobody reads, while its other replicas are intact.
func (m *Maintenance) runScrubber() {
	for delay := firstScrubDelay; m.env.Sleep(delay); delay = scrubInterval {
		sliceStart, reopenTime := time.Now(), time.Now()
		// It pauses within a partition too, since a large store takes a processor for minutes.
		err := m.verifyReplicas(m.env.Context, func() (shouldReopen bool) {
			if duration := time.Since(sliceStart); duration >= scrubSlice {
				m.env.Admission.Charge(m.env.Context, "scrubbing", duration)
				m.env.Sleep(min(duration*scrubPauseFactor, maxScrubPause))
				sliceStart = time.Now()
			}
			if shouldReopen = time.Since(reopenTime) >= maxScrubSnapshotAge; shouldReopen {
				reopenTime = time.Now()
			}
			return shouldReopen
		})
		if err != nil && m.env.Context.Err() == nil {
			m.env.Logger.Error("verification of the stored data failed", "error", err)
		}
	}
}

// VerifyReplicas reads everything that this node stores. It starts the repair of each
// damaged replica and returns the first error.
func (m *Maintenance) VerifyReplicas(ctx context.Context) error {
	return m.verifyReplicas(ctx, func() bool { return false })
}

func (m *Maintenance) verifyReplicas(ctx context.Context, pause func() (shouldReopen bool)) error {
	groups, err := runOnLoop(ctx, m.loop, func(time.Time) []uint64 { return m.loop.engine.Host.ListGroups() })
	return cmp.Or(err, m.verifyGroups(ctx, groups, pause), m.disk.Pebble.VerifyTables(ctx, func() { pause() }))
}

func (m *Maintenance) verifyGroups(ctx context.Context, groups []uint64, pause func() (shouldReopen bool)) (firstErr error) {
	for _, group := range groups {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := m.disk.DB.VerifyPaced(ctx, group, pause)
		m.loop.ReportDamage(group, err)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}
