package apiclient

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
)

// ReadBlocks yields the log from query's start to its end, by default the head at
// the time of the call. The blocks are uncompressed, verified and consecutive, and
// the caller may keep them. query cannot filter. An error is the last item.
func (c *Client) ReadBlocks(ctx context.Context, storeID string, query apiwire.Query) iter.Seq2[eventlog.Block, error] {
	query.IsUntilHead = query.UntilSeq == nil
	return func(yield func(eventlog.Block, error) bool) {
		read := &resumableRead{query: query}
		err := c.retry(ctx, func(current *attempt) error {
			response, err := read.open(ctx, current, FormatStorePath(storeID, "blocks"))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body := bufio.NewReader(response.Body)
			for !read.isComplete() {
				block, err := readNextBlock(body, *read.query.Cursor, *read.query.UntilSeq)
				if err != nil {
					return fmt.Errorf("read block after seq %d from %s: %w", read.query.Cursor.Seq, current.baseURL, err)
				}
				*read.query.Cursor, current.hasProgressed = block.End, true
				if !yield(block, nil) {
					return nil
				}
			}
			// Reading the end of the body lets the transport reuse the connection.
			_, _ = io.CopyN(io.Discard, body, 1)
			return nil
		})
		if err != nil {
			yield(eventlog.Block{}, fmt.Errorf("read blocks of store %q: %w", storeID, err))
		}
	}
}

// readNextBlock returns the part of the next block that lies between cursor and untilSeq.
func readNextBlock(body *bufio.Reader, cursor eventlog.Cursor, untilSeq uint64) (eventlog.Block, error) {
	block, err := apiwire.ReadBlock(body, eventlog.MaxPlainSize)
	if err != nil {
		return eventlog.Block{}, err
	}
	if block, err = block.SliceAfter(cursor.Seq); err != nil {
		return eventlog.Block{}, err
	}
	if block.Start != cursor || block.End.Seq == cursor.Seq {
		return eventlog.Block{}, fmt.Errorf("block does not continue cursor %s: %w", cursor, eventlog.ErrCorrupt)
	}
	return block.SliceUntil(untilSeq)
}
