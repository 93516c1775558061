package runner

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/memorylimit"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// What a generator allocates for a live event, for a device, for an event of a
	// store's longest backlog, and for a delivery without shared decoding. A device holds a fifth
	// of its size; the rest makes collections rare, since each takes 50 µs for it.
	eventHeapSize, deviceHeapSize, backlogEventHeapSize, deliveryHeapSize = 16 << 10, 160 << 10, 5 << 10, 512
	// A lean device holds 10 KiB, and TLS adds to that. Without stacks to scan, its collections may be more frequent.
	leanDeviceHeapSize, leanTLSHeapSize, leanHeapDuration = 24 << 10, 16 << 10, 15 * time.Second
	// pendingEventHeapSize leaves a busy store room for the backlog of a fault, on a machine that has no nodes.
	pendingEventHeapSize = 24 << 10
	// replayHeapSize is added for a delivery in store scope.
	replayHeapSize = 48
	// skippedEventHeapSize stands for the view of its own that a device gets with a snapshot.
	skippedEventHeapSize = 256
	// fleetHeapFactor uses the memory of a machine that has no nodes.
	fleetHeapFactor = 3
	// heapDuration is the time for which the prepared heap should last.
	heapDuration = 30 * time.Second

	maxHeapSize, maxHeapSizePerCore = 4 << 30, 1 << 30
	// maxMemoryShare bounds the prepared heap by the memory of the machine or cgroup, and maxTotalMemoryShare those of all processes.
	maxMemoryShare, maxTotalMemoryShare = 0.25, 0.6
	// maxHeapReduction keeps processes with equal loads from collecting at the same time.
	maxHeapReduction = 0.3
	touchChunkSize   = 64 << 20
)

// estimateHeapSize returns what s allocates in heapDuration.
func (c *Config) estimateHeapSize(s costedStore) float64 {
	backlogCount, eventSize, viewsSize, deviceCount := 0, eventHeapSize, 0, s.Group.DeviceCount
	for index := 0; index < deviceCount && len(s.Group.OfflineRules) > 0; index++ {
		missingCount := s.PreloadCount - s.GetDevice(index).StartSeq
		if backlogCount = max(backlogCount, missingCount); c.HasSnapshots {
			viewsSize += missingCount * skippedEventHeapSize
		}
	}
	if c.ConflictScope == app.StoreScope {
		eventSize += deviceCount * replayHeapSize
	}
	if !c.sharesDecoding(s.Store) {
		eventSize += deviceCount * deliveryHeapSize
	}
	eventCount := s.EventRate * min(c.interpolate(heapDuration.Seconds(), leanHeapDuration.Seconds()), s.Workload.Duration.Seconds())
	if c.GeneratorIndex != nil && s.load >= busyStoreLoad {
		eventSize += pendingEventHeapSize
	}
	leanSize := float64(leanDeviceHeapSize)
	if c.IsSecure || c.CertificatePath != "" {
		leanSize += leanTLSHeapSize
	}
	return eventCount*float64(eventSize) + float64(deviceCount)*c.interpolate(deviceHeapSize, leanSize) + float64(backlogCount*backlogEventHeapSize+viewsSize)
}

// limitHeapSizes takes all processes of this machine.
func (c *Config) limitHeapSizes(assignments []assignment) {
	totalSize := 1.0
	for index := range assignments {
		if c.Layout != "" {
			assignments[index].HeapSize *= fleetHeapFactor
		}
		totalSize += assignments[index].HeapSize
	}
	factor := min(1, maxTotalMemoryShare*float64(memorylimit.ReadCapacity())/totalSize)
	for index := range assignments {
		size := &assignments[index].HeapSize
		if *size *= factor * (1 - maxHeapReduction*float64(index)/float64(len(assignments))); c.MaxMemoryMiB > 0 {
			*size = min(*size, maxMemoryShare*float64(c.MaxMemoryMiB<<20))
		}
	}
}

// PrepareHeap keeps memory management out of the measured latencies. The first access
// to a page can take milliseconds on a virtual machine, so it touches the heap now and
// makes the runtime reuse those pages, until release is called.
func PrepareHeap(requestedSize float64) (release func()) {
	size := int(min(requestedSize, maxHeapSize, maxHeapSizePerCore*float64(runtime.GOMAXPROCS(0)), maxMemoryShare*float64(memorylimit.ReadCapacity())))
	return memorylimit.FixHeap(func() { touchHeap(size) })
}

func touchHeap(size int) {
	heap := make([]byte, size)
	requestHugePages(heap)
	var group sync.WaitGroup
	for chunk := range slices.Chunk(heap, touchChunkSize) {
		group.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
		})
	}
	group.Wait()
}

// runWithinMemory returns the result of work. If the memory runs out first, it aborts
// the run and returns at once: the devices could take minutes to stop, and the checker
// cannot be interrupted. The caller is expected to end the process then.
func (r *run) runWithinMemory(ctx context.Context, work func() (*report.Report, error)) (*report.Report, error) {
	var result *report.Report
	var workErr error
	// An interrupted run needs the guard until it has stopped.
	guardCtx, stopGuard := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer stopGuard()
		// A failure to read the history aborts the run during the check.
		if result, workErr = work(); workErr == nil && ctx.Err() != nil {
			result, workErr = nil, context.Cause(ctx)
		}
	}()
	if err := memorylimit.Guard(guardCtx, r.config.MaxMemoryMiB<<20); err != nil {
		err = fmt.Errorf("%w; %s: lower --rate (which is for each store), --scale or --duration, or use more machines", err, describeLoad(r.workload))
		r.abort(err)
		// The kernel may still end this process before it has cleaned up.
		r.logger.Error("aborting the run", "error", err)
		return nil, err
	}
	return result, workErr
}

func describeLoad(w *workload.Workload) string {
	storeCount, eventRate := 0, 0.0
	for _, group := range w.Groups {
		storeCount, eventRate = storeCount+group.StoreCount, eventRate+float64(group.StoreCount)*group.EventRate
	}
	return fmt.Sprintf("the workload has %.0f events/s in %d stores for %v", eventRate, storeCount, w.Duration)
}
