package httpapi

import (
	"context"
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

// CheckTokenExpiry fails once grant has expired. It must precede each use of a right, because the
// timer of a context can be late on a busy or paused node.
func CheckTokenExpiry(grant *auth.Grant) error {
	if grant.IsExpired(time.Now()) {
		return errTokenExpired
	}
	return nil
}
