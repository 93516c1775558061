package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/harness/runner"
)

type placementCommand struct {
	Path string `arg:"" name:"file" help:"File to write, for run --placement."`
	runner.Target
}

func (c *placementCommand) Run(ctx context.Context) error {
	if len(c.URLs) == 0 {
		return errors.New("--urls is required")
	}
	placement, err := runner.RecordPlacement(ctx, &c.Target, c.Path)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("placement %s: %d partitions in %d replica sets\n", placement.GetDigest(), len(placement.Replicas), len(placement.ListSets()))
	return err
}
