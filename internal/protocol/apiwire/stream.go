package apiwire

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// StreamContentType is the media type of Server-Sent Events.
	StreamContentType = "text/event-stream"
	// KeepAliveInterval is the longest silence on an event stream.
	KeepAliveInterval = 5 * time.Second
	// StartCursorHeader and HeadSeqHeader give the start position of an event or
	// block stream, and the head at that time.
	StartCursorHeader = "Lineal-Start-Cursor"
	HeadSeqHeader     = "Lineal-Head-Seq"
)

// Kind is the type of a stream message, and its SSE event name.
type Kind string

const (
	// KindEvent carries a confirmed event.
	KindEvent Kind = "message"
	// KindProgress moves the cursor past events that the filter skipped.
	KindProgress Kind = "progress"
	// KindCaughtUp means that the reader has reached the head and follows it live.
	KindCaughtUp Kind = "caught_up"
	// KindStale means that newer events may exist, until the next KindCaughtUp.
	KindStale Kind = "stale"
)

// Message is one item of an event stream.
type Message struct {
	Kind Kind
	// Event and CommitTimeMs are set for KindEvent.
	Event        eventlog.Event
	CommitTimeMs int64
	// Cursor resumes the stream after this message.
	Cursor eventlog.Cursor
	// Signature is that of Cursor, if the node has sent one.
	Signature eventlog.Signature
	// HeadSeq is the latest head that the reader has heard of.
	HeadSeq uint64
}

// GetSignedCursor joins Cursor and Signature.
func (m *Message) GetSignedCursor() eventlog.SignedCursor {
	return eventlog.SignedCursor{Cursor: m.Cursor, Signature: m.Signature}
}

// AppendStreamEvent appends the message for event, which ends at cursor.
func AppendStreamEvent(text []byte, event *eventlog.Event, commitTimeMs int64, cursor eventlog.SignedCursor) []byte {
	text = append(appendCursor(append(text, "id: "...), cursor), "\ndata: "...)
	startIndex := len(text)
	text = AppendEvent(text, event, commitTimeMs, nil, FramingStream)
	if object := text[startIndex:]; bytes.IndexByte(object, '\n') >= 0 {
		text = append(text[:startIndex], bytes.ReplaceAll(object, []byte("\n"), []byte("\ndata: "))...)
	}
	return append(text, "\n\n"...)
}

// AppendStreamSignal appends a message of a kind other than KindEvent. Unless
// isNamed, it has no data field, so a consumer that expects only events gets none.
func AppendStreamSignal(text []byte, kind Kind, position SignedPosition, isNamed bool) []byte {
	data, _ := json.Marshal(position) // Its fields cannot fail.
	switch {
	case isNamed:
		return fmt.Appendf(text, "event: %s\nid: %s\ndata: %s\n\n", kind, position.Cursor, data)
	case kind == KindProgress:
		return fmt.Appendf(text, "id: %s\n\n", position.Cursor)
	}
	return fmt.Appendf(text, ": %s %s\n\n", kind, data)
}

// AppendStreamError appends the reason for the end of a stream.
func AppendStreamError(text []byte, reason *Error, isNamed bool) []byte {
	data, _ := json.Marshal(ErrorResponse{reason}) // Its fields cannot fail.
	if isNamed {
		return fmt.Appendf(text, "event: closed\ndata: %s\n\n", data)
	}
	return fmt.Appendf(text, ": closed %s\n\n", data)
}

// StreamReader decodes an event stream that was requested with Query.HasSignals.
type StreamReader struct {
	lines *bufio.Scanner
	data  []byte
}

// NewStreamReader returns a StreamReader for the response body source.
func NewStreamReader(source io.Reader) *StreamReader {
	lines := bufio.NewScanner(source)
	lines.Buffer(make([]byte, 32<<10), MaxLineSize)
	return &StreamReader{lines: lines}
}

// ReadMessage returns the next message of a known kind, or io.EOF. It discards an
// incomplete last message. HeadSeq is set only for signals.
func (r *StreamReader) ReadMessage() (Message, error) {
	kind, id := KindEvent, ""
	r.data = r.data[:0]
	for r.lines.Scan() {
		line := r.lines.Bytes()
		if len(line) == 0 {
			if isKnown := kind == KindEvent || kind == KindProgress || kind == KindCaughtUp || kind == KindStale; isKnown && len(r.data) > 0 {
				return decodeMessage(kind, id, r.data)
			}
			kind, id, r.data = KindEvent, "", r.data[:0]
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimPrefix(value, []byte(" ")); string(field) {
		case "event":
			kind = Kind(value)
		case "id":
			id = string(value)
		case "data":
			if r.data = append(append(r.data, value...), '\n'); len(r.data) > MaxLineSize {
				return Message{}, fmt.Errorf("stream message has more than %d bytes: %w", MaxLineSize, eventlog.ErrTooLarge)
			}
		}
	}
	if err := r.lines.Err(); err != nil {
		return Message{}, err
	}
	return Message{}, io.EOF
}

func decodeMessage(kind Kind, id string, data []byte) (Message, error) {
	cursor, err := eventlog.ParseSignedCursor(id)
	if err != nil {
		return Message{}, err
	}
	var event Event
	var position Position
	if kind == KindEvent {
		err = event.UnmarshalJSON(data)
	} else {
		err = json.Unmarshal(data, &position)
	}
	if err != nil {
		return Message{}, fmt.Errorf("stream message at seq %d: %w", cursor.Seq, err)
	}
	return Message{Kind: kind, Event: event.Event, CommitTimeMs: event.CommitTimeMs, Cursor: cursor.Cursor, Signature: cursor.Signature, HeadSeq: position.HeadSeq}, nil
}
