package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncedEndName is the file that tells a lost end of the log from a torn one. It holds a position and
// its complement. It is written after each sync and is never synced itself, so it may lag but is never ahead.
const (
	syncedEndName = "SYNCED"
	syncedEndSize = 16
)

// readSyncedEnd returns 0 if the file is missing or invalid, as it can be after a power loss.
func readSyncedEnd(files vfs.FS, directory string) (uint64, error) {
	content, err := readFile(files, files.PathJoin(directory, syncedEndName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read %s: %w", syncedEndName, err)
	}
	if len(content) != syncedEndSize || binary.LittleEndian.Uint64(content) != ^binary.LittleEndian.Uint64(content[8:]) {
		return 0, nil
	}
	return binary.LittleEndian.Uint64(content), nil
}

func (l *Log) writeSyncedEnd(position uint64) error {
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, syncedEndSize), position)
	if _, err := l.syncedEndFile.WriteAt(binary.LittleEndian.AppendUint64(content, ^position), 0); err != nil {
		return fmt.Errorf("write %s: %w", l.getPath(syncedEndName), err)
	}
	return nil
}
