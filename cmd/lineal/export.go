package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/term"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type exportCommand struct {
	Store     string      `arg:"" help:"ID of the store."`
	Output    string      `short:"o" env:"-" type:"path" placeholder:"FILE" help:"Write to this file instead of the standard output. Running the command again resumes it, with the help of FILE.checkpoint."`
	Overwrite bool        `env:"-" help:"Replace the output file instead of resuming it."`
	UntilSeq  *uint64     `xor:"end" env:"-" placeholder:"SEQ" help:"End with this event instead of the current head."`
	Follow    bool        `xor:"end" short:"f" env:"-" help:"Keep exporting new events until interrupted."`
	Read      readFlags   `embed:""`
	Client    clientFlags `embed:""`
}

func (c *exportCommand) Run(ctx context.Context) (err error) {
	relaxCollector(copyMemoryLimit)
	client, err := c.Client.newReadClient(c.Follow)
	if err != nil {
		return err
	}
	query := c.Read.getQuery()
	job := &lineCopy{client: client, storeID: c.Store, filter: query.Filter, writeLines: writeStandardOutput}
	var file *jsonlines.ExportFile
	if c.Output != "" && c.Output != "-" {
		file, err = jsonlines.OpenExportFile(c.Output, fmt.Sprintf("%s?%s", c.Store, query.Encode().Encode()), c.Overwrite)
		if errors.Is(err, jsonlines.ErrNotResumable) {
			return fmt.Errorf("%w; choose another file or pass --overwrite", err)
		} else if err != nil {
			return err
		}
		if cursor, isResumed := file.GetResumeCursor(); isResumed {
			query = query.ResumeAtSigned(cursor)
		}
		job.writeLines = file.WriteLines
	}
	if err = job.resolveStart(ctx, query); err == nil && query.Since == nil {
		err = c.checkResumeSeq(job.cursor.Seq)
	}
	if err == nil && file != nil {
		err = file.Start(job.cursor)
	}
	hasStarted := err == nil
	if hasStarted {
		err = c.copyEvents(ctx, job)
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	if hasStarted {
		fmt.Fprintf(os.Stderr, "Exported %d events of store %q, up to seq %d (cursor %s).\n", job.exportedCount, c.Store, job.cursor.Seq, job.cursor)
	}
	return err
}

// checkResumeSeq refuses a file that an earlier run has continued beyond the requested range.
func (c *exportCommand) checkResumeSeq(resumeSeq uint64) error {
	if c.UntilSeq == nil || resumeSeq <= max(*c.UntilSeq, c.Read.getStartSeq()) {
		return nil
	}
	return fmt.Errorf("%s is already at seq %d, after --until-seq %d; choose another file or pass --overwrite", c.Output, resumeSeq, *c.UntilSeq)
}

func writeStandardOutput(text []byte, _ eventlog.SignedCursor) error {
	_, err := os.Stdout.Write(text)
	return err
}

func (c *exportCommand) copyEvents(ctx context.Context, job *lineCopy) error {
	endSeq := job.head.Seq
	if c.UntilSeq != nil {
		endSeq = max(*c.UntilSeq, job.cursor.Seq)
	}
	// A progress line would be mixed with events that are printed to the terminal.
	if c.Output != "" || !term.IsTerminal(int(os.Stdout.Fd())) {
		defer showProgress("Exporting", endSeq-job.cursor.Seq, job.scannedCount.Load)()
	}
	err := job.copyBlocks(ctx, endSeq)
	if err == nil && c.Follow {
		err = job.copyLiveEvents(ctx)
	}
	if c.Follow && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
