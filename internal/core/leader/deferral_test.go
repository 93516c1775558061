package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPushesOfAnIntervalFormOneCommitWithoutFurtherDelay(t *testing.T) {
	const interval, gap, pushCount = 20 * time.Millisecond, 3 * time.Millisecond, 300
	const batchSize = int(interval/gap) + 1
	f := newFixture(t, 1)
	f.idPrefix = "p."
	f.SetInterval(interval)
	countProposedEvents := func() (count int) {
		for _, size := range f.commitSizes {
			count += size
		}
		return count
	}
	for index := range pushCount {
		f.now = f.now.Add(gap)
		f.pushEvent(0, 1)
		require.Greater(t, countProposedEvents(), index-batchSize)
	}
	require.Equal(t, []int{batchSize, batchSize}, f.commitSizes[len(f.commitSizes)-2:])
	f.Flush(f.Deadline())
	require.Equal(t, pushCount, countProposedEvents())
}
