package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/examples/internal/exampletest"
)

func TestExportResumesFromAnyPrefix(t *testing.T) {
	ctx, server := exampletest.StartCluster(t)
	exampletest.ClaimJobs(ctx, t, exampletest.OpenDevice(t, server, "tablet"), 1, 2, 3)
	path := filepath.Join(t.TempDir(), "events.jsonl")
	export := func() (eventCount int, content []byte) {
		eventCount, err := run(ctx, server, exampletest.StoreID, path)
		require.NoError(t, err)
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		return eventCount, content
	}
	eventCount, expected := export()
	require.Equal(t, 3, eventCount)
	// A killed run leaves a prefix of the file.
	for size := len(expected); size >= 0; size -= 7 {
		require.NoError(t, os.Truncate(path, int64(size)))
		_, content := export()
		require.Equal(t, string(expected), string(content))
	}

	require.NoError(t, os.WriteFile(path, []byte("another file"), 0o600))
	_, err := run(ctx, server, exampletest.StoreID, path)
	require.ErrorContains(t, err, "is not an exported event")
}
