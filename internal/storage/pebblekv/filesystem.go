package pebblekv

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logCategory is the category with which Pebble creates its own write-ahead log, which stays empty.
const logCategory vfs.DiskWriteCategory = "pebble-wal"

// haltingFS reports write errors to the failure monitor and never returns them, so
// the files stay as a power loss would leave them. Pebble answers some of these
// errors with a panic that cannot always be recovered.
type haltingFS struct {
	vfs.FS
	monitor *failureMonitor
	// beforeTable precedes the creation of each table.
	beforeTable func() error
}

func (fs haltingFS) Unwrap() vfs.FS { return fs.FS }

func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" {
		// After a failure, Pebble would retry its flush without delay.
		if err := cmp.Or(fs.monitor.Err(), fs.beforeTable()); err != nil {
			fs.monitor.halt(err)
		}
	}
	file, err := fs.FS.Create(name, category)
	return fs.wrapFile(name, category == logCategory, file, err)
}

func (fs haltingFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return fs.wrapFile(name, category == logCategory, file, err)
}

func (fs haltingFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return fs.wrapFile(name, false, file, err)
}

// wrapFile returns err unless isLog: Pebble retries a table that it could not create.
func (fs haltingFS) wrapFile(name string, isLog bool, file vfs.File, err error) (vfs.File, error) {
	wrapped := &haltingFile{File: file, name: name, monitor: fs.monitor}
	if err != nil && !isLog {
		return nil, err
	}
	return wrapped, wrapped.haltOnError("create", err)
}

type haltingFile struct {
	vfs.File
	name    string
	monitor *failureMonitor
}

// haltOnError returns only if err is nil.
func (f *haltingFile) haltOnError(operation string, err error) error {
	if err != nil {
		f.monitor.halt(fmt.Errorf("%s %s: %w", operation, f.name, err))
	}
	return err
}

func (f *haltingFile) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	return size, f.haltOnError("write", err)
}

func (f *haltingFile) Sync() error { return f.haltOnError("sync", f.File.Sync()) }

func (f *haltingFile) SyncData() error { return f.haltOnError("sync", f.File.SyncData()) }

func (f *haltingFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.haltOnError("sync", err)
}

func (f *haltingFile) Close() error { return f.haltOnError("close", f.File.Close()) }
