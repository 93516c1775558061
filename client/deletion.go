package client

import (
	"context"
	"fmt"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// A Store whose store is deleted is StateStopped but keeps dialing, because an operator can restore the store.
// The callers of these functions hold the mutex.

var errStoreDeleted = &ServerError{Code: wire.CodeStoreDeleted, Message: "the store is deleted, so no event can be confirmed"}

// getDeletionError returns nil unless the latest answer of a node, possibly before Open, was that the store is deleted.
func (s *Store) getDeletionError() error {
	if s.isStoreDeleted {
		return errStoreDeleted
	}
	return nil
}

func (s *Store) isHaltedForDeletion() bool {
	return getErrorCode(context.Cause(s.halted)) == wire.CodeStoreDeleted
}

// haltForDeletion ends all connections, so that only a later Welcome resumes sync.
func (s *Store) haltForDeletion(err error) {
	s.setStoreDeleted(true)
	s.haltWithCause(fmt.Errorf("sync store %q: %w", s.options.StoreID, err))
}

// resumeAfterDeletion takes any answer that only an existing store gets.
func (s *Store) resumeAfterDeletion() {
	if s.setStoreDeleted(false); s.isHaltedForDeletion() {
		s.halted, s.halt = context.WithCancelCause(s.ctx)
		s.notifyChange()
	}
}
