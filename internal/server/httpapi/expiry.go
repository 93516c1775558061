package httpapi

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/server/auth"
)

// WithTokenExpiry returns a context that ends when grant expires or its key is withdrawn, with the cause that WriteError reports.
func WithTokenExpiry(ctx context.Context, grant *auth.Grant) (context.Context, context.CancelFunc) {
	if grant.ExpiresAt.IsZero() {
		return context.WithCancel(ctx)
	}
	ctx, cancelDeadline := context.WithDeadlineCause(ctx, grant.ExpiresAt, errTokenExpired)
	if grant.Key == nil {
		return ctx, cancelDeadline
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := grant.Key.AfterWithdrawal(func() { cancel(errTokenExpired) })
	return ctx, func() {
		stop()
		cancel(nil)
		cancelDeadline()
	}
}

// CheckTokenExpiry fails from expiresAt on, unless that is zero. It must precede each use of a
// right, because the timer of a context can be late on a busy or paused node.
func CheckTokenExpiry(expiresAt time.Time) error {
	if !expiresAt.IsZero() && !time.Now().Before(expiresAt) {
		return errTokenExpired
	}
	return nil
}

// expiringBody delivers nothing that arrives after the end of grant.
type expiringBody struct {
	io.ReadCloser
	grant *auth.Grant
}

// limitBodyToExpiry returns a copy of request whose body fails once grant has expired.
func limitBodyToExpiry(request *http.Request, grant *auth.Grant) *http.Request {
	limited := *request
	limited.Body = expiringBody{request.Body, grant}
	return &limited
}

func (b expiringBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if b.grant.Key.IsWithdrawn() || CheckTokenExpiry(b.grant.ExpiresAt) != nil {
		return 0, errTokenExpired
	}
	return size, err
}
