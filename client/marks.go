package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// markState lets a Store pass the events that an operator has marked. The Store's mutex guards it.
type markState struct {
	// markedSeqs is a node's latest list. The Store asks for it only after a failure of Reduce.
	markedSeqs   []uint64
	passedEvents []ReducerError
	// reducerErr wraps the *ReducerError for failedSeq, until that event is known to be marked.
	reducerErr error
	failedSeq  uint64
	// halted ends with reducerErr once a node has no mark for the event, or none can be asked.
	halted context.Context
	halt   context.CancelCauseFunc
}

// PassedEvents returns the failures of Reduce on the marked events that the Store has passed since Open.
func (s *Store) PassedEvents() []ReducerError {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.passedEvents)
}

// skipEvent is the machine's SkipEvent.
func (s *Store) skipEvent(event *LogEvent, err error) bool {
	if s.options.skipEvent != nil && s.options.skipEvent(event, err) {
		return true
	}
	if !slices.Contains(s.markedSeqs, event.Seq) {
		return false
	}
	// A later failure in the same batch makes the reducer run again.
	if !slices.ContainsFunc(s.passedEvents, func(passed ReducerError) bool { return passed.Seq == event.Seq }) {
		s.passedEvents = append(s.passedEvents, ReducerError{Seq: event.Seq, Err: err})
		s.reportError(fmt.Errorf("passed marked event seq %d: %w", event.Seq, err))
	}
	return true
}

// recordReducerError reports whether err is a failure of Reduce, which the next attempts try to pass.
func (s *Store) recordReducerError(err error) bool {
	failure, isReducerErr := errors.AsType[*ReducerError](err)
	if isReducerErr {
		s.reducerErr, s.failedSeq = fmt.Errorf("sync store %q: %w", s.options.StoreID, err), failure.Seq
		s.reportError(failure)
		s.notifyChange()
	}
	return isReducerErr
}

// haltIfFailed shows a failure of Reduce as StateStopped.
func (s *Store) haltIfFailed() {
	if s.reducerErr != nil {
		s.halt(s.reducerErr)
		s.notifyChange()
	}
}

// namesFailedEvent reports whether hello, which may be nil, has the position after the event that Reduce failed on.
func (s *Store) namesFailedEvent(hello *wire.Hello) bool {
	return hello.GetReport().GetFailedSeq() != 0 && s.machine.FailedCursor() == Cursor{Seq: hello.GetCursorSeq(), Hash: hello.GetCursorHash()}
}

// resumeAfterFailure reads the log again after a failure of Reduce.
func (s *Store) resumeAfterFailure() {
	if s.reducerErr, s.failedSeq = nil, 0; s.halted.Err() != nil {
		s.halted, s.halt = context.WithCancelCause(s.ctx)
	}
	s.disconnect() // The next attempt starts without a backoff.
}

// handleMarkMessage replaces the machine after a failure of Reduce. The connection then
// gets no events, and shows the failure to operators.
func (s *Store) handleMarkMessage(connection *connection, message *wire.ServerMessage) error {
	switch body := message.GetBody().(type) {
	case *wire.ServerMessage_Welcome:
		s.connectionErr = nil
		s.resumeAfterDeletion()
	case *wire.ServerMessage_Heartbeat:
		if id := body.Heartbeat.GetPingId(); id != 0 {
			connection.send(&wire.ClientMessage{Body: &wire.ClientMessage_Pong{Pong: &wire.Pong{PingId: id}}})
		}
	case *wire.ServerMessage_Marks:
		if s.markedSeqs = body.Marks.GetSeqs(); !slices.Contains(s.markedSeqs, s.failedSeq) {
			s.haltIfFailed()
			return nil
		}
		s.resumeAfterFailure()
		return errInterrupted
	case *wire.ServerMessage_Error:
		return syncstate.NewServerError(body.Error)
	}
	return nil
}
