// Package filelock locks files that their owner also reads, writes and deletes.
package filelock

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/gofrs/flock"
)

// usesCompanion selects the file PATH.lock, because a lock on Windows blocks all access through other handles.
const usesCompanion = runtime.GOOS == "windows"

// ErrLocked means that the file has another owner.
var ErrLocked = errors.New("locked by another process")

// Lock is an exclusive advisory lock, which ends with its process.
type Lock struct{ file *flock.Flock }

// TryAcquire locks the existing file or directory at path without waiting.
func TryAcquire(path string) (*Lock, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// NFS requires write access for an exclusive lock.
	lockPath, openFlags := path, os.O_RDWR
	if usesCompanion {
		lockPath, openFlags = path+".lock", os.O_RDWR|os.O_CREATE
	} else if info.IsDir() {
		openFlags = os.O_RDONLY
	}
	file := flock.New(lockPath, flock.SetFlag(openFlags))
	if isAcquired, err := file.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lockPath, err)
	} else if !isAcquired {
		return nil, ErrLocked
	}
	return &Lock{file}, nil
}

// Release ends the lock.
func (l *Lock) Release() {
	_ = l.file.Unlock() // The end of the process releases it too.
	if usesCompanion {
		_ = os.Remove(l.file.Path()) // It fails if the next owner has opened the file.
	}
}
