package objectstore

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/wistera/lineal/internal/base/atomicfile"
)

const (
	temporaryInfix = ".tmp-"
	// maxFileOperationCount bounds the threads that a hung network file system blocks.
	maxFileOperationCount = 64
)

type directory struct {
	root       string
	operations chan struct{}
	// syncDirectory is replaced in tests.
	syncDirectory func(path string) error
	// linkedPaths is the set of the directories whose own entries are known to be durable.
	linkedPaths sync.Map
}

// OpenDirectory returns the bucket whose objects are the files below root. The first write creates root.
func OpenDirectory(root string) Bucket {
	return &directory{root: filepath.Clean(root), operations: make(chan struct{}, maxFileOperationCount), syncDirectory: atomicfile.SyncDirectory}
}

func (d *directory) Locate(key string) string { return filepath.Join(d.root, filepath.FromSlash(key)) }

// runFileOperation returns when ctx ends, even if the file system hangs.
func runFileOperation[R any](ctx context.Context, d *directory, operation, key string, run func(path string) (R, error)) (none R, _ error) {
	ctx, cancel := context.WithTimeout(ctx, maxRequestTimeout)
	defer cancel()
	if ctx.Err() != nil {
		return none, wrapError(d, operation, key, ctx.Err())
	}
	select {
	case d.operations <- struct{}{}:
	case <-ctx.Done():
		return none, wrapError(d, operation, key, ctx.Err())
	}
	var result R
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run(d.Locate(key))
		<-d.operations
		done <- err
	}()
	select {
	case err := <-done:
		return result, wrapError(d, operation, key, err)
	case <-ctx.Done():
		return none, wrapError(d, operation, key, ctx.Err())
	}
}

func convertMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	}
	return err
}

func hashContent(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

// Get syncs what it has read, because Replace makes an object visible before it is durable, and a reader may discard its own copy.
func (d *directory) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, err := runFileOperation(ctx, d, "read", key, func(path string) ([]byte, error) {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, convertMissingFile(err)
		}
		// A read-only file system refuses the call, and has no writer.
		if err := d.syncDirectory(filepath.Dir(path)); !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return data, err
		}
		return data, nil
	})
	if err != nil {
		return nil, "", err
	}
	return data, hashContent(data), nil
}

func (d *directory) GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	return runFileOperation(ctx, d, "read", key, func(path string) ([]byte, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, convertMissingFile(err)
		}
		defer file.Close()
		data := make([]byte, size)
		readSize, err := file.ReadAt(data, int64(offset))
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:readSize], err
	})
}

// createDirectory is a durable os.MkdirAll.
func createDirectory(path string) error {
	err := os.Mkdir(path, 0o700)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = createDirectory(parent); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncParent(path)
}

func writeSyncedFile(path string, data []byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	file, err := os.OpenFile(path, flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createDirectory(filepath.Dir(path)); err == nil {
			file, err = os.OpenFile(path, flags, 0o600)
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// syncEntry also syncs the directories up to root once, because the process that has created them may have crashed before that.
func (d *directory) syncEntry(path string) error {
	parent := filepath.Dir(path)
	if _, isLinked := d.linkedPaths.Load(parent); !isLinked && parent != d.root {
		if err := d.syncEntry(parent); err != nil {
			return err
		}
		d.linkedPaths.Store(parent, struct{}{})
	}
	return d.syncDirectory(parent)
}

func (d *directory) Put(ctx context.Context, key string, data []byte) error {
	_, err := runFileOperation(ctx, d, "write", key, func(path string) (none struct{}, _ error) {
		if err := writeSyncedFile(path, data); err != nil {
			return none, err
		}
		return none, d.syncEntry(path)
	})
	return err
}

// Replace takes no lock, which a paused process would keep. Each writer deletes the temporary files of the
// others after it has created its own, and only then compares the version. So of two concurrent writers,
// one loses its file before its rename, or compares after the other's rename.
func (d *directory) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	return runFileOperation(ctx, d, "replace", key, func(path string) (string, error) {
		temporaryPath := path + temporaryInfix + rand.Text()
		defer os.Remove(temporaryPath)
		if err := writeSyncedFile(temporaryPath, data); err != nil {
			return "", err
		}
		if err := deleteOtherTemporaryFiles(path, temporaryPath); err != nil {
			return "", err
		}
		current, err := os.ReadFile(path)
		switch isMissing := errors.Is(err, fs.ErrNotExist); {
		case err != nil && !isMissing:
			return "", err
		case isMissing && version != "", !isMissing && version != hashContent(current):
			return "", ErrConflict
		}
		if err := os.Rename(temporaryPath, path); errors.Is(err, fs.ErrNotExist) {
			return "", ErrConflict
		} else if err != nil {
			return "", err
		}
		return hashContent(data), d.syncEntry(path)
	})
}

func deleteOtherTemporaryFiles(path, ownPath string) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	for index := 0; err == nil && index < len(entries); index++ {
		if listedPath := filepath.Join(filepath.Dir(path), entries[index].Name()); listedPath != ownPath && strings.HasPrefix(listedPath, path+temporaryInfix) {
			err = deleteFile(listedPath)
		}
	}
	return err
}

func deleteFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *directory) List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { d.visitKeys(ctx, prefix, afterKey, yield) }
}

func (d *directory) visitKeys(ctx context.Context, prefix, afterKey string, yield func(string, error) bool) (shouldContinue bool) {
	entries, err := runFileOperation(ctx, d, "list", prefix, os.ReadDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield("", err)
		return false
	}
	for _, entry := range entries {
		switch key := prefix + entry.Name(); {
		case entry.IsDir():
			if !d.visitKeys(ctx, key+"/", afterKey, yield) {
				return false
			}
		case key > afterKey && !strings.Contains(entry.Name(), temporaryInfix) && !yield(key, nil):
			return false
		}
	}
	return true
}

func (d *directory) Delete(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if _, err := runFileOperation(ctx, d, "delete", key, func(path string) (struct{}, error) { return struct{}{}, deleteFile(path) }); err != nil {
			return err
		}
	}
	return nil
}
