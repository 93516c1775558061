package pebblekv

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestKnownBugRunningEngineMissesADamagedSealedSegment(t *testing.T) {
	knownbug.ExpectFailure(t, "K311", "the running engine reports no damage")
	files := vfs.NewCrashableMem()
	engine := mustOpenPebble(t, files)
	t.Cleanup(func() { _ = engine.Close() })
	// The scheduler decides where a segment ends, so the first may be short or empty.
	const sealedCount = 2
	for index := 0; len(engine.log.ListBoundaries()) < sealedCount; index++ {
		require.NoError(t, writeKey(engine, index, true))
	}
	names, err := files.List(testDirectory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	for _, name := range slices.Sorted(slices.Values(names))[:sealedCount] {
		path := files.PathJoin(testDirectory, name)
		info, err := files.Stat(path)
		require.NoError(t, err)
		// Every sector is damaged, because a segment has copies of its last one.
		for offset := 80; offset < int(info.Size()); offset += 4096 {
			flipBit(t, files, path, 8*offset)
		}
	}
	_, err = openTestPebble(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	require.ErrorIs(t, err, eventlog.ErrCorrupt, "a restart must fail on the damage")

	isReported := func() bool { return engine.Damage() != nil || engine.Err() != nil }
	require.Eventually(t, isReported, manifestCheckInterval+2*time.Second, 10*time.Millisecond, "the running engine reports no damage")
}
