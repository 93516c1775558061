package pebblekv

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func openWithCachedTable(t *testing.T) (engine *Pebble, files vfs.FS, path string) {
	files = vfs.NewMem()
	engine = mustOpenPebble(t, files)
	t.Cleanup(func() { _ = engine.Close() })
	require.NoError(t, writeKey(engine, 0, true))
	require.NoError(t, engine.db.Flush())
	_, err := readRange(engine, "\x01", "\xff")
	require.NoError(t, err)
	require.NoError(t, engine.VerifyTables(t.Context(), func() {}))
	paths, err := engine.listTablePaths()
	require.NoError(t, err)
	return engine, files, paths[0]
}

func TestVerifyTablesFindsDamageOfACachedBlock(t *testing.T) {
	engine, files, path := openWithCachedTable(t)
	flipBit(t, files, path, 80)
	_, err := readRange(engine, "\x01", "\xff")
	require.NoError(t, err, "the block must be cached")
	require.ErrorIs(t, engine.VerifyTables(t.Context(), func() {}), eventlog.ErrCorrupt)
	require.ErrorContains(t, engine.Damage(), path)
}

func TestVerifyTablesFindsADeletedOpenTable(t *testing.T) {
	engine, files, path := openWithCachedTable(t)
	require.NoError(t, files.Remove(path))
	require.ErrorIs(t, engine.VerifyTables(t.Context(), func() {}), eventlog.ErrCorrupt)
	require.ErrorContains(t, engine.Damage(), path)
}

func TestVerifyTablesReportsNoDamageAfterACompactionOrCancellation(t *testing.T) {
	engine, _, _ := openWithCachedTable(t)
	replaceTables := func() {
		require.NoError(t, writeKey(engine, 0, true))
		require.NoError(t, engine.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		engine.db.TestOnlyWaitForCleaning()
	}
	require.NoError(t, writeKey(engine, 0, true))
	require.NoError(t, engine.db.Flush())
	require.NoError(t, engine.VerifyTables(t.Context(), replaceTables))
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, engine.VerifyTables(ctx, cancel), context.Canceled)
	require.NoError(t, engine.Damage())
}

func TestReadFindsDamageOnceTheBlockCacheIsCleared(t *testing.T) {
	engine, files, path := openWithCachedTable(t)
	flipBit(t, files, path, 80)
	require.NoError(t, engine.VerifyFilesOpen(t.Context()))
	engine.ClearBlockCache()
	_, err := readRange(engine, "\x01", "\xff")
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
}

func TestVerifyTablesFindsADeletedManifestOrMarker(t *testing.T) {
	for _, prefix := range []string{"MANIFEST-", "marker.manifest.", "marker.format-version."} {
		engine, files, _ := openWithCachedTable(t)
		names, err := files.List(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, prefix) {
				require.NoError(t, files.Remove(files.PathJoin(testDirectory, name)))
			}
		}
		require.ErrorIs(t, engine.VerifyTables(t.Context(), func() {}), eventlog.ErrCorrupt, prefix)
		require.ErrorContains(t, engine.Damage(), prefix)
	}
}

func TestIdleEngineFindsADamagedManifest(t *testing.T) {
	engine, files, _ := openWithCachedTable(t)
	description, err := pebble.Peek(testDirectory, files)
	require.NoError(t, err)
	flipBit(t, files, description.ManifestFilename, 20)
	require.Eventually(t, func() bool { return engine.Damage() != nil }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, engine.Damage(), description.ManifestFilename)
}

func TestVerifyFilesOpenFindsADamagedLog(t *testing.T) {
	// The log's only record follows a copy of its last sector, so both are damaged.
	const firstRecordOffset = 16 << 10
	engine, files, _ := openWithCachedTable(t)
	require.NoError(t, engine.VerifyFilesOpen(t.Context()))
	names, err := files.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "000000000001-") {
			flipBit(t, files, files.PathJoin(testDirectory, name), 80)
			flipBit(t, files, files.PathJoin(testDirectory, name), 8*firstRecordOffset+80)
		}
	}
	require.ErrorIs(t, engine.VerifyFilesOpen(t.Context()), eventlog.ErrCorrupt)
}
