package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// maxPreloadEventCount bounds the events of the stores that are preloaded at one
	// time, and so the memory. largePreloadCount larger stores run together, since each waits for its commits.
	maxPreloadEventCount, largePreloadCount = 1_000_000, 3
	// A generator is the bottleneck above maxCoreShare of its cores, or if its p99 lag
	// exceeds maxLagShare of a group's p99 excess latency. That limit is clamped,
	// because timers are never exact and because a stalled generator inflates the excess.
	maxCoreShare, maxLagShare    = 0.85, 0.25
	minLagLimitMs, maxLagLimitMs = 3, 100
)

// generator runs one assignment in this process.
type generator struct {
	config       *Config
	share        report.Share
	source       *workload.Generator
	sources      []*workload.Store
	endpoint     *endpoint
	locator      *locator
	logger       *slog.Logger
	heapSize     float64
	processCount int
	// abort ends the run with an error that is not a finding about the cluster.
	abort context.CancelCauseFunc

	clock         *link.Clock
	loops         []link.Loop
	nextLoopIndex atomic.Int64
	recorder      history.Recorder
	statistics    []*groupStatistics
	stores        []*storeRun
	releaseHeap   func()
	phaseTracker
	// stopWorker is nil without a snapshot worker.
	stopWorker func()
	// schedulers end with the load, and tasks after the drain.
	schedulers, tasks sync.WaitGroup

	// devicesMutex keeps markFaultyNodes apart from releaseDevices.
	devicesMutex sync.Mutex

	reportMutex sync.Mutex
	report      *report.Report
}

func newGenerator(r *run, work assignment) *generator {
	g := &generator{
		config: r.config, source: workload.NewGenerator(r.workload), endpoint: r.endpoint, logger: r.logger, abort: r.abort,
		clock: link.NewClock(), report: r.newReport(), share: work.Share, heapSize: work.HeapSize, processCount: work.ProcessCount, releaseHeap: func() {},
	}
	g.locator = &locator{topology: r.topology, endpoint: r.endpoint, nodeIndex: (g.share.Index + g.share.ProcessIndex) % len(r.endpoint.URLs)}
	g.locator.forgetLocations()
	g.loops = make([]link.Loop, work.LoopCount)
	for index := range g.loops {
		g.loops[index].IsBatching = work.IsBatching
	}
	g.report.Run.StoreCount, g.report.Run.DeviceCount = g.share.StoreCount, g.share.DeviceCount
	for _, index := range work.Stores {
		g.sources = append(g.sources, g.source.NewStore(index.Group, index.Store))
	}
	for range r.workload.Groups {
		g.statistics = append(g.statistics, newGroupStatistics(r.workload, r.config.ReportNetworks))
	}
	return g
}

func (g *generator) preload(ctx context.Context) (err error) {
	if g.recorder.Spool, err = history.NewSpool(g.config.Directory, g.abort); err != nil {
		return err
	}
	if !g.config.IsPreloadOnly {
		// The devices are allocated afterwards, so that they lie on huge pages.
		g.releaseHeap = PrepareHeap(g.heapSize)
	}
	defer g.endpoint.httpClient.CloseIdleConnections()
	return g.preloadStores(ctx)
}

func (g *generator) connect(ctx context.Context) error {
	if g.config.HasSnapshots {
		if err := g.startSnapshotWorker(ctx); err != nil {
			return err
		}
	}
	if err := g.connectDevices(ctx); err != nil {
		return err
	}
	g.beginPhase(running)
	return nil
}

func (g *generator) preloadStores(ctx context.Context) error {
	startTime, stores := time.Now(), make([]*storeRun, len(g.sources))
	group, ctx := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(maxPreloadEventCount)
	for index, source := range g.sources {
		weight := int64(min(max(source.PreloadCount, maxPreloadEventCount/g.divideConcurrency(requestCount)), maxPreloadEventCount/largePreloadCount))
		if err := budget.Acquire(ctx, weight); err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() (err error) {
			defer budget.Release(weight)
			stores[index], err = g.preloadStore(ctx, source)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	g.stores, g.report.Run.PreloadS = stores, time.Since(startTime).Seconds()
	return nil
}

// divideConcurrency limits all processes of this machine to twice the concurrency of a single one.
func (g *generator) divideConcurrency(concurrency int) int {
	return min(concurrency, 2*concurrency/g.processCount+1)
}

// run applies the load from startTime, drains it and records the final logs.
func (g *generator) run(ctx context.Context, startTime time.Time) error {
	w := g.source.Workload
	g.clock.SetOrigin(startTime)
	g.report.Run.StartTime = startTime
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	for _, s := range g.stores {
		s.start(loadCtx)
	}
	g.measureInterval(ctx)
	g.schedulers.Wait()

	deadline := time.Now().Add(w.Duration + w.DrainTimeout - g.clock.Now())
	for _, s := range g.stores {
		waitUntil(ctx, deadline, s.isDrained)
	}
	g.report.Run.DrainS = (g.clock.Now() - w.Duration).Seconds()
	g.beginPhase(readingLogs)
	stopLoad()
	g.tasks.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, s := range g.stores {
		s.recordEnd()
	}
	if err := writeHeapProfile(g.config.HeapProfilePath); err != nil {
		g.logger.Warn("cannot write --heap-profile", "error", err)
	}
	g.stopDevices()
	g.addResults()
	g.releaseDevices()

	replicas := newReplicaReader(g.locator, time.Now().Add(max(minReplicaTimeout, w.DrainTimeout)))
	g.forEachStore(g.divideConcurrency(requestCount), func(s *storeRun) {
		replicas.recordLogs(ctx, s)
		g.doneCounts[readingLogs].Add(1)
	})
	g.beginPhase(checking)
	return ctx.Err()
}

// markFaultyNodes also marks the devices without a connection, which may return to a faulty node.
func (g *generator) markFaultyNodes(indexes []int) {
	g.devicesMutex.Lock()
	defer g.devicesMutex.Unlock()
	for _, s := range g.stores {
		for index, d := range s.devices {
			url := d.client.getURL()
			s.usesFaultyNode[index].Store(url == "" || slices.Contains(indexes, slices.Index(g.endpoint.URLs, url)))
		}
	}
}

// releaseDevices frees what the stopped devices hold, before the logs and the checker need memory.
func (g *generator) releaseDevices() {
	g.devicesMutex.Lock()
	defer g.devicesMutex.Unlock()
	for _, s := range g.stores {
		s.devices, s.readers, s.decodeCache = nil, nil, nil
	}
	g.releaseHeap()
	runtime.GC()
}

func (g *generator) forEachStore(concurrency int, visit func(s *storeRun)) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, s := range g.stores {
		group.Go(func() error { visit(s); return nil })
	}
	_ = group.Wait() // The goroutines return no errors.
}

// measureInterval returns at the end of the load.
func (g *generator) measureInterval(ctx context.Context) {
	w := g.source.Workload
	var cpuTime time.Duration
	for index, at := range []time.Duration{w.Warmup, w.Duration} {
		if g.clock.SleepUntil(ctx, at); index == 0 {
			defer g.startCPUProfile()()
		}
		// The counters at the start are subtracted from those at the end.
		sign := int64(2*index - 1)
		cpuTime += time.Duration(sign) * ReadProcessCPUTime()
		for _, s := range g.stores {
			s.addTraffic(g.report.GetGroup(s.Group.Name), sign)
		}
	}
	g.report.Generator.CPUCores = cpuTime.Seconds() / (w.Duration - w.Warmup).Seconds()
}

// ReadProcessCPUTime returns the user and system time of this process.
func ReadProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (g *generator) addResults() {
	w, generator := g.source.Workload, &g.report.Generator
	for _, s := range g.stores {
		s.addResults(g.report.GetGroup(s.Group.Name))
	}
	isLagging := false
	for index, description := range w.Groups {
		if group := g.report.Groups[description.Name]; group != nil {
			g.statistics[index].addTo(group, w.Networks)
			generator.LagMs.Merge(&group.LagMs)
			lagLimitMs := min(max(maxLagShare*group.ExcessMs.Quantile(0.99), minLagLimitMs), maxLagLimitMs)
			isLagging = isLagging || (group.ExcessMs.Count() > 0 && group.LagMs.Quantile(0.99) > lagLimitMs)
		}
	}
	g.addLinkLimits()
	share := &g.share
	share.CPUCores, share.LagP99Ms = generator.CPUCores, generator.LagMs.Quantile(0.99)
	generator.Shares = []report.Share{*share}
	if dialCount := link.CountDelayedDials(); dialCount > 0 {
		g.report.Notes = append(g.report.Notes, fmt.Sprintf("In %v, %d dials waited for the generator's processors, source ports or descriptors.", share, dialCount))
	}
	if generator.IsBottleneck = isLagging || share.CPUCores > maxCoreShare*float64(share.CoreCount); generator.IsBottleneck {
		g.report.Notes = append(g.report.Notes, fmt.Sprintf("The %v was a bottleneck: it used %.1f of %d cores, and its p99 lag was %.1f ms.",
			share, share.CPUCores, share.CoreCount, share.LagP99Ms))
	}
}

func (g *generator) finish(server *report.Report) (*report.Report, error) {
	g.report.Merge(server)
	return g.check()
}

// check writes the history and adds the checker's result to the report.
func (g *generator) check() (*report.Report, error) {
	g.report.Generator.Shares[0].PeakRSSBytes = readPeakResidentSize()
	if g.config.HistoryPath != "" {
		if err := g.writeHistory(); err != nil {
			return nil, err
		}
	}
	// A workload with fewer stores than processes leaves some without any.
	if len(g.stores) > 0 {
		result, err := checker.Check(g.recorder.Stores())
		if err != nil {
			return nil, err
		}
		g.report.Result.Merge(result)
	}
	return g.report, nil
}

// writeHistory attaches the report, which must not yet hold the checker's result.
func (g *generator) writeHistory() (err error) {
	if g.recorder.Attachment, err = json.Marshal(g.report); err != nil {
		return fmt.Errorf("encode measurements: %w", err)
	}
	return g.recorder.WriteFile(g.config.HistoryPath)
}

func (g *generator) close() {
	defer g.releaseHeap()
	if g.stopDevices(); g.recorder.Spool != nil {
		_ = g.recorder.Spool.Close() // Its content is no longer needed.
	}
}

// stopDevices also stops the readers. It may be called repeatedly.
func (g *generator) stopDevices() {
	if g.stopWorker != nil {
		g.stopWorker()
	}
	g.forEachStore(maxConnectingCount, (*storeRun).close)
	for index := range g.loops {
		g.loops[index].Close()
	}
}
