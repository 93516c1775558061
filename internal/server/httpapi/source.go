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

// maxSinceLead is the longest wait for the time of since, which tolerates a reader whose clock is ahead.
const maxSinceLead = 2 * time.Second

type historyReader interface {
	ReadHistory(ctx context.Context, storeID string) (backend.History, error)
}

// logSource reads logs from the cluster, or from this node's replicas only.
type logSource struct {
	*logread.Reader
	histories   historyReader
	headTimeout time.Duration
}

// openLog returns the current generation of a store, and its fresh head.
func (l logSource) openLog(ctx context.Context, storeID string) (eventlog.LogID, backend.History, error) {
	ctx, cancel := context.WithTimeout(ctx, l.headTimeout)
	defer cancel()
	history, err := l.histories.ReadHistory(ctx, storeID)
	if err != nil {
		return eventlog.LogID{}, history, fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	return eventlog.LogID{StoreID: storeID, Generation: history.Generation}, history, nil
}

// replicaSource adapts a Replica to logread.Source.
type replicaSource struct{ replica Replica }

func (r replicaSource) ReadHistory(ctx context.Context, storeID string) (backend.History, error) {
	return r.replica.ReadLocalHistory(ctx, storeID)
}

func (r replicaSource) ReadLogHead(ctx context.Context, log eventlog.LogID) (eventlog.Cursor, error) {
	history, err := r.ReadHistory(ctx, log.StoreID)
	if err == nil && history.Generation != log.Generation {
		err = backend.ErrGenerationChanged
	}
	return history.Head, err
}

func (r replicaSource) ReadBlocks(ctx context.Context, log eventlog.LogID, afterSeq uint64, maxSize int) ([]eventlog.Block, error) {
	return r.replica.ReadLocalBlocks(ctx, log, afterSeq, maxSize)
}

// logRead is a query that has been resolved against a fresh head.
type logRead struct {
	// Query has no IsUntilHead: UntilSeq replaces it.
	apiwire.Query
	eventlog.LogID
	log         logSource
	start, head eventlog.Cursor
	signer      cursorSigner
}

// startRead verifies the start position of the request.
func (s *Server) startRead(ctx context.Context, current *exchange) (read *logRead, err error) {
	storeID, query := current.storeID, current.query
	read = &logRead{Query: query, log: s.clusterLog, signer: cursorSigner{subscription: query.Subscription}}
	if query.IsLocal {
		// A replica alone knows neither the current epoch nor its cuts.
		read.log = s.localLog
	}
	if query.Since != nil && time.Until(*query.Since) <= maxSinceLead {
		time.Sleep(time.Until(*query.Since))
	}
	startTime := time.Now()
	logID, history, err := read.log.openLog(ctx, storeID)
	if err != nil {
		return nil, err
	}
	read.LogID, read.head = logID, history.Head
	if !query.IsLocal && query.Subscription == nil && current.acceptsSignedCursors() {
		read.signer = newCursorSigner(history.Key, storeID)
	}
	if query.IsUntilHead {
		read.UntilSeq, read.IsUntilHead = new(read.head.Seq), false
	}
	switch {
	case query.Cursor != nil && query.Subscription != nil:
		read.start, err = read.log.Unmask(ctx, logID, query.Subscription, *query.Cursor, read.head)
	case query.Cursor != nil:
		read.start, err = *query.Cursor, read.log.Verify(ctx, logID, *query.Cursor, read.head)
		if !query.IsLocal {
			err = read.log.CheckProof(ctx, s.config.Backend, storeID, eventlog.SignedCursor{Cursor: read.start, Signature: query.Signature}, err)
		}
	case query.AfterSeq != nil:
		read.start, err = read.log.Resolve(ctx, logID, *query.AfterSeq, read.head)
		if err == nil && history.CutSeq != nil && *query.AfterSeq > *history.CutSeq && !query.TrustsSeq {
			err = newCutError(storeID, "after_seq", "cursor", *query.AfterSeq, *history.CutSeq)
		}
	case query.Since != nil:
		read.start, err = read.log.ResolveTime(ctx, logID, *query.Since, read.head)
		// Events before since would follow the head, and its cursor could not exclude them.
		if err == nil && read.start == read.head && query.Since.After(startTime) {
			err = fmt.Errorf("since is %s, which is in the future: the node's time is %s; for only new events, start at the head's cursor: %w",
				query.Since.Format(time.RFC3339Nano), startTime.UTC().Format(time.RFC3339Nano), eventlog.ErrInvalid)
		}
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

func (r *logRead) getTopicQuery() eventlog.TopicQuery {
	return eventlog.TopicQuery{LogID: r.LogID, Subscription: r.Subscription}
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
		return eventlog.Cursor{}, fmt.Errorf("event %d of store %q (%s): %w", scan.Record.Seq+1, r.StoreID, err.Error(), eventlog.ErrCorrupt)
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
