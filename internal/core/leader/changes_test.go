package leader

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullChangeLogsKeepTheReadersWithinTheirLimit(t *testing.T) {
	const partitionCount, pageSize = 2, 10_000
	f := newFixture(t, partitionCount)
	initialSize := f.changeMemory.reservation.Size()
	start, _ := f.ResumeChanges(f.now, 0, ChangePosition{})
	f.ResumeChanges(f.now, 1, ChangePosition{})
	changeStore := func(index, headSeq uint64) ChangePosition {
		f.recordChange(f.now, f.partitions[index%partitionCount], StoreChange{StoreID: strconv.FormatUint(index, 10), HeadSeq: headSeq})
		return ChangePosition{start.LeaderID, f.lastChangeID}
	}
	canResume := func(partitionID uint64, position ChangePosition) bool {
		_, isKnown := f.ResumeChanges(f.now, partitionID, position)
		return isKnown
	}

	// The second change of store 0 makes that of store 1 the oldest.
	beforeOldest, afterOldest := changeStore(0, 1), changeStore(1, 1)
	changeStore(0, 2)
	for index := uint64(2); index <= maxChangedStoreCount; index++ {
		changeStore(index, index+1)
	}
	require.True(t, canResume(0, start))
	require.False(t, canResume(1, beforeOldest))
	require.True(t, canResume(1, afterOldest))

	readCount := 0
	for afterID := afterOldest.ChangeID; afterID < f.lastChangeID; {
		var changes []StoreChange
		changes, afterID = f.ReadChanges(map[uint64]uint64{0: afterID, 1: afterID}, func(string) bool { return true }, pageSize)
		require.Len(t, changes, min(pageSize, maxChangedStoreCount-readCount))
		for _, change := range changes {
			require.Equal(t, uint64(readCount+2), change.HeadSeq)
			readCount++
		}
	}
	require.Equal(t, maxChangedStoreCount, readCount)

	for _, owner := range f.partitions {
		f.discardChanges(owner)
	}
	require.Zero(t, f.storeChanges.Len())
	require.Equal(t, initialSize, f.changeMemory.reservation.Size())
}
