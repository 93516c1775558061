// Command lineal-harness runs workloads and faults against Lineal, and checks the
// recorded histories against its promises.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine has one field, and one file, for each subcommand.
type commandLine struct {
	Run         runCommand         `cmd:"" help:"Run a workload against a cluster and check the history."`
	Check       checkCommand       `cmd:"" help:"Check recorded histories, from any number of machines."`
	Merge       mergeCommand       `cmd:"" help:"Merge the reports of the generator processes of one run."`
	Simulate    simulateCommand    `cmd:"" help:"Run the deterministic simulator."`
	Download    downloadCommand    `cmd:"" help:"Read whole logs over many connections, to measure catch-up and memory."`
	Credentials credentialsCommand `cmd:"" help:"Write certificates and a secret for a test cluster on several machines, and print the flags of lineal serve."`
	Node        nodeCommand        `cmd:"" help:"Run one node of a run on several machines: sample it, and kill it when the workload says so."`
	Status      statusCommand      `cmd:"" help:"Print the progress and the verdict of a run on several machines."`
	Get         getCommand         `cmd:"" help:"Print the response of the first of --urls, such as its metrics or a profile, on a machine without curl."`
	Generator   generatorCommand   `cmd:"" hidden:"" help:"Run one share of a workload for a parent process."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)

	command := kong.Parse(&commandLine{},
		kong.Name("lineal-harness"),
		kong.Description("Runs workloads and faults against Lineal and checks its promises."),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(slog.Default()),
	)
	command.FatalIfErrorf(command.Run())
}
