package apiclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// maxRefusalCount is the number of nodes that must refuse a token, because one may lack its key.
const maxRefusalCount = 2

// ErrNoTrustedNode means that TLS has failed with every address, for its certificate or its scheme.
var ErrNoTrustedNode = errors.New("no address is usable with TLS")

// permanentError marks an error that a retry would repeat.
type permanentError struct{ error }

// attempt is one try of an operation, on one address with one token.
type attempt struct {
	config        *Config
	responseDelay *decayingMaximum
	baseURL       string
	token         string
	// sendHedged, if not nil, sends the requests.
	sendHedged func(context.Context, *attempt, call) (*http.Response, error)
	// hasProgressed restarts the backoff and the retry timeout.
	hasProgressed   bool
	isProbeAnswered bool
	// copyCount counts the copies of a hedged request.
	copyCount int
	// failureDuration is the time from the first failed copy of a hedged request to the failure of the attempt.
	failureDuration time.Duration
}

// PreferURL makes the next attempts start at url, if that is one of Config.URLs.
func (c *Client) PreferURL(url string) {
	if index := slices.Index(c.config.URLs, url); index >= 0 {
		c.urlIndex.Store(uint64(index))
	}
}

// retry calls operation until it succeeds, fails permanently, or has made no
// progress for Config.RetryTimeout.
func (c *Client) retry(ctx context.Context, operation func(*attempt) error) error {
	var firstFailureTime time.Time
	var failureCount, untrustedCount, silentCount, silentCopyCount int
	var refusal tokenRefusal
	successCount := c.successCount.Load()
	for {
		urlIndex := c.urlIndex.Load()
		current := &attempt{
			config: &c.config, responseDelay: &c.responseDelay,
			baseURL: c.config.URLs[urlIndex%uint64(len(c.config.URLs))],
		}
		// A single address may be a load balancer, which can choose the silent node again.
		if c.config.HedgePolicy.shouldHedge(silentCount) && len(c.config.URLs) == 1 {
			current.sendHedged = c.sendHedged
		}
		err := current.run(ctx, refusal, operation)
		if err == nil {
			c.successCount.Add(1)
			return nil
		}
		if permanent, isMatch := errors.AsType[permanentError](err); isMatch {
			return permanent.error
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if current.hasProgressed {
			silentCopyCount = 0
		}
		_, isSilent := errors.AsType[silenceError](err)
		if isSilent {
			// A request that is too large to hedge gets as many attempts, one after another.
			silentCount, silentCopyCount = silentCount+1, silentCopyCount+max(current.copyCount, 1)
			current.hasProgressed = current.hasProgressed || current.isProbeAnswered && silentCount <= maxHedgeCount
		}
		// Behind a load balancer, a silent node gets some attempts of an operation while the others succeed.
		if latestCount := c.successCount.Load(); isSilent && latestCount != successCount {
			successCount, current.hasProgressed = latestCount, true
		}
		if failureCount++; failureCount == 1 || current.hasProgressed {
			firstFailureTime, failureCount = time.Now().Add(-current.failureDuration), 1
			if isSilent {
				firstFailureTime = time.Now().Add(-c.config.SilenceTimeout)
			}
		}
		delay := min(minBackoff<<min((failureCount-1)/len(c.config.URLs), 16), maxBackoff)
		delay = delay/2 + rand.N(delay/2)

		response, isResponse := errors.AsType[*apiwire.Error](err)
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if untrustedCount++; !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch) {
			untrustedCount = 0
		}
		isRefused := isResponse && response.Status == http.StatusUnauthorized && !response.IsTemporary()
		switch {
		case isRefused:
			if current.token != refusal.token {
				refusal.count = 0
			}
			refusal = tokenRefusal{current.token, err, refusal.count + 1}
			c.urlIndex.CompareAndSwap(urlIndex, urlIndex+1)
		case untrustedCount == len(c.config.URLs):
			return fmt.Errorf("%w: %w", ErrNoTrustedNode, err)
		case isResponse && !response.IsTemporary():
			return err
		case isResponse && response.Status == http.StatusTooManyRequests:
			// Moving to another node would evade the rate limit.
			delay += response.RetryAfter
		default:
			c.urlIndex.CompareAndSwap(urlIndex, urlIndex+1)
			if isResponse && failureCount%len(c.config.URLs) == 0 {
				delay += response.RetryAfter
			}
		}
		// Silent nodes must not use up the time of a working one.
		sendsCopies := c.config.HedgePolicy == HedgeNever || current.copyCount > 0
		hasUnsentCopy := sendsCopies && len(c.config.URLs) == 1 && silentCopyCount < c.config.HedgePolicy.getMinCopyCount()
		hasUntriedNode := isSilent && (failureCount < len(c.config.URLs) || hasUnsentCopy)
		if timeout := c.config.RetryTimeout; timeout > 0 && !hasUntriedNode && time.Since(firstFailureTime)+delay > timeout {
			return fmt.Errorf("no progress after %d attempts (retry timeout %s): %w", failureCount, timeout, err)
		}
		if c.config.OnRetry != nil && !isRefused {
			c.config.OnRetry(err)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}

// tokenRefusal counts the answers 401 to one token. From maxRefusalCount on, they are final unless the token changes.
type tokenRefusal struct {
	token string
	err   error
	count int
}

func (a *attempt) run(ctx context.Context, refusal tokenRefusal, operation func(*attempt) error) (err error) {
	if a.config.GetToken != nil {
		if a.token, err = a.config.GetToken(ctx); err != nil {
			return fmt.Errorf("get token: %w", err)
		}
	}
	if refusal.count >= min(maxRefusalCount, len(a.config.URLs)) && refusal.token == a.token {
		return permanentError{refusal.err}
	}
	return operation(a)
}
