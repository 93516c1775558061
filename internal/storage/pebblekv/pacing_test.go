package pebblekv

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

// blockedCompactionFS blocks every compaction until resumed is closed.
type blockedCompactionFS struct {
	vfs.FS
	resumed chan struct{}
}

func (fs blockedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-fs.resumed
	}
	return fs.FS.Create(name, category)
}

func TestSublevelsAreReportedOnlyWhileACompactionRuns(t *testing.T) {
	const flushCount = 12
	files := blockedCompactionFS{vfs.NewMem(), make(chan struct{})}
	resumeCompactions := sync.OnceFunc(func() { close(files.resumed) })
	defer resumeCompactions()
	engine, err := Open("db", Options{FS: files})
	require.NoError(t, err)
	for index := range flushCount {
		var batch kv.Batch
		batch.Set([]byte("key"), []byte(strconv.Itoa(index)))
		require.NoError(t, engine.Write(&batch, true))
		require.NoError(t, engine.db.Flush())
	}
	require.Eventually(t, func() bool { return engine.ExpediteCompactions() == flushCount }, time.Minute, time.Millisecond)
	resumeCompactions()
	require.Eventually(t, func() bool { return engine.ExpediteCompactions() == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, engine.Close())
	require.Zero(t, engine.ExpediteCompactions())
}
