package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRetainedBuffersFollowTheSegmentSize(t *testing.T) {
	log, _ := openLog(t, vfs.NewMem(), 0)
	for range 2 {
		log.Append(make([]byte, 8*testSegmentSize))
		require.NoError(t, log.Sync())
	}
	require.Less(t, cap(log.pending)+cap(log.spareBuffer)+cap(log.compressed), 4*testSegmentSize)
	require.NoError(t, log.Close())
}
