package wal

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileID is unique for as long as its file is open.
type fileID struct {
	device vfs.DeviceID
	inode  uint64
}

func getFileID(info vfs.FileInfo) fileID { return fileID{info.DeviceID(), getInode(info)} }

// checkPath fails unless the path of the active segment still leads to the open file. Writes
// and syncs of a deleted, moved or hidden file succeed, but a restart would not find them.
func (l *Log) checkPath() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	return l.checkPathLocked()
}

func (l *Log) checkPathLocked() error {
	path := l.getPath(l.active.getName())
	info, err := l.options.FS.Stat(path)
	if err != nil {
		return fmt.Errorf("the open write-ahead log is no longer accessible at its path: %w", err)
	}
	if getFileID(info) != l.active.fileID {
		return fmt.Errorf("the open write-ahead log %s was replaced by another file: %w", path, syscall.ESTALE)
	}
	return nil
}
