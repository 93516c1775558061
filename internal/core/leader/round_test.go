package leader

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
)

const testEpochLength = 16 * time.Millisecond

// newRoundFixture returns a Leader with epochs whose stores need no further lookups.
func newRoundFixture(t *testing.T, partitionCount uint64, isRelayLocal bool) *fixture {
	f := newFixture(t, partitionCount)
	if f.idPrefix = "p."; isRelayLocal {
		f.config.NodeID = 1
	}
	for id := range partitionCount {
		f.pushEvent(id, 1)
	}
	require.Len(t, f.commitSizes, int(partitionCount), "a node without epochs proposes at once")
	f.commitSizes = nil
	f.SetEpochLength(testEpochLength)
	return f
}

func TestPartitionsProposeOneCommitForEachStoreWhenTheEpochEnds(t *testing.T) {
	f := newRoundFixture(t, 3, true)
	for index := range uint64(12) {
		f.now = f.now.Add(time.Millisecond)
		f.pushEvent(index%3, 1)
	}
	require.Empty(t, f.commitSizes)
	f.EndEpoch(f.now)
	f.Flush(f.now)
	require.Equal(t, []int{4, 4, 4}, f.commitSizes, "without other relays there is no grace period")
}

func TestPolledInputMayFollowTheEndOfItsEpoch(t *testing.T) {
	f := newRoundFixture(t, 1, true)
	f.waitedLength = testEpochLength
	f.EndEpoch(f.now)
	f.pushEvent(0, 1)
	require.Equal(t, []int{1}, f.commitSizes)
}

func TestRoundEndsWithoutTheEndOfAnEpoch(t *testing.T) {
	f := newRoundFixture(t, 1, true)
	f.pushEvent(0, 1)
	f.SetEpochLength(0)
	require.WithinRange(t, f.Deadline(), f.now, f.now.Add(2*testEpochLength))
	f.Flush(f.Deadline())
	require.Equal(t, []int{1}, f.commitSizes)
}

func TestRoundWaitsOnlyUntilAnotherRelayEndsItsEpoch(t *testing.T) {
	f := newRoundFixture(t, 2, false)
	f.waitedLength = testEpochLength
	endRelayEpoch := func() {
		f.Receive(f.now, 1, &peerwire.RelayBatch{EndedEpochLengthNs: int64(testEpochLength)})
		f.Flush(f.now)
	}
	endRelayEpoch()
	for epoch := range 6 {
		f.commitSizes, f.now = nil, f.now.Add(testEpochLength)
		f.EndEpoch(f.now)
		for id := range uint64(2) {
			f.pushEvent(id, 1)
		}
		require.Empty(t, f.commitSizes)
		if epoch < 5 {
			endRelayEpoch()
		} else {
			require.Equal(t, f.now.Add(getRelayGrace(testEpochLength)), f.Deadline(), "the relay has stopped")
			f.Flush(f.Deadline())
		}
		require.Equal(t, []int{1, 1}, f.commitSizes)
	}
}

func TestLateBatchOfAnUnexpectedRelayIsProposedAtOnce(t *testing.T) {
	f := newRoundFixture(t, 1, false)
	f.EndEpoch(f.now)
	f.Flush(f.now)
	f.waitedLength, f.now = testEpochLength, f.now.Add(time.Millisecond)
	f.pushEvent(0, 1)
	require.Equal(t, []int{1}, f.commitSizes)
}

func TestRoundWaitsForALookupOnlyDuringTheGracePeriod(t *testing.T) {
	f := newRoundFixture(t, 2, true)
	f.pushEvent(0, 1)
	f.idPrefix, f.isDiskStalled = "new.", true
	f.pushEvent(1, 1)
	f.EndEpoch(f.now)
	f.Flush(f.now)
	require.Empty(t, f.commitSizes)
	f.Flush(f.now.Add(testEpochLength / readGraceDivisor))
	require.Equal(t, []int{1}, f.commitSizes)
}

func TestNoInputWaitsForTwoEpochsWhateverTheClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		f := newRoundFixture(t, 1, false)
		f.waitedLength = []time.Duration{0, testEpochLength / 4, testEpochLength, 4 * testEpochLength}[random.IntN(4)]
		start, epochEnd := f.now, f.now.Add(time.Duration(random.Int64N(int64(testEpochLength))))
		for f.pushEvent(0, 1); len(f.commitSizes) == 0; f.Flush(f.now) {
			if f.now = f.Deadline(); epochEnd.Before(f.now) {
				f.now, epochEnd = epochEnd, epochEnd.Add(testEpochLength)
				f.EndEpoch(f.now)
			}
		}
		require.LessOrEqual(t, f.waitedLength+f.now.Sub(start), max(f.waitedLength, testEpochLength)*5/4+timerJitter)
	}
}
