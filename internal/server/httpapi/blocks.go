package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func (s *Server) startBlockRead(ctx context.Context, current *exchange) (*logRead, error) {
	read, err := s.startRead(ctx, current)
	if err == nil && read.UntilSeq != nil {
		// Blocks are never awaited, so a bound must be in the history.
		read.head, err = read.log.findHeadAtLeast(ctx, current.storeID, *read.UntilSeq, read.head)
	}
	return read, err
}

// findHeadAtLeast returns head, or the cursor of seq if that is a later position.
func (l logSource) findHeadAtLeast(ctx context.Context, storeID string, seq uint64, head eventlog.Cursor) (eventlog.Cursor, error) {
	if seq <= head.Seq {
		return head, nil
	}
	return l.Resolve(ctx, storeID, seq, head)
}

// serveBlocks sends the blocks of a range as they are stored.
func (s *Server) serveBlocks(ctx context.Context, current *exchange) error {
	read, err := s.startBlockRead(ctx, current)
	if err != nil {
		return err
	}
	read.setStreamHeaders(current.response, apiwire.BlocksContentType)
	var encoded []byte
	for seq := read.start.Seq; seq < read.getEndSeq() && ctx.Err() == nil; {
		block, err := read.log.ReadAfter(ctx, read.storeID, seq)
		if err != nil {
			return err
		}
		encoded, seq = apiwire.AppendBlock(encoded[:0], block), block.End.Seq
		if err := current.writeBody(encoded); err != nil {
			return err
		}
	}
	return ctx.Err()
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
	block, err := read.log.ReadAfter(ctx, read.storeID, read.start.Seq)
	if err != nil {
		return err
	}
	if !block.IsCompressed || read.IsLocal {
		return current.writeBody(apiwire.AppendBlock(nil, block))
	}
	// A relative reference keeps a proxy's path prefix.
	current.response.Header().Set("Location", "blocks/"+block.End.String())
	current.response.WriteHeader(http.StatusTemporaryRedirect)
	return nil
}

// serveSealedBlock sends the sealed block that ends at the cursor in the path. The
// cursor's prefix hash determines the events, so the response is immutable.
func (s *Server) serveSealedBlock(ctx context.Context, current *exchange) error {
	end, err := eventlog.ParseCursor(path.Base(current.request.URL.Path))
	if err != nil {
		return err
	}
	head, err := s.clusterLog.readHead(ctx, current.storeID)
	if err == nil {
		err = s.clusterLog.Verify(ctx, current.storeID, end, head)
	}
	if err != nil {
		return err
	}
	block, err := s.clusterLog.ReadBefore(ctx, current.storeID, end.Seq)
	if err != nil {
		return err
	}
	if !block.IsCompressed || block.End != end {
		return &apiwire.Error{
			Status: http.StatusNotFound, Code: apiwire.CodeNotFound,
			Message: fmt.Sprintf("no sealed block of store %q ends at seq %d on this node", current.storeID, end.Seq),
		}
	}
	body := apiwire.AppendBlock(nil, block)
	if err := current.responseMemory.growTo(cap(body)); err != nil {
		return err
	}
	setContentHeaders(current.response, apiwire.BlocksContentType)
	current.response.Header().Set("Cache-Control", "private, max-age=31536000, immutable")
	// Replicas may compress the same events differently, so If-Range needs a hash of the bytes.
	current.response.Header().Set("ETag", fmt.Sprintf(`"%016x"`, xxh3.Hash(body)))
	http.ServeContent(pacedWriter{current.response}, current.request, "", time.Time{}, bytes.NewReader(body))
	return nil
}
