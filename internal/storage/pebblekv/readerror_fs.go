package pebblekv

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// mediaErrors say that the disk cannot return what it stored. Other errors, such as a
// missing permission or too many open files, are no reason to replace a database.
var mediaErrors = append([]error{syscall.EIO, syscall.EBADMSG}, platformMediaErrors...)

// classifyReadError records a media error as damage, and marks it as a checksum mismatch
// is marked. It returns any other err unchanged.
func (m *failureMonitor) classifyReadError(path string, err error) error {
	for _, mediaError := range mediaErrors {
		if errors.Is(err, mediaError) {
			return m.recordDamage(fmt.Errorf("file %s is unreadable (%w): %w", path, err, eventlog.ErrCorrupt))
		}
	}
	return err
}

func (m *failureMonitor) recordDamage(damage error) error {
	m.damage.CompareAndSwap(nil, &damage)
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, damage)
}

// readErrorFS applies classifyReadError to the operations that read files or directories.
type readErrorFS struct {
	vfs.FS
	monitor *failureMonitor
}

func (fs readErrorFS) Unwrap() vfs.FS { return fs.FS }

func (fs readErrorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.monitor.classifyReadError(name, err)
	}
	return readErrorFile{file, name, fs.monitor}, nil
}

// OpenReadWrite returns a plain file, because the write-ahead log only writes to it.
func (fs readErrorFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return file, fs.monitor.classifyReadError(name, err)
}

func (fs readErrorFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	return directory, fs.monitor.classifyReadError(name, err)
}

func (fs readErrorFS) List(name string) ([]string, error) {
	names, err := fs.FS.List(name)
	return names, fs.monitor.classifyReadError(name, err)
}

func (fs readErrorFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, fs.monitor.classifyReadError(name, err)
}

func (fs readErrorFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	return lock, fs.monitor.classifyReadError(name, err)
}

type readErrorFile struct {
	vfs.File
	name    string
	monitor *failureMonitor
}

func (f readErrorFile) Read(buffer []byte) (int, error) {
	size, err := f.File.Read(buffer)
	return size, f.monitor.classifyReadError(f.name, err)
}

func (f readErrorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if size < len(buffer) && errors.Is(err, io.EOF) && isTableFile(f.name) {
		// Pebble reads only within the size that it knows. The error must not wrap io.EOF, which ends streams.
		return size, f.monitor.recordDamage(fmt.Errorf("file %s is truncated: it ends before offset %d: %w", f.name, offset+int64(len(buffer)), eventlog.ErrCorrupt))
	}
	return size, f.monitor.classifyReadError(f.name, err)
}

func (f readErrorFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.monitor.classifyReadError(f.name, err)
}
