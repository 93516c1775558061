// Command lineal runs Lineal nodes and gives users and operators access to a cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine has one field, and one file, for each subcommand. A subcommand has
// the method Run(ctx context.Context) error; ctx ends on SIGINT or SIGTERM.
type commandLine struct {
	Serve   serveCommand   `cmd:"" help:"Run one node."`
	Dev     devCommand     `cmd:"" help:"Run a cluster of node processes on loopback, without authentication."`
	Init    initCommand    `cmd:"" help:"Create a cluster of the nodes that were started with --peers, once."`
	Push    pushCommand    `cmd:"" help:"Append events to a store."`
	Tail    tailCommand    `cmd:"" help:"Print the latest events of a store and follow it."`
	Stores  storesCommand  `cmd:"" help:"List the stores as JSON Lines, or follow those that change."`
	Export  exportCommand  `cmd:"" help:"Write the events of a store as JSON Lines."`
	Import  importCommand  `cmd:"" help:"Load JSON Lines into a store in bulk. Running it again resumes it."`
	Backup  backupCommand  `cmd:"" help:"Copy all stores of a running cluster into a directory."`
	Restore restoreCommand `cmd:"" help:"Add a backup, an archive or one of their stores to a running cluster. Running it again resumes it."`
	Verify  verifyCommand  `cmd:"" help:"Check every object of a backup or an archive, without a cluster."`
	Token   tokenCommand   `cmd:"" help:"Mint a token for development."`
	Status  statusCommand  `cmd:"" help:"Show the state of the cluster or of one store."`
	Admin   adminCommand   `cmd:"" help:"Change the cluster."`
	Version versionCommand `cmd:"" help:"Print the release, the commit and the format versions."`
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commandLine{},
		kong.Name("lineal"),
		kong.Description("Lineal gives every device of an app one shared, totally ordered event history."),
		kong.DefaultEnvars("LINEAL"),
		kong.ShortUsageOnError(),
		kong.OptionFunc(useDecimalIntegers),
		kong.NamedMapper("path", kong.MapperFunc(decodeLocalPath)),
		kong.NamedMapper("source", kong.MapperFunc(decodeSource)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.PostBuild(hideExperimentalFlags),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

func main() {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// The default action of SIGHUP would end a node without a handover or a log line. nohup keeps its effect.
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)

	parser := newParser(ctx)
	parser.FatalIfErrorf(checkEncoding(os.Args[1:], os.Environ()))
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
}
