package main

import (
	"context"
	"runtime/debug"
	"sync/atomic"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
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
	writeLines func(text []byte, cursor eventlog.SignedCursor) error
	// head is from the start of the copy. Blocks have no signatures, so no earlier cursor is signed.
	cursor, head eventlog.SignedCursor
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

// resolveStart verifies the start position of query and reads no event.
func (c *lineCopy) resolveStart(ctx context.Context, query apiwire.Query) error {
	query.UntilSeq, query.IsUntilHead = new(uint64), false
	page, err := c.client.ReadPage(ctx, c.storeID, query)
	if err == nil {
		c.head, err = c.client.ReadSignedHead(ctx, c.storeID)
	}
	if err == nil {
		c.cursor = c.addSignature(page.Cursor)
	}
	return err
}

func (c *lineCopy) addSignature(cursor eventlog.Cursor) eventlog.SignedCursor {
	if cursor == c.head.Cursor {
		return c.head
	}
	return eventlog.SignedCursor{Cursor: cursor}
}

func (c *lineCopy) copyBlocks(ctx context.Context, endSeq uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := c.client.ReadBlocks(ctx, c.storeID, apiwire.Query{UntilSeq: &endSeq}.ResumeAtSigned(c.cursor))
	for encoded, err := range parallel.Map(ctx, blocks, copyLookahead, c.encodeBlock) {
		if err == nil {
			err = c.writeEvents(encoded.text, encoded.eventCount, c.addSignature(encoded.end))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *lineCopy) encodeBlock(block eventlog.Block) (encodedBlock, error) {
	encoded := encodedBlock{text: make([]byte, 0, apiwire.EstimateTextSize(block)), end: block.End}
	var cursor *eventlog.SignedCursor
	if c.hasCursors {
		cursor = &eventlog.SignedCursor{Cursor: block.Start}
	}
	reader, times, topics := eventlog.NewReader(block.Data), block.Metadata.ReadTimes(), block.Metadata.ReadTopics()
	for seq := block.Start.Seq + 1; reader.Next(); seq++ {
		commitTimeMs := times.Next()
		reader.Record.Topics = topics.Next()
		if cursor != nil {
			*cursor = c.addSignature(cursor.Advance(reader.Record.Bytes, 1))
		}
		if event := &reader.Record.Event; c.filter.Matches(event) {
			event.Seq = seq
			encoded.text, encoded.eventCount = jsonlines.AppendLine(encoded.text, event, commitTimeMs, cursor), encoded.eventCount+1
		}
	}
	return encoded, reader.Err()
}

func (c *lineCopy) copyLiveEvents(ctx context.Context) error {
	for message, err := range c.client.Stream(ctx, c.storeID, apiwire.Query{Filter: c.filter}.ResumeAtSigned(c.cursor)) {
		if err == nil && message.Kind == apiwire.KindEvent {
			err = c.writeEvents(jsonlines.AppendLine(nil, &message.Event, message.CommitTimeMs, nil), 1, message.GetSignedCursor())
		} else if err == nil {
			err = c.writeEvents(nil, 0, message.GetSignedCursor())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *lineCopy) writeEvents(text []byte, eventCount int, cursor eventlog.SignedCursor) error {
	if err := c.writeLines(text, cursor); err != nil {
		return err
	}
	c.scannedCount.Add(cursor.Seq - c.cursor.Seq)
	c.cursor, c.exportedCount = cursor, c.exportedCount+uint64(eventCount)
	return nil
}
