// Package atomicfile writes files that a crash leaves either old or new.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Replace gives path its new content atomically and durably. The temporary
// name is fixed, so that crashes leave at most one such file.
func Replace(path string, content []byte) error {
	temporary, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = temporary.Write(content)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable. On Windows, where a
// directory cannot be synced, a power loss may still undo the latest changes of its entries.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncParent makes the entry of the directory at path durable, unless the parent is unreadable, as another user's may be.
func SyncParent(path string) error {
	if err := SyncDirectory(filepath.Join(path, "..")); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
