package client

import "github.com/wistera/lineal/internal/device/syncstate"

// IsConfirmedCall reports whether a call of the Reducer applies event to the confirmed view.
func IsConfirmedCall(transaction Transaction, event *Event) bool {
	return event.Seq > 0 && !syncstate.IsPredictedView(transaction.(*reducerCall).transaction)
}

// HasOpenCheckpoint reports whether s has changes that are not yet handed to the storage.
func (s *Store) HasOpenCheckpoint() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint != nil
}
