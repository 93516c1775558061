package failover

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	maxCandidateCount = 2
	// welcomeTimeout runs from the opening of the socket. It exceeds a node's wait for a leader.
	welcomeTimeout = 10 * time.Second
	// moveAttemptCount is the number of candidates that one Move may cost. They outlast an election.
	moveAttemptCount = 5
)

var (
	// ErrUnneeded closes a connection in favor of another. It is no failure.
	ErrUnneeded = errors.New("another connection is in use")
	// ErrStale closes a candidate that is worse than the primary.
	ErrStale = errors.New("the node has no contact with a majority of the replicas")
)

// Config configures a Planner.
type Config struct {
	// URLs are tried in turn.
	URLs []string
	// LastURL, if not "", is tried first.
	LastURL string
	// IsRestricted declines every node that is not in URLs.
	IsRestricted bool
	// Random returns a number in [0, 1).
	Random func() float64
	// CheckRedirect returns the URL to dial if the node at from names to, or "" to decline.
	CheckRedirect func(from, to string) string
}

// Attempt is one connection, from before its dial to its end.
type Attempt struct {
	// Number counts the attempts of a Planner from 1.
	Number uint32
	URL    string

	acceptsRedirect, acceptsRepeatedRedirect, isRedirect bool
	// contactInterval is the latest that the device has asked for on it.
	contactInterval time.Duration
	// isOptional marks the attempt for an optional Move. Its failure has no consequence.
	isOptional  bool
	dialTimeout time.Duration
	// Each time is zero until that step.
	dialTime, openTime, welcomeTime time.Time
}

// Closure is an attempt that the Planner has ended.
type Closure struct {
	Attempt *Attempt
	Err     error
}

// Actions is what the caller must do.
type Actions struct {
	Close []Closure
	// Dial is a new candidate, or nil.
	Dial *Attempt
	// ShouldPing asks for a Ping on the primary.
	ShouldPing bool
	// Request, if not nil, goes to the primary.
	Request *wire.ClientMessage
	// Deadline is when Advance is due without further input, or zero.
	Deadline time.Time
}

// Planner tracks the connections of one device. Advance must follow every call that changes it.
type Planner struct {
	config     Config
	instanceID uint32
	lastNumber uint32
	// ContactInterval must pass wire.ValidateContactInterval. It may change at any time.
	ContactInterval time.Duration

	primary    *Attempt
	candidates []*Attempt
	closures   []Closure
	// isSearching reports that the primary's current problem has had a candidate.
	isSearching bool

	redialState
	watchState
}

// New returns a Planner without connections.
func New(config Config) *Planner {
	p := &Planner{config: config, instanceID: uint32(config.Random() * (1 << 32))}
	if p.isAllowed(config.LastURL) {
		p.lastURL = config.LastURL
	}
	return p
}

// IsIdle reports that no attempt is left. The caller then waits for GetRetryDelays and calls Begin.
func (p *Planner) IsIdle() bool { return p.primary == nil && len(p.candidates) == 0 }

// Begin adds a candidate. It has no timeout before RecordDial.
func (p *Planner) Begin() *Attempt {
	p.lastNumber++
	attempt := &Attempt{Number: p.lastNumber}
	p.chooseTarget(attempt)
	p.candidates = append(p.candidates, attempt)
	return attempt
}

// RecordDial records that attempt has its token and begins to open its socket.
func (p *Planner) RecordDial(now time.Time, attempt *Attempt) { attempt.dialTime = now }

// RecordOpen records that the socket of attempt is open.
func (p *Planner) RecordOpen(now time.Time, attempt *Attempt) {
	attempt.openTime, p.dialDuration = now, now.Sub(attempt.dialTime)
	if p.minDialDuration == 0 || p.dialDuration < p.minDialDuration {
		p.minDialDuration = p.dialDuration
	}
	if attempt.isRedirect {
		p.unopenedRedirectCount = 0
	}
}

// CompleteHello sets the fields of hello that describe attempt.
func (p *Planner) CompleteHello(attempt *Attempt, hello *wire.Hello) {
	hello.AcceptsRedirect, hello.AcceptsRepeatedRedirect = attempt.acceptsRedirect, attempt.acceptsRepeatedRedirect
	hello.AcceptsOptionalMove, hello.AcceptsOnlyListedUrls, hello.UrlHashes = true, p.config.IsRestricted, nil
	for _, url := range p.config.URLs[:min(len(p.config.URLs), wire.MaxURLHashCount)] {
		hello.UrlHashes = append(hello.UrlHashes, wire.HashURL(url))
	}
	hello.ContactIntervalMs, attempt.contactInterval = uint32(p.ContactInterval.Milliseconds()), p.ContactInterval
	hello.Order = &wire.ConnectionOrder{InstanceId: p.instanceID, Number: attempt.Number}
}

// RecordWelcome takes the envelope with a candidate's Welcome, and reports whether that
// is now the primary. silence is as for Advance.
func (p *Planner) RecordWelcome(now time.Time, attempt *Attempt, envelope []*wire.ServerMessage, silence time.Duration) bool {
	if !slices.Contains(p.candidates, attempt) {
		return false
	}
	if p.primary != nil {
		silenceStart := now.Add(-silence)
		if now.Before(p.getSearchTime(now, silenceStart)) {
			return false // Advance closes it.
		}
		isPrimaryUsable := p.staleDeadline.IsZero() && now.Before(p.getSilenceDeadline(silenceStart))
		if isPrimaryUsable && slices.ContainsFunc(envelope, isStaleHeartbeat) {
			p.failAttempt(now, attempt, ErrStale)
			return false
		}
	}
	p.removeAttempt(attempt)
	p.CloseAll()
	p.primary, attempt.welcomeTime = attempt, now
	p.hasRedirectFailed, p.redirectURL, p.offlineTime, p.unopenedRedirectCount = false, "", time.Time{}, 0
	p.recordNodes(attempt, envelope[0].GetWelcome().GetFailoverUrls())
	p.RecordEnvelope(now, envelope)
	return true
}

func isStaleHeartbeat(message *wire.ServerMessage) bool {
	return message.GetHeartbeat() != nil && !message.GetHeartbeat().GetIsCurrent()
}

// CloseAll ends every attempt without counting a failure.
func (p *Planner) CloseAll() {
	if primary := p.primary; primary != nil {
		p.removeAttempt(primary)
		p.closures = append(p.closures, Closure{primary, ErrUnneeded})
	}
	p.endSearch()
}

func (p *Planner) endSearch() {
	for _, candidate := range p.candidates {
		p.closures = append(p.closures, Closure{candidate, ErrUnneeded})
	}
	p.candidates, p.isSearching = nil, false
}

func (p *Planner) removeAttempt(attempt *Attempt) (wasOpen bool) {
	if attempt == p.primary {
		p.primary, p.primaryState = nil, primaryState{}
		return true
	}
	index := slices.Index(p.candidates, attempt)
	if index >= 0 {
		p.candidates = slices.Delete(p.candidates, index, index+1)
	}
	return index >= 0
}

func (p *Planner) failAttempt(now time.Time, attempt *Attempt, err error) {
	p.closures = append(p.closures, Closure{attempt, err})
	p.RecordFailure(now, attempt, err)
}

// Advance returns the actions that are due. silence is how long the device has been
// waiting for the primary's next byte.
func (p *Planner) Advance(now time.Time, silence time.Duration) Actions {
	var actions Actions
	isDue := func(dueTime time.Time) bool {
		if now.Before(dueTime) {
			actions.Deadline = deadline.Earliest(actions.Deadline, dueTime)
		}
		return !now.Before(dueTime)
	}
	if p.primary != nil && p.primary.contactInterval != p.ContactInterval {
		p.primary.contactInterval = p.ContactInterval
		request := &wire.ContactInterval{IntervalMs: uint32(p.ContactInterval.Milliseconds())}
		actions.Request = &wire.ClientMessage{Body: &wire.ClientMessage_ContactInterval{ContactInterval: request}}
		// A long interval that the node has yet to end must not hide a dead connection.
		if p.requestTime.IsZero() {
			p.requestTime = now
		}
	}
	silenceStart := now.Add(-silence)
	if p.needsPing() && isDue(p.getReplyDeadline(silenceStart)) {
		actions.ShouldPing, p.hasPinged, p.requestTime = true, true, now
	}
	isSilent := false
	if p.primary != nil {
		silenceDeadline := p.getSilenceDeadline(silenceStart)
		// A candidate that found no network shows that the silence is no stall.
		isOffline := !p.offlineTime.IsZero()
		if isSilent = isDue(silenceDeadline); isSilent && (isOffline || isDue(silenceDeadline.Add(maxStallDuration))) {
			p.failAttempt(now, p.primary, p.newSilenceError(silence))
			if actions.ShouldPing, actions.Request = false, nil; isOffline {
				p.alarmCount = max(p.alarmCount-1, 0) // The alarm was right, and cost no node anything.
			}
		} else if !isDue(p.getSearchTime(now, silenceStart)) {
			p.endSearch()
			p.offlineTime = time.Time{}
			actions.Close, p.closures = p.closures, nil
			return actions
		}
	}
	// A primary that works needs no second candidate beside the optional one.
	isSatisfied := p.optionalURL != "" && len(p.candidates) > 0 && !isSilent
	for _, candidate := range slices.Clone(p.candidates) {
		if !candidate.dialTime.IsZero() && isDue(candidate.getDeadline()) {
			elapsed := now.Sub(candidate.dialTime).Round(time.Millisecond)
			p.failAttempt(now, candidate, fmt.Errorf("no answer to a connection attempt for %v: %w", elapsed, os.ErrDeadlineExceeded))
		}
	}
	if dialTime, canDial := p.getDialTime(); canDial && !isSatisfied && isDue(dialTime) {
		if p.primary != nil && !p.isSearching {
			p.beginSearch(now, isSilent)
		}
		actions.Dial = p.Begin()
	}
	actions.Close, p.closures = p.closures, nil
	return actions
}

func (a *Attempt) getDeadline() time.Time {
	if a.openTime.IsZero() {
		return a.dialTime.Add(a.dialTimeout)
	}
	return a.openTime.Add(welcomeTimeout)
}

// getDialTime returns when a needed candidate may be added beside the open attempts.
func (p *Planner) getDialTime() (dialTime time.Time, canDial bool) {
	if len(p.candidates) == 0 {
		return p.retryTime, p.primary != nil
	}
	first := p.candidates[0]
	hangTime := first.dialTime.Add(max(first.dialTimeout/4, 2*p.dialDuration))
	return getLatest(p.retryTime, hangTime), len(p.candidates) < maxCandidateCount && !first.dialTime.IsZero()
}

func (p *Planner) beginSearch(now time.Time, isSilent bool) {
	p.isSearching = true
	p.ResetBackoffIfStable(now.Sub(p.primary.welcomeTime))
	if isSilent {
		p.recordAlarm(now)
	}
}

func getLatest(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
