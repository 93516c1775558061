package client

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
)

// deliverEffects runs the callbacks, and lets the checkpoint pass the events of each that
// has returned. It runs on the sync goroutine, which holds the mutex before and after.
// Only Open and messages from a node cause such effects.
func (s *Store) deliverEffects() {
	for index := 0; index < len(s.undelivered); index++ {
		effects := s.undelivered[index]
		if s.options.OnConfirmed != nil && len(effects.Confirmed) > 0 && !s.isCallbackBehind() {
			s.callbackCheckpoint = effects.Checkpoint
			s.repeatCallback("OnConfirmed", func() { s.options.OnConfirmed(effects.Confirmed) })
			if s.callbackErr == nil {
				if s.unreportedCursor != (Cursor{}) {
					s.notifyChange()
				}
				s.callbackCheckpoint, s.unreportedCursor = nil, Cursor{}
				s.openCheckpoint()
			}
		}
		if s.callbackErr == nil && effects.Checkpoint != nil {
			s.deliverCheckpoint(*effects.Checkpoint)
		}
		if s.callbackErr != nil {
			return // Sync has stopped, and the next Open repeats the remaining calls.
		}
	}
	clear(s.undelivered)
	s.undelivered = s.undelivered[:0]
	s.recordProgress()
}

// deliverCheckpoint keeps each outcome deferred in the storage until OnOutcome has returned for it.
func (s *Store) deliverCheckpoint(checkpoint syncstate.Checkpoint) {
	s.own.Add(checkpoint.OwnEvents, s.options.RecoverySize)
	outcomes := checkpoint.Outcomes
	if s.options.OnOutcome == nil {
		s.resolveReceipts(outcomes)
		s.addCheckpoint(&checkpoint)
		return
	}
	s.addCheckpoint(deferOutcomes(checkpoint))
	for index, outcome := range outcomes {
		if s.repeatCallback("OnOutcome", func() { s.options.OnOutcome(outcome) }); s.callbackErr != nil {
			return
		}
		s.resolveReceipts(outcomes[index : index+1])
		s.addCheckpoint(&syncstate.Checkpoint{Cursor: checkpoint.Cursor, ViewSize: checkpoint.ViewSize, Outcomes: outcomes[index : index+1]})
	}
}

// repeatCallback calls callback until it returns without a panic. If sync stops
// first, callbackErr stays set and no callback runs again.
func (s *Store) repeatCallback(name string, callback func()) {
	for failureCount := 1; s.callbackErr == nil || s.ctx.Err() == nil; failureCount++ {
		err := s.callUnlocked(name, callback)
		if err != nil || s.callbackErr != nil {
			s.notifyChange()
		}
		if s.callbackErr = err; err == nil {
			return
		}
		// Nothing reads the connection meanwhile, so the Store must not look live.
		s.disconnect()
		s.mutex.Unlock()
		s.waitForRetry(time.After(getBackoff(failureCount)), nil)
		s.mutex.Lock()
	}
}

func (s *Store) callUnlocked(name string, callback func()) (err error) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %s panicked: %v\n%s", ErrCallback, name, cause, debug.Stack())
		}
	}()
	callback()
	return nil
}
