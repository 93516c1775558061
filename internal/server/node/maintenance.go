package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	// Maintenance that is not overdue pauses for maintenancePauseFactor times its duration. Stores
	// that fill their blocks together would otherwise take a whole processor from live work for seconds.
	maintenancePauseFactor = 2
	diskCheckInterval      = time.Second
	// minFreeDiskSize is the free space, in bytes, below which a node gives up its leaderships.
	minFreeDiskSize = 256 << 20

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

// sleep reports whether the node is still running after duration.
func (n *Node) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return n.ctx.Err() == nil
	case <-n.ctx.Done():
		return false
	}
}

// runMaintenance seals blocks and releases the memory of idle stores.
func (n *Node) runMaintenance() {
	for pause := maintenanceInterval; n.sleep(pause); {
		start := time.Now()
		hasMore, err := n.db.Maintain(start)
		if groupErr, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError {
			n.reportDamage(groupErr.Group, err)
		} else if err != nil {
			n.logger.Error("storage maintenance failed", "error", err)
			hasMore = false
		}
		switch {
		case !hasMore:
			pause = maintenanceInterval
		case n.db.IsMaintenanceOverdue():
			pause = 0
		default:
			pause = min(maintenancePauseFactor*time.Since(start), maintenanceInterval)
		}
	}
}

// reportDamage has a replica rebuilt from its peers if err shows that it is damaged.
func (n *Node) reportDamage(group uint64, err error) {
	if errors.Is(err, eventlog.ErrCorrupt) {
		n.metrics.damageCount.Inc()
		n.inbox.add(func(time.Time) { n.engine.Host.ReportDamage(group, err) })
	}
}

// canRebuild reports whether this running node should replace its database now. Until
// then it serves what is intact. Of several damaged nodes, the lowest ID goes first.
func (n *Node) canRebuild() bool {
	others := n.describeClusterWithout(n.ctx, n.config.NodeID)
	return n.checkRebuild(others, n.config.NodeID) == nil && !slices.ContainsFunc(others.Nodes, func(other MemberStatus) bool {
		return other.NodeID < n.config.NodeID && other.Status != nil && other.Disk.Damage != ""
	})
}

// monitorDisk stops the node when its disk fails or a damaged file can be replaced. It
// moves leaderships away before the disk is full, so that the stop causes no election.
func (n *Node) monitorDisk() {
	ticker := time.NewTicker(diskCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.pebble.Failed():
			n.stop(fmt.Errorf("data directory %s: %w", n.config.DataDirectory, n.pebble.Err()))
			return
		case <-ticker.C:
		}
		if damage := n.pebble.Damage(); damage != nil && n.canRebuild() {
			n.stop(fmt.Errorf("data directory %s: %w", n.config.DataDirectory, damage))
		}
		usage, err := n.config.FileSystem.GetDiskUsage(n.config.DataDirectory)
		if isFull := err == nil && usage.AvailBytes < minFreeDiskSize; n.isDiskFull.Swap(isFull) != isFull {
			n.logger.Warn("free disk space crossed the minimum for leadership", "free_bytes", usage.AvailBytes, "minimum_bytes", minFreeDiskSize, "is_below", isFull)
			n.inbox.add(n.updateLeadershipPolicy)
		}
	}
}

// runScrubber finds damage in data that nobody reads, while its other replicas are intact.
func (n *Node) runScrubber() {
	for delay := firstScrubDelay; n.sleep(delay); delay = scrubInterval {
		sliceStart, reopenTime := time.Now(), time.Now()
		// It pauses within a partition too, since a large store takes a processor for minutes.
		err := n.verifyReplicas(n.ctx, func() (shouldReopen bool) {
			if duration := time.Since(sliceStart); duration >= scrubSlice {
				n.sleep(min(duration*scrubPauseFactor, maxScrubPause))
				sliceStart = time.Now()
			}
			if shouldReopen = time.Since(reopenTime) >= maxScrubSnapshotAge; shouldReopen {
				reopenTime = time.Now()
			}
			return shouldReopen
		})
		if err != nil && n.ctx.Err() == nil {
			n.logger.Error("verification of the stored data failed", "error", err)
		}
	}
}

// VerifyReplicas reads everything that this node stores. It starts the repair of each
// damaged replica and returns the first error.
func (n *Node) VerifyReplicas(ctx context.Context) error {
	return n.verifyReplicas(ctx, func() bool { return false })
}

func (n *Node) verifyReplicas(ctx context.Context, pause func() (shouldReopen bool)) error {
	groups, firstErr := runOnLoop(ctx, n, func(time.Time) []uint64 { return n.engine.Host.ListGroups() })
	for _, group := range groups {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := n.db.VerifyPaced(ctx, group, pause)
		n.reportDamage(group, err)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}
