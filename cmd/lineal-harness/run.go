package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/wistera/lineal/internal/harness/runner"
)

type runCommand struct {
	runner.Config `embed:""`
	reportFlags
}

func (c *runCommand) Run(ctx context.Context, logger *slog.Logger) error {
	for _, path := range []string{c.ReportPath, c.HTMLPath, c.HistoryPath, c.CPUProfilePath, c.HeapProfilePath} {
		// A long run must not be lost to a misspelled directory.
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("check the directory of %s: %w", path, err)
		}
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
	return runner.RunChild(ctx, os.Stdin, os.Stdout, logger)
}
