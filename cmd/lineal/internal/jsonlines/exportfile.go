package jsonlines

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/base/filelock"
	"github.com/wistera/lineal/internal/base/filemode"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// CheckpointSuffix is appended to the path of an export to name its checkpoint.
	CheckpointSuffix   = ".checkpoint"
	checkpointVersion  = 1
	checkpointInterval = 100 * time.Millisecond
	checksumSize       = 4 << 10
	maxFirstBytesSize  = 256
)

// ErrNotResumable marks an existing file that an export must not continue.
var ErrNotResumable = errors.New("file cannot be resumed")

// checkpoint states that the first Size bytes of the file are durable and hold the
// selected events up to Cursor.
type checkpoint struct {
	Version   int                   `json:"version"`
	Selection string                `json:"selection"`
	Cursor    eventlog.SignedCursor `json:"cursor"`
	Size      int64                 `json:"size"`
	// Checksum covers the last checksumSize of those bytes, and FileChecksum all. Release 0.2.0 wrote only the first.
	Checksum     uint32  `json:"checksum"`
	FileChecksum *uint32 `json:"file_checksum"`
	// FirstBytes identifies the file while Size is 0. It is durable before those bytes are written.
	FirstBytes []byte `json:"first_bytes,omitempty"`
	// IsClosed means that the export wrote nothing beyond Size, so any further bytes are another writer's.
	IsClosed bool `json:"is_closed,omitempty"`
}

// ExportFile is an output file that can be resumed after a crash at any instant.
// Its checkpoint is replaced atomically, and only after the data that it covers is
// durable; bytes beyond the checkpoint are discarded and written again.
type ExportFile struct {
	file *os.File
	lock *filelock.Lock
	// saveMutex guards saved, once Start has been called.
	saveMutex sync.Mutex
	saved     checkpoint
	isResumed bool
	// isClosable is false before Start, and after a write that may have left a partial line.
	isClosable bool
	stop       chan struct{}
	saver      sync.WaitGroup

	mutex     sync.Mutex
	written   checkpoint
	saveError error
}

// OpenExportFile locks the file at path and changes nothing in it. selection
// identifies the events to export, and must equal that of a resumed export. With
// overwrites, or if the file is missing or empty, the export starts anew.
func OpenExportFile(path, selection string, overwrites bool) (*ExportFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	lock, err := filelock.TryAcquire(path)
	if errors.Is(err, filelock.ErrLocked) {
		err = fmt.Errorf("open %q: another export has locked the file", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	export := &ExportFile{file: file, lock: lock, saved: checkpoint{Version: checkpointVersion, Selection: selection, FileChecksum: new(uint32)}, stop: make(chan struct{})}
	if err := export.loadCheckpoint(overwrites); err != nil {
		defer lock.Release()
		return nil, errors.Join(fmt.Errorf("open %q: %w", path, err), file.Close())
	}
	return export, nil
}

func (f *ExportFile) loadCheckpoint(overwrites bool) error {
	info, err := f.file.Stat()
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return errors.New("not a regular file; redirect the standard output instead")
	case overwrites:
		return nil
	}
	var loaded checkpoint
	content, err := os.ReadFile(f.file.Name() + CheckpointSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isLoaded := err == nil && json.Unmarshal(content, &loaded) == nil && loaded.Version == checkpointVersion && loaded.Size >= 0
	// An empty file with a matching checkpoint is an export that has matched nothing yet.
	if info.Size() == 0 && (!isLoaded || loaded.Size > 0 || loaded.Selection != f.saved.Selection) {
		return nil
	}
	switch {
	case !isLoaded:
		return fmt.Errorf("it has %d bytes and no version %d %s file: %w", info.Size(), checkpointVersion, CheckpointSuffix, ErrNotResumable)
	case loaded.Selection != f.saved.Selection:
		return fmt.Errorf("it exports %s, not %s: %w", loaded.Selection, f.saved.Selection, ErrNotResumable)
	case info.Size() < loaded.Size || info.Size() > loaded.Size && loaded.IsClosed:
		return fmt.Errorf("it has %d bytes, its checkpoint %d: %w", info.Size(), loaded.Size, ErrNotResumable)
	}
	f.saved, f.isResumed = loaded, true
	if loaded.Size == 0 && info.Size() > 0 {
		if err := f.verifyFirstBytes(info.Size()); err != nil {
			return err
		}
	}
	checksum, checksumError := f.computeChecksum(loaded.Size, checksumSize)
	fileChecksum, err := f.computeChecksum(loaded.Size, loaded.Size)
	if err = errors.Join(err, checksumError); err == nil && (checksum != loaded.Checksum || fileChecksum != *cmp.Or(loaded.FileChecksum, &fileChecksum)) {
		err = fmt.Errorf("it was modified after its checkpoint: %w", ErrNotResumable)
	}
	f.saved.FileChecksum = &fileChecksum
	return err
}

// verifyFirstBytes accepts zeros too, which a power loss leaves in place of unsynced data.
func (f *ExportFile) verifyFirstBytes(fileSize int64) error {
	actual := make([]byte, min(fileSize, int64(len(f.saved.FirstBytes))))
	if _, err := f.file.ReadAt(actual, 0); err != nil {
		return err
	}
	if len(actual) == 0 || !bytes.HasPrefix(f.saved.FirstBytes, bytes.TrimRight(actual, "\x00")) {
		return fmt.Errorf("it has %d bytes that the export did not write: %w", fileSize, ErrNotResumable)
	}
	return nil
}

// computeChecksum covers at most maxSize bytes before endOffset.
func (f *ExportFile) computeChecksum(endOffset, maxSize int64) (uint32, error) {
	hash, size := crc32.NewIEEE(), min(endOffset, maxSize)
	_, err := io.CopyN(hash, io.NewSectionReader(f.file, endOffset-size, size), size)
	return hash.Sum32(), err
}

// GetResumeCursor returns the position at which the export continues, if it does.
// It must be called before Start.
func (f *ExportFile) GetResumeCursor() (cursor eventlog.SignedCursor, isResumed bool) {
	return f.saved.Cursor, f.isResumed
}

// Start discards the bytes beyond the checkpoint. The caller has verified cursor,
// which is the resume cursor if there is one.
func (f *ExportFile) Start(cursor eventlog.SignedCursor) error {
	if !f.isResumed {
		// An existing file has kept its mode. That of another owner, or on a file system without modes, cannot change.
		if err := filemode.RestrictToOwner(f.file.Name()); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	f.written = f.saved
	f.written.Cursor, f.written.IsClosed = cursor, false
	if err := f.saveCheckpoint(f.written); err != nil {
		return err
	}
	if err := f.file.Truncate(f.written.Size); err != nil {
		return err
	}
	f.isClosable = true
	f.saver.Go(f.saveCheckpointsUntilStopped)
	return nil
}

// WriteLines appends text, which holds the selected events up to cursor.
func (f *ExportFile) WriteLines(text []byte, cursor eventlog.SignedCursor) error {
	if f.written.Size == 0 && len(text) > 0 {
		if err := f.saveFirstBytes(text); err != nil {
			return err
		}
	}
	if _, err := f.file.WriteAt(text, f.written.Size); err != nil {
		f.isClosable = false
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.written.Size, f.written.Cursor = f.written.Size+int64(len(text)), cursor
	f.written.FileChecksum = new(crc32.Update(*f.written.FileChecksum, crc32.IEEETable, text))
	return f.saveError
}

func (f *ExportFile) saveFirstBytes(text []byte) error {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.written.FirstBytes = bytes.Clone(text[:min(len(text), maxFirstBytesSize)])
	return f.saveCheckpoint(f.written)
}

// Close makes the written lines durable and releases the file.
func (f *ExportFile) Close() error {
	defer f.lock.Release()
	close(f.stop)
	f.saver.Wait()
	if f.isClosable && f.saveError == nil {
		f.written.IsClosed = true
		f.saveError = f.saveCheckpoint(f.written)
	}
	return errors.Join(f.saveError, f.file.Close())
}

// saveCheckpointsUntilStopped keeps fsync off the writer's path. It ends at the
// first error, because a later fsync could succeed without the lost pages.
func (f *ExportFile) saveCheckpointsUntilStopped() {
	for isStopped := false; !isStopped; {
		select {
		case <-time.After(checkpointInterval):
		case <-f.stop:
			isStopped = true
		}
		if err := f.saveWrittenLines(); err != nil {
			f.mutex.Lock()
			f.saveError = err
			f.mutex.Unlock()
			return
		}
	}
}

func (f *ExportFile) saveWrittenLines() error {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.mutex.Lock()
	next := f.written
	f.mutex.Unlock()
	if next.Cursor == f.saved.Cursor {
		return nil
	}
	if err := f.saveCheckpoint(next); err != nil {
		return fmt.Errorf("save checkpoint at seq %d: %w", next.Cursor.Seq, err)
	}
	return nil
}

func (f *ExportFile) saveCheckpoint(next checkpoint) (err error) {
	if next.Size > 0 {
		next.FirstBytes = nil
	}
	if next.Checksum, err = f.computeChecksum(next.Size, checksumSize); err != nil {
		return err
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	content, _ := json.Marshal(next) // Its fields cannot fail.
	if err := atomicfile.Replace(f.file.Name()+CheckpointSuffix, append(content, '\n')); err != nil {
		return err
	}
	f.saved = next
	return nil
}
