package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevicesWithLongBacklogsInstallSnapshots(t *testing.T) {
	t.Parallel()
	smoke, err := os.ReadFile(smokePath)
	require.NoError(t, err)
	lengthen := strings.NewReplacer(`"preload_events": 2000`, `"preload_events": 150000`, `{"uniform": [500, 1500]}`, "140000")
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, []byte(lengthen.Replace(string(smoke))), 0o600))
	result := runExpectingPass(t, "run", path, "--snapshots", "--secure")
	require.Positive(t, result.Groups["depot"].SnapshotCount)
}
