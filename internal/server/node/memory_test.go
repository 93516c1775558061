package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultMemoryBudgetFitsTheCapacity(t *testing.T) {
	for capacity, expected := range map[int64]int64{0: 2 << 30, 64 << 30: 2 << 30, 2 << 30: 1536 << 20, 512 << 20: 384 << 20, 100 << 20: MinMemoryBudget} {
		require.Equal(t, expected, ChooseMemoryBudget(capacity), "capacity %d", capacity)
	}
}
