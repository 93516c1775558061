package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeviceThatKeepsDisconnectingPassesALargeBlock(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(false, f.backend.newRecords(16, 100_000)...)
	// Each connection lasts for one block, and reports no progress that would show a fast link.
	for cursor := startCursor; cursor != f.backend.getHead(); {
		device := f.connect(cursor, "")
		for device.cursor == cursor {
			require.LessOrEqual(t, device.receive().SizeVT(), minSplitSize)
		}
		cursor = device.cursor
		require.NoError(t, device.conn.CloseNow())
	}
}
