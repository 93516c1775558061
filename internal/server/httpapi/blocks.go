package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// generationParameter keeps a client's cache from answering for another generation of the store.
const generationParameter = "generation"

func (s *Server) startBlockRead(ctx context.Context, current *exchange) (*logRead, error) {
	read, err := s.startRead(ctx, current)
	if err == nil && read.UntilSeq != nil {
		// Blocks are never awaited, so a bound must be in the history.
		read.head, err = read.log.findHeadAtLeast(ctx, read.LogID, *read.UntilSeq, read.head)
	}
	return read, err
}

// findHeadAtLeast returns head, or the cursor of seq if that is a later position.
func (l logSource) findHeadAtLeast(ctx context.Context, log eventlog.LogID, seq uint64, head eventlog.Cursor) (eventlog.Cursor, error) {
	if seq <= head.Seq {
		return head, nil
	}
	return l.Resolve(ctx, log, seq, head)
}

// serveBlocks sends the blocks of a range as they are stored, except where newRangeReader trims one.
func (s *Server) serveBlocks(ctx context.Context, current *exchange) error {
	read, err := s.startBlockRead(ctx, current)
	if err != nil {
		return err
	}
	read.setStreamHeaders(current.response, apiwire.BlocksContentType)
	for cursor := read.start; cursor.Seq < read.getEndSeq() && ctx.Err() == nil; {
		block, buffer, err := current.retainBlock(ctx, current.newRangeReader(read, cursor), read.LogID, cursor.Seq)
		if err != nil {
			return err
		}
		cursor, err = block.End, current.writeBlock(block)
		if buffer.Release(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// newRangeReader reads the block of a response that has reached cursor.
func (e *exchange) newRangeReader(read *logRead, cursor eventlog.Cursor) blockReader {
	return func(ctx context.Context, log eventlog.LogID, seq uint64) (eventlog.Block, error) {
		block, err := read.log.ReadAfter(ctx, log, seq)
		var trimBlock func() (eventlog.Block, error)
		switch {
		case err != nil:
			return block, err
		case cursor != read.start && block.Start != cursor:
			// After a merge, or on another replica, the block also has events that were sent.
			trimBlock = func() (eventlog.Block, error) {
				rest, err := block.ResumeAt(cursor)
				return rest.Compress(), err
			}
		case cursor == read.start && len(block.Data) > eventlog.TargetBlockSize && read.isComplete(block.End.Seq):
			// A client keeps nothing of an incomplete block, so an unstable link might never deliver a large one.
			trimBlock = func() (eventlog.Block, error) { return trimToRange(block, seq, *read.UntilSeq) }
		default:
			return block, nil
		}
		err = read.log.RunInLane(ctx, log.StoreID, func() (size int, err error) {
			size = 2*block.GetStoredSize() + block.PlainSize
			if err := reserveBuffer(&e.responseMemory, size); err != nil {
				return 0, err
			}
			block, err = trimBlock()
			return size, err
		})
		return block, err
	}
}

// trimToRange returns the events afterSeq+1 to untilSeq of block, and earlier ones up to a total of TargetBlockSize bytes.
func trimToRange(block eventlog.Block, afterSeq, untilSeq uint64) (eventlog.Block, error) {
	part, err := block.Decompress()
	if err == nil {
		part, err = part.SliceUntil(untilSeq)
	}
	if err != nil {
		return eventlog.Block{}, err
	}
	startSeq, reader := part.Start.Seq, eventlog.NewReader(part.Data)
	for startSeq < afterSeq && len(reader.Rest()) > eventlog.TargetBlockSize && reader.Next() {
		startSeq++
	}
	if part, err = part.SliceAfter(startSeq); err != nil || part.EventCount() == block.EventCount() {
		return block, err
	}
	return part.Compress(), nil
}

// blockKey identifies interchangeable blocks.
type blockKey struct {
	rangeKey
	isCompressed bool
}

type blockReader func(ctx context.Context, log eventlog.LogID, seq uint64) (eventlog.Block, error)

// retainBlock reads a block, whose data is in a buffer that all its readers share.
// The caller must release that.
func (e *exchange) retainBlock(ctx context.Context, read blockReader, log eventlog.LogID, seq uint64) (retained eventlog.Block, buffer *memory.Buffer, err error) {
	err = e.prepareBody(ctx, func() error {
		block, err := read(ctx, log, seq)
		if err != nil {
			return err
		}
		key := blockKey{rangeKey{log, block.Start, block.End}, block.IsCompressed}
		if buffer = e.server.memory.responseBodies.FindBuffer(key); buffer == nil {
			if err := reserveBuffer(&e.responseMemory, cap(block.Data)); err != nil {
				return err
			}
			buffer = e.responseMemory.ShareBuffer(key, block.Data)
		}
		retained = block
		retained.Data = buffer.Data
		return nil
	})
	if e.responseMemory.Release(); err != nil {
		buffer.Release()
		return eventlog.Block{}, nil, err
	}
	return retained, buffer, nil
}

func (e *exchange) writeBlock(block eventlog.Block) error {
	return e.writeBody(apiwire.AppendBlockHeader(nil, block), block.Data)
}

// serveNextBlock redirects to the permanent URL of the block after the start position.
// That position alone cannot name the block: after a restore, other events follow it.
func (s *Server) serveNextBlock(ctx context.Context, current *exchange) error {
	read, err := s.startBlockRead(ctx, current)
	if err != nil {
		return err
	}
	read.setStreamHeaders(current.response, apiwire.BlocksContentType)
	if read.start.Seq >= read.getEndSeq() {
		current.response.WriteHeader(http.StatusNoContent)
		return nil
	}
	block, buffer, err := current.retainBlock(ctx, read.log.ReadAfter, read.LogID, read.start.Seq)
	if err != nil {
		return err
	}
	defer buffer.Release()
	if !block.IsSealed || read.IsLocal {
		return current.writeBlock(block)
	}
	current.redirectToBlock("blocks/", block.End, read.Generation)
	return nil
}

// redirectToBlock takes the relative path of the blocks, because a relative reference keeps a proxy's path prefix.
func (e *exchange) redirectToBlock(blocksPath string, end eventlog.Cursor, generation eventlog.StoreGeneration) {
	query := selectAddressingQuery(e.request)
	query.Set(generationParameter, generation.String())
	e.response.Header().Set("Cache-Control", "no-store")
	e.response.Header().Set("Location", blocksPath+end.String()+"?"+query.Encode())
	e.response.WriteHeader(http.StatusTemporaryRedirect)
}

// serveSealedBlock sends the sealed block that ends at the cursor in the path. The
// cursor's prefix hash determines the events, and the generation their topics and commit times, so the response is immutable.
func (s *Server) serveSealedBlock(ctx context.Context, current *exchange) error {
	end, err := eventlog.ParseCursor(path.Base(current.request.URL.Path))
	if err != nil {
		return err
	}
	log, history, err := s.clusterLog.openLog(ctx, current.storeID)
	if err != nil {
		return err
	}
	if err := s.clusterLog.Verify(ctx, log, end, history.Head); err != nil {
		return err
	}
	if requested := current.request.URL.Query().Get(generationParameter); requested != "" && requested != log.Generation.String() {
		current.redirectToBlock("./", end, log.Generation)
		return nil
	}
	var body []byte
	err = current.prepareBody(ctx, func() error {
		block, err := s.clusterLog.ReadBefore(ctx, log, end.Seq)
		if err == nil && !block.IsSealed {
			// The redirect may be from a node that has read another replica, or from before a crash.
			err = s.clusterLog.RunInLane(ctx, current.storeID, func() (size int, err error) {
				block, err = s.config.Replica.FindSealedBlock(ctx, log, end.Seq)
				return len(block.Data), err
			})
		}
		if err != nil {
			return err
		}
		if !block.IsSealed || block.End != end {
			return &apiwire.Error{
				Status: http.StatusNotFound, Code: apiwire.CodeNotFound,
				Message: fmt.Sprintf("no sealed block of store %q ends at seq %d", current.storeID, end.Seq),
			}
		}
		if err = reserveBuffer(&current.responseMemory, block.GetStoredSize()); err == nil {
			body = apiwire.AppendBlock(nil, block)
		}
		return err
	})
	if err != nil {
		return err
	}
	current.writeImmutableBody(apiwire.BlocksContentType, body)
	return nil
}

func (e *exchange) writeImmutableBody(contentType string, body []byte) {
	setContentHeaders(e.response, contentType)
	e.response.Header().Set("Cache-Control", "private, max-age=31536000, immutable")
	// Replicas may compress the same data differently, so If-Range needs a hash of the bytes.
	e.response.Header().Set("ETag", fmt.Sprintf(`"%016x"`, xxh3.Hash(body)))
	http.ServeContent(e.newBodyWriter(len(body)), e.request, "", time.Time{}, bytes.NewReader(body))
}
