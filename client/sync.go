package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// staleTimeout, plus up to as much again, is how long a device stays with a node
	// that has lost the majority. It is longer than an election.
	staleTimeout = 2 * time.Second
	// activeSilence is the silence up to which a connection survives NotifyNetworkAvailable.
	activeSilence = 2 * time.Second
	// minRefreshDelay limits the rate of refreshes when a token source repeats a token.
	minRefreshDelay = 100 * time.Millisecond
)

var (
	errInterrupted = errors.New("connection interrupted by the app")
	errNodeStale   = errors.New("the node has no contact with a majority of the replicas")
)

// syncState is the state of the connection. The Store's mutex guards it.
type syncState struct {
	isOffline bool
	// wakeup ends the backoff, or the wait for GoOnline.
	wakeup chan struct{}
	// interrupt ends the current attempt, in any phase.
	interrupt     context.CancelCauseFunc
	connection    *connection
	connectionErr error
	isNodeStale   bool
	// staleTimer and refreshTimer belong to the connection and may be nil.
	staleTimer, refreshTimer *time.Timer
}

// GoOffline closes the connection and keeps it closed until GoOnline.
func (s *Store) GoOffline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOffline, s.connectionErr = true, nil
	s.disconnect()
}

// GoOnline resumes sync after GoOffline or Options.StartOffline.
func (s *Store) GoOnline() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOffline && len(s.endpoint.urls) > 0 {
		s.isOffline = false
		s.wakeSync()
		s.notifyChange()
	}
}

// NotifyNetworkAvailable reports that the network is back or has changed, or that
// the token source has a new token. Unless its connection is receiving data, the
// Store reconnects without waiting for the backoff. A node's retry delay still applies.
func (s *Store) NotifyNetworkAvailable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil || s.connection.measureSilence() > activeSilence {
		s.disconnect()
		s.wakeSync()
	}
}

func (s *Store) wakeSync() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// stopSync ends sync for good. The caller holds the mutex.
func (s *Store) stopSync(reason error) {
	s.stop(reason)
	s.disconnect()
}

// disconnect ends the current attempt. The caller holds the mutex.
func (s *Store) disconnect() {
	if s.interrupt != nil {
		s.interrupt(errInterrupted)
	}
	if s.connection != nil {
		s.connection, s.isNodeStale = nil, false
		stopTimer(&s.staleTimer)
		stopTimer(&s.refreshTimer)
		s.machine.Disconnect()
		s.flush()
		s.saveCheckpointIfDisconnected()
	}
	s.notifyChange()
}

func stopTimer(timer **time.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}

func (s *Store) runSync() {
	redialer := &redialer{urls: s.endpoint.urls}
	for s.ctx.Err() == nil {
		if s.rebuildView != nil && s.reducerErr == nil {
			s.rebuildFromRetained()
		}
		ctx := s.beginAttempt()
		if ctx == nil {
			s.waitForRetry(nil, s.wakeup)
			continue
		}
		target := redialer.nextTarget()
		uptime, err := s.runConnection(ctx, target)
		isInterrupted := ctx.Err() != nil
		s.endAttempt(target, err, isInterrupted)
		if isInterrupted {
			redialer.failureCount = 0
			continue
		}
		retryAfter, backoff := redialer.recordEnd(target, uptime, err)
		s.waitForRetry(time.After(retryAfter), nil)
		if isWoken := s.waitForRetry(time.After(backoff), s.wakeup); isWoken {
			redialer.failureCount = 0
		}
	}
}

func (s *Store) waitForRetry(timeout <-chan time.Time, wakeup <-chan struct{}) (isWoken bool) {
	select {
	case <-wakeup:
		return true
	case <-timeout:
	case <-s.ctx.Done():
	}
	return false
}

// beginAttempt returns nil while the Store is offline.
func (s *Store) beginAttempt() (ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliverEffects()
	select {
	case <-s.wakeup:
	default:
	}
	if s.isOffline {
		s.haltIfFailed()
	} else {
		ctx, s.interrupt = context.WithCancelCause(s.ctx)
	}
	return ctx
}

func (s *Store) endAttempt(target dialTarget, err error, isInterrupted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.disconnect()
	s.deliverEffects()
	code := getErrorCode(err)
	if code == wire.CodeStoreDeleted {
		s.setStoreDeleted(true)
	}
	switch {
	case s.recordReducerError(err):
	case code == wire.CodeHistoryMismatch || code == wire.CodeStoreDeleted || errors.Is(err, ErrHistoryMismatch):
		s.stopSync(fmt.Errorf("sync store %q: %w", s.options.StoreID, err))
	case !isInterrupted && code != wire.CodeRedirect:
		s.connectionErr = fmt.Errorf("sync with %s: %w", target.url, err)
		s.notifyChange()
	}
	if isAuthenticationError(err) {
		s.endpoint.discardToken()
	}
}

// runConnection returns how long the connection lasted after its Welcome, and why it ended.
func (s *Store) runConnection(ctx context.Context, target dialTarget) (uptime time.Duration, err error) {
	if s.reducerErr != nil {
		return s.waitForMark(ctx, target)
	}
	if s.rebuildView != nil {
		if uptime, err := s.rebuildFromServer(ctx); err != nil {
			return uptime, err
		}
	}
	if err := s.delayFormerEvents(ctx); err != nil {
		return 0, err
	}
	token, err := s.endpoint.getToken(ctx)
	if err != nil {
		return 0, err
	}
	connection, err := dialConnection(ctx, s.endpoint, target)
	if err != nil {
		return 0, err
	}
	s.attachConnection(connection, token)
	var welcomeTime time.Time
	envelopes := envelopeReader{connection: connection, cache: s.options.decodeCache}
	for err == nil {
		var messages []*wire.ServerMessage
		if messages, err = envelopes.receive(); err != nil {
			err = cmp.Or(context.Cause(connection.ctx), err)
			break
		}
		if welcomeTime.IsZero() && len(messages) > 0 && messages[0].GetWelcome() != nil {
			welcomeTime = time.Now()
		}
		err = s.handleMessages(connection, messages)
	}
	if !welcomeTime.IsZero() {
		uptime = max(time.Since(welcomeTime), 1)
	}
	return uptime, err
}

func (s *Store) attachConnection(connection *connection, token string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection.ctx.Err() == nil {
		s.connection = connection
		s.machine.Connect(time.Now(), token)
		s.flush()
	}
}

func (s *Store) handleMessages(connection *connection, messages []*wire.ServerMessage) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != connection {
		return errInterrupted
	}
	now := time.Now()
	for _, message := range messages {
		s.observeMessage(connection, message)
		if err = s.machine.Receive(now, message); err != nil {
			break
		}
	}
	s.flush()
	s.deliverEffects()
	return err
}

// observeMessage maintains the timers, which the machine leaves to its caller.
func (s *Store) observeMessage(connection *connection, message *wire.ServerMessage) {
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		s.connectionErr = nil
		s.setStoreDeleted(false)
		s.startReports(connection, body.Welcome)
		connection.setHeartbeatInterval(time.Duration(body.Welcome.GetHeartbeatIntervalMs()) * time.Millisecond)
		s.scheduleRefresh(connection, body.Welcome.GetTokenLifetimeMs())
	case *wire.ServerMessage_TokenAccepted:
		s.connectionErr = nil
		s.notifyChange()
		s.scheduleRefresh(connection, body.TokenAccepted.GetTokenLifetimeMs())
	case *wire.ServerMessage_Restart:
		if body.Restart.GetCode() == wire.CodeForbidden && s.options.Server.Token != nil {
			// The next token may permit the push.
			stopTimer(&s.refreshTimer)
			s.refreshTimer = time.AfterFunc(minRefreshDelay, func() { s.refreshToken(connection, 0) })
		}
	case *wire.ServerMessage_Heartbeat:
		connection.setHeartbeatInterval(time.Duration(body.Heartbeat.GetHeartbeatIntervalMs()) * time.Millisecond)
		if isStale := !body.Heartbeat.GetIsCurrent(); isStale != s.isNodeStale {
			s.isNodeStale = isStale
			stopTimer(&s.staleTimer)
			if isStale {
				s.staleTimer = time.AfterFunc(staleTimeout+rand.N(staleTimeout), func() { connection.fail(errNodeStale) })
			}
			s.notifyChange()
		}
	}
}

// scheduleRefresh renews the token after 60 to 80% of its remaining lifetime.
func (s *Store) scheduleRefresh(connection *connection, lifetimeMs uint64) {
	stopTimer(&s.refreshTimer)
	if lifetimeMs == 0 || s.options.Server.Token == nil {
		return
	}
	lifetime := time.Duration(min(lifetimeMs, 1<<40)) * time.Millisecond
	delay := max(lifetime/5*3+rand.N(lifetime/5), minRefreshDelay)
	s.refreshTimer = time.AfterFunc(delay, func() { s.refreshToken(connection, 0) })
}

func (s *Store) refreshToken(connection *connection, failureCount int) {
	token, err := s.endpoint.fetchToken(connection.ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.connection != connection:
	case err != nil:
		s.connectionErr = err
		s.notifyChange()
		s.refreshTimer = time.AfterFunc(getBackoff(failureCount), func() { s.refreshToken(connection, failureCount+1) })
	default:
		connection.send(&wire.ClientMessage{Body: &wire.ClientMessage_RefreshToken{RefreshToken: &wire.RefreshToken{Token: token}}})
	}
}
