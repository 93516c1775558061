package gateway

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

// deletedStoreRetryDelay paces the devices that wait for the revival of their store.
const deletedStoreRetryDelay = 5 * time.Second

// ErrConnectionLimit refuses a connection beyond Config.MaxConnectionCount.
var ErrConnectionLimit = errors.New("the node is at its limit")

var errDraining = fmt.Errorf("the node is shutting down: %w", backend.ErrUnavailable)

// refusal is an error that already has its code.
type refusal struct {
	code        string
	reason      string
	retryAfter  time.Duration
	redirectURL string
}

func (r *refusal) Error() string { return r.reason }

// encodeError returns the message that ends a connection because of err.
func encodeError(err error) *wire.Error {
	message := &wire.Error{Message: strings.ToValidUTF8(err.Error(), "?")}
	var refused *refusal
	switch {
	case errors.As(err, &refused):
		message.Code, message.RetryAfterMs, message.RedirectUrl = refused.code, uint32(refused.retryAfter.Milliseconds()), refused.redirectURL
	case errors.Is(err, memory.ErrExhausted), errors.Is(err, ErrConnectionLimit):
		message.Code, message.RetryAfterMs = wire.CodeOverloaded, uint32(time.Second.Milliseconds())
	case errors.Is(err, auth.ErrUnauthenticated):
		message.Code = wire.CodeUnauthenticated
	case errors.Is(err, auth.ErrTopicForbidden):
		message.Code = wire.CodeTopicForbidden
		if forbidden, hasNames := errors.AsType[*auth.ForbiddenTopicsError](err); hasNames {
			message.ForbiddenTopics = forbidden.Names
		}
	case errors.Is(err, auth.ErrForbidden):
		message.Code = wire.CodeForbidden
	case errors.Is(err, backend.ErrStoreDeleted):
		message.Code, message.RetryAfterMs = wire.CodeStoreDeleted, uint32(deletedStoreRetryDelay.Milliseconds())
	case errors.Is(err, backend.ErrUnavailable):
		message.Code = wire.CodeUnavailable
	case errors.Is(err, eventlog.ErrHistoryMismatch):
		message.Code = wire.CodeHistoryMismatch
	case errors.Is(err, eventlog.ErrTooLarge):
		message.Code = wire.CodeTooLarge
	case errors.Is(err, eventlog.ErrInvalid):
		message.Code = wire.CodeInvalidRequest
	default:
		message.Code = wire.CodeUnavailable
	}
	return message
}
