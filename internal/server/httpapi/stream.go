package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway"
)

const proxyBufferingHeader = "X-Accel-Buffering"

// eventStream encodes the batches of a follower as Server-Sent Events.
type eventStream struct {
	*logRead
	exchange *exchange
	follower *gateway.Follower
	// sharedText is set while the stream sends events that other streams may send too.
	sharedText *memory.Buffer
	// cursor is the position of the scan, and sentCursor the last one that the reader got.
	cursor, sentCursor eventlog.Cursor
	// status is the last KindCaughtUp or KindStale, or empty while the reader catches up.
	status apiwire.Kind
}

// encodedEvents is the text of a batch, and the cursors of the eventStream after it.
type encodedEvents struct {
	text               []byte
	cursor, sentCursor eventlog.Cursor
}

func (s *Server) serveStream(ctx context.Context, current *exchange) error {
	if current.query.IsFromHead {
		// A reconnect before the first event would start at a later head, and skip events.
		return fmt.Errorf("from=head does not apply to a stream; GET the store's /head and pass its cursor as the parameter cursor: %w", eventlog.ErrInvalid)
	}
	if token := current.request.Header.Get("Last-Event-ID"); token != "" {
		signed, err := eventlog.ParseSignedCursor(token)
		if err != nil {
			return fmt.Errorf("header Last-Event-ID: %w", err)
		}
		current.query = current.query.ResumeAtSigned(signed)
	}
	read, err := s.startRead(ctx, current)
	if err != nil {
		return err
	}
	if read.isComplete(read.start.Seq) {
		read.setStreamHeaders(current.response, apiwire.StreamContentType)
		// This status stops an EventSource from reconnecting.
		current.response.WriteHeader(http.StatusNoContent)
		return nil
	}
	follower, err := s.config.Gateway.Follow(read.LogID, read.start)
	if err != nil {
		return err
	}
	defer follower.Close()
	read.setStreamHeaders(current.response, apiwire.StreamContentType)
	current.response.Header().Set(proxyBufferingHeader, "no")

	stream := &eventStream{logRead: read, exchange: current, follower: follower, cursor: read.start, sentCursor: read.start}
	if err = stream.run(ctx); err != nil && current.hasResponded {
		reason := classifyError(cmp.Or(context.Cause(ctx), err))
		current.expiresAt = time.Time{} // The reason needs no right.
		isSent := current.flushText(apiwire.AppendStreamError(nil, reason, read.HasSignals)) == nil
		current.hasReportedEnd = isSent && read.UntilSeq == nil
	}
	return err
}

func isEventSource(request *http.Request) bool {
	return request.Header.Get("Accept") == apiwire.StreamContentType
}

// requestReconnect reports a temporary failure as a stream that ends at once, because
// any status but 200 stops an EventSource permanently.
func (e *exchange) requestReconnect(failure *apiwire.Error) {
	// Browsers add no jitter.
	delayMs := 1000*getRetryAfterS(failure) + rand.IntN(1000)
	body := apiwire.AppendStreamError(fmt.Appendf(nil, "retry: %d\n", delayMs), failure, e.query.HasSignals)
	announcedSize := len(body)
	if e.query.IsUntilHead || e.query.UntilSeq != nil {
		// The missing byte marks the range as incomplete. After a reset, a proxy might answer 502 instead.
		announcedSize++
	}
	setContentHeaders(e.response, apiwire.StreamContentType)
	e.response.Header().Set(proxyBufferingHeader, "no")
	e.response.Header().Set("Content-Length", strconv.Itoa(announcedSize))
	// The next attempt may reach another node.
	e.response.Header().Set("Connection", "close")
	_, _ = pacedWriter{ResponseWriter: e.response}.Write(body) // It fails only if the client is gone.
}

func (s *eventStream) run(ctx context.Context) error {
	err := s.exchange.flushText(nil)
	for err == nil && !s.isComplete(s.cursor.Seq) {
		err = s.sendNextBatch(ctx)
	}
	return err
}

func (e *exchange) flushText(parts ...[]byte) error {
	if err := e.writeBody(parts...); err != nil {
		return err
	}
	return http.NewResponseController(e.response).Flush()
}

// sendNextBatch releases its buffers, so that an idle stream holds none.
func (s *eventStream) sendNextBatch(ctx context.Context) error {
	current := s.exchange
	defer func() {
		current.responseMemory.Release()
		s.sharedText.Release()
		s.sharedText = nil
	}()
	// Interrupting the follower instead would lose its position in the catch-up lane.
	stopKeepAlives := callPeriodically(apiwire.KeepAliveInterval, func() {
		_ = current.flushText([]byte(": keep-alive\n\n")) // A failed write cancels ctx.
	})
	s.skipUnselected(ctx)
	var batch gateway.Batch
	var encoded encodedEvents
	err := current.prepareBody(ctx, func() (err error) {
		if batch, err = s.follower.Peek(ctx, s.admitBlock); err == nil {
			// The events continue the stream's cursor, so a later epoch includes all its positions.
			if s.signer.Signer != nil && batch.Key != s.signer.key && batch.Block.EventCount() > 0 {
				s.signer = newCursorSigner(batch.Key, s.StoreID)
			}
			encoded, err = s.prepareText(batch.Block)
		}
		// Neither a waiting stream nor a slow one has reserved memory for the records.
		batch.Block.Data = nil
		return err
	})
	stopKeepAlives()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	if batch.Block.Start != s.cursor {
		return fmt.Errorf("batch starts at seq %d, but the stream is at seq %d: %w", batch.Block.Start.Seq, s.cursor.Seq, eventlog.ErrCorrupt)
	}
	// From here on, a failure ends the stream.
	s.follower.Advance(batch)
	s.cursor, s.sentCursor = encoded.cursor, encoded.sentCursor
	return current.flushText(encoded.text, s.encodeSignals(batch))
}

// skipUnselected passes blocks of the backlog that the subscription's index excludes. The next batch reports that progress.
func (s *eventStream) skipUnselected(ctx context.Context) {
	if s.status != "" {
		return
	}
	// After a failure, the follower meets the cause too.
	if skipped, err := s.log.SkipUnselected(ctx, s.getTopicQuery(), s.cursor, s.getEndSeq(), s.head); err == nil && skipped != s.cursor {
		s.cursor = skipped
		s.follower.Advance(gateway.Batch{Block: eventlog.Block{End: skipped}})
	}
}

// admitBlock reserves the memory for decompressing and encoding block.
func (s *eventStream) admitBlock(block eventlog.Block) error {
	if !block.IsCompressed && isCacheable(block) && s.canShareText(block) {
		// Every live stream of the store gets this block at once, and only one encodes it.
		return nil
	}
	return reserveBuffer(&s.exchange.responseMemory, block.PlainSize+apiwire.EstimateTextSize(block))
}

func (s *eventStream) canShareText(block eventlog.Block) bool {
	return s.selectsAll() && block.EventCount() > 0 && !s.isComplete(block.End.Seq-1)
}

// prepareText returns the events of block in reserved memory.
func (s *eventStream) prepareText(block eventlog.Block) (encoded encodedEvents, err error) {
	server, reservation := s.exchange.server, &s.exchange.responseMemory
	key, isShared := textKey{rangeKey{s.LogID, block.Start, block.End}, s.signer.key}, s.canShareText(block)
	encoded = encodedEvents{cursor: block.End, sentCursor: block.End}
	if isShared && apiwire.EstimateTextSize(block) > unreservedSize {
		s.sharedText = server.memory.responseBodies.FindBuffer(key)
	}
	switch {
	case s.sharedText != nil:
		reservation.Release()
		encoded.text = s.sharedText.Data
		return encoded, nil
	case isShared:
		encoded.text, err = server.streamTexts.getText(key, block, func() ([]byte, error) {
			own, err := s.encodeEvents(block)
			return own.text, err
		})
	default:
		encoded, err = s.encodeEvents(block)
	}
	// Line breaks in payloads can multiply the estimated size.
	if err = cmp.Or(err, reserveBuffer(reservation, cap(encoded.text))); err != nil {
		return encodedEvents{}, err
	}
	if isShared && cap(encoded.text) > unreservedSize {
		s.sharedText = reservation.ShareBuffer(key, encoded.text)
		encoded.text = s.sharedText.Data
	}
	reservation.Resize(min(reservation.Size(), cap(encoded.text)))
	return encoded, nil
}

func (s *eventStream) encodeEvents(block eventlog.Block) (encoded encodedEvents, err error) {
	if s.selectsAll() {
		encoded.text = make([]byte, 0, apiwire.EstimateTextSize(block))
	}
	encoded.sentCursor = s.sentCursor
	encoded.cursor, err = s.scanForward(block, func(scan *blockScan) bool {
		if event := &scan.Record.Event; s.selects(event) {
			encoded.sentCursor = scan.getCursor()
			encoded.text = apiwire.AppendStreamEvent(encoded.text, event, scan.commitTimeMs, s.signer.Sign(encoded.sentCursor))
		}
		return true
	})
	return encoded, err
}

// encodeSignals returns what follows the events of batch.
func (s *eventStream) encodeSignals(batch gateway.Batch) (text []byte) {
	s.head = eventlog.Cursor{Seq: max(s.head.Seq, batch.HeadSeq)}
	if s.sentCursor != s.cursor {
		text = s.appendSignal(text, apiwire.KindProgress)
	}
	var status apiwire.Kind
	switch {
	case batch.IsStale:
		status = apiwire.KindStale
	case batch.IsCaughtUp && s.cursor.Seq >= s.head.Seq:
		// The node's feed can lag the head that the stream read at its start.
		status = apiwire.KindCaughtUp
	}
	if status != "" && status != s.status {
		text = s.appendSignal(text, status)
	}
	s.status = status
	return text
}

func (s *eventStream) appendSignal(text []byte, kind apiwire.Kind) []byte {
	s.sentCursor = s.cursor
	return apiwire.AppendStreamSignal(text, kind, apiwire.SignedPosition{Cursor: s.signer.Sign(s.cursor), HeadSeq: s.head.Seq}, s.HasSignals)
}
