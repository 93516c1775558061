// Package apiwire defines the formats of the HTTP API and of JSON Lines exports,
// for both servers and clients. docs/http.md describes them.
//
// Payloads never pass through a JSON encoder, so they stay byte for byte. Parsers
// accept untrusted input, and their errors wrap eventlog.ErrInvalid or
// eventlog.ErrTooLarge.
package apiwire

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The error codes that only the HTTP API uses; package wire has the others.
const (
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeNoReplica        = "no_replica"
	CodeStateChanged     = "state_changed"
	CodeCursorRequired   = "cursor_required"
	// A deletion gets CodeUploadPending while it waits for the archive, and CodeUploadFailed if it is refused.
	CodeUploadPending = "upload_pending"
	CodeUploadFailed  = "upload_failed"
	// CodeAlreadyInitialized refuses a second lineal init.
	CodeAlreadyInitialized = "already_initialized"
	CodeInternal           = "internal"
	// CodeHTTPError is a client's code for an error status without a node's error body.
	CodeHTTPError = "http_error"
)

// NodeHeader tells a node's response from a proxy's.
const NodeHeader = "Lineal-Node"

// ErrNoReplica answers a local read on a node that has no replica of the store.
var ErrNoReplica = errors.New("node has no replica of the store")

// Error is a refusal or failure of a request.
type Error struct {
	Status     int           `json:"-"`
	RetryAfter time.Duration `json:"-"`

	Code    string `json:"code"`
	Message string `json:"message"`
	// HeadSeq and Turn accompany server_ahead.
	HeadSeq *uint64 `json:"head_seq,omitempty"`
	Turn    string  `json:"turn,omitempty"`
	// ID accompanies event_id_conflict, event_dropped and event_refused, and Seq the first.
	ID  string `json:"id,omitempty"`
	Seq uint64 `json:"seq,omitempty"`
}

// ErrorResponse is the body of a response with an error status.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d): %s", e.Code, e.Status, e.Message) }

// Unwrap returns the sentinel error for e.Code, if it has one.
func (e *Error) Unwrap() error {
	switch e.Code {
	case wire.CodeHistoryMismatch:
		return eventlog.ErrHistoryMismatch
	case wire.CodeInvalidRequest:
		return eventlog.ErrInvalid
	case wire.CodeTooLarge:
		return eventlog.ErrTooLarge
	case CodeNoReplica:
		return ErrNoReplica
	}
	return nil
}

// IsTemporary reports whether the same request can succeed later.
func (e *Error) IsTemporary() bool {
	return e.Code == CodeHTTPError || e.Status == http.StatusTooManyRequests ||
		e.Status == http.StatusRequestTimeout || e.Status >= http.StatusInternalServerError
}

// HasCode reports whether err is or wraps an Error with code.
func HasCode(err error, code string) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == code
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), eventlog.ErrInvalid)
}

// NewNotFoundError returns an Error with CodeNotFound.
func NewNotFoundError(format string, arguments ...any) error {
	return &Error{Status: http.StatusNotFound, Code: CodeNotFound, Message: fmt.Sprintf(format, arguments...)}
}
