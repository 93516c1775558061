package client

import (
	"context"
	"errors"
	"os"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// errAbandoned stops a storage that a recovery has replaced. The recovered events can
// reproduce the lost history, so no node would refuse its cursor any longer.
var errAbandoned = &ServerError{
	Code: wire.CodeHistoryMismatch, Message: "a recovery has replaced this storage",
}

// abandonStorage durably marks a storage whose sync has stopped with ErrHistoryMismatch.
// The caller does not hold the mutex.
func (s *Store) abandonStorage() {
	s.mutex.Lock()
	if s.database == nil || errors.Is(context.Cause(s.ctx), errAbandoned) || !errors.Is(context.Cause(s.ctx), ErrHistoryMismatch) {
		s.mutex.Unlock()
		return
	}
	if s.isDatabaseClosed {
		s.mutex.Unlock()
		_ = s.Close() // It only waits until the file is unlocked.
		// The snapshot is needed even if the file is gone, in use or not writable.
		_ = abandonClosedFile(s.database.path, s.deliveredCursor)
		return
	}
	group := s.addToGroup(nil)
	group.isAbandoned = true
	s.mutex.Unlock()
	<-group.saved // A failure shows as ErrStorage.
}

// abandonClosedFile marks the file at path unless another storage, with another cursor, has replaced it.
func abandonClosedFile(path string, cursor Cursor) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	database := &sqliteDatabase{path: path}
	err := database.connect(path)
	if err == nil {
		err = database.runTransaction(func(t *sqliteTransaction) {
			t.execute(`INSERT OR REPLACE INTO properties SELECT ?, 'true' FROM device WHERE cursor = ?`, abandonedProperty, cursor.String())
		})
	}
	return errors.Join(err, database.close())
}
