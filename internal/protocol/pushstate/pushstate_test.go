package pushstate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// beginPush starts a push with one line for each letter of types. It returns the lines' IDs too.
func beginPush(t *testing.T, directory, storeID, types string) (state *State, ids []ID) {
	push := Push{StoreID: storeID, URLs: []string{"http://a"}, HasAnyEvent: func(string, []string) (bool, error) { return true, nil }}
	for _, letter := range types {
		push.Lines = append(push.Lines, DescribeLine(eventlog.Event{Type: string(letter)}))
	}
	state = New(push)
	require.NoError(t, state.Begin(directory))
	t.Cleanup(state.Close)
	for index := range types {
		ids = append(ids, state.GetID(index))
	}
	return state, ids
}

func completePush(t *testing.T, state *State) {
	require.NoError(t, state.complete(func(*os.File, []byte) {}))
	state.Close()
}

func TestEachStoredIDIsTakenOnce(t *testing.T) {
	directory := t.TempDir()
	first, firstIDs := beginPush(t, directory, "crew", "aab")
	first.Close()
	// A crash within Begin leaves the same IDs in two files.
	require.NoError(t, os.Link(first.own.path, first.own.path+fileSuffix))

	otherStore, otherIDs := beginPush(t, directory, "depot", "a")
	require.NotContains(t, firstIDs, otherIDs[0])
	second, secondIDs := beginPush(t, directory, "crew", "aaa")
	require.Equal(t, firstIDs[:2], secondIDs[:2])
	require.NotContains(t, firstIDs, secondIDs[2])
	third, thirdIDs := beginPush(t, directory, "crew", "ab")
	require.NotContains(t, secondIDs, thirdIDs[0])
	require.Equal(t, firstIDs[2], thirdIDs[1])

	for _, state := range []*State{otherStore, second, third} {
		completePush(t, state)
	}
	beginPush(t, directory, "other", "")
	paths, err := filepath.Glob(filepath.Join(directory, "*"+fileSuffix))
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestOnlyInterruptedPushesExpire(t *testing.T) {
	directory := t.TempDir()
	running, _ := beginPush(t, directory, "crew", "a")
	interrupted, _ := beginPush(t, directory, "crew", "b")
	interrupted.Close()
	for _, state := range []*State{running, interrupted} {
		require.NoError(t, os.Chtimes(state.own.path, time.Time{}, time.Now().Add(-retention-time.Hour)))
	}
	beginPush(t, directory, "depot", "c")
	require.NoFileExists(t, interrupted.own.path)
	require.FileExists(t, running.own.path)
}

func TestIDsOutlastTheLastResultUntilTheExit(t *testing.T) {
	if readBootDigest() == (Digest{}) {
		t.Skip("this system has no boot ID")
	}
	for boot, isResumed := range map[Digest]bool{readBootDigest(): true, {1}: false} {
		directory := t.TempDir()
		first, firstIDs := beginPush(t, directory, "crew", "a")
		// This is the file during the fsync of complete, and after a power loss that follows the exit.
		first.own.progress = progress{IsReported: true, ExitingBoot: boot}
		require.NoError(t, first.writeProgress())
		first.Close()
		_, secondIDs := beginPush(t, directory, "crew", "a")
		require.Equal(t, isResumed, slices.Equal(firstIDs, secondIDs))
	}
}

func TestReleasedFileIsResumed(t *testing.T) {
	directory := t.TempDir()
	first, _ := beginPush(t, directory, "crew", "ab")
	completePush(t, first)
	a, b := first.own.entries[0], first.own.entries[1]
	require.NoError(t, os.WriteFile(filepath.Join(directory, first.prefix+"1-A.v1"), slices.Concat(a.digest[:], a.id[:], b.digest[:], b.id[:]), 0o600))
	_, ids := beginPush(t, directory, "crew", "b")
	require.Equal(t, []ID{b.id}, ids)
	_, ids = beginPush(t, directory, "crew", "a")
	require.Equal(t, []ID{a.id}, ids)
}
