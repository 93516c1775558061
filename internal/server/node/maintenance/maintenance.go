// Package maintenance does the background work on a node's storage: it seals blocks, erases deleted data,
// verifies the replicas, measures their size and the free space, and stops the node for a failed disk.
package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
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

// Callbacks connects a Runner to the other components.
type Callbacks struct {
	// CanRebuild reports whether a damaged database may be replaced now.
	CanRebuild func(*outage.Salvage) bool
	// ObserveDiskSpace runs on the loop, after Host.SetDiskSpace.
	ObserveDiskSpace func(now time.Time)
	// SetPendingErasureCount sets a gauge.
	SetPendingErasureCount func(count float64)
}

// Runner runs the background work until the node stops.
type Runner struct {
	env       *nodeenv.Environment
	loop      nodeenv.Loop
	disk      *datadir.Disk
	callbacks Callbacks
}

func NewRunner(loop nodeenv.Loop, disk *datadir.Disk, callbacks Callbacks) *Runner {
	return &Runner{env: loop.Environment(), loop: loop, disk: disk, callbacks: callbacks}
}

func (r *Runner) Start() {
	r.env.Goroutines.Go(r.monitorDiskSpace)
	r.env.Goroutines.Go(r.measureUsage)
	r.env.Goroutines.Go(r.maintainStorage)
	r.env.Goroutines.Go(r.eraseDeletedData)
	r.env.Goroutines.Go(r.monitorDisk)
	r.env.Goroutines.Go(r.monitorDamage)
	r.env.Goroutines.Go(r.runScrubber)
}

// maintainStorage seals blocks and releases the memory of idle stores.
func (r *Runner) maintainStorage() {
	for pause := maintenanceInterval; r.env.Sleep(pause); {
		start := time.Now()
		hasMore, err := r.disk.DB.Maintain(start)
		if groupErr, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError {
			r.loop.ReportDamage(groupErr.Group, err)
		} else if err != nil {
			r.env.Logger.Error("storage maintenance failed", "error", err)
			hasMore = false
		}
		switch {
		case !hasMore:
			pause = maintenanceInterval
		case r.disk.DB.IsMaintenanceOverdue():
			pause = 0
		default:
			// Stores that fill their blocks together would take a whole processor from live work for seconds.
			r.env.Admission.Charge(r.env.Context, "sealing", time.Since(start))
			pause = 0
		}
	}
}

// monitorDamage stops the node once a damaged file can be replaced.
func (r *Runner) monitorDamage() {
	findIntactGroups := sync.OnceValue(r.disk.FindSalvage)
	findSalvage := func() *outage.Salvage {
		if !r.disk.Directory.HasRoomForCopy() {
			return &outage.Salvage{DeletesDatabase: true}
		}
		return findIntactGroups()
	}
	canOpenFiles := true
	for r.env.Sleep(diskCheckInterval) {
		damage := r.disk.Pebble.Damage()
		if damage == nil || !r.callbacks.CanRebuild(findSalvage()) {
			continue
		}
		// The salvage may depend on an open file that was deleted before or during the wait.
		var confirmedSalvage *outage.Salvage
		if canOpenFiles = canOpenFiles && r.disk.Pebble.VerifyFilesOpen(r.env.Context) == nil; canOpenFiles || !r.disk.Directory.HasRoomForCopy() {
			confirmedSalvage = findSalvage()
		}
		if !r.callbacks.CanRebuild(confirmedSalvage) {
			continue
		}
		if findSalvage() != nil {
			damage = fmt.Errorf("%w; %s", damage, datadir.SalvageNote)
		}
		r.env.Stop(fmt.Errorf("data directory %s: %w", r.disk.Directory.Path(), damage))
	}
}

// monitorDisk stops the node when its disk fails.
func (r *Runner) monitorDisk() {
	select {
	case <-r.env.Context.Done():
	case <-r.disk.Pebble.Failed():
		r.env.Stop(fmt.Errorf("data directory %s: %w", r.disk.Directory.Path(), r.disk.Pebble.Err()))
	}
}

// runScrubber finds damage in data that nobody reads, while its other replicas are intact.
func (r *Runner) runScrubber() {
	for delay := firstScrubDelay; r.env.Sleep(delay); delay = scrubInterval {
		sliceStart, reopenTime := time.Now(), time.Now()
		// It pauses within a partition too, since a large store takes a processor for minutes.
		err := r.verifyReplicas(r.env.Context, func() (shouldReopen bool) {
			if duration := time.Since(sliceStart); duration >= scrubSlice {
				r.env.Admission.Charge(r.env.Context, "scrubbing", duration)
				r.env.Sleep(min(duration*scrubPauseFactor, maxScrubPause))
				sliceStart = time.Now()
			}
			if shouldReopen = time.Since(reopenTime) >= maxScrubSnapshotAge; shouldReopen {
				reopenTime = time.Now()
			}
			return shouldReopen
		})
		if err != nil && r.env.Context.Err() == nil {
			r.env.Logger.Error("verification of the stored data failed", "error", err)
		}
	}
}

// VerifyReplicas reads everything that this node stores. It starts the repair of each
// damaged replica and returns the first error.
func (r *Runner) VerifyReplicas(ctx context.Context) error {
	return r.verifyReplicas(ctx, func() bool { return false })
}

func (r *Runner) verifyReplicas(ctx context.Context, pause func() (shouldReopen bool)) error {
	groups, err := nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) []uint64 { return core.Host.ListGroups() })
	return cmp.Or(err, r.verifyGroups(ctx, groups, pause), r.disk.Pebble.VerifyTables(ctx, func() { pause() }))
}

func (r *Runner) verifyGroups(ctx context.Context, groups []uint64, pause func() (shouldReopen bool)) (firstErr error) {
	for _, group := range groups {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := r.disk.DB.VerifyPaced(ctx, group, pause)
		r.loop.ReportDamage(group, err)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}
