// Package runner runs a workload with the real SDK against a real cluster, measures
// it, and has the checker judge the recorded history.
//
// A process owns whole stores: their devices, readers, statistics and history. A run
// uses this process, or several child processes; runs on several machines each take
// one share, and MergeReports merges their reports. The parent injects the faults and
// measures the servers.
package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/rendezvous"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

// startDelay lets every generator arm its timers before time 0.
const startDelay = 250 * time.Millisecond

// load is a generator, or a set of them in child processes.
type load interface {
	preload(ctx context.Context) error
	// connect returns when the load can start.
	connect(ctx context.Context) error
	// run returns when the load has ended and the final logs are recorded.
	run(ctx context.Context, startTime time.Time) error
	// markFaultyNodes takes the indexes of the nodes whose fault starts now. It may be called during run.
	markFaultyNodes(indexes []int)
	// finish returns the checked report, which includes server.
	finish(server *report.Report) (*report.Report, error)
	// readProgress may be called at any time.
	readProgress() *progress
	close()
}

// run holds what the parts of one run share.
type run struct {
	config   *Config
	workload *workload.Workload
	logger   *slog.Logger
	abort    context.CancelCauseFunc
	endpoint *endpoint
	topology topology
	// placement and fleet are nil without a Fleet, and fleet in a child too.
	placement *Placement
	fleet     *fleetMember
	// assignments lists the processes of this machine. It is nil in a child.
	assignments []assignment
	// directory holds the files of local nodes and child processes.
	directory string
	// cluster is nil if the run uses an existing cluster.
	cluster *cluster.Cluster
}

// Run runs a workload and returns its report, which is nil after a preload alone. An
// error means that the run could not be completed; a broken promise is in the report.
// After memory.ErrExhausted the nodes have stopped, but the generator may still be running.
func Run(ctx context.Context, config Config, logger *slog.Logger) (result *report.Report, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &run{config: &config, logger: logger, abort: abort}
	if config.Layout == "" {
		if err := r.loadWorkload(); err != nil {
			return nil, err
		}
	} else {
		if r.fleet, err = newFleetMember(r); err != nil {
			return nil, err
		}
		defer func() { r.fleet.finish(ctx, result, err) }()
		if err := r.fleet.join(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.assignStores(ctx); err != nil {
		return nil, err
	}
	if err := r.createDirectory(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		r.cleanUp(errors.Is(err, context.Canceled) || (err == nil && (result == nil || result.OK)))
	}()
	if r.fleet == nil {
		if err := r.reachCluster(ctx); err != nil {
			return nil, err
		}
	}
	defer r.endpoint.httpClient.CloseIdleConnections()
	return r.runWithinMemory(ctx, func() (*report.Report, error) {
		if len(r.assignments) > 1 {
			return r.runLoad(ctx, newChildGroup(r))
		}
		return r.runLoad(ctx, newGenerator(r, r.assignments[0]))
	})
}

func (r *run) loadWorkload() (err error) {
	r.workload, err = r.config.loadWorkload()
	return err
}

func (r *run) assignStores(ctx context.Context) (err error) {
	shares := r.config.divideAmongGenerators(r.workload, r.placement)
	if r.assignments, err = r.config.listAssignments(r.workload, shares, readDescriptorLimit()); err == nil && r.fleet != nil {
		err = r.fleet.verifyDivision(ctx, shares)
	}
	return err
}

// reachCluster starts a cluster unless there are URLs, and reads the topology.
func (r *run) reachCluster(ctx context.Context) (err error) {
	if len(r.config.URLs) == 0 {
		if err := r.startCluster(); err != nil {
			return err
		}
	}
	if r.endpoint, err = newEndpoint(&r.config.Target); err != nil {
		return err
	}
	if r.cluster != nil {
		if err := r.endpoint.waitUntilReady(ctx); err != nil {
			return err
		}
	}
	r.topology, err = r.endpoint.readTopology(ctx, r.assignments[0].Share.Index)
	return err
}

// prepareLoad preloads and connects. It returns the start time that was given or agreed, if any.
func (r *run) prepareLoad(ctx context.Context, load load, log *progressLog) (time.Time, error) {
	defer log.start(ctx)()
	if r.fleet != nil {
		r.fleet.beginPhase(rendezvous.Preloading, log.readProgress)
	}
	if err := load.preload(ctx); err != nil || r.config.IsPreloadOnly {
		return time.Time{}, err
	}
	if r.fleet == nil {
		return r.config.StartTime, load.connect(ctx)
	}
	// Nodes that still import for other generators would refuse devices, and leave them unevenly spread.
	if _, err := r.fleet.passBarrier(ctx, rendezvous.Preloaded, log.readProgress); err != nil {
		return time.Time{}, err
	}
	if err := load.connect(ctx); err != nil {
		return time.Time{}, err
	}
	return r.fleet.passBarrier(ctx, rendezvous.Connected, log.readProgress)
}

func (r *run) runLoad(ctx context.Context, load load) (*report.Report, error) {
	defer load.close()
	clock := link.NewClock()
	log, stopLog := r.newProgressLog(load, clock), func() {}
	requested, err := r.prepareLoad(ctx, load, log)
	if err != nil || r.config.IsPreloadOnly {
		return nil, err
	}
	server, startTime := r.newReport(), time.Now().Add(startDelay)
	if requested.After(startTime) {
		startTime = requested
	} else if delay := startTime.Sub(requested).Round(time.Second); !requested.IsZero() {
		r.logger.Warn("missed the start time", "delay", delay)
		server.Notes = append(server.Notes, fmt.Sprintf("A generator started %v after the start time.", delay))
	}
	r.logger.Info("starting the load", "start_time", startTime.UTC(), "duration", r.workload.Duration)
	server.Run.StartTime = startTime
	clock.SetOrigin(startTime)

	var supervisors sync.WaitGroup
	var usageErr error
	supervisors.Go(func() { server.Server, usageErr = r.measureServers(ctx, clock) })
	if r.cluster != nil {
		supervisors.Go(func() { server.Faults = r.injectFaults(ctx, clock, load) })
	} else {
		server.Faults = r.listExternalFaults()
	}
	supervisors.Go(func() {
		clock.SleepUntil(ctx, 0)
		stopLog = log.start(ctx)
	})
	defer func() { stopLog() }()
	if err := load.run(ctx, startTime); err != nil {
		r.abort(err)
	}
	if supervisors.Wait(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	server.Notes = append(server.Notes, r.listNotes(usageErr)...)
	if r.fleet != nil {
		r.fleet.replaceFaults(ctx, server)
	}
	result, err := load.finish(server)
	if err != nil {
		return nil, err
	}
	result.Finish()
	return result, nil
}

func (r *run) listNotes(usageErr error) (notes []string) {
	if usageErr != nil {
		notes = append(notes, fmt.Sprintf("The server figures are incomplete: %v.", usageErr))
	}
	if r.cluster == nil && r.fleet == nil && len(r.workload.Faults) > 0 {
		notes = append(notes, "The harness did not start the cluster and injected no fault. The report assumes that an operator did, at the stated times.")
	} else if r.cluster != nil && r.hasFault(workload.PowerLoss) {
		notes = append(notes, "power_loss ran as kill: unsynced writes were not discarded.")
	}
	return notes
}

// hasFault reports whether a fault with one of actions starts during the load.
func (r *run) hasFault(actions ...workload.Action) bool {
	return slices.ContainsFunc(r.listFaults(), func(fault workload.Fault) bool { return slices.Contains(actions, fault.Action) })
}

func (r *run) newReport() *report.Report {
	w, config := r.workload, r.config
	storeCount := 0
	for _, group := range w.Groups {
		storeCount += group.StoreCount
	}
	result := &report.Report{Run: report.Run{
		Workload: w.Name, Seed: w.Seed, Scale: config.Scale, ConflictScope: string(config.ConflictScope), ReportNetworks: config.ReportNetworks,
		SDKShare:  config.SDKShare,
		DurationS: w.Duration.Seconds(), WarmupS: w.Warmup.Seconds(), ServerCount: len(config.URLs), WorkloadStoreCount: storeCount,
	}}
	if r.placement != nil {
		result.Run.Placement = r.placement.GetDigest()
	}
	return result
}

func (r *run) createDirectory() (err error) {
	if r.directory = r.config.Directory; r.directory == "" {
		r.directory, err = os.MkdirTemp("", "lineal-harness-")
		return err
	}
	if entries, _ := os.ReadDir(r.directory); len(entries) > 0 {
		return fmt.Errorf("--data-dir %s is not empty", r.directory)
	}
	return os.MkdirAll(r.directory, 0o755)
}

// cleanUp keeps the nodes' logs of a run that did not pass.
func (r *run) cleanUp(hasPassed bool) {
	if r.cluster != nil {
		r.cluster.Close()
	}
	if r.config.Directory != "" {
		return
	}
	entries, _ := os.ReadDir(r.directory) // A leftover temporary file does not fail the run.
	for _, entry := range entries {
		if hasPassed || filepath.Ext(entry.Name()) != ".log" {
			_ = os.RemoveAll(filepath.Join(r.directory, entry.Name()))
		}
	}
	if os.Remove(r.directory) != nil {
		r.logger.Warn("kept the nodes' logs; --data-dir keeps their data too", "directory", r.directory)
	}
}

func (r *run) startCluster() (err error) {
	config := cluster.Config{
		Directory: r.directory, NodeCount: r.workload.ServerCount, ReplicaCount: r.workload.ReplicaCount, Flags: r.config.ServerFlags,
		Cores: r.config.ServerCores, UsesClientProxies: r.hasFault(workload.Isolate, workload.Delay, workload.LimitBandwidth),
		InterceptsDisks: r.hasFault(workload.SlowDisk),
	}
	config.UsesProxies = config.UsesClientProxies || r.hasFault(workload.Partition, workload.PartitionOutbound)
	if config.Executable, err = findServerExecutable(r.config.ServerExecutable); err != nil {
		return err
	}
	if r.config.IsSecure {
		if config.Credentials, err = cluster.NewCredentials(r.directory, "127.0.0.1"); err != nil {
			return err
		}
		r.config.AuthSecret, r.config.CertificatePath = config.Credentials.Secret, config.Credentials.CertificateFile
	}
	if r.cluster, err = cluster.Start(config, r.abort); err != nil {
		return err
	}
	for _, node := range r.cluster.Nodes() {
		r.config.URLs = append(r.config.URLs, node.URL)
	}
	r.logger.Info("started the cluster", "urls", r.config.URLs, "directory", r.directory)
	return nil
}

func findServerExecutable(path string) (string, error) {
	if path != "" {
		return exec.LookPath(path)
	}
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "lineal")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("lineal")
	if err != nil {
		return "", fmt.Errorf(`find the server: run "make build" or set --lineal: %w`, err)
	}
	return path, nil
}
