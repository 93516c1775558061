package lookup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeqSetMatchesModel(t *testing.T) {
	const maxSeq = 40
	for seed := range uint64(20) {
		random, model := rand.New(rand.NewPCG(seed, 0)), map[uint64]bool{}
		var set SeqSet
		for range 2 * maxSeq {
			added := 1 + random.Uint64N(maxSeq)
			model[added] = true
			set.Add(added)
			absentSeq := uint64(0)
			for seq := range uint64(maxSeq + 2) {
				if !model[seq] {
					absentSeq = seq
				}
				require.Equal(t, absentSeq, set.FindAbsent(seq))
				require.Equal(t, model[seq+1], set.SliceAfter(seq).Contains(seq+1))
			}
		}
	}
}
