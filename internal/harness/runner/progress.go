package runner

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	progressInterval = 10 * time.Second
	// minConnectRate, in devices per second, estimates the time that follows the preload.
	minConnectRate = 1000
)

type phase int

const (
	preloading phase = iota
	connecting
	running
	readingLogs
	checking
	phaseCount
)

var phaseNames = [phaseCount]string{"preloading", "connecting", "running", "reading the logs", "checking"}

// progress is the state of one process, or of several.
type progress struct {
	Phase phase
	// DoneCounts holds the events, devices or stores that each phase has finished.
	DoneCounts                                          [phaseCount]int64
	LiveCount, PendingCount, DelayedDialCount, PeakSize int64
	// TotalCounts is set only by a progressLog.
	TotalCounts [phaseCount]int64 `json:"-"`
	// CPUCores is the mean since the previous progress.
	CPUCores float64
	// Recent covers a progressInterval, by group.
	Recent map[string]*report.Window
	// SilentCount is the number of child processes whose part is outdated.
	SilentCount int64
}

func (p *progress) merge(other *progress) {
	p.Phase = min(p.Phase, other.Phase)
	for index, doneCount := range other.DoneCounts {
		p.DoneCounts[index] += doneCount
	}
	p.LiveCount += other.LiveCount
	p.PendingCount += other.PendingCount
	p.DelayedDialCount += other.DelayedDialCount
	p.PeakSize += other.PeakSize
	p.CPUCores += other.CPUCores
	for name, window := range other.Recent {
		if p.Recent[name] == nil {
			p.Recent[name] = new(report.Window)
		}
		p.Recent[name].Merge(window)
	}
}

// phaseTracker is the part of a generator that readProgress needs.
type phaseTracker struct {
	doneCounts [phaseCount]atomic.Int64
	// phaseMutex keeps the devices in place while phase is running.
	phaseMutex      sync.Mutex
	phase           phase
	previousTime    time.Time
	previousCPUTime time.Duration
}

func (t *phaseTracker) beginPhase(next phase) {
	t.phaseMutex.Lock()
	defer t.phaseMutex.Unlock()
	t.phase = next
}

func (g *generator) readProgress() *progress {
	g.phaseMutex.Lock()
	defer g.phaseMutex.Unlock()
	now, cpuTime := time.Now(), ReadProcessCPUTime()
	p := &progress{
		Phase: g.phase, DelayedDialCount: link.CountDelayedDials(), PeakSize: readPeakResidentSize(),
		CPUCores: float64(cpuTime-g.previousCPUTime) / float64(now.Sub(g.previousTime)), Recent: map[string]*report.Window{},
	}
	g.previousTime, g.previousCPUTime = now, cpuTime
	for index := range p.DoneCounts {
		p.DoneCounts[index] = g.doneCounts[index].Load()
	}
	if g.phase != running {
		return p
	}
	for _, s := range g.stores {
		for _, d := range s.devices {
			isLive, pendingCount := d.client.getProgress()
			if p.PendingCount += int64(pendingCount); isLive {
				p.LiveCount++
			}
		}
	}
	// The latest window still lacks its slow deliveries.
	end := g.clock.Now().Round(report.WindowDuration) - report.WindowDuration
	for index, group := range g.source.Workload.Groups {
		p.Recent[group.Name] = new(g.statistics[index].mergeWindows(end-progressInterval, end))
	}
	return p
}

// repeatPeriodically calls task after each interval. It has returned when stop does.
func repeatPeriodically(ctx context.Context, interval time.Duration, task func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				task()
			}
		}
	})
	return func() { cancel(); group.Wait() }
}

// progressLog writes one line for all processes of this machine.
type progressLog struct {
	logger *slog.Logger
	load   load
	clock  *link.Clock
	// deadline is zero without --start-time.
	deadline     time.Time
	totalCounts  [phaseCount]int64
	previous     atomic.Pointer[progress]
	previousTime time.Time
	machine      machineCounters
}

func (r *run) newProgressLog(load load, clock *link.Clock) *progressLog {
	l := &progressLog{logger: r.logger, load: load, clock: clock, deadline: r.config.StartTime}
	storeCounts, estimatedCores, nodeIDs := map[string]int{}, 0.0, map[uint64]bool{}
	for _, work := range r.assignments {
		l.totalCounts[preloading] += work.PreloadCount
		l.totalCounts[connecting] += int64(work.Share.DeviceCount)
		l.totalCounts[readingLogs] += int64(len(work.Stores))
		estimatedCores += work.Share.EstimatedCores
		for _, store := range work.Stores {
			group := r.workload.Groups[store.Group]
			if storeCounts[group.Name]++; r.placement != nil {
				for _, nodeID := range r.placement.findReplicas(r.config.StorePrefix + workload.FormatStoreName(group, store.Store)) {
					nodeIDs[nodeID] = true
				}
			}
		}
	}
	attributes := []any{
		"store_counts", storeCounts, "device_count", l.totalCounts[connecting], "preload_events", l.totalCounts[preloading],
		"process_count", len(r.assignments), "estimated_cores", fmt.Sprintf("%.2f", estimatedCores),
	}
	if r.placement != nil {
		attributes = append(attributes, "placement", r.placement.GetDigest(), "nodes", slices.Sorted(maps.Keys(nodeIDs)))
	}
	r.logger.Info("divided the stores", attributes...)
	return l
}

// readProgress returns the state of the latest line, since each reading starts a new mean of the CPU time.
func (l *progressLog) readProgress() *progress {
	p := *cmp.Or(l.previous.Load(), &progress{})
	p.TotalCounts = l.totalCounts
	return &p
}

func (l *progressLog) start(ctx context.Context) (stop func()) {
	l.previous.Store(l.load.readProgress())
	l.previousTime, l.machine = time.Now(), readMachineCounters()
	return repeatPeriodically(ctx, progressInterval, func() {
		current, elapsed := l.load.readProgress(), time.Since(l.previousTime)
		machine := readMachineCounters()
		if current.Phase != running {
			l.logPhase(current, elapsed)
		} else if l.clock.Now() >= 0 {
			l.logLoad(current, machine.listRates(l.machine, elapsed))
		}
		l.previous.Store(current)
		l.previousTime, l.machine = l.previousTime.Add(elapsed), machine
	})
}

func (l *progressLog) logPhase(p *progress, elapsed time.Duration) {
	name, doneCount, totalCount := phaseNames[p.Phase], p.DoneCounts[p.Phase], l.totalCounts[p.Phase]
	attributes := []any{"peak_mib", p.PeakSize >> 20}
	if totalCount > 0 {
		attributes = append(attributes, "percent", 100*doneCount/totalCount)
	}
	var remaining time.Duration
	previous := l.previous.Load()
	if addedCount := doneCount - previous.DoneCounts[p.Phase]; addedCount > 0 && previous.Phase == p.Phase {
		remaining = time.Duration(float64(elapsed) * float64(totalCount-doneCount) / float64(addedCount)).Round(time.Second)
		attributes = append(attributes, "remaining", remaining)
	}
	remaining += time.Duration(l.totalCounts[connecting]-p.DoneCounts[connecting]) * time.Second / minConnectRate
	if delay := remaining - time.Until(l.deadline); p.Phase < running && !l.deadline.IsZero() && delay > 0 {
		l.logger.Warn(name+"; likely to miss --start-time", append(attributes, "delay", delay.Round(time.Second))...)
	} else {
		l.logger.Info(name, attributes...)
	}
}

func (l *progressLog) logLoad(p *progress, machineRates []any) {
	attributes := []any{
		"time_s", max(0, math.Round(l.clock.Now().Seconds())), "live", fmt.Sprintf("%d/%d", p.LiveCount, l.totalCounts[connecting]), "pending", p.PendingCount,
		"cores", fmt.Sprintf("%.1f", p.CPUCores), "peak_mib", p.PeakSize >> 20,
	}
	attributes = append(attributes, machineRates...)
	for _, name := range slices.Sorted(maps.Keys(p.Recent)) {
		if recent := p.Recent[name]; recent.ScheduledCount > 0 {
			attributes = append(attributes, name+"_excess_p99_ms", math.Round(recent.ExcessMs.Quantile(0.99)), name+"_lag_ms", math.Round(recent.MaxLagMs))
		}
	}
	if p.DelayedDialCount > 0 {
		attributes = append(attributes, "delayed_dials", p.DelayedDialCount)
	}
	if p.SilentCount > 0 {
		attributes = append(attributes, "silent_processes", p.SilentCount)
	}
	l.logger.Info(phaseNames[running], attributes...)
}
