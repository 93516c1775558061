package auth

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	keySetRefreshInterval = 10 * time.Minute
	// unknownKeyInterval limits the fetches that tokens with unknown key IDs cause.
	unknownKeyInterval = 10 * time.Second
	keySetTimeout      = 5 * time.Second
)

// followKeySet keeps a copy of the JWKS at address. A failed fetch keeps the last
// keys and does not prevent a start: the node's replicas are needed regardless.
func followKeySet(ctx context.Context, address string, logger *slog.Logger) (jwt.Keyfunc, error) {
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, fmt.Errorf("JWKS URL: %w", err)
	}
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopbackHost(parsed.Hostname())) {
		return nil, fmt.Errorf("JWKS URL %q must use https, or http on loopback", parsed.Redacted())
	}
	keySet, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{address}, keyfunc.Override{
		HTTPTimeout:       keySetTimeout,
		RefreshInterval:   keySetRefreshInterval,
		RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyInterval), 1),
		RateLimitWaitMax:  time.Second,
		RefreshErrorHandlerFunc: func(string) func(context.Context, error) {
			return func(ctx context.Context, err error) {
				cmp.Or(logger, slog.Default()).WarnContext(ctx, "JWKS fetch failed", "url", parsed.Redacted(), "error", err)
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("follow JWKS at %q: %w", parsed.Redacted(), err)
	}
	return keySet.KeyfuncCtx(ctx), nil
}

func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && address.IsLoopback())
}
