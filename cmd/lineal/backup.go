package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup"
)

const maxParallelism = 256

// transferFlags is embedded by backup and restore.
type transferFlags struct {
	JSON        bool `env:"-" help:"Print the result as JSON."`
	Parallelism int  `default:"16" env:"-" help:"Partitions to handle at a time. Lower it to spare a busy cluster."`
}

// Validate is called by the parser.
func (f *transferFlags) Validate() error {
	if f.Parallelism < 1 || f.Parallelism > maxParallelism {
		return fmt.Errorf("--parallelism is %d, expected 1 to %d", f.Parallelism, maxParallelism)
	}
	return nil
}

// runPhase shows the progress of run. totalCount is 0 if it is unknown.
func (f *transferFlags) runPhase(label string, totalCount uint64, run func(backup.Options) error) error {
	var eventCount atomic.Uint64
	defer showProgress(label, totalCount, eventCount.Load)()
	return run(backup.Options{Parallelism: f.Parallelism, EventCounter: &eventCount})
}

func (f *transferFlags) printResult(result any, text string) error {
	if f.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Print(text)
	return err
}

// transferResult is the JSON output of backup, and a part of that of restore.
type transferResult struct {
	Directory string `json:"directory"`
	IsDryRun  bool   `json:"is_dry_run"`
	archive.Summary
}

func formatTotals(totals archive.Totals) string {
	return fmt.Sprintf("%d events and %d tombstones in %d stores, and %d deletion markers (%s)",
		totals.EventCount, totals.TombstoneCount, totals.StoreCount, totals.DeletedStoreCount, humanize.IBytes(totals.SizeBytes))
}

type backupCommand struct {
	Directory string        `arg:"" type:"path" help:"New or empty directory for the backup."`
	DryRun    bool          `env:"-" help:"Read and verify everything, but write nothing."`
	Transfer  transferFlags `embed:""`
	Client    clientFlags   `embed:""`
}

func (c *backupCommand) Run(ctx context.Context) error {
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	var description *archive.Description
	err = c.Transfer.runPhase("Backing up", 0, func(options backup.Options) (err error) {
		description, err = backup.Create(ctx, client, c.Directory, c.DryRun, options)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w (no backup was completed)", err)
	}
	text := fmt.Sprintf("Backed up %s to %s in %v.\n", formatTotals(description.Totals), c.Directory, description.EndTime.Sub(description.StartTime).Round(time.Millisecond))
	if c.DryRun {
		text = fmt.Sprintf("A backup would hold %s. Nothing was written.\n", formatTotals(description.Totals))
	}
	return c.Transfer.printResult(transferResult{c.Directory, c.DryRun, description.Summary}, text)
}
