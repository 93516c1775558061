package httpapi

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/server/auth"
)

// WithTokenExpiry returns a context that ends when grant expires, with the cause that WriteError reports.
func WithTokenExpiry(ctx context.Context, grant *auth.Grant) (context.Context, context.CancelFunc) {
	if grant.ExpiresAt.IsZero() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadlineCause(ctx, grant.ExpiresAt, errTokenExpired)
}

// CheckTokenExpiry fails from expiresAt on, unless that is zero. It must precede each use of a
// right, because the timer of a context can be late on a busy or paused node.
func CheckTokenExpiry(expiresAt time.Time) error {
	if !expiresAt.IsZero() && !time.Now().Before(expiresAt) {
		return errTokenExpired
	}
	return nil
}

// expiringBody delivers nothing that arrives after expiresAt.
type expiringBody struct {
	io.ReadCloser
	expiresAt time.Time
}

// limitBodyToExpiry returns a copy of request whose body fails once grant has expired.
func limitBodyToExpiry(request *http.Request, grant *auth.Grant) *http.Request {
	limited := *request
	limited.Body = expiringBody{request.Body, grant.ExpiresAt}
	return &limited
}

func (b expiringBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if expiryError := CheckTokenExpiry(b.expiresAt); expiryError != nil {
		return 0, expiryError
	}
	return size, err
}
