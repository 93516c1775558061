package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockCacheBorrowsOnlyUnusedMemory(t *testing.T) {
	config := Config{MemoryBudget: 2 << 30}
	for connectionCount, expectedSize := range map[int]int{0: 256 << 20, 1 << 15: 192 << 20, 1 << 16: 128 << 20, 1 << 20: 128 << 20} {
		require.Equal(t, expectedSize, config.getBlockCacheSize(connectionCount), "%d connections", connectionCount)
	}
}
