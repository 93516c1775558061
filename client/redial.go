package client

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	minBackoff = 100 * time.Millisecond
	maxBackoff = 10 * time.Second
	// Beyond linearBackoff, each failure adds backoffStep.
	linearBackoff = 800 * time.Millisecond
	backoffStep   = 50 * time.Millisecond
	// The dial timeout grows with failures: a short one leaves a hung node quickly,
	// and a slow link needs a long one.
	minDialTimeout = 4 * time.Second
	maxDialTimeout = 20 * time.Second
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration = 3 * time.Second
)

// getBackoff returns a random delay whose bound doubles at first and then grows
// linearly. A device on a slow link needs longer to read what it missed than it
// was away, so the delay must stay a small part of the outage.
func getBackoff(failureCount int) time.Duration {
	bound := min(minBackoff<<min(failureCount, 16), linearBackoff+time.Duration(failureCount)*backoffStep, maxBackoff)
	return bound/4 + rand.N(bound*3/4)
}

type dialTarget struct {
	url             string
	timeout         time.Duration
	isRedirect      bool
	acceptsRedirect bool
}

// redialer decides where and when to connect next.
type redialer struct {
	urls         []string
	index        int
	failureCount int
	redirectURL  string
	// hasRedirectFailed reports that the last redirect led to another one, or to an
	// address that this device cannot reach.
	hasRedirectFailed bool
}

func (r *redialer) nextTarget() dialTarget {
	target := dialTarget{timeout: min(minDialTimeout<<min(r.failureCount, 8), maxDialTimeout), acceptsRedirect: !r.hasRedirectFailed}
	if r.redirectURL != "" {
		target.url, target.isRedirect, r.redirectURL = r.redirectURL, true, ""
		return target
	}
	r.index = (r.index + 1) % len(r.urls)
	target.url = r.urls[r.index]
	return target
}

// recordEnd takes the result of an attempt, whose uptime is 0 if no node welcomed
// it. It returns the delay that the node demanded and the backoff that follows it.
func (r *redialer) recordEnd(target dialTarget, uptime time.Duration, err error) (retryAfter, backoff time.Duration) {
	serverErr, isServerErr := errors.AsType[*ServerError](err)
	// A node that sheds an attempt is reachable.
	if isShed := isServerErr && serverErr.Code == wire.CodeOverloaded; target.isRedirect && !isShed || uptime > 0 {
		r.hasRedirectFailed = uptime == 0
	}
	if uptime >= stableDuration {
		r.failureCount = 0
	}
	if isServerErr {
		// The random part spreads the devices that got the same delay.
		retryAfter = time.Duration(serverErr.RetryAfterMs) * time.Millisecond
		retryAfter += rand.N(retryAfter/4 + 1)
		if serverErr.RedirectURL != "" {
			r.redirectURL = checkRedirect(target.url, serverErr.RedirectURL)
			r.hasRedirectFailed = r.hasRedirectFailed || r.redirectURL == ""
			if target.acceptsRedirect {
				return retryAfter, 0
			}
		}
	}
	r.failureCount++
	return retryAfter, getBackoff(r.failureCount - 1)
}

// checkRedirect returns "" if to is malformed or would carry the token without TLS.
func checkRedirect(from, to string) string {
	to, err := normalizeURL(to)
	if err != nil || (strings.HasPrefix(from, "https:") && !strings.HasPrefix(to, "https:")) {
		return ""
	}
	return to
}
