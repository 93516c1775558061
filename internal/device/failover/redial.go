package failover

import (
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	minBackoff = 100 * time.Millisecond
	maxBackoff = 10 * time.Second
	// Beyond linearBackoff, each failure adds backoffStep.
	linearBackoff = 800 * time.Millisecond
	backoffStep   = 50 * time.Millisecond
	// A dial that fails localFailureFactor times as fast as the quickest success took less than
	// a round trip. It cost no node anything, so its backoff is only 1/offlineBackoffFactor of the outage.
	localFailureFactor   = 8
	offlineBackoffFactor = 32
	// The dial timeout grows with failures, because a slow link needs a long one.
	minDialTimeout = 4 * time.Second
	// MaxDialTimeout is the longest time that a dial may take.
	MaxDialTimeout = 20 * time.Second
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration = 3 * time.Second
	// A busy node repeats its redirects while a device accepts that. After this many that opened no socket, it accepts none.
	maxUnopenedRedirectCount = 3
	// Without a network, one attempt in offlineRotationPeriod leaves the last node, in case it is the node that refuses.
	offlineRotationPeriod = 4
)

// redialState decides where and when to connect next.
type redialState struct {
	urlIndex     int
	failureCount int
	failedURL    string
	redirectURL  string
	// lastURL is the node of the latest Welcome, or "". failoverURLs holds its substitutes that are untried since then.
	lastURL      string
	failoverURLs []string
	// hasRedirectFailed reports that the last redirect led to another one, or to an
	// address that this device cannot reach.
	hasRedirectFailed     bool
	unopenedRedirectCount int
	minDialDuration       time.Duration
	// offlineTime is the first of the latest consecutive failures that reached no node, or zero.
	offlineTime time.Time
	// A node has forbidden attempts before permittedTime. retryTime adds the backoff.
	permittedTime, retryTime time.Time
}

// GetBackoff returns a random delay whose bound doubles at first and then grows
// linearly. A device on a slow link needs longer to read what it missed than it
// was away, so the delay must stay a small part of the outage.
func GetBackoff(failureCount int, random func() float64) time.Duration {
	return drawBackoff(random, min(minBackoff<<min(failureCount, 16), linearBackoff+time.Duration(failureCount)*backoffStep))
}

func drawBackoff(random func() float64, bound time.Duration) time.Duration {
	bound = min(max(bound, minBackoff), maxBackoff)
	return drawDuration(random, bound/4, bound)
}

func drawDuration(random func() float64, low, high time.Duration) time.Duration {
	return (low + time.Duration(random()*float64(high-low))).Truncate(time.Millisecond)
}

// GetRetryDelays returns the delay that a node has demanded, and the backoff that follows it.
func (p *Planner) GetRetryDelays(now time.Time) (retryAfter, backoff time.Duration) {
	retryAfter = max(p.permittedTime.Sub(now), 0)
	return retryAfter, max(p.retryTime.Sub(now), retryAfter) - retryAfter
}

// ResetBackoff forgets the failures so far.
func (p *Planner) ResetBackoff() {
	p.failureCount, p.failedURL, p.offlineTime, p.retryTime = 0, "", time.Time{}, p.permittedTime
}

// ResetBackoffIfStable calls ResetBackoff if a node has served the device for long enough.
func (p *Planner) ResetBackoffIfStable(uptime time.Duration) {
	if uptime >= stableDuration {
		p.ResetBackoff()
	}
}

func (p *Planner) chooseTarget(attempt *Attempt) {
	attempt.dialTimeout = min(minDialTimeout<<min(max(p.failureCount-1, 0), 8), MaxDialTimeout)
	if p.optionalURL != "" && len(p.candidates) == 0 {
		attempt.URL, attempt.isOptional, attempt.acceptsRedirect = p.optionalURL, true, true
		return
	}
	if p.redirectURL != "" {
		p.unopenedRedirectCount++
	}
	// An attempt is only added beside one that is silent or leaving, so the same node would not help.
	if p.isInUse(p.redirectURL) {
		p.redirectURL, p.hasRedirectFailed = "", true
	}
	attempt.acceptsRedirect = !p.hasRedirectFailed
	attempt.acceptsRepeatedRedirect = p.redirectURL != "" || p.unopenedRedirectCount < maxUnopenedRedirectCount
	if p.redirectURL != "" {
		attempt.URL, attempt.isRedirect, p.redirectURL = p.redirectURL, true, ""
		return
	}
	if attempt.URL = p.takeKnownURL(attempt.Number); attempt.URL != "" {
		return
	}
	// One step beyond a full cycle keeps the rotation going if no URL is preferable.
	for range len(p.config.URLs) + 1 {
		p.urlIndex = (p.urlIndex + 1) % len(p.config.URLs)
		if attempt.URL = p.config.URLs[p.urlIndex]; attempt.URL != p.failedURL && !p.isInUse(attempt.URL) {
			return
		}
	}
}

// takeKnownURL returns the last node, else an untried substitute, else "".
func (p *Planner) takeKnownURL(attemptNumber uint32) string {
	isOffline := !p.offlineTime.IsZero() && attemptNumber%offlineRotationPeriod != 0
	if p.lastURL != "" && !p.isInUse(p.lastURL) && (p.lastURL != p.failedURL || isOffline) {
		return p.lastURL
	}
	for len(p.failoverURLs) > 0 {
		url := p.failoverURLs[0]
		if p.failoverURLs = p.failoverURLs[1:]; url != p.failedURL && !p.isInUse(url) {
			return url
		}
	}
	return ""
}

// recordNodes takes a new primary and its Welcome.failover_urls.
func (p *Planner) recordNodes(primary *Attempt, failoverURLs []string) {
	p.lastURL, p.failoverURLs = primary.URL, nil
	// A device that has come through a load balancer may be unable to reach the nodes.
	if !slices.Contains(failoverURLs, primary.URL) {
		return
	}
	for _, url := range failoverURLs {
		if url = p.checkURL(primary, url); url != "" && url != primary.URL {
			p.failoverURLs = append(p.failoverURLs, url)
		}
	}
}

func (p *Planner) isAllowed(url string) bool {
	return !p.config.IsRestricted || slices.Contains(p.config.URLs, url)
}

// checkURL returns the URL to dial if the node of from names url, or "" to decline.
func (p *Planner) checkURL(from *Attempt, url string) string {
	if url = p.config.CheckRedirect(from.URL, url); !p.isAllowed(url) {
		return ""
	}
	return url
}

func (p *Planner) isInUse(url string) bool {
	hasURL := func(attempt *Attempt) bool { return attempt != nil && attempt.URL == url }
	return hasURL(p.primary) || slices.ContainsFunc(p.candidates, hasURL)
}

func (p *Planner) setRedirect(from *Attempt, url string) {
	if url != "" {
		p.redirectURL = p.checkURL(from, url)
		p.hasRedirectFailed = p.hasRedirectFailed || p.redirectURL == ""
	}
}

// RecordFailure ends attempt. It returns false if that had ended before.
func (p *Planner) RecordFailure(now time.Time, attempt *Attempt, err error) (wasOpen bool) {
	if !p.removeAttempt(attempt) {
		return false
	}
	if attempt.isOptional && attempt.welcomeTime.IsZero() {
		p.optionalURL = ""
		return true
	}
	serverErr, isServerErr := errors.AsType[*syncstate.ServerError](err)
	// A node that sheds an attempt is reachable.
	isShed := isServerErr && serverErr.Code == wire.CodeOverloaded
	if attempt.welcomeTime.IsZero() {
		p.hasRedirectFailed = p.hasRedirectFailed || (attempt.isRedirect && !isShed)
	} else if !p.isSearching {
		p.ResetBackoffIfStable(now.Sub(attempt.welcomeTime))
	}
	p.failedURL, p.remainingMoveCount = attempt.URL, max(p.remainingMoveCount-1, 0)
	if isServerErr {
		// The random part spreads the devices that got the same delay.
		retryAfter := time.Duration(serverErr.RetryAfterMs) * time.Millisecond
		p.permittedTime = getLatest(p.permittedTime, now.Add(drawDuration(p.config.Random, retryAfter, retryAfter*5/4)))
		p.setRedirect(attempt, serverErr.RedirectURL)
		// The network works, so the last node has failed or does not serve the device.
		p.lastURL = ""
	}
	isLocal := !isServerErr && !attempt.dialTime.IsZero() && attempt.openTime.IsZero() &&
		localFailureFactor*now.Sub(attempt.dialTime) < p.minDialDuration
	if !isLocal {
		p.offlineTime = time.Time{}
	} else if p.offlineTime.IsZero() {
		p.offlineTime = now
	}
	var backoff time.Duration
	switch {
	case isLocal:
		backoff = drawBackoff(p.config.Random, now.Sub(p.offlineTime)/offlineBackoffFactor)
	case isServerErr && serverErr.RedirectURL != "" && attempt.acceptsRedirect:
	default:
		// One failure says nothing about the next node.
		if p.failureCount++; p.failureCount > 1 {
			backoff = GetBackoff(p.failureCount-2, p.config.Random)
		}
	}
	p.retryTime = getLatest(now, p.permittedTime).Add(backoff)
	return true
}
