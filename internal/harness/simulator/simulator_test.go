package simulator

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedGivesIdenticalTrace(t *testing.T) {
	for seed := range uint64(12) {
		var first, second bytes.Buffer
		expected := Run(seed, &first)
		require.Equal(t, expected, Run(seed, &second), "seed %d", seed)
		require.Equal(t, expected, Run(seed, nil), "seed %d without a trace", seed)
		require.NotZero(t, first.Len())
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
