package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/earlyhello"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// errAllFailed ends a session whose last connection has failed.
var errAllFailed = errors.New("all connections have failed")

// failoverState carries out the decisions of a failover.Planner. The Store's mutex guards it.
// Each candidate has a goroutine until its first envelope; the sync goroutine reads the primary.
type failoverState struct {
	planner *failover.Planner
	// connections holds the primary and the candidates.
	connections []*connection
	// promoted tells the sync goroutine of a new primary.
	promoted     chan struct{}
	plannerTimer deadlineTimer
}

// advancePlanner follows every input to the planner.
func (s *Store) advancePlanner(now time.Time) {
	actions := s.planner.Advance(now, s.connection.measureSilence())
	for _, closure := range actions.Close {
		s.removeConnection(closure.Attempt, closure.Err)
	}
	if actions.ShouldPing {
		s.connection.send(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: &wire.Ping{}}})
	}
	if actions.Request != nil {
		s.connection.send(actions.Request)
	}
	if actions.Dial != nil {
		s.startCandidate(s.addConnection(actions.Dial))
	}
	if s.planner.IsIdle() && s.endSession != nil {
		s.endSession(errAllFailed)
	}
	s.plannerTimer.fireBy(now, deadline.Earliest(actions.Deadline, s.announceFreshness(now)))
}

func (s *Store) addConnection(attempt *failover.Attempt) *connection {
	added := newConnection(s.session, attempt)
	s.connections = append(s.connections, added)
	return added
}

// removeConnection closes an attempt that the planner no longer has.
func (s *Store) removeConnection(attempt *failover.Attempt, err error) {
	index := slices.IndexFunc(s.connections, func(c *connection) bool { return c.attempt == attempt })
	removed := s.connections[index]
	s.connections = slices.Delete(s.connections, index, index+1)
	removed.fail(err)
	if removed == s.connection {
		s.setPrimary(nil)
		s.saveCheckpointIfDisconnected()
	}
	// An added topic usually needs a new token.
	isRoutine := getErrorCode(err) == wire.CodeRedirect || (getErrorCode(err) == wire.CodeTopicForbidden && !removed.hasRenewedToken)
	if s.connection == nil && !errors.Is(err, failover.ErrUnneeded) && !isRoutine {
		s.connectionErr = fmt.Errorf("sync with %s: %w", attempt.URL, err)
	}
	s.notifyChange()
}

// setPrimary takes nil for none.
func (s *Store) setPrimary(primary *connection) {
	s.connection, s.isNodeStale = primary, false
	stopTimer(&s.refreshTimer)
	s.freshness.Disconnect()
	if s.machine.Disconnect(); primary != nil {
		s.freshness.Attach(primary.helloTime.UnixMilli())
		s.machine.Attach(primary.hello)
	} else {
		s.flush() // A switch shows no status of its own.
	}
}

func (s *Store) startCandidate(candidate *connection) {
	s.syncer.Go(func() {
		if err := s.runCandidate(candidate); err != nil {
			s.recordFailure(candidate, cmp.Or(context.Cause(candidate.ctx), err))
		}
	})
}

func (s *Store) runCandidate(candidate *connection) error {
	s.mutex.Lock()
	candidate.hasRenewedToken = s.isTopicForbidden
	s.mutex.Unlock()
	token, err := s.endpoint.getToken(candidate.ctx)
	if err != nil {
		return err
	}
	var header http.Header
	s.updatePlanner(func(now time.Time) {
		// During a move the cursor advances meanwhile. A password in the URL needs the token's header.
		if s.planner.RecordDial(now, candidate.attempt); !s.planner.IsMoving() && !strings.Contains(candidate.attempt.URL, "@") {
			candidate.hello, candidate.helloTime = s.newHello(candidate.attempt, token), now
			header = earlyhello.Encode(candidate.hello)
		}
	})
	if err := candidate.dial(s.endpoint, header); err != nil {
		return err
	}
	s.updatePlanner(func(now time.Time) {
		if s.planner.RecordOpen(now, candidate.attempt); candidate.hello == nil {
			candidate.hello, candidate.helloTime = s.newHello(candidate.attempt, token), now
		}
	})
	candidate.send(&wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: candidate.hello}})
	envelope, err := candidate.receive(nil)
	switch {
	case err != nil:
		return err
	case len(envelope) > 0 && envelope[0].GetError() != nil:
		return syncstate.NewServerError(envelope[0].GetError())
	case len(envelope) == 0 || envelope[0].GetWelcome() == nil:
		return fmt.Errorf("the first envelope does not start with a welcome: %w", ErrInvalid)
	}
	s.updatePlanner(func(now time.Time) {
		if s.planner.RecordWelcome(now, candidate.attempt, envelope, s.connection.measureSilence()) {
			candidate.firstEnvelope = envelope
			s.setPrimary(candidate)
			sendSignal(s.promoted)
		}
	})
	return nil
}

func (s *Store) newHello(attempt *failover.Attempt, token string) *wire.Hello {
	hello := s.machine.NewHello(token)
	hello.SignedHead = s.header.SignedHead
	if s.planner.CompleteHello(attempt, hello); s.reducerErr != nil {
		hello.Report = s.newReport()
		// The node then verifies that its log still has the event, which a restore may have removed.
		if failed := s.machine.FailedCursor(); failed.Seq > hello.GetCursorSeq() {
			hello.CursorSeq, hello.CursorHash = failed.Seq, failed.Hash
		}
	}
	return hello
}

func (s *Store) updatePlanner(update func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	update(now)
	s.advancePlanner(now)
}

// recordFailure takes the error that ended a connection, or the preparations for it.
func (s *Store) recordFailure(failed *connection, err error) {
	if isAuthenticationError(err) && failed.ctx.Err() == nil {
		s.endpoint.discardToken()
	}
	s.updatePlanner(func(now time.Time) {
		code := getErrorCode(err)
		if code == wire.CodeHistoryMismatch {
			s.resumeAfterDeletion()
		}
		switch {
		case s.recordReducerError(err), errors.Is(err, syncstate.ErrSubscriptionChanged), code == wire.CodeTopicForbidden && s.releaseForbiddenKeys(failed, err):
			s.disconnect()
		case code == wire.CodeHistoryMismatch && s.namesFailedEvent(failed.hello):
			// The next connection verifies the cursor itself. The marks were those of the lost history.
			s.markedSeqs = nil
			s.resumeAfterFailure()
		case code == wire.CodeHistoryMismatch || errors.Is(err, ErrHistoryMismatch):
			s.haltForRecovery(err)
		case code == wire.CodeStoreDeleted && !s.isHaltedForDeletion():
			s.haltForDeletion(err)
		case s.planner.RecordFailure(now, failed.attempt, err):
			s.removeConnection(failed.attempt, err)
		}
	})
}

// sendMessages sends the machine's messages on the primary.
func (s *Store) sendMessages(now time.Time, messages []*wire.ClientMessage) {
	hasRequest := s.planner.RecordSent(now, messages)
	if s.connection.send(messages...); hasRequest {
		// Advancing the planner here could end the connection in the middle of a flush.
		s.plannerTimer.fireBy(now, now.Add(failover.MinMargin))
	}
}

// checkRedirect returns "" if to is malformed or would carry the token without TLS.
func checkRedirect(from, to string) string {
	to, err := normalizeURL(to)
	if err != nil || (strings.HasPrefix(from, "https:") && !strings.HasPrefix(to, "https:")) {
		return ""
	}
	return to
}
