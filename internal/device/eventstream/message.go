package eventstream

import (
	"encoding/json"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Kind classifies a Message.
type Kind string

// The kinds of messages. The client package documents them.
const (
	Confirmed Kind = "confirmed"
	Pending   Kind = "pending"
	Rollback  Kind = "rollback"
	Dropped   Kind = "dropped"
	Refused   Kind = "refused"
	Unknown   Kind = "unknown"
	Progress  Kind = "progress"
	CaughtUp  Kind = "caught_up"
	Stale     Kind = "stale"
	Reset     Kind = "reset"
)

// Message is one element of a stream or a page. It is plain data and survives a
// round trip through encoding/json with its payload unchanged.
type Message struct {
	Kind Kind
	// Event is set for Confirmed and Pending. Its memory is shared: do not modify it.
	Event eventlog.Event
	// EventIDs lists, oldest first, the pending events that a Rollback retracts.
	// For Dropped, Refused and Unknown it holds the ID of the one event concerned.
	EventIDs []string
	// Reason explains Dropped, Refused and Stale.
	Reason string
	// Cursor is an opaque token that resumes the stream after this message.
	Cursor string
}

type messageJSON struct {
	Kind     Kind       `json:"kind"`
	Event    *eventJSON `json:"event,omitempty"`
	EventIDs []string   `json:"event_ids,omitempty"`
	Reason   string     `json:"reason,omitempty"`
	Cursor   string     `json:"cursor"`
}

type eventJSON struct {
	Seq      uint64 `json:"seq,omitempty"`
	ClientID string `json:"client_id"`
	ID       string `json:"id"`
	Type     string `json:"type"`
	// Data is a string because JSON libraries re-encode embedded values.
	Data         string         `json:"data_json"`
	ConflictKeys eventlog.Scope `json:"conflict_keys"`
	Topics       []string       `json:"topics,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (m Message) MarshalJSON() ([]byte, error) {
	encoded := messageJSON{Kind: m.Kind, EventIDs: m.EventIDs, Reason: m.Reason, Cursor: m.Cursor}
	if event := m.Event; event.ID != "" {
		encoded.Event = &eventJSON{event.Seq, event.ClientID, event.ID, event.Type, string(event.Data), event.ConflictKeys, event.Topics}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Message) UnmarshalJSON(data []byte) error {
	var encoded messageJSON
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*m = Message{Kind: encoded.Kind, EventIDs: encoded.EventIDs, Reason: encoded.Reason, Cursor: encoded.Cursor}
	if event := encoded.Event; event != nil {
		m.Event = eventlog.Event{
			Seq: event.Seq, ClientID: event.ClientID, ID: event.ID, Type: event.Type,
			Data: []byte(event.Data), ConflictKeys: event.ConflictKeys, Topics: event.Topics,
		}
	}
	return nil
}
