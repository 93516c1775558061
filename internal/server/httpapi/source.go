package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/logread"
)

// logSource reads logs from the cluster, or from this node's replicas only.
type logSource struct {
	source logread.Source
	*logread.Reader
	headTimeout time.Duration
}

func (l logSource) readHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	ctx, cancel := context.WithTimeout(ctx, l.headTimeout)
	defer cancel()
	head, err := l.source.ReadHead(ctx, storeID)
	if err != nil {
		return eventlog.Cursor{}, fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	return head, nil
}

func (s *Server) readHistory(ctx context.Context, storeID string) (backend.History, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.BackendTimeout)
	defer cancel()
	history, err := s.config.Backend.ReadHistory(ctx, storeID)
	if err != nil {
		return history, fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	return history, nil
}

// replicaSource adapts a Replica to logread.Source.
type replicaSource struct{ replica Replica }

func (r replicaSource) ReadHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	return r.replica.ReadLocalHead(ctx, storeID)
}

func (r replicaSource) ReadBlocks(ctx context.Context, storeID string, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return r.replica.ReadLocalBlocks(ctx, storeID, afterSeq, maxSize)
}

// logRead is a query that has been resolved against a fresh head.
type logRead struct {
	// Query has no IsUntilHead: UntilSeq replaces it.
	apiwire.Query
	log         logSource
	storeID     string
	start, head eventlog.Cursor
	signer      cursorSigner
	topicQuery  eventlog.TopicQuery
}

// startRead verifies the start position of the request.
func (s *Server) startRead(ctx context.Context, current *exchange) (read *logRead, err error) {
	storeID, query := current.storeID, current.query
	read = &logRead{Query: query, log: s.clusterLog, storeID: storeID, signer: cursorSigner{subscription: query.Subscription}}
	var history backend.History
	if query.IsLocal {
		// A replica alone knows neither the current epoch nor its cuts.
		read.log = s.localLog
		history.Head, err = read.log.readHead(ctx, storeID)
	} else if history, err = s.readHistory(ctx, storeID); query.Subscription == nil && current.acceptsSignedCursors() {
		read.signer = newCursorSigner(history.Key, storeID)
	}
	if read.head = history.Head; err != nil {
		return nil, err
	}
	read.topicQuery = eventlog.TopicQuery{StoreID: storeID, Key: history.Key, Subscription: query.Subscription}
	if query.IsUntilHead {
		read.UntilSeq, read.IsUntilHead = new(read.head.Seq), false
	}
	switch {
	case query.Cursor != nil && query.Subscription != nil:
		read.start, err = read.log.Unmask(ctx, storeID, query.Subscription, *query.Cursor, read.head)
	case query.Cursor != nil:
		read.start, err = *query.Cursor, read.log.Verify(ctx, storeID, *query.Cursor, read.head)
		if !query.IsLocal {
			err = read.log.CheckProof(ctx, s.config.Backend, storeID, eventlog.SignedCursor{Cursor: read.start, Signature: query.Signature}, err)
		}
	case query.AfterSeq != nil:
		read.start, err = read.log.Resolve(ctx, storeID, *query.AfterSeq, read.head)
		if err == nil && history.CutSeq != nil && *query.AfterSeq > *history.CutSeq && !query.TrustsSeq {
			err = newCutError(storeID, "after_seq", "cursor", *query.AfterSeq, *history.CutSeq)
		}
	case query.Since != nil:
		read.start, err = read.log.ResolveTime(ctx, storeID, *query.Since, read.head)
	case query.IsFromHead || query.IsBackward:
		read.start = read.head
	default:
		read.start = eventlog.StartCursor(storeID)
	}
	if read.start.Seq > read.head.Seq {
		// The head has moved to the start position since the first read of it.
		read.head = read.start
	}
	return read, err
}

// selects reports whether the response includes event.
func (r *logRead) selects(event *eventlog.Event) bool {
	return r.Subscription.Selects(event) && r.Filter.Matches(event)
}

func (r *logRead) selectsAll() bool { return r.Subscription == nil && r.Filter.IsEmpty() }

// getEndSeq returns the position at which a read of the existing events ends.
func (r *logRead) getEndSeq() uint64 {
	switch {
	case r.UntilSeq != nil:
		return min(*r.UntilSeq, r.head.Seq)
	case r.IsBackward:
		return 0
	}
	return r.head.Seq
}

// isComplete reports whether a forward read has reached its bound after event seq.
func (r *logRead) isComplete(seq uint64) bool { return r.UntilSeq != nil && seq >= *r.UntilSeq }

// blockScan is the position of a scan within an uncompressed block. It hashes the
// records only when a cursor is needed, which is faster for many records at once.
type blockScan struct {
	eventlog.Reader
	// unhashed starts with the records after cursor.
	cursor   eventlog.Cursor
	unhashed []byte
	// commitTimeMs is that of the current record.
	commitTimeMs int64
}

// getCursor returns the position after the current record.
func (s *blockScan) getCursor() eventlog.Cursor {
	size := len(s.unhashed) - len(s.Rest())
	s.cursor, s.unhashed = s.cursor.Advance(s.unhashed[:size], int(s.Record.Seq-s.cursor.Seq)), s.Rest()
	return s.cursor
}

// scanForward calls visit at each event of block, which is uncompressed, and returns the
// position after the last. It stops at the bound of r or when visit returns false.
func (r *logRead) scanForward(block eventlog.Block, visit func(*blockScan) bool) (eventlog.Cursor, error) {
	scan, times := &blockScan{Reader: eventlog.NewReader(block.Data), cursor: block.Start, unhashed: block.Data}, block.Metadata.ReadTimes()
	topics := block.Metadata.ReadTopics()
	for scan.Record.Seq = block.Start.Seq; !r.isComplete(scan.Record.Seq) && scan.Next(); {
		scan.commitTimeMs, scan.Record.Topics = times.Next(), topics.Next()
		if scan.Record.Seq++; !visit(scan) {
			break
		}
	}
	if err := scan.Err(); err != nil {
		return eventlog.Cursor{}, fmt.Errorf("event %d of store %q (%s): %w", scan.Record.Seq+1, r.storeID, err.Error(), eventlog.ErrCorrupt)
	}
	return scan.getCursor(), nil
}

func (r *logRead) setStreamHeaders(response http.ResponseWriter, contentType string) {
	setContentHeaders(response, contentType)
	response.Header().Set(apiwire.StartCursorHeader, r.signer.Sign(r.start).String())
	response.Header().Set(apiwire.HeadSeqHeader, strconv.FormatUint(r.head.Seq, 10))
}

func (s *Server) serveHead(ctx context.Context, current *exchange) error {
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	WriteJSON(current.response, apiwire.SignedPosition{Cursor: read.signer.Sign(read.head), HeadSeq: read.head.Seq})
	return nil
}
