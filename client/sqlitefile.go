package client

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/gofrs/flock"
)

// The WAL is copied into the database after maxWALWriteCount transactions, or when it grows beyond
// maxWALSize bytes. A sync takes twice as long while it grows, so early checkpoints let it be reused sooner.
const (
	maxWALWriteCount = 32
	maxWALSize       = 2 << 20
)

// sqliteFile is the only connection to a database file. Calls must be sequential.
//
// SQLite's own POSIX lock ends when the process closes any descriptor of the file, as a copy
// does, and two simultaneous opens can both fail to get it. So the owner locks a separate file.
// SQLite also keeps writing to a deleted file, so each transaction checks the files.
type sqliteFile struct {
	lock       *flock.Flock
	pool       *sql.DB
	connection *sql.Conn
	// releasePinnedLock is nil before pinSQLiteLock.
	releasePinnedLock func() error
	// files holds the database, its WAL and the lock file.
	files []watchedFile
	// readOnlyErr is the reason why checkpointFirstMarker has failed, or nil.
	readOnlyErr error
	// isWALDurable is false until rewriteWAL has succeeded.
	isWALDurable bool
	// walWriteCount counts the transactions since the last checkpoint of the WAL.
	walWriteCount int
	// walReader is nil before the first commit.
	walReader *walReader
	// markerNonce is the random value that writeMarkerIfDue has stored since the last checkpoint, or nil.
	markerNonce []byte
	// unchangedMarkerTable is the one that its latest write has left alone, or empty.
	unchangedMarkerTable string
}

func (f *sqliteFile) connect(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if err := createPrivateFile(path); err != nil {
		return err
	}
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	f.lock = flock.New(realPath+"-lock", flock.SetPermissions(0o600))
	if isLocked, err := f.lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return ErrLocked
	}
	f.files = []watchedFile{{path: path}, {path: realPath + "-wal"}, {path: f.lock.Path()}}
	if f.pool, err = sql.Open("sqlite", formatSQLiteURI(filepath.ToSlash(realPath))); err != nil {
		return err
	}
	f.connection, err = f.pool.Conn(context.Background())
	return err
}

// createPrivateFile creates path if it is missing. SQLite would make it readable for all users.
func createPrivateFile(path string) error {
	// An existing file is not opened: closing it would release SQLite's lock, which keeps other programs out.
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// formatSQLiteURI takes an absolute path with slashes. Without a leading one, C: would become the URI's host.
func formatSQLiteURI(path string) string {
	uri := url.URL{Scheme: "file", Path: "/" + strings.TrimPrefix(path, "/"), RawQuery: "_pragma=locking_mode(EXCLUSIVE)&_txlock=exclusive"}
	return uri.String()
}

// guardWrite calls write, and fails unless the next open would find what it wrote.
func (f *sqliteFile) guardWrite(write func() error) error {
	if err := f.checkFiles(); err != nil {
		return err
	}
	previousNonce, previousWAL := f.markerNonce, f.files[1].info
	err := write()
	if err != nil {
		f.markerNonce = previousNonce
	}
	// A transaction writes only the WAL, so a change of the database is another writer's.
	if changeErr := f.files[0].checkState(); changeErr != nil {
		return errors.Join(err, changeErr)
	}
	for index := range f.files {
		// A new state of the database would hide an overwrite since its check.
		if index > 0 || f.files[index].info == nil {
			err = errors.Join(err, f.files[index].recordState())
		}
	}
	if err != nil {
		return err
	}
	if err := f.verifyWAL(); err != nil {
		return err
	}
	return f.checkpointIfDue(previousWAL)
}

// verifyWAL compares the content, because a transaction changes the WAL's size and time itself.
func (f *sqliteFile) verifyWAL() (err error) {
	wal := &f.files[1]
	if f.walReader == nil {
		if f.walReader, err = openWALReader(wal.path); err != nil {
			return err
		}
	}
	var expectedCount int
	err = f.connection.QueryRowContext(context.Background(), `PRAGMA wal_checkpoint(NOOP)`).Scan(new(int), &expectedCount, new(int))
	if err != nil {
		return err
	}
	frameCount, err := f.walReader.countRecoverableFrames(f.markerNonce)
	if err == nil && frameCount < expectedCount {
		return wal.newModifiedError()
	}
	return err
}

func (f *sqliteFile) checkpointIfDue(previousWAL fs.FileInfo) error {
	sizeLimit := int64(maxWALSize)
	if previousWAL != nil {
		sizeLimit = max(sizeLimit, previousWAL.Size())
	}
	if f.walWriteCount++; f.walWriteCount < maxWALWriteCount && f.files[1].info.Size() <= sizeLimit {
		return nil
	}
	_, err := f.runCheckpoint()
	return err
}

// runCheckpoint returns the failure of the checkpoint, which loses nothing, apart from a change of the file.
func (f *sqliteFile) runCheckpoint() (checkpointErr, err error) {
	f.walWriteCount = 0
	if wal := &f.files[1]; !f.isWALDurable {
		checkpointErr = rewriteWAL(wal.path)
		if err = wal.recordState(); checkpointErr != nil || err != nil {
			return checkpointErr, err
		}
		f.isWALDurable = true
	}
	nonce := f.markerNonce
	err = f.guardCheckpoint(func() {
		_, checkpointErr = f.connection.ExecContext(context.Background(), `PRAGMA wal_checkpoint(PASSIVE)`)
	})
	if checkpointErr != nil {
		f.markerNonce = nonce // The WAL keeps the commits and the marker.
	}
	return checkpointErr, err
}

// guardCheckpoint compares the content, because checkpoint changes the file's size and time itself.
func (f *sqliteFile) guardCheckpoint(checkpoint func()) error {
	expected, err := f.readPosition()
	if err != nil {
		return err
	}
	if err := f.files[0].checkState(); err != nil {
		return err
	}
	defer func() { f.markerNonce = nil }()
	checkpoint()
	if err := f.files[0].recordState(); err != nil {
		return err
	}
	if actual, err := f.readPosition(); actual != expected {
		return errors.Join(f.files[0].newModifiedError(), err)
	}
	return nil
}

// readPosition returns the stored cursor, the ID of the last pending event and the checkpoint marker, bypassing SQLite's cache.
func (f *sqliteFile) readPosition() (position string, err error) {
	marker := `''`
	if f.unchangedMarkerTable != "" {
		marker = `hex((SELECT nonce FROM ` + f.unchangedMarkerTable + `))`
	}
	if _, err = f.connection.ExecContext(context.Background(), `PRAGMA shrink_memory`); err == nil {
		err = f.connection.QueryRowContext(context.Background(),
			`SELECT cursor || ifnull((SELECT event_id FROM pending ORDER BY position DESC LIMIT 1), '') || `+marker+` FROM device`).Scan(&position)
	}
	return position, err
}

func (f *sqliteFile) checkFiles() error {
	for _, file := range f.files {
		if err := file.checkState(); err != nil {
			return err
		}
	}
	return nil
}

// removeWorldAccess corrects the permissions of files that a copy or the app has created.
func (f *sqliteFile) removeWorldAccess() {
	for _, file := range f.files {
		if mode := file.info.Mode(); mode&0o007 != 0 {
			_ = os.Chmod(file.path, mode&^0o007) // Not every file system has permissions.
		}
	}
}

func (f *sqliteFile) close() error {
	err := f.checkFiles()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrStorage, err)
		// SQLite would leave the WAL of a moved database behind, and apply it to the next file of that name.
		_, _ = f.connection.ExecContext(context.Background(), `PRAGMA wal_checkpoint(TRUNCATE)`)
	}
	if f.walReader != nil {
		err = errors.Join(err, f.walReader.file.Close())
	}
	if f.connection != nil {
		err = errors.Join(err, f.connection.Close())
	}
	if f.pool != nil {
		err = errors.Join(err, f.pool.Close())
	}
	if f.releasePinnedLock != nil {
		err = errors.Join(err, f.releasePinnedLock())
	}
	if f.lock != nil {
		// The file stays: after a deletion, two processes could lock different files of this name.
		err = errors.Join(err, f.lock.Unlock())
	}
	return err
}

type watchedFile struct {
	path string
	// info is the state after the last transaction, and nil before the first.
	info fs.FileInfo
}

// statSameFile fails if path no longer names the file of w.info.
func (w *watchedFile) statSameFile() (fs.FileInfo, error) {
	info, err := os.Stat(w.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && w.info != nil && !os.SameFile(w.info, info)) {
		return nil, fmt.Errorf("%q was deleted, renamed or replaced while the store was open", w.path)
	}
	return info, err
}

func (w *watchedFile) recordState() error {
	info, err := w.statSameFile()
	if err == nil {
		w.info = info
	}
	return err
}

func (w *watchedFile) checkState() error {
	if w.info == nil {
		return nil
	}
	info, err := w.statSameFile()
	// Windows may update the modification time of an open file at any later time.
	if err == nil && (info.Size() != w.info.Size() || (runtime.GOOS != "windows" && !info.ModTime().Equal(w.info.ModTime()))) {
		return w.newModifiedError()
	}
	return err
}

func (w *watchedFile) newModifiedError() error {
	return fmt.Errorf("%q was modified by another writer while the store was open", w.path)
}
