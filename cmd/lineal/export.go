package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/term"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/httpapi/apiclient"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
	"github.com/wistera/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/parallel"
)

const (
	// exportLookahead bounds the blocks that are encoded ahead of the output.
	exportLookahead = 4
	// An export allocates gigabytes over a live heap of a few megabytes, so by default
	// it would collect garbage every few blocks; see journal/bulk-transfer.md.
	exportGCPercent   = 800
	exportMemoryLimit = 52 << 20
)

type exportCommand struct {
	Store     string      `arg:"" help:"ID of the store."`
	Output    string      `short:"o" env:"-" placeholder:"FILE" help:"Write to this file instead of the standard output. Running the command again resumes it, with the help of FILE.checkpoint."`
	Overwrite bool        `env:"-" help:"Replace the output file instead of resuming it."`
	UntilSeq  *uint64     `xor:"end" env:"-" placeholder:"SEQ" help:"End with this event instead of the current head."`
	Follow    bool        `xor:"end" short:"f" env:"-" help:"Keep exporting new events until interrupted."`
	Read      readFlags   `embed:""`
	Client    clientFlags `embed:""`
}

// export copies a store's events to writeLines.
type export struct {
	client     *apiclient.Client
	storeID    string
	filter     apiwire.Filter
	writeLines func(text []byte, cursor eventlog.Cursor) error
	cursor     eventlog.Cursor
	// scannedCount includes the events that the filter skipped.
	scannedCount  atomic.Uint64
	exportedCount uint64
}

func (c *exportCommand) Run(ctx context.Context) (err error) {
	debug.SetGCPercent(exportGCPercent)
	debug.SetMemoryLimit(exportMemoryLimit)
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	query := c.Read.getQuery()
	job := &export{client: client, storeID: c.Store, filter: query.Filter, writeLines: writeStandardOutput}
	var file *jsonlines.ExportFile
	if c.Output != "" && c.Output != "-" {
		file, err = jsonlines.OpenExportFile(c.Output, fmt.Sprintf("%s?%s", c.Store, query.Encode().Encode()), c.Overwrite)
		if errors.Is(err, jsonlines.ErrNotResumable) {
			return fmt.Errorf("%w; choose another file or pass --overwrite", err)
		} else if err != nil {
			return err
		}
		if cursor, isResumed := file.GetResumeCursor(); isResumed {
			query = query.ResumeAt(cursor)
		}
		job.writeLines = file.WriteLines
	}
	start, err := resolveStart(ctx, client, c.Store, query)
	if err == nil && file != nil {
		err = file.Start(start.Cursor)
	}
	if err == nil {
		err = c.copyEvents(ctx, job, start)
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	if job.cursor != (eventlog.Cursor{}) {
		fmt.Fprintf(os.Stderr, "Exported %d events of store %q, up to seq %d (cursor %s).\n", job.exportedCount, c.Store, job.cursor.Seq, job.cursor)
	}
	return err
}

func writeStandardOutput(text []byte, _ eventlog.Cursor) error {
	_, err := os.Stdout.Write(text)
	return err
}

func (c *exportCommand) copyEvents(ctx context.Context, job *export, start apiwire.PageEnd) error {
	job.cursor = start.Cursor
	endSeq := start.HeadSeq
	if c.UntilSeq != nil {
		endSeq = max(*c.UntilSeq, start.Cursor.Seq)
	}
	// A progress line would be mixed with events that are printed to the terminal.
	if c.Output != "" || !term.IsTerminal(int(os.Stdout.Fd())) {
		defer showProgress("Exporting", endSeq-start.Cursor.Seq, job.scannedCount.Load)()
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

// encodedBlock holds the lines of the selected events of a block.
type encodedBlock struct {
	text       []byte
	eventCount int
	end        eventlog.Cursor
}

func (e *export) copyBlocks(ctx context.Context, endSeq uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := e.client.ReadBlocks(ctx, e.storeID, apiwire.Query{UntilSeq: &endSeq}.ResumeAt(e.cursor))
	for encoded, err := range parallel.Map(ctx, blocks, exportLookahead, e.encodeBlock) {
		if err == nil {
			err = e.writeEvents(encoded.text, encoded.eventCount, encoded.end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *export) encodeBlock(block eventlog.Block) (encodedBlock, error) {
	const syntaxSize = 96
	encoded := encodedBlock{text: make([]byte, 0, block.PlainSize+syntaxSize*block.EventCount()), end: block.End}
	reader := eventlog.NewReader(block.Data)
	for seq := block.Start.Seq + 1; reader.Next(); seq++ {
		if event := &reader.Record.Event; e.filter.Matches(event) {
			event.Seq = seq
			encoded.text, encoded.eventCount = jsonlines.AppendLine(encoded.text, event, nil), encoded.eventCount+1
		}
	}
	return encoded, reader.Err()
}

func (e *export) copyLiveEvents(ctx context.Context) error {
	for message, err := range e.client.Stream(ctx, e.storeID, apiwire.Query{Filter: e.filter}.ResumeAt(e.cursor)) {
		if err == nil && message.Kind == apiwire.KindEvent {
			err = e.writeEvents(jsonlines.AppendLine(nil, &message.Event, nil), 1, message.Cursor)
		} else if err == nil {
			err = e.writeEvents(nil, 0, message.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *export) writeEvents(text []byte, eventCount int, cursor eventlog.Cursor) error {
	if err := e.writeLines(text, cursor); err != nil {
		return err
	}
	e.scannedCount.Add(cursor.Seq - e.cursor.Seq)
	e.cursor, e.exportedCount = cursor, e.exportedCount+uint64(eventCount)
	return nil
}
