package apiclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// blockLookahead bounds the blocks that are decompressed ahead of the consumer.
const blockLookahead = 4

// ReadBlocks yields the log from query's start to its end, by default the head at
// the time of the call. The blocks are uncompressed, verified and consecutive, and
// the caller may keep them. query cannot filter. An error is the last item.
func (c *Client) ReadBlocks(ctx context.Context, storeID string, query apiwire.Query) iter.Seq2[eventlog.Block, error] {
	return c.readBlocks(ctx, storeID, query, true)
}

// ReadFromBlockStart is like ReadBlocks, but the first block keeps its events before query's start.
func (c *Client) ReadFromBlockStart(ctx context.Context, storeID string, query apiwire.Query) iter.Seq2[eventlog.Block, error] {
	return c.readBlocks(ctx, storeID, query, false)
}

func (c *Client) readBlocks(ctx context.Context, storeID string, query apiwire.Query, isStartExact bool) iter.Seq2[eventlog.Block, error] {
	query.IsUntilHead = query.UntilSeq == nil
	return func(yield func(eventlog.Block, error) bool) {
		read, trimsStart := &resumableRead{query: query}, isStartExact
		err := c.retry(ctx, func(current *attempt) error {
			response, err := read.open(ctx, current, FormatStorePath(storeID, "blocks"))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			for block, err := range parallel.Map(ctx, splitBlocks(response.Body), blockLookahead, eventlog.Block.Decompress) {
				if err == nil {
					start := *read.query.Cursor
					if !trimsStart && block.Start.Seq < start.Seq && start.Seq < block.End.Seq {
						start = block.Start
					}
					block, err = trimBlock(block, start, *read.query.UntilSeq)
				}
				if err != nil {
					return fmt.Errorf("read block after seq %d from %s: %w", read.query.Cursor.Seq, current.baseURL, err)
				}
				read.query, current.hasProgressed, trimsStart = read.query.ResumeAt(block.End), true, true
				if !yield(block, nil) {
					return nil
				}
			}
			if !read.isComplete() {
				return fmt.Errorf("blocks from %s end at seq %d: %w", current.baseURL, read.query.Cursor.Seq, io.ErrUnexpectedEOF)
			}
			return nil
		})
		if err != nil {
			yield(eventlog.Block{}, fmt.Errorf("read blocks of store %q: %w", storeID, err))
		}
	}
}

func splitBlocks(body io.Reader) iter.Seq2[eventlog.Block, error] {
	return func(yield func(eventlog.Block, error) bool) {
		for reader := bufio.NewReader(body); ; {
			block, err := apiwire.ReadBlock(reader, eventlog.MaxPlainSize)
			if errors.Is(err, io.EOF) || !yield(block, err) || err != nil {
				return
			}
		}
	}
}

// trimBlock returns the part of a verified block that lies between cursor and untilSeq.
func trimBlock(block eventlog.Block, cursor eventlog.Cursor, untilSeq uint64) (_ eventlog.Block, err error) {
	if block, err = block.ResumeAt(cursor); err != nil {
		return eventlog.Block{}, err
	}
	return block.SliceUntil(untilSeq)
}
