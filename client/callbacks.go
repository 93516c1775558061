package client

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/wistera/lineal/internal/device/syncstate"
)

// deliverEffects runs the callbacks, and only then lets the checkpoint pass their
// events. It runs on the sync goroutine, which holds the mutex before and after.
// Only Open and messages from a node cause such effects.
func (s *Store) deliverEffects() {
	for index := 0; index < len(s.undelivered); index++ {
		effects := s.undelivered[index]
		if s.runCallbacks(&effects); s.callbackErr != nil {
			return // Sync has stopped, and the next Open repeats these effects.
		}
		if effects.Checkpoint != nil {
			s.own.add(effects.Checkpoint.OwnEvents, s.options.RecoverySize)
			s.resolveReceipts(effects.Checkpoint.Outcomes)
			s.addCheckpoint(effects.Checkpoint)
		}
	}
	clear(s.undelivered)
	s.undelivered = s.undelivered[:0]
	s.recordProgress()
}

func (s *Store) runCallbacks(effects *syncstate.Effects) {
	if s.options.OnConfirmed != nil && len(effects.Confirmed) > 0 && !s.isCallbackBehind() {
		s.repeatCallback("OnConfirmed", func() { s.options.OnConfirmed(effects.Confirmed) })
	}
	if s.options.OnOutcome != nil && effects.Checkpoint != nil {
		for _, outcome := range effects.Checkpoint.Outcomes {
			s.repeatCallback("OnOutcome", func() { s.options.OnOutcome(outcome) })
		}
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
