package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type (
	lineIterator  = iter.Seq2[*jsonlines.Line, error]
	batchIterator = iter.Seq2[[]eventlog.Event, error]
)

// formatRunEventID has the form PREFIX.COUNTER, which the deduplication index stores compactly.
func formatRunEventID(runID string, eventNumber uint64) string {
	return runID + "." + strconv.FormatUint(eventNumber, 10)
}

// readLines yields the events of input, each with an ID. The result can be iterated several times.
func (c *pushCommand) readLines(ctx context.Context, input *io.SectionReader) lineIterator {
	return func(yield func(*jsonlines.Line, error) bool) {
		// Blank lines do not count, and lines with an ID do, so that adding either changes no other ID.
		var eventNumber uint64
		for line, err := range jsonlines.Read(ctx, startPass(input), jsonlines.Defaults{ClientID: c.ClientID, IsIDOptional: true}) {
			switch eventNumber++; {
			case err != nil || line.ID != "":
			case c.RunID == nil:
				err = fmt.Errorf(`line %d has no "id"; give every line one, or name this input with --run-id, so that a rerun stores no event twice`, line.Number)
			default:
				line.ID = formatRunEventID(*c.RunID, eventNumber)
				if err = line.ValidateIdentity(); err != nil {
					err = fmt.Errorf("line %d with --run-id: %w", line.Number, err)
				}
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
	}
}

// splitBatches yields as few pushes as the limits and the client IDs allow.
func splitBatches(lines lineIterator) batchIterator {
	return func(yield func([]eventlog.Event, error) bool) {
		var events []eventlog.Event
		var size int
		for line, err := range lines {
			if err != nil {
				yield(nil, err)
				return
			}
			eventSize := len(eventlog.NewRecord(&line.Event).Bytes) + line.GetTopicSize()
			if len(events) == eventlog.MaxPushEventCount || size+eventSize > eventlog.MaxPushSize || (len(events) > 0 && line.ClientID != events[0].ClientID) {
				if !yield(events, nil) {
					return
				}
				events, size = events[:0], 0
			}
			events, size = append(events, line.Event), size+eventSize
		}
		if len(events) == 0 {
			yield(nil, errors.New("the input has no events"))
		} else {
			yield(events, nil)
		}
	}
}

// checkInput finds a bad line before anything is sent, since events cannot be removed.
func (c *pushCommand) checkInput(lines lineIterator) (eventCount int, err error) {
	batchCount := 0
	for events, err := range splitBatches(lines) {
		if err != nil {
			return 0, err
		}
		eventCount, batchCount = eventCount+len(events), batchCount+1
	}
	if c.hasBase() && batchCount > 1 {
		return 0, fmt.Errorf("--base-cursor and --base-seq need events of one client that fit one push (%d events, %d bytes), but the input needs %d pushes",
			eventlog.MaxPushEventCount, eventlog.MaxPushSize, batchCount)
	}
	return eventCount, jsonlines.CheckUniqueIDs(lines)
}
