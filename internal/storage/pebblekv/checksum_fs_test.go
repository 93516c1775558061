package pebblekv

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestDamagedLargeBlockFailsBeforePebbleSearchesIt(t *testing.T) {
	directory, key, value := t.TempDir(), []byte("key"), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	engine, err := Open(directory, Options{})
	require.NoError(t, err)
	var batch kv.Batch
	batch.Set(key, value)
	require.NoError(t, engine.Write(&batch, true))
	require.NoError(t, engine.db.Flush())
	require.NoError(t, engine.Close())

	engine, err = Open(directory, Options{})
	require.NoError(t, err)
	stored, closer, err := engine.db.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, stored)
	require.NoError(t, closer.Close())
	require.NoError(t, engine.Close())

	tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, table := range tables {
		content, err := os.ReadFile(table)
		require.NoError(t, err)
		if len(content) > len(value) {
			content[len(content)/2] ^= 0xff
			require.NoError(t, os.WriteFile(table, content, 0o600))
		}
	}

	// Opening reads a key too, which may share the damaged block.
	if engine, err = Open(directory, Options{}); err == nil {
		defer engine.Close()
		_, _, err = engine.db.Get(key)
		require.Error(t, engine.Damage())
	}
	require.ErrorIs(t, convertError(err), eventlog.ErrCorrupt)
	require.ErrorContains(t, err, "block at offset=")
}
