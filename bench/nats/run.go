package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/runner"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	preparationTimeout = 5 * time.Minute
	maxConnectingCount = 32
	// startDelay lets the subscriptions reach all servers before time 0.
	startDelay = 250 * time.Millisecond
)

// run holds the state of one run.
type run struct {
	workload *workload.Workload
	clock    *link.Clock
	// connectionCtx closes all connections when it ends.
	connectionCtx context.Context
	abort         context.CancelCauseFunc
	nodes         []*cluster.Node
	stores        []*store
	devices       []*device
	repairCount   atomic.Int64

	// reportMutex guards the violations and the faults.
	reportMutex sync.Mutex
	report      report.Report
}

func runWorkload(ctx context.Context, c *config, w *workload.Workload) (*report.Report, error) {
	directory, err := os.MkdirTemp("", "bench-nats")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	connectionCtx, closeConnections := context.WithCancel(ctx)
	r := &run{workload: w, clock: link.NewClock(), connectionCtx: connectionCtx, abort: abort}
	defer func() {
		closeConnections()
		for _, node := range r.nodes {
			node.Kill()
		}
	}()
	if err = r.startServers(c, directory); err == nil {
		err = r.prepareStores(ctx)
	}
	if err == nil {
		err = r.applyLoad(connectionCtx, closeConnections)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.addResults()
	return &r.report, nil
}

// prepareStores spreads the stores over one stream per server, which is three times
// as fast as one stream per store. It then preloads them and opens their devices.
func (r *run) prepareStores(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	client, err := r.connect(ctx, 0)
	if err != nil {
		return fmt.Errorf("connect to the servers: %w", err)
	}
	group, generator := r.workload.Groups[0], workload.NewGenerator(r.workload)
	streams := make([]jetstream.Stream, min(group.StoreCount, len(r.nodes)))
	for index := range streams {
		if streams[index], err = r.createStream(ctx, client, "s"+strconv.Itoa(index)); err != nil {
			return err
		}
	}
	startTime := time.Now()
	for index := range group.StoreCount {
		s := newStore(generator.NewStore(0, index), streams[index%len(streams)])
		if err := s.preloadEvents(ctx, client); err != nil {
			return fmt.Errorf("preload store %q: %w", s.Name(), err)
		}
		for index := range group.DeviceCount {
			s.devices = append(s.devices, &device{Device: s.GetDevice(index), run: r, store: s})
		}
		r.stores, r.devices = append(r.stores, s), append(r.devices, s.devices...)
	}
	r.report.Run.PreloadS = time.Since(startTime).Seconds()
	var openers errgroup.Group
	openers.SetLimit(maxConnectingCount)
	for _, d := range r.devices {
		openers.Go(func() error { return d.open(ctx) })
	}
	if err := openers.Wait(); err != nil {
		return fmt.Errorf("open a device: %w", err)
	}
	return nil
}

// applyLoad runs the load, the faults and the drain. stop ends ctx.
func (r *run) applyLoad(ctx context.Context, stop func()) (err error) {
	w, group := r.workload, r.workload.Groups[0]
	// The heap lasts for a few seconds of deliveries.
	const heapSizePerDeliveryRate = 5 << 10
	defer runner.PrepareHeap(group.EventRate * float64(len(r.devices)) * heapSizePerDeliveryRate)()
	r.clock.SetOrigin(time.Now().Add(startDelay))
	defer time.AfterFunc(w.Duration+w.DrainTimeout-r.clock.Now(), stop).Stop()
	var tasks sync.WaitGroup
	for _, s := range r.stores {
		tasks.Go(func() { r.scheduleEvents(ctx, s, &tasks) })
	}
	for _, d := range r.devices {
		if d.StartsOffline {
			tasks.Go(func() { d.addViolation(checker.Completeness, d.readBacklog(ctx)) })
		}
	}
	for _, fault := range w.Faults {
		tasks.Go(func() {
			result, err := r.killLeader(ctx, fault)
			if err != nil {
				r.abort(err)
			}
			r.reportMutex.Lock()
			defer r.reportMutex.Unlock()
			r.report.Faults = append(r.report.Faults, result)
		})
	}
	tasks.Go(func() { r.measureDevices(ctx) })
	r.report.Server, err = r.measureServers(ctx)
	tasks.Wait()
	r.drainDevices(ctx)
	r.report.Run.DrainS = (r.clock.Now() - w.Duration).Seconds()
	stop()
	return err
}

func (r *run) scheduleEvents(ctx context.Context, s *store, tasks *sync.WaitGroup) {
	for offset, e := range s.events[s.PreloadCount:] {
		if !r.clock.SleepUntil(ctx, e.scheduledTime) {
			return
		}
		if e.scheduledTime >= r.workload.Warmup {
			s.lagMs.Add(toMilliseconds(r.clock.Now() - e.scheduledTime))
		}
		tasks.Go(func() { s.devices[e.writer].publishEvent(ctx, s.PreloadCount+offset) })
	}
}

// measureDevices subtracts the counters at the start of the measured interval from
// those at its end.
func (r *run) measureDevices(ctx context.Context) {
	w := r.workload
	group := r.report.GetGroup(w.Groups[0].Name)
	for index, at := range []time.Duration{w.Warmup, w.Duration} {
		r.clock.SleepUntil(ctx, at)
		sign := int64(2*index - 1)
		r.report.Generator.CPUCores += float64(sign) * runner.ReadProcessCPUTime().Seconds() / (w.Duration - w.Warmup).Seconds()
		for _, d := range r.devices {
			group.LinkBytes += sign * d.byteCount.Load()
			group.DeliveryCount += sign * d.position.Load()
		}
	}
}

// drainDevices returns when all devices are at the head or ctx has ended. No later
// message reveals the loss of a store's last one, so it repairs what remains missing.
func (r *run) drainDevices(ctx context.Context) {
	isBehind := func(d *device) bool { return d.position.Load() < int64(len(d.store.events)) }
	for repairTime := r.clock.Now() + time.Second; r.clock.Now() < repairTime && slices.ContainsFunc(r.devices, isBehind); {
		time.Sleep(retryDelay)
	}
	var repairs sync.WaitGroup
	for _, d := range r.devices {
		if isBehind(d) && ctx.Err() == nil {
			repairs.Go(func() {
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.repairGap(d.store.getHeadSeq())
			})
		}
	}
	repairs.Wait()
}

// addResults leaves the devices' mutexes locked, so that no late message changes the report.
func (r *run) addResults() {
	w, result := r.workload, &r.report
	group, checkCount := result.GetGroup(w.Groups[0].Name), int64(0)
	for _, d := range r.devices {
		d.mutex.Lock()
		if position := int(d.position.Load()); position != len(d.store.events) {
			d.addViolation(checker.Completeness, fmt.Errorf("has %d events after the drain, expected %d", position, len(d.store.events)))
		}
		checkCount += d.position.Load() - int64(d.StartSeq)
		// The network floor is 0.
		group.Latencies.Merge(&report.Latencies{LatencyMs: d.latencyMs, ExcessMs: d.latencyMs})
		group.CatchUpS.Merge(&d.catchUpS)
	}
	result.Result.Merge(&checker.Result{Verdicts: map[string]*checker.Verdict{checker.P2: {CheckCount: checkCount}}})
	for _, s := range r.stores {
		result.Generator.LagMs.Merge(&s.lagMs)
		gap := s.findLongestAckGap()
		if group.LongestAckGapMs = max(group.LongestAckGapMs, gap.DurationMs); s.Index == 0 {
			group.AckGaps = []report.AckGap{gap}
		}
		for _, e := range s.events {
			if e.scheduledTime >= w.Warmup {
				group.ScheduledCount++
				group.ConfirmedCount += int64(min(1, e.seq.Load()))
			}
		}
	}
	result.Run.Workload, result.Run.Seed, result.Run.Scale, result.Run.ConflictScope = w.Name, w.Seed, 1, "none"
	result.Run.DurationS, result.Run.WarmupS = w.Duration.Seconds(), w.Warmup.Seconds()
	result.Run.ServerCount, result.Run.StoreCount, result.Run.DeviceCount = len(r.nodes), len(r.stores), len(r.devices)
	result.Notes = append(result.Notes, fmt.Sprintf("Direct get repaired %d deliveries. Starved writers are not counted.", r.repairCount.Load()))
}
