package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway"
)

const proxyBufferingHeader = "X-Accel-Buffering"

// eventStream encodes the batches of a follower as Server-Sent Events.
type eventStream struct {
	*logRead
	texts textCache
	// cursor is the position of the scan, and sentCursor the last one that the reader got.
	cursor, sentCursor eventlog.Cursor
	// status is the last KindCaughtUp or KindStale, or empty while the reader catches up.
	status apiwire.Kind
}

func (s *Server) serveStream(ctx context.Context, current *exchange) error {
	if token := current.request.Header.Get("Last-Event-ID"); token != "" {
		cursor, err := eventlog.ParseCursor(token)
		if err != nil {
			return fmt.Errorf("header Last-Event-ID: %w", err)
		}
		current.query = current.query.ResumeAt(cursor)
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
	follower, err := s.config.Gateway.Follow(current.storeID, read.start)
	if err != nil {
		return err
	}
	defer follower.Close()
	read.setStreamHeaders(current.response, apiwire.StreamContentType)
	current.response.Header().Set(proxyBufferingHeader, "no")

	stream := &eventStream{logRead: read, texts: s.streamTexts, cursor: read.start, sentCursor: read.start}
	if err = stream.run(ctx, current, follower); err != nil && current.hasResponded {
		reason := classifyError(cmp.Or(context.Cause(ctx), err))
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
	_, _ = pacedWriter{e.response}.Write(body) // It fails only if the client is gone.
}

func (s *eventStream) run(ctx context.Context, current *exchange, follower *gateway.Follower) error {
	var text []byte
	if s.IsFromHead {
		// Without an ID, a reconnect would start at a later head and skip events.
		text = s.appendSignal(text, apiwire.KindProgress)
	}
	for {
		if err := current.flushText(text); err != nil || s.isComplete(s.cursor.Seq) {
			return err
		}
		batch, err := waitForBatch(ctx, current, follower)
		if err == nil {
			text, err = s.encodeBatch(batch)
		}
		// The timer that cancels ctx can be late on a busy node.
		if expiry := current.grant.ExpiresAt; !expiry.IsZero() && !time.Now().Before(expiry) {
			return errTokenExpired
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
	}
}

func (e *exchange) flushText(text []byte) error {
	if err := e.writeBody(text); err != nil {
		return err
	}
	return http.NewResponseController(e.response).Flush()
}

// waitForBatch sends keep-alives without interrupting follower, which would lose
// its position in the queue of the catch-up lane.
func waitForBatch(ctx context.Context, current *exchange, follower *gateway.Follower) (batch gateway.Batch, err error) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		batch, err = follower.Next(ctx)
	}()
	for {
		select {
		case <-finished:
			return batch, err
		case <-time.After(apiwire.KeepAliveInterval):
			_ = current.flushText([]byte(": keep-alive\n\n")) // A failed write cancels ctx.
		}
	}
}

// encodeEvents allocates its result, so that an idle stream holds no buffer.
func (s *eventStream) encodeEvents(block eventlog.Block) (text []byte, err error) {
	if s.Filter.IsEmpty() {
		text = make([]byte, 0, apiwire.EstimateTextSize(block))
	}
	s.cursor, err = s.scanForward(block, func(scan *blockScan) bool {
		if event := &scan.Record.Event; s.Filter.Matches(event) {
			s.sentCursor = scan.getCursor()
			text = apiwire.AppendStreamEvent(text, event, s.sentCursor)
		}
		return true
	})
	return text, err
}

func (s *eventStream) encodeBatch(batch gateway.Batch) (text []byte, err error) {
	block := batch.Block
	if s.Filter.IsEmpty() && block.EventCount() > 0 && !s.isComplete(block.End.Seq) {
		text, err = s.texts.getText(s.storeID, block, func() ([]byte, error) { return s.encodeEvents(block) })
		s.cursor, s.sentCursor = block.End, block.End
	} else {
		text, err = s.encodeEvents(block)
	}
	if err != nil {
		return nil, err
	}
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
	return text, err
}

func (s *eventStream) appendSignal(text []byte, kind apiwire.Kind) []byte {
	s.sentCursor = s.cursor
	return apiwire.AppendStreamSignal(text, kind, apiwire.Position{Cursor: s.cursor, HeadSeq: s.head.Seq}, s.HasSignals)
}
