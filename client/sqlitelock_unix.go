//go:build linux || darwin

package client

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// sqliteSharedLockOffset is the first of the 510 bytes that each SQLite connection locks before it reads.
const sqliteSharedLockOffset = 1<<30 + 2

// pinSQLiteLock converts one byte of SQLite's exclusive POSIX lock on path to an open file description lock,
// which the close of another descriptor does not release. The other bytes exclude other programs meanwhile.
// release must follow the close of the connection, because it ends SQLite's lock too.
func pinSQLiteLock(path string) (release func() error, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	setLock := func(command int, lockType int16) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: sqliteSharedLockOffset, Len: 1})
	}
	// F_OFD_SETLK, which package unix lacks for macOS.
	ofdCommand := 37
	if runtime.GOOS == "darwin" || runtime.GOOS == "ios" {
		ofdCommand = 90
	}
	if err = setLock(unix.F_SETLK, unix.F_UNLCK); err == nil {
		err = setLock(ofdCommand, unix.F_WRLCK)
	}
	switch {
	case err == nil:
		// A child process shares the description until its exec, so the close alone may not end the lock.
		return func() error { return errors.Join(setLock(ofdCommand, unix.F_UNLCK), file.Close()) }, nil
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EACCES):
		err = ErrLocked
	default:
		err = fmt.Errorf("the system or the file system must support open file description locks (F_OFD_SETLK): %w", err)
	}
	return nil, errors.Join(err, file.Close())
}
