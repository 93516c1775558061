package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"

	"github.com/wistera/lineal/internal/harness/runner"
)

// ballastSize is added to the heap of a generator, without being touched. Its live
// heap is small next to its allocation rate, so without the ballast the garbage
// collector would run many times a second and add to the measured latencies.
const ballastSize = 512 << 20

type runCommand struct {
	runner.Config `embed:""`
	reportFlags
	CPUProfilePath string `name:"cpu-profile" placeholder:"FILE" help:"Write a CPU profile of this process."`
}

func (c *runCommand) Run(ctx context.Context, logger *slog.Logger) error {
	defer runtime.KeepAlive(make([]byte, ballastSize))
	if c.CPUProfilePath != "" {
		file, err := os.Create(c.CPUProfilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	result, err := runner.Run(ctx, c.Config, logger)
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted")
	}
	if err != nil || result == nil {
		return err
	}
	return c.writeReport(result)
}

type generatorCommand struct{}

func (c *generatorCommand) Run(ctx context.Context, logger *slog.Logger) error {
	defer runtime.KeepAlive(make([]byte, ballastSize))
	return runner.RunChild(ctx, os.Stdin, os.Stdout, logger)
}
