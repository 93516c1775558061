package main

import (
	"context"
	"log/slog"

	"github.com/wistera/lineal/internal/harness/runner"
)

type nodeCommand struct {
	runner.SupervisorConfig `embed:""`
}

func (c *nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return runner.Supervise(ctx, &c.SupervisorConfig, logger)
}
