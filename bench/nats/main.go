// Command nats runs a workload of lineal-harness against three NATS JetStream servers
// and prints the same report. scripts/compare-nats.sh runs both systems alternately.
//
// The streams have three replicas and acknowledge after fsync. A store is a subject.
// Devices get live events by republish, repair gaps by direct get, and read a backlog
// through an ordered pull consumer. Only workloads without link delays, conflicts and
// readers are supported, and the only fault is a kill of the leader.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/wistera/lineal/internal/harness/runner"
	"github.com/wistera/lineal/internal/harness/workload"
)

type config struct {
	WorkloadPath     string `arg:"" name:"workload" help:"Workload file, in the format of workloads/README.md."`
	ServerExecutable string `name:"nats-server" default:"bin/nats-server" placeholder:"PATH" help:"The nats-server binary."`
	ServerCores      string `placeholder:"LIST" help:"Pin all servers to these cores with taskset, such as 0-5."`
	ReportPath       string `name:"report" placeholder:"FILE" help:"Write the JSON report."`

	runner.Overrides `embed:"" group:"Overrides of the workload"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c config
	parser := kong.Parse(&c, kong.Description("Run a workload against NATS JetStream."))
	parser.FatalIfErrorf(runCommand(ctx, &c))
}

func runCommand(ctx context.Context, c *config) error {
	w, err := workload.Load(c.WorkloadPath)
	if err != nil {
		return err
	}
	if err := errors.Join(c.ApplyOverrides(w), validateWorkload(w)); err != nil {
		return err
	}
	result, err := runWorkload(ctx, c, w)
	if err != nil {
		return err
	}
	fmt.Print(result.FormatSummary())
	if c.ReportPath != "" {
		err = result.WriteFile(c.ReportPath)
	}
	if !result.OK {
		return errors.Join(err, errors.New("the run has violations"))
	}
	return err
}

// validateWorkload refuses the features that the driver would otherwise ignore.
func validateWorkload(w *workload.Workload) error {
	group := w.Groups[0]
	for feature, isUsed := range map[string]bool{
		"several groups":     len(w.Groups) > 1,
		"readers":            len(group.ReaderRules) > 0,
		"conditional events": slices.ContainsFunc(w.EventTypes, (*workload.EventType).IsConditional),
		"a network with delays or outages": slices.ContainsFunc(w.Networks, func(network *workload.Network) bool {
			return network.RoundTripMs.Draw(new(workload.Stream)) > 0 || network.StallsPerMinute > 0 || network.DisconnectsPerHour > 0
		}),
		"an offline rule with from_s or for writers": slices.ContainsFunc(group.OfflineRules, func(rule workload.OfflineRule) bool {
			return !rule.StartsOffline || rule.FirstDevice < group.WriterCount
		}),
		"a fault other than a kill of the leader": slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool {
			return fault.Action != workload.Kill || !slices.Equal(fault.Targets, []workload.Role{workload.Leader})
		}),
	} {
		if isUsed {
			return fmt.Errorf("workload %q has %s, which the driver does not support", w.Name, feature)
		}
	}
	return nil
}
