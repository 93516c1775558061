package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/rendezvous"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	sampleInterval = 2 * time.Second
	// leaderTimeout bounds the wait for a store to have the leader that a fault is to hit.
	leaderTimeout = 20 * time.Second
	restartDelay  = time.Second
)

// sampledMetrics are the columns of the samples after the CPU times, without the prefix "lineal_".
var sampledMetrics = []string{
	"gateway_connections", "gateway_catch_ups", "led_partitions", "events_confirmed_total", "gateway_sent_envelopes_total", "gateway_steered_devices_total",
	"scheduler_interval_seconds", "scheduler_processor_delay_seconds", "scheduler_network_delay_seconds",
	"commit_latency_seconds_sum", "commit_latency_seconds_count", "admission_waiting_requests", "push_refusals_total",
	"queue_depth_events", "queue_offers_total", "queue_evictions_total",
	"elections_won_total", "health_evictions_total", "health_detours", "disk_used_bytes",
	"admission_budget_cores", "gateway_catch_up_bytes_total", "gateway_catch_up_encoded_events_total",
}

// SupervisorConfig holds the parameters of Supervise. Its tags define the flags of "node".
type SupervisorConfig struct {
	WorkloadPath string   `arg:"" name:"workload" help:"The generators' workload file."`
	Command      []string `arg:"" help:"The node's command line, after --."`
	NodeIndex    int      `required:"" help:"The node's index in --urls."`
	SamplesPath  string   `name:"samples" required:"" placeholder:"FILE" help:"Append the node's CPU time and main metrics, separated by tabs. An existing file marks the start of an outage."`
	Target       `embed:""`
}

// supervisor runs one node of a run with a Fleet.
type supervisor struct {
	*run
	*SupervisorConfig
	store *rendezvous.Store
	// kills passes the time for which the node is to stay down.
	kills chan time.Duration
	tasks sync.WaitGroup
}

// Supervise runs a node until ctx ends. It samples the node, injects the kills of a
// leader that the workload has, and publishes every time in which the node did not run.
func Supervise(ctx context.Context, config *SupervisorConfig, logger *slog.Logger) (err error) {
	if config.NodeIndex < 0 || config.NodeIndex >= len(config.URLs) {
		return fmt.Errorf("--node-index is %d, but --urls has %d nodes", config.NodeIndex, len(config.URLs))
	}
	s := &supervisor{run: &run{logger: logger}, SupervisorConfig: config, kills: make(chan time.Duration)}
	if s.workload, err = workload.Load(config.WorkloadPath); err != nil {
		return err
	}
	if s.endpoint, err = newEndpoint(&config.Target); err != nil {
		return err
	}
	s.store = rendezvous.Open(s.endpoint.anyNodes[s.NodeIndex], s.StorePrefix, rendezvous.ReleaseType, rendezvous.ClaimType)
	previous, statErr := os.Stat(s.SamplesPath)
	samples, err := os.OpenFile(s.SamplesPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("open --samples: %w", err)
	}
	defer samples.Close()
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if statErr == nil {
		s.publishIncident(ctx, rendezvous.Outage, previous.ModTime(), time.Now())
	} else if _, err := fmt.Fprintln(samples, "unix_s\tnode_cpu_s\tmachine_busy_s\tmachine_stolen_s\tresident_mib\t"+strings.Join(sampledMetrics, "\t")); err != nil {
		return err
	}
	s.tasks.Go(func() { s.recordSamples(ctx, samples) })
	s.tasks.Go(func() { s.injectKills(ctx) })
	return s.runNode(ctx)
}

func (s *supervisor) runNode(ctx context.Context) error {
	for ctx.Err() == nil {
		command := cluster.NewChildCommand(s.Command...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		if err := command.Start(); err != nil {
			return err
		}
		exits := make(chan error, 1)
		go func() { exits <- command.Wait() }()
		action, downTime := rendezvous.Exit, restartDelay
		select {
		case err := <-exits:
			s.logger.Error("the node has exited by itself", "error", err)
		case downTime = <-s.kills:
			action, _ = string(workload.Kill), command.Process.Kill() // It fails only if the node has already exited.
			s.logger.Info("killed the node", "error", <-exits, "restart_delay", downTime)
		case <-ctx.Done():
			_ = command.Process.Kill() // As above.
			s.logger.Info("stopped the node", "error", <-exits)
			return nil
		}
		s.publishIncident(ctx, action, time.Now(), time.Now().Add(downTime))
		sleep(ctx, downTime)
	}
	return nil
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// retry outlasts the start of the cluster and its outages. It returns false if ctx ends first.
func (s *supervisor) retry(ctx context.Context, task func() error) bool {
	for ; ctx.Err() == nil; sleep(ctx, restartDelay) {
		if err := task(); err == nil {
			return true
		} else if ctx.Err() == nil {
			s.logger.Warn("retrying", "error", err)
		}
	}
	return false
}

func (s *supervisor) publishIncident(ctx context.Context, action string, start, end time.Time) {
	message := rendezvous.Message{Incident: &rendezvous.Incident{NodeIndex: s.NodeIndex, Action: action, Start: start, End: end}}
	s.tasks.Go(func() { s.retry(ctx, func() error { return s.store.Publish(ctx, message) }) })
}

func (s *supervisor) injectKills(ctx context.Context) {
	var startTime time.Time
	if !s.retry(ctx, func() error {
		return s.store.WaitUntil(ctx, func(state *rendezvous.State) bool {
			startTime = state.GetStartTime()
			return !startTime.IsZero()
		})
	}) {
		return
	}
	s.logger.Info("the generators have agreed on the start", "start_time", startTime.UTC())
	clock := link.NewClock()
	clock.SetOrigin(startTime)
	for index, fault := range s.listFaults() {
		// A supervisor that has started since then must not repeat the fault.
		if isSupervised(&fault) && clock.Now() < fault.Start {
			s.tasks.Go(func() {
				if clock.SleepUntil(ctx, fault.Start) && s.claimFault(ctx, index, &fault) {
					select {
					case s.kills <- fault.End - fault.Start:
					case <-ctx.Done():
					}
				}
			})
		}
	}
}

// claimFault reports whether this node is the first to find itself the leader of the fault's store.
func (s *supervisor) claimFault(ctx context.Context, faultIndex int, fault *workload.Fault) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	key, claim, winner := fmt.Sprint("fault ", faultIndex), strconv.Itoa(s.NodeIndex), ""
	node, path := s.endpoint.nodes[s.NodeIndex], formatStoreStatusPath(s.StorePrefix+workload.FormatStoreName(s.workload.Groups[fault.GroupIndex], 0))
	s.retry(ctx, func() (err error) {
		for ; winner == "" && err == nil; sleep(ctx, restartDelay) {
			var own nodeStatus
			var store storeStatus
			if err = errors.Join(node.CallJSON(ctx, http.MethodGet, nodeStatusPath, nil, &own), node.CallJSON(ctx, http.MethodGet, path, nil, &store)); err != nil {
				return err
			}
			if store.Leader == own.NodeID {
				winner, err = s.store.Agree(ctx, key, claim)
				return err
			}
			err = s.store.Read(ctx, func(state *rendezvous.State) { winner = state.Claims[key] })
		}
		return err
	})
	return winner == claim
}

// recordSamples has a row without metrics for each time at which the node did not answer.
func (s *supervisor) recordSamples(ctx context.Context, samples *os.File) {
	var mutex sync.Mutex
	var total, published rendezvous.Usage
	var sampleTime, publishedTime time.Time
	var connectionCount int
	defer repeatPeriodically(ctx, rendezvous.StatusInterval, func() {
		mutex.Lock()
		seconds := sampleTime.Sub(publishedTime).Seconds()
		getCores := func(current, previous float64) float64 { return math.Round((current-previous)/seconds*1000) / 1000 }
		status := &rendezvous.NodeStatus{Index: s.NodeIndex, ConnectionCount: connectionCount, Usage: rendezvous.Usage{
			Node: getCores(total.Node, published.Node), Busy: getCores(total.Busy, published.Busy), Stolen: getCores(total.Stolen, published.Stolen),
		}}
		published, publishedTime = total, sampleTime
		mutex.Unlock()
		if seconds > 0 {
			_ = s.store.Publish(ctx, rendezvous.Message{Node: status}) // The status command names the silent nodes.
		}
	})()
	var lastCPUSeconds float64
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; {
		metrics, err := s.scrapeMetrics(ctx, s.NodeIndex)
		machine := readMachineCounters()
		mutex.Lock()
		if cpuSeconds := metrics.counters[cpuMetric]; err == nil {
			if cpuSeconds < lastCPUSeconds {
				// The node has restarted.
				lastCPUSeconds = 0
			}
			total.Node, lastCPUSeconds = total.Node+cpuSeconds-lastCPUSeconds, cpuSeconds
		}
		total.Busy, total.Stolen = machine.User+machine.Nice+machine.System+machine.IRQ+machine.SoftIRQ, machine.Steal
		if sampleTime, connectionCount = time.Now(), int(metrics.gauges["lineal_gateway_connections"]); publishedTime.IsZero() {
			published, publishedTime = total, sampleTime
		}
		row := fmt.Sprintf("%.1f\t%.2f\t%.1f\t%.1f", float64(sampleTime.UnixMilli())/1000, total.Node, total.Busy, total.Stolen)
		mutex.Unlock()
		if err == nil {
			row += fmt.Sprintf("\t%.0f", metrics.gauges[residentSizeMetric]/(1<<20))
			for _, name := range sampledMetrics {
				row += "\t" + strconv.FormatFloat(math.Round(1000*(metrics.counters["lineal_"+name]+metrics.gauges["lineal_"+name]))/1000, 'f', -1, 64)
			}
		}
		if _, err := fmt.Fprintln(samples, row); err != nil {
			s.logger.Warn("cannot write --samples", "error", err)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
