package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync/atomic"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type importCommand struct {
	Store    string      `arg:"" help:"ID of the store."`
	File     *os.File    `arg:"" optional:"" default:"-" help:"JSON Lines file; by default the standard input. A regular file is checked in full before the first event is sent."`
	AfterSeq *uint64     `env:"-" placeholder:"SEQ" help:"Number the events from SEQ+1 and ignore their \"seq\" fields. Without it, \"seq\" fields are kept, and events without one start at 1."`
	ClientID string      `env:"-" help:"Client ID of the lines that have none."`
	Client   clientFlags `embed:""`
}

func (c *importCommand) Run(ctx context.Context) error {
	defer c.File.Close()
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	// A wrong address or token should not cost a pass over the file.
	head, err := client.ReadHead(ctx, c.Store)
	if err != nil {
		return err
	}
	input, err := sliceRegularFile(c.File)
	if err != nil {
		return err
	}
	var totalCount uint64
	lines := c.readLines(ctx, c.File)
	if input != nil {
		lines = func(yield func(*jsonlines.Line, error) bool) { c.readLines(ctx, startPass(input))(yield) }
		if totalCount, err = c.checkFile(ctx, client, head.Seq, lines); err != nil {
			return fmt.Errorf("%w (nothing was imported)", err)
		}
	}
	times := timeCheck{}
	if times.previousMs, err = readLastCommitTime(ctx, client, c.Store, head.Seq); err != nil {
		return err
	}
	err = c.importLines(ctx, client, func(yield func(*jsonlines.Line, error) bool) {
		for line, err := range lines {
			if err == nil && line.Seq > head.Seq {
				_ = times.addLine(line) // A pipe's earlier lines are already imported, so only the report remains.
			}
			if !yield(line, err) {
				return
			}
		}
	}, totalCount)
	if times.changedCount > 0 {
		fmt.Fprintf(os.Stderr, "The committed_at of %d lines, from line %d on, is before the previous event's or in the future. Their events get the nearest time in between.\n",
			times.changedCount, times.firstChangedLine)
	}
	if errors.Is(err, eventlog.ErrHistoryMismatch) {
		return fmt.Errorf("%w; import into an empty store, append with --after-seq set to the store's head, or add only the missing events with lineal push", err)
	}
	return err
}

// readLines yields the events of source with consecutive sequence numbers.
func (c *importCommand) readLines(ctx context.Context, source io.Reader) iter.Seq2[*jsonlines.Line, error] {
	return func(yield func(*jsonlines.Line, error) bool) {
		var nextSeq uint64
		for line, err := range jsonlines.Read(ctx, source, jsonlines.Defaults{ClientID: c.ClientID}) {
			// An exported event without a time was committed at an unknown one.
			if err == nil && line.Seq == 0 {
				line.CommitTimeMs = cmp.Or(line.CommitTimeMs, apiclient.ImportTime)
			}
			switch {
			case err != nil:
			case c.AfterSeq != nil:
				line.Seq = cmp.Or(nextSeq, *c.AfterSeq+1)
			case line.Seq != 0 && nextSeq != 0 && line.Seq != nextSeq:
				err = fmt.Errorf("line %d: seq is %d, expected %d; pass --after-seq to renumber the events", line.Number, line.Seq, nextSeq)
			default:
				line.Seq = cmp.Or(nextSeq, line.Seq, 1)
			}
			if err != nil {
				yield(nil, fmt.Errorf("%s: %w", c.File.Name(), err))
				return
			}
			if nextSeq = line.Seq + 1; !yield(line, nil) {
				return
			}
		}
	}
}

// checkFile applies the store's schema to the lines after headSeq, as a node does.
func (c *importCommand) checkFile(ctx context.Context, client *apiclient.Client, headSeq uint64, lines iter.Seq2[*jsonlines.Line, error]) (eventCount uint64, _ error) {
	schema, err := fetchSchema(ctx, client, c.Store)
	if err != nil {
		return 0, err
	}
	return checkLines(func(yield func(*jsonlines.Line, error) bool) {
		var times timeCheck
		for line, err := range lines {
			if err == nil && line.Seq > headSeq {
				if err = times.addLine(line); err == nil && schema != nil {
					if err = schema.CheckImportedEvent(&line.Event); err != nil {
						err = describeViolation(line, err)
					}
				}
				if err != nil {
					err = fmt.Errorf("%s: %w", c.File.Name(), err)
				}
			}
			if !yield(line, err) {
				return
			}
		}
	})
}

// checkLines finds a bad line before the import starts, since events cannot be removed.
func checkLines(lines iter.Seq2[*jsonlines.Line, error]) (eventCount uint64, err error) {
	var checkedCount atomic.Uint64
	defer showProgress("Checking", 0, checkedCount.Load)()
	err = jsonlines.CheckUniqueIDs(func(yield func(*jsonlines.Line, error) bool) {
		checkedCount.Store(0)
		for line, err := range lines {
			if checkedCount.Add(1); !yield(line, err) {
				return
			}
		}
	})
	return checkedCount.Load(), err
}

func (c *importCommand) importLines(ctx context.Context, client *apiclient.Client, lines iter.Seq2[*jsonlines.Line, error], totalCount uint64) (err error) {
	var importer *apiclient.Importer
	var startSeq uint64
	// The last element is the line of lastSeq. Those of confirmed events are discarded.
	var lineNumbers []int
	var lastSeq uint64
	stopProgress := func() {}
	for line, readError := range lines {
		if err = readError; err == nil && importer == nil {
			// The first line determines the start position.
			startSeq = line.Seq - 1
			if importer, err = client.NewImporter(ctx, c.Store, startSeq); err == nil {
				stopProgress = showProgress("Importing", totalCount, func() uint64 { return importer.ConfirmedSeq() - startSeq })
			}
		}
		if err != nil {
			break
		}
		lineNumbers, lastSeq = append(lineNumbers, line.Number), line.Seq
		if unconfirmedCount := lastSeq - max(importer.ConfirmedSeq(), min(importer.SkippedSeq(), lastSeq)); unconfirmedCount < uint64(len(lineNumbers)) {
			lineNumbers = lineNumbers[uint64(len(lineNumbers))-unconfirmedCount:]
		}
		if importer.AddWithTime(&line.Event, line.CommitTimeMs) != nil {
			break
		}
	}
	var skippedCount, importedCount uint64
	if importer != nil {
		_, closeError := importer.Close()
		if refusal, isRefusal := errors.AsType[apiclient.RefusedEventError](closeError); isRefusal {
			// It precedes a line that could not be read.
			err = fmt.Errorf("%s: line %d: %w", c.File.Name(), lineNumbers[len(lineNumbers)-1-int(lastSeq-refusal.Seq)], closeError)
		}
		err = cmp.Or(err, closeError)
		skippedCount = min(importer.SkippedSeq(), importer.ConfirmedSeq()) - startSeq
		importedCount = importer.ConfirmedSeq() - startSeq - skippedCount
	}
	stopProgress()
	if err == nil || importedCount > 0 {
		fmt.Fprintf(os.Stderr, "Imported %d events into store %q; it already had %d.\n", importedCount, c.Store, skippedCount)
	}
	return err
}
