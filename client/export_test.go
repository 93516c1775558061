package client

import (
	"context"
	"slices"

	"github.com/wistera/lineal/internal/device/syncstate"
)

// IsConfirmedCall reports whether a call of the Reducer applies its event to the confirmed view.
func IsConfirmedCall(transaction Transaction) bool {
	return transaction.(*reducerCall).original.Seq > 0
}

// HasOpenCheckpoint reports whether s has changes that are not yet handed to the storage.
func (s *Store) HasOpenCheckpoint() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint != nil
}

// LimitFileSize makes SQLite report a full disk when the file must grow. No write may be in progress.
func (s *Store) LimitFileSize() error {
	s.saver.Wait()
	_, err := s.database.connection.ExecContext(context.Background(), `PRAGMA max_page_count = 1`)
	return err
}

// ListOwnEvents returns the confirmed events that s keeps for a recovery.
func (s *Store) ListOwnEvents() []syncstate.OwnEvent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.own.Events)
}

func (s *Store) NeedsOwnBackfill() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needsOwnBackfill()
}

// PauseSaver keeps later changes unsaved until SwitchBeforeSaving. It reports false while a change is being saved.
func (s *Store) PauseSaver() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasSaving := s.isSaving
	s.isSaving = true
	return !wasSaving
}

func (s *Store) CountUnsavedCommits() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsavedCount
}

// SwitchBeforeSaving acts as if a request for topics had just been stored, and the sync goroutine preceded the saver.
func (s *Store) SwitchBeforeSaving(topics *Topics) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSaving = false
	s.startSaver()
	requested, _ := topics.newSubscription(s.options.ClientID)
	s.applyRequest(requested)
	s.switchIfReady()
}

func (s *Store) GetSignedHead() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.header.SignedHead
}
