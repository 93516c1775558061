package main

import (
	"context"
	"os"

	"github.com/wistera/lineal/internal/harness/runner"
)

type getCommand struct {
	Path string `arg:"" help:"Path and query, such as /metrics or /debug/pprof/profile?seconds=10."`
	runner.Target
}

func (c *getCommand) Run(ctx context.Context) error {
	return runner.CopyResponse(ctx, &c.Target, c.Path, os.Stdout)
}
