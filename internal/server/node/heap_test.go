package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheAllocationRate(t *testing.T) {
	const baseSize = 100 << 20
	for garbageMiB, expected := range map[float64]int{0: 50, 5: 75, 10: 100, 100: 100, 250: 250} {
		require.Equal(t, expected, chooseGCPercent(garbageMiB*(1<<20), baseSize), "%v MiB of garbage", garbageMiB)
	}
}
