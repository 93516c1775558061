// Package eventlog defines events, their canonical encoding, cursors and blocks.
//
// A record is the canonical encoding of one event. Records are immutable: the
// same bytes are pushed, replicated, hashed, stored and delivered. Decoded
// events share memory with their record, so callers must modify neither.
package eventlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Limits, the same on every interface.
const (
	MaxDataSize       = 1 << 20 // bytes of an event's JSON payload
	MaxDataDepth      = 64      // nested arrays and objects in a payload
	MaxNameSize       = 256     // bytes of a store ID, client ID, event ID, type or conflict key
	MaxKeyCount       = 64      // conflict keys of one event
	MaxPushSize       = 4 << 20 // bytes of one push
	MaxPushEventCount = 1024    // events of one push
)

var (
	// ErrInvalid marks input that is malformed.
	ErrInvalid = errors.New("invalid input")
	// ErrTooLarge marks input that exceeds a limit.
	ErrTooLarge = errors.New("limit exceeded")
	// ErrHistoryMismatch marks a position that is not in a store's history.
	ErrHistoryMismatch = errors.New("history mismatch")
)

// Event is one entry of a store's log. An event without Data is a tombstone: it
// reserves its ID for ever and never gets a sequence number.
type Event struct {
	// Seq is the sequence number, or 0 if the event is not confirmed.
	Seq      uint64
	ClientID string
	ID       string
	Type     string
	// Data is opaque JSON, delivered byte for byte.
	Data []byte
	// ConflictKeys is the conflict scope. Nil means the whole store; an empty,
	// non-nil list means that the event depends on no other.
	ConflictKeys Scope
	// Topics names further subscriptions that select the event. It is not part of the record, so
	// it is nil where an event was decoded from its record alone. See spec/topics.md.
	Topics []string `json:",omitempty"`
}

// EventKey identifies an event within a store.
type EventKey struct{ ClientID, ID string }

// Key returns the identity of e.
func (e *Event) Key() EventKey { return EventKey{e.ClientID, e.ID} }

// IsTombstone reports whether e stands for a dropped event.
func (e *Event) IsTombstone() bool { return len(e.Data) == 0 }

// Validate checks that e is within the limits and is not a tombstone.
func (e *Event) Validate() error {
	if err := e.ValidateIdentity(); err != nil {
		return err
	}
	err := ValidateName("type", e.Type)
	if err == nil {
		err = validateData(e.Data)
	}
	if err == nil {
		err = e.validateTopics()
	}
	if err != nil {
		return fmt.Errorf("event %q: %w", e.ID, err)
	}
	return nil
}

// ValidateIdentity checks the fields that a tombstone has too.
func (e *Event) ValidateIdentity() error {
	if err := ValidateName("client_id", e.ClientID); err != nil {
		return err
	}
	if err := ValidateName("event id", e.ID); err != nil {
		return err
	}
	if err := e.ConflictKeys.Validate(); err != nil {
		return fmt.Errorf("event %q: %w", e.ID, err)
	}
	return nil
}

// ValidateName checks a store ID, client ID, event ID, type or conflict key.
// The error calls the value field.
func ValidateName(field, value string) error {
	switch {
	case value == "":
		return fmt.Errorf("%s is empty: %w", field, ErrInvalid)
	case len(value) > MaxNameSize:
		return fmt.Errorf("%s has %d bytes, maximum %d: %w", field, len(value), MaxNameSize, ErrTooLarge)
	case !utf8.ValidString(value):
		return fmt.Errorf("%s %q is not UTF-8: %w", field, value, ErrInvalid)
	}
	for _, character := range value {
		if unicode.IsControl(character) {
			return fmt.Errorf("%s %q contains a control character: %w", field, value, ErrInvalid)
		}
	}
	return nil
}

func validateData(data []byte) error {
	switch {
	case len(data) > MaxDataSize:
		return fmt.Errorf("data has %d bytes, maximum %d: %w", len(data), MaxDataSize, ErrTooLarge)
	case !utf8.Valid(data):
		return fmt.Errorf("data is not UTF-8: %w", ErrInvalid)
	case exceedsMaxDepth(data):
		return fmt.Errorf("data is nested deeper than %d levels: %w", MaxDataDepth, ErrTooLarge)
	case !jsontext.Value(data).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)):
		// It accepts what json.Valid does, at several times the speed.
		return fmt.Errorf("data is not JSON (%w): %w", json.Unmarshal(data, new(json.RawMessage)), ErrInvalid)
	case data[0] <= ' ' || data[len(data)-1] <= ' ':
		// A JSON document that embeds the payload could not preserve it.
		return fmt.Errorf("data starts or ends with whitespace: %w", ErrInvalid)
	}
	return nil
}

// exceedsMaxDepth counts the brackets outside strings. data need not be valid JSON.
func exceedsMaxDepth(data []byte) bool {
	if bytes.Count(data, []byte("{"))+bytes.Count(data, []byte("[")) <= MaxDataDepth {
		return false
	}
	depth, isInString := 0, false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			if depth++; depth > MaxDataDepth {
				return true
			}
		case character == '}' || character == ']':
			depth--
		}
	}
	return false
}
