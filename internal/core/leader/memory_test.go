package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
)

type congestedCluster struct{ Cluster }

func (congestedCluster) IsCongested(uint64) bool { return true }

func TestOverloadRefusesOnlyTheLargeStore(t *testing.T) {
	for isCongested, maxSize := range map[bool]int{false: 10 << 20 / 5, true: maxCongestedSize} {
		f := newFixture(t, 1)
		if f.load = (loadMeter{}); isCongested {
			f.config.Cluster = congestedCluster{f}
		}
		counters := f.config.Sequencer.Counters
		for counters.RefusalCount == 0 {
			f.pushEvent(0, 1000)
		}
		require.InEpsilon(t, maxSize, f.partitions[0].stores["store"].reservation.Size(), 0.1)

		f.receive(&peerwire.RelayMessage{Id: 1, Body: &peerwire.RelayMessage_Subscribe{Subscribe: &peerwire.Subscribe{StoreId: "neighbor"}}})
		f.pushEvent(1, 5000)
		require.EqualValues(t, 1, counters.RefusalCount)
		require.Greater(t, f.partitions[0].stores["neighbor"].reservation.Size(), 5000)

		f.endTerm(0)
		freeSize, _ := f.config.Memory.GetStats()
		require.Equal(t, 10<<20, freeSize)
	}
}
