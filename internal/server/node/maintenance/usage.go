package maintenance

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

const usageInterval = 500 * time.Millisecond

// measureUsage supplies the sizes by which the controller places replicas and enforces the quotas of prefixes.
func (r *Runner) measureUsage() {
	meter := engine.UsageMeter{DB: r.disk.DB, EstimateRange: r.disk.Pebble.EstimateRangeSize}
	for r.env.Sleep(usageInterval) {
		groups, err := nodeenv.RunOnLoop(r.env.Context, r.loop, func(_ time.Time, core *engine.Engine) []uint64 {
			host := core.Host
			return slices.DeleteFunc(host.ListGroups(), func(group uint64) bool { return !host.HasReplica(group) })
		})
		if err != nil {
			continue
		}
		usage := placement.Usage{Capacity: r.measureCapacity(), Groups: meter.MeasureGroups(groups, r.env.Placement.Load().Quotas())}
		r.loop.Enqueue(func(_ time.Time, core *engine.Engine) { core.Manager.SetUsage(usage) })
	}
}

// measureCapacity returns placement.Usage.Capacity. It includes the files that await a compaction, so a move does not change it.
func (r *Runner) measureCapacity() uint64 {
	usedSize, usedErr := r.disk.Pebble.DiskUsage()
	volume, err := r.disk.Directory.GetDiskUsage()
	if usedErr != nil || err != nil {
		return 0
	}
	reserveSize := pebblekv.ComputeReserve(volume.TotalBytes)
	return max(usedSize+volume.AvailBytes, reserveSize+1) - reserveSize
}
