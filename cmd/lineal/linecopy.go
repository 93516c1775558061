package main

import (
	"context"
	"runtime/debug"
	"sync/atomic"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/jsonlines"
)

const (
	// copyLookahead bounds the blocks that are encoded ahead of the output.
	copyLookahead   = 4
	copyMemoryLimit = 52 << 20
)

// relaxCollector suits a command that allocates gigabytes over a live heap of a few megabytes,
// and so would collect garbage every few blocks; see journal/bulk-transfer.md.
func relaxCollector(memoryLimit int64) {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(memoryLimit)
}

// lineCopy copies a store's events to writeLines.
type lineCopy struct {
	client  *apiclient.Client
	storeID string
	filter  apiwire.Filter
	// hasCursors adds its cursor to each line of copyBlocks.
	hasCursors bool
	writeLines func(text []byte, cursor eventlog.Cursor) error
	cursor     eventlog.Cursor
	// scannedCount includes the events that the filter skipped.
	scannedCount  atomic.Uint64
	exportedCount uint64
}

// encodedBlock holds the lines of the selected events of a block.
type encodedBlock struct {
	text       []byte
	eventCount int
	end        eventlog.Cursor
}

func (c *lineCopy) copyBlocks(ctx context.Context, endSeq uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := c.client.ReadBlocks(ctx, c.storeID, apiwire.Query{UntilSeq: &endSeq}.ResumeAt(c.cursor))
	for encoded, err := range parallel.Map(ctx, blocks, copyLookahead, c.encodeBlock) {
		if err == nil {
			err = c.writeEvents(encoded.text, encoded.eventCount, encoded.end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *lineCopy) encodeBlock(block eventlog.Block) (encodedBlock, error) {
	encoded := encodedBlock{text: make([]byte, 0, apiwire.EstimateTextSize(block)), end: block.End}
	var cursor *eventlog.Cursor
	if c.hasCursors {
		cursor = new(block.Start)
	}
	reader := eventlog.NewReader(block.Data)
	for seq := block.Start.Seq + 1; reader.Next(); seq++ {
		if cursor != nil {
			*cursor = cursor.Advance(reader.Record.Bytes, 1)
		}
		if event := &reader.Record.Event; c.filter.Matches(event) {
			event.Seq = seq
			encoded.text, encoded.eventCount = jsonlines.AppendLine(encoded.text, event, cursor), encoded.eventCount+1
		}
	}
	return encoded, reader.Err()
}

func (c *lineCopy) copyLiveEvents(ctx context.Context) error {
	for message, err := range c.client.Stream(ctx, c.storeID, apiwire.Query{Filter: c.filter}.ResumeAt(c.cursor)) {
		if err == nil && message.Kind == apiwire.KindEvent {
			err = c.writeEvents(jsonlines.AppendLine(nil, &message.Event, nil), 1, message.Cursor)
		} else if err == nil {
			err = c.writeEvents(nil, 0, message.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *lineCopy) writeEvents(text []byte, eventCount int, cursor eventlog.Cursor) error {
	if err := c.writeLines(text, cursor); err != nil {
		return err
	}
	c.scannedCount.Add(cursor.Seq - c.cursor.Seq)
	c.cursor, c.exportedCount = cursor, c.exportedCount+uint64(eventCount)
	return nil
}
