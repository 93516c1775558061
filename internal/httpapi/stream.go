package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/gateway"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
)

// eventStream encodes the batches of a follower as Server-Sent Events.
type eventStream struct {
	*logRead
	// cursor is the position of the scan, and sentCursor the last one that the reader got.
	cursor, sentCursor eventlog.Cursor
	// status is the last KindCaughtUp or KindStale, or empty while the reader catches up.
	status apiwire.Kind
}

func (s *Server) serveStream(ctx context.Context, current *exchange) error {
	query, err := parseStreamQuery(current.request)
	if err != nil {
		return err
	}
	read, err := s.startRead(ctx, current.storeID, query)
	if err != nil {
		return err
	}
	if read.isComplete(read.start) {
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
	current.response.Header().Set("X-Accel-Buffering", "no")

	stream := &eventStream{logRead: read, cursor: read.start, sentCursor: read.start}
	if err = s.runStream(ctx, current, stream, follower); err != nil && current.hasResponded {
		reason := classifyError(cmp.Or(context.Cause(ctx), err))
		_ = s.writeBody(current, apiwire.AppendStreamError(nil, reason, read.HasSignals)) // The client may be gone.
	}
	return err
}

func parseStreamQuery(request *http.Request) (apiwire.Query, error) {
	query, err := apiwire.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query, err
	}
	if query.IsBackward || query.IsLocal {
		return query, fmt.Errorf("direction=backward and local=true do not apply to a stream: %w", eventlog.ErrInvalid)
	}
	token := request.Header.Get("Last-Event-ID")
	if token == "" {
		return query, nil
	}
	cursor, err := eventlog.ParseCursor(token)
	if err != nil {
		return query, fmt.Errorf("header Last-Event-ID: %w", err)
	}
	return query.ResumeAt(cursor), nil
}

func (s *Server) runStream(ctx context.Context, current *exchange, stream *eventStream, follower *gateway.Follower) error {
	var text []byte
	if stream.IsFromHead {
		// Without an ID, a reconnect would start at a later head and skip events.
		text = stream.appendSignal(text, apiwire.KindProgress)
	}
	for {
		if err := s.writeBody(current, text); err != nil {
			return err
		}
		if err := http.NewResponseController(current.response).Flush(); err != nil || stream.isComplete(stream.cursor) {
			return err
		}
		waitContext, cancel := context.WithTimeout(ctx, apiwire.KeepAliveInterval)
		batch, err := follower.Next(waitContext)
		isIdle := err != nil && waitContext.Err() != nil
		cancel()
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isIdle:
			text, err = []byte(": keep-alive\n\n"), nil
		case err == nil:
			text, err = stream.encodeBatch(batch)
		}
		if err != nil {
			return err
		}
	}
}

// encodeBatch allocates its result, so that an idle stream holds no buffer.
func (s *eventStream) encodeBatch(batch gateway.Batch) (text []byte, err error) {
	if s.Filter.IsEmpty() {
		const framingSize = 96
		text = make([]byte, 0, batch.Block.PlainSize+framingSize*batch.Block.EventCount())
	}
	err = s.scanForward(batch.Block, func(event *eventlog.Event, cursor eventlog.Cursor) bool {
		if s.cursor = cursor; s.Filter.Matches(event) {
			text, s.sentCursor = apiwire.AppendStreamEvent(text, event, cursor), cursor
		}
		return true
	})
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
