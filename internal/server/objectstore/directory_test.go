package objectstore

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryReturnsOnlyDurableObjects(t *testing.T) {
	bucket := OpenDirectory(t.TempDir()).(*directory)
	// Another process has renamed the object, and has not synced its directory yet.
	require.NoError(t, os.WriteFile(bucket.Locate("manifest"), []byte("content"), 0o600))
	for syncErr, expectedErr := range map[error]error{syscall.EIO: syscall.EIO, syscall.EROFS: nil, nil: nil} {
		bucket.syncDirectory = func(path string) error {
			if path != bucket.root {
				return errors.New("another directory is synced")
			}
			return syncErr
		}
		_, _, err := bucket.Get(t.Context(), "manifest")
		require.ErrorIs(t, err, expectedErr)
	}
}

func TestDirectorySyncsParentsThatAnotherProcessHasCreated(t *testing.T) {
	bucket := OpenDirectory(t.TempDir()).(*directory)
	require.NoError(t, os.MkdirAll(bucket.Locate("a/b"), 0o700))
	var syncedPaths []string
	bucket.syncDirectory = func(path string) error {
		syncedPaths = append(syncedPaths, path)
		return nil
	}
	for _, key := range []string{"a/b/1", "a/b/2"} {
		require.NoError(t, bucket.Put(t.Context(), key, nil))
	}
	parent := bucket.Locate("a/b")
	require.Equal(t, []string{bucket.root, filepath.Dir(parent), parent, parent}, syncedPaths)
}
