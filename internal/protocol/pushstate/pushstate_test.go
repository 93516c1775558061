package pushstate

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func beginPush(t *testing.T, directory, storeID string, digests ...Digest) *State {
	state := New(digests)
	require.NoError(t, state.Begin(directory, storeID))
	return state
}

func TestEachStoredIDIsTakenOnce(t *testing.T) {
	directory := t.TempDir()
	first := beginPush(t, directory, "crew", Digest{1}, Digest{1}, Digest{2})
	require.NoError(t, first.End(false))
	// A crash within Begin leaves the same IDs in two files.
	require.NoError(t, os.Link(first.path, first.path+fileSuffix))

	otherStore := beginPush(t, directory, "depot", Digest{1})
	require.NotContains(t, first.IDs, otherStore.IDs[0])
	second := beginPush(t, directory, "crew", Digest{1}, Digest{1}, Digest{1})
	require.Equal(t, first.IDs[:2], second.IDs[:2])
	require.NotContains(t, first.IDs, second.IDs[2])
	third := beginPush(t, directory, "crew", Digest{1}, Digest{2})
	require.NotContains(t, second.IDs, third.IDs[0])
	require.Equal(t, first.IDs[2], third.IDs[1])

	for _, state := range []*State{otherStore, second, third} {
		require.NoError(t, state.End(true))
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"+fileSuffix))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestOnlyInterruptedPushesExpire(t *testing.T) {
	directory := t.TempDir()
	running, interrupted := beginPush(t, directory, "crew", Digest{1}), beginPush(t, directory, "crew", Digest{2})
	require.NoError(t, interrupted.End(false))
	for _, state := range []*State{running, interrupted} {
		require.NoError(t, os.Chtimes(state.path, time.Time{}, time.Now().Add(-retention-time.Hour)))
	}
	require.NoError(t, beginPush(t, directory, "depot", Digest{3}).End(true))
	require.NoFileExists(t, interrupted.path)
	require.FileExists(t, running.path)
	require.NoError(t, running.End(true))
}
