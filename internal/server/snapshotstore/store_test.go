package snapshotstore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const testStoreID = "../crew/7"

func publishParts(t *testing.T, s *Store, now time.Time, reducerVersion int, numbers ...byte) (uploadCount int) {
	manifest := &viewsnapshot.Manifest{ReducerVersion: reducerVersion}
	for _, number := range numbers {
		manifest.Parts = append(manifest.Parts, viewsnapshot.PartInfo{ID: viewsnapshot.PartID{number}})
	}
	for {
		missing, err := s.Publish(now, eventlog.LogID{StoreID: testStoreID}, manifest)
		require.NoError(t, err)
		if len(missing) == 0 {
			require.NoError(t, os.Chtimes(filepath.Join(s.getDirectory(testStoreID), getManifestName(reducerVersion)), now, now))
			return uploadCount
		}
		for _, id := range missing {
			require.NoError(t, s.WritePart(testStoreID, id, id[:1]))
			uploadCount++
		}
	}
}

func listPartsAt(t *testing.T, s *Store, now time.Time) (numbers []byte) {
	require.NoError(t, s.RemoveUnused(now, func(string) bool { return false }))
	for number := range byte(10) {
		numbers = append(numbers, s.ReadPart(testStoreID, viewsnapshot.PartID{number})...)
	}
	return numbers
}

func TestOldSnapshotsAreRemovedAfterTheGracePeriod(t *testing.T) {
	s, start := New(t.TempDir()), time.Now()
	require.Equal(t, 2, publishParts(t, s, start, 1, 1, 2))
	now := start.Add(time.Hour)
	require.Equal(t, 1, publishParts(t, s, now, 1, 2, 3))
	require.Equal(t, []byte{1, 2, 3}, listPartsAt(t, s, now.Add(GracePeriod-time.Second)))
	require.Equal(t, []byte{2, 3}, listPartsAt(t, s, now.Add(GracePeriod)))

	for index := range maxVersionCount {
		now = now.Add(time.Hour)
		publishParts(t, s, now, 2+index, byte(3+index))
	}
	require.Equal(t, []byte{3, 4, 5, 6}, listPartsAt(t, s, now))
	require.Nil(t, s.ReadManifest(eventlog.LogID{StoreID: testStoreID}, 1))

	require.NoError(t, s.RemoveUnused(now, func(storeID string) bool { return storeID == testStoreID }))
	require.NoDirExists(t, s.getDirectory(testStoreID))
}

func TestDamagedPartIsUploadedAgain(t *testing.T) {
	s, now := New(t.TempDir()), time.Now()
	publishParts(t, s, now, 1, 1, 2)
	require.NoError(t, os.WriteFile(filepath.Join(s.getDirectory(testStoreID), viewsnapshot.PartID{1}.String()), make([]byte, 9), 0o600))
	require.Equal(t, []byte{2}, listPartsAt(t, s, now))
	require.Equal(t, 1, publishParts(t, s, now, 1, 1, 2))
}

func TestRemoveUnusedKeepsFilesOfOtherPrograms(t *testing.T) {
	s := New(t.TempDir())
	// Other programs also name directories and files after SHA-256 hashes.
	hash := strings.Repeat("ab", 32)
	names := []string{"disk.img", "backup/manifest.json", "backup/store", hash + "/notes.txt", hash + "/" + hash, strings.Repeat("cd", 32)}
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(s.directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(s.directory, name), []byte("content"), 0o600))
	}
	publishParts(t, s, time.Now(), 1, 1)
	require.NoError(t, os.Truncate(filepath.Join(s.getDirectory(testStoreID), storeIDName), 0))
	require.Empty(t, listPartsAt(t, s, time.Now().Add(time.Hour)))
	require.NoDirExists(t, s.getDirectory(testStoreID))
	for _, name := range names {
		require.FileExists(t, filepath.Join(s.directory, name))
	}
}

func TestManifestBelongsToItsGeneration(t *testing.T) {
	s, log := New(t.TempDir()), eventlog.LogID{StoreID: testStoreID, Generation: 1}
	_, err := s.Publish(time.Now(), log, &viewsnapshot.Manifest{ReducerVersion: 1})
	require.NoError(t, err)
	require.NotNil(t, s.ReadManifest(log, 1))
	log.Generation++
	require.Nil(t, s.ReadManifest(log, 1))
}
