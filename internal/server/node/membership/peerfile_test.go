package membership

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/startup"
)

func TestNoFlippedBitChangesThePeerRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers")
	record := &startup.PeerRecord{ClusterID: "c1", NodeID: 2, Peers: []string{"a:7101"}, MapVersion: 13}
	require.NoError(t, writePeerFile(path, record))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for bitIndex := range 8 * len(original) {
		flipped := bytes.Clone(original)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		if actual, err := readPeerFile(path); err == nil {
			require.Equal(t, record, actual, "%s", flipped)
		}
	}
}

func TestPeerFileWithoutAChecksumIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers")
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "cluster_id": "c1", "node_id": 2, "peers": ["a:7101"], "map_version": 13}`), 0o600))
	record, err := readPeerFile(path)
	require.NoError(t, err)
	require.Equal(t, &startup.PeerRecord{ClusterID: "c1", NodeID: 2, Peers: []string{"a:7101"}, MapVersion: 13}, record)
}
