package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/simulator"
)

// simulationGCPercent trades memory for time: a run allocates much and retains little.
const simulationGCPercent = 1600

type simulateCommand struct {
	Seeds       *int    `placeholder:"N" help:"Number of consecutive seeds to run (default: 1000, or 1 with --seed)."`
	Seed        *uint64 `placeholder:"S" help:"First seed (default: 1)."`
	Trace       bool    `help:"Print every step of one seed."`
	MaxFailures int     `default:"10" help:"Stop after this many seeds have failed."`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	firstSeed, seedCount := uint64(1), 1000
	if c.Seed != nil {
		firstSeed, seedCount = *c.Seed, 1
	}
	if c.Seeds != nil {
		seedCount = *c.Seeds
	}
	switch {
	case seedCount < 1 || c.MaxFailures < 1:
		return fmt.Errorf("--seeds is %d and --max-failures is %d, expected at least 1 each", seedCount, c.MaxFailures)
	case c.Trace && seedCount != 1:
		return errors.New("--trace needs a single seed: pass --seed S")
	}
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	debug.SetGCPercent(simulationGCPercent)

	var summary simulator.Summary
	start := time.Now()
	if seedCount > 1 {
		summary = simulator.RunSeeds(ctx, firstSeed, seedCount, c.MaxFailures)
	} else {
		var trace io.Writer
		if c.Trace {
			trace = output
		}
		result := simulator.Run(firstSeed, trace)
		fmt.Fprintf(output, "Seed %d has trace digest %016x.\n", firstSeed, result.TraceDigest)
		summary.Add(result)
	}
	printSummary(output, summary, time.Since(start))
	switch {
	case len(summary.Failures) > 0:
		return fmt.Errorf("%d of %d seeds broke a promise; replay one with: lineal-harness simulate --trace --seed %d",
			len(summary.Failures), summary.SeedCount, summary.Failures[0].Seed)
	case summary.SeedCount < seedCount:
		return fmt.Errorf("interrupted after %d of %d seeds", summary.SeedCount, seedCount)
	}
	fmt.Fprintln(output, "Every promise held.")
	return nil
}

func printSummary(output io.Writer, summary simulator.Summary, elapsed time.Duration) {
	fmt.Fprintln(output, "   Seeds  Rare path")
	for _, path := range slices.Sorted(maps.Keys(summary.PathCounts)) {
		fmt.Fprintf(output, "%8d  %s\n", summary.PathCounts[path], path)
	}
	for _, failure := range summary.Failures {
		fmt.Fprintf(output, "Seed %d: %v\n", failure.Seed, failure.Violations[0])
	}
	fmt.Fprintf(output, "Ran %d seeds in %v: %d events, %v of simulated time.\n",
		summary.SeedCount, elapsed.Round(time.Millisecond), summary.EventCount, summary.SimulatedTime.Round(time.Second))
}
