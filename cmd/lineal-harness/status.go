package main

import (
	"context"
	"os"

	"github.com/wistera/lineal/internal/harness/runner"
)

type statusCommand struct {
	runner.StatusRequest `embed:""`
}

func (c *statusCommand) Run(ctx context.Context) error {
	return runner.WriteStatus(ctx, &c.StatusRequest, os.Stdout)
}
