package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// activeSilence is the silence up to which a connection survives NotifyNetworkAvailable.
	activeSilence = 2 * time.Second
	// minRefreshDelay limits the rate of refreshes when a token source repeats a token.
	minRefreshDelay = 100 * time.Millisecond
)

var errInterrupted = errors.New("connection interrupted by the app")

// syncState is the state of the connection. The Store's mutex guards it.
type syncState struct {
	isOffline bool
	// wakeup ends the backoff, or the wait for GoOnline.
	wakeup chan struct{}
	// A session lasts from the preparations for a first connection until no connection is left.
	session    context.Context
	endSession context.CancelCauseFunc
	// connection is the primary, or nil.
	connection    *connection
	connectionErr error
	isNodeStale   bool
	// refreshTimer belongs to the primary and may be nil.
	refreshTimer *time.Timer
	failoverState
	freshnessState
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
		sendSignal(s.wakeup)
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
		sendSignal(s.wakeup)
	}
}

// SetContactInterval sets how often the node writes to the device: 0 for the default, or 500 ms to one minute.
// Below 5 s, as for an app in the foreground, the Store notices a hung node that soon. From 5 s, as in the
// background, events arrive only once in each interval, except for 10 s after a commit or WaitUntilSynced.
func (s *Store) SetContactInterval(interval time.Duration) error {
	if err := wire.ValidateContactInterval(interval); err != nil {
		return err
	}
	s.updatePlanner(func(time.Time) { s.planner.ContactInterval = interval })
	return nil
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// stopSync ends sync for good. The caller holds the mutex.
func (s *Store) stopSync(reason error) {
	s.stop(reason)
	s.disconnect()
}

// disconnect ends the session. The caller holds the mutex.
func (s *Store) disconnect() {
	if s.endSession != nil {
		s.endSession(errInterrupted)
	}
	s.planner.CloseAll()
	s.advancePlanner(time.Now())
	s.notifyChange()
}

func getBackoff(failureCount int) time.Duration {
	return failover.GetBackoff(failureCount, rand.Float64)
}

func (s *Store) runSync() {
	for isInterrupted := false; s.ctx.Err() == nil; {
		if s.rebuildView != nil {
			s.rebuildFromRetained()
		}
		first := s.beginSession(isInterrupted)
		if first == nil {
			isInterrupted = s.waitForRetry(nil, s.wakeup)
			continue
		}
		if err := s.prepareSession(first.ctx); err != nil {
			s.recordFailure(first, err)
		} else {
			s.startCandidate(first)
		}
		retryAfter, backoff := s.runSession()
		if isInterrupted = !errors.Is(context.Cause(s.session), errAllFailed); !isInterrupted {
			s.waitForRetry(time.After(retryAfter), nil)
			isInterrupted = s.waitForRetry(time.After(backoff), s.wakeup)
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

// beginSession returns the first connection, or nil while the Store is offline.
func (s *Store) beginSession(shouldResetBackoff bool) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliverEffects()
	if s.isRecoveryRequested {
		s.startRecovery()
	}
	s.installDownload()
	s.switchIfReady()
	select {
	case <-s.wakeup:
	default:
	}
	if s.isOffline || s.mismatchErr != nil {
		s.haltIfFailed()
		return nil
	}
	if shouldResetBackoff {
		s.planner.ResetBackoff()
	}
	s.session, s.endSession = context.WithCancelCause(s.ctx)
	return s.addConnection(s.planner.Begin())
}

// prepareSession makes the HTTP reads that must precede a connection.
func (s *Store) prepareSession(ctx context.Context) error {
	s.mutex.Lock()
	hasFailed, isBackfilling := s.reducerErr != nil, s.machine.IsBackfilling()
	s.mutex.Unlock()
	if hasFailed {
		return nil
	} else if isBackfilling {
		return s.waitForBackfill(ctx) // Its switch replaces an outdated view too.
	}
	if err := s.backfillWholeStore(ctx); err != nil {
		return err
	}
	if err := s.loadSnapshotForRebuild(ctx); err != nil {
		return err
	}
	if s.rebuildView != nil && s.Status().Topics != nil {
		return syncstate.ErrSubscriptionChanged // SetTopics has ended a failure of the rebuild, which the next session repeats.
	} else if s.rebuildView != nil {
		if uptime, err := s.rebuildFromServer(ctx); err != nil {
			s.updatePlanner(func(time.Time) { s.planner.ResetBackoffIfStable(uptime) })
			return err
		}
	}
	return nil
}

// runSession reads each primary in turn. It returns the delays before the next session.
func (s *Store) runSession() (retryAfter, backoff time.Duration) {
	for {
		select {
		case <-s.promoted:
		case <-s.session.Done():
		}
		s.mutex.Lock()
		if s.deliverEffects(); s.session.Err() != nil {
			defer s.mutex.Unlock()
			return s.planner.GetRetryDelays(time.Now())
		}
		primary := s.connection
		s.mutex.Unlock()
		if primary != nil {
			s.recordFailure(primary, s.readPrimary(primary))
		}
	}
}

// readPrimary returns why the connection ended.
func (s *Store) readPrimary(primary *connection) error {
	messages, envelopes := primary.firstEnvelope, envelopeReader{connection: primary, cache: s.options.decodeCache}
	for primary.firstEnvelope = nil; ; {
		err := s.handleMessages(primary, messages)
		if err != nil {
			return err
		}
		if messages, err = envelopes.receive(); err != nil {
			return cmp.Or(context.Cause(primary.ctx), err)
		}
	}
}

func (s *Store) handleMessages(connection *connection, messages []*wire.ServerMessage) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != connection {
		return errInterrupted
	}
	now := time.Now()
	s.planner.RecordEnvelope(now, messages)
	for index := 0; index < len(messages) && err == nil; index++ {
		if message := messages[index]; s.reducerErr != nil {
			err = s.handleMarkMessage(connection, message)
		} else {
			s.observeMessage(connection, message)
			s.freshness.Receive(convertTime(now), message)
			err = s.machine.Receive(now, message)
		}
	}
	connection.isLate.Store(s.freshness.GetStatus(convertTime(now)).IsLate)
	s.flush()
	s.advancePlanner(now)
	s.deliverEffects()
	s.considerSnapshot(now)
	s.startOwnBackfill(connection)
	return err
}

// observeMessage maintains the timers, which the machine leaves to its caller.
func (s *Store) observeMessage(connection *connection, message *wire.ServerMessage) {
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		s.connectionErr, s.isTopicForbidden = nil, false
		s.resumeAfterDeletion()
		connection.rights.limits = parseTokenLimits(connection.hello.GetToken(), s.options.StoreID)
		if savedNode := failover.EncodeSavedNode(s.endpoint.urls, connection.attempt.URL); savedNode != s.header.SavedNode {
			s.header.SavedNode = savedNode
			s.openCheckpoint()
		}
		s.startReports(connection)
		s.scheduleRefresh(connection, body.Welcome.GetTokenLifetimeMs())
	case *wire.ServerMessage_TokenAccepted:
		s.connectionErr, connection.rights.isRefreshing = nil, false
		s.notifyChange()
		s.scheduleRefresh(connection, body.TokenAccepted.GetTokenLifetimeMs())
	case *wire.ServerMessage_Restart:
		if body.Restart.GetCode() == wire.CodeForbidden && s.options.Server.Token != nil {
			// The next token may permit the push.
			stopTimer(&s.refreshTimer)
			s.refreshTimer = time.AfterFunc(minRefreshDelay, func() { s.refreshToken(connection, 0) })
		}
	case *wire.ServerMessage_SelectionReceipt:
		s.setSignedHead(body.SelectionReceipt.GetData())
	case *wire.ServerMessage_Heartbeat:
		s.setSignedHead(body.Heartbeat.GetSignedHead())
		if isStale := !body.Heartbeat.GetIsCurrent(); isStale != s.isNodeStale {
			s.isNodeStale = isStale
			s.notifyChange()
		}
	}
}

func (s *Store) setSignedHead(signedHead []byte) {
	if len(signedHead) > 0 && !bytes.Equal(signedHead, s.header.SignedHead) {
		s.header.SignedHead = bytes.Clone(signedHead)
		s.openCheckpoint()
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
	s.mutex.Lock()
	precedingIDs := s.listUnsettledIDs()
	s.mutex.Unlock()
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
		// The node's answer causes the next push.
		connection.rights.limits = parseTokenLimits(token, s.options.StoreID)
		connection.rights.precedingIDs = precedingIDs
	}
}
