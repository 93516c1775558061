package runner

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
)

const (
	localSampleInterval, remoteSampleInterval = 100 * time.Millisecond, 2 * time.Second
	diskSizeMetric                            = "lineal_disk_used_bytes"
)

// nodeUsage is one node's resource use in the measured interval.
type nodeUsage struct {
	cpuTime                    time.Duration
	peakResidentSize, diskSize int64
	sampleCount                int
	err                        error
}

// measureServers samples this generator's nodes during the measured interval: from the OS if they
// are local, and else from their metrics. An error names a node without samples.
func (r *run) measureServers(ctx context.Context, clock *link.Clock) (server report.Server, err error) {
	usages := make([]nodeUsage, len(r.config.URLs))
	windows := make([][]report.NodeWindow, len(usages))
	var group sync.WaitGroup
	isMeasured := func(index int) bool { return r.cluster != nil || r.config.measuresNode(r.workload, index) }
	for index := range usages {
		if !isMeasured(index) {
			continue
		}
		group.Go(func() { usages[index] = r.measureNode(ctx, clock, index) })
		group.Go(func() { windows[index] = r.recordNodeWindows(ctx, clock, index) })
	}
	group.Wait()
	server.Windows = slices.Concat(windows...)
	for index, usage := range usages {
		if isMeasured(index) && usage.sampleCount < 2 {
			err = fmt.Errorf("node %s gave %d samples: %w", r.config.URLs[index], usage.sampleCount, usage.err)
		}
		server.CPUSeconds += usage.cpuTime.Seconds()
		server.PeakRSSBytes += usage.peakResidentSize
		server.MaxNodeRSSBytes = max(server.MaxNodeRSSBytes, usage.peakResidentSize)
		server.DiskBytes += usage.diskSize
	}
	server.CPUCores = server.CPUSeconds / (r.workload.Duration - r.workload.Warmup).Seconds()
	return server, err
}

func (r *run) measureNode(ctx context.Context, clock *link.Clock, index int) (usage nodeUsage) {
	interval, readUsage := remoteSampleInterval, func() (cluster.Usage, error) { return r.scrapeUsage(ctx, index, &usage.diskSize) }
	if r.cluster != nil && runtime.GOOS == "linux" {
		interval, readUsage = localSampleInterval, r.cluster.Nodes()[index].ReadUsage
	}
	var lastCPUTime time.Duration
	for at, end := r.workload.Warmup, r.workload.Duration; clock.SleepUntil(ctx, at); at = min(end, max(at+interval, clock.Now())) {
		if sample, err := readUsage(); err != nil {
			usage.err = err
		} else {
			if sample.CPUTime < lastCPUTime && interval == remoteSampleInterval {
				// The node has restarted.
				lastCPUTime = 0
			}
			if usage.sampleCount++; usage.sampleCount > 1 {
				usage.cpuTime += sample.CPUTime - lastCPUTime
			}
			lastCPUTime, usage.peakResidentSize = sample.CPUTime, max(usage.peakResidentSize, sample.ResidentSize)
		}
		if at == end {
			break
		}
	}
	if r.cluster != nil {
		usage.diskSize = r.cluster.Nodes()[index].ReadDiskSize()
	}
	return usage
}

func (r *run) scrapeUsage(ctx context.Context, index int, diskSize *int64) (usage cluster.Usage, err error) {
	metrics, err := r.scrapeMetrics(ctx, index)
	if err != nil {
		return usage, err
	}
	*diskSize = int64(metrics.gauges[diskSizeMetric])
	return cluster.Usage{CPUTime: time.Duration(metrics.counters[cpuMetric] * 1e9), ResidentSize: int64(metrics.gauges[residentSizeMetric])}, nil
}
