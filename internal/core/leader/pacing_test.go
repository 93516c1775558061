package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatcherDelaysOnlyCommitsThatCanShareAProposal(t *testing.T) {
	const pushCount, busyGap, ms = 2000, 500 * time.Microsecond, time.Millisecond
	for name, test := range map[string]struct {
		gap, interval, requestedInterval, maxDelay time.Duration
		maxProposalCount                           int
	}{
		"busy partition":   {gap: busyGap, interval: 10 * ms, maxDelay: 10 * ms, maxProposalCount: 120},
		"idle node":        {gap: busyGap, maxProposalCount: pushCount},
		"costly flushes":   {gap: busyGap, requestedInterval: 4 * ms, maxDelay: 4 * ms, maxProposalCount: 300},
		"overloaded relay": {gap: busyGap, requestedInterval: time.Second, maxDelay: maxRequestedInterval, maxProposalCount: 70},
		"small partition":  {gap: 15 * ms, interval: 30 * ms, maxDelay: 30 * ms, maxProposalCount: 700},
		"quiet partition":  {gap: time.Second, interval: 30 * ms, maxProposalCount: pushCount},
	} {
		var paced batcher
		now, proposalTimes := time.Unix(1, 0), map[time.Time]bool{}
		for range pushCount {
			now = now.Add(test.gap)
			proposalTime := now
			if paced.recordInput(now, test.interval, test.requestedInterval) {
				proposalTime = paced.dueTime
			}
			require.WithinRange(t, proposalTime, now, now.Add(test.maxDelay), name)
			proposalTimes[proposalTime] = true
		}
		require.LessOrEqual(t, len(proposalTimes), test.maxProposalCount, name)
	}
}

func TestPartitionsProposeOncePerInterval(t *testing.T) {
	const interval, gap, intervalCount = 20 * time.Millisecond, time.Millisecond, 30
	const pushCount = int(intervalCount * interval / gap)
	for name, test := range map[string]struct{ partitionCount, batchCount int }{
		"busy partitions have a batch each": {3, 3},
		"quiet partitions share one":        {200, 1},
	} {
		f := newFixture(t, uint64(test.partitionCount))
		f.SetInterval(interval)
		proposingFlushCount := 0
		for index := range 2 * pushCount {
			f.now = f.now.Add(gap)
			commitCount := len(f.commitSizes)
			if f.pushEvent(uint64(index%test.partitionCount), 1); index >= pushCount && len(f.commitSizes) > commitCount {
				proposingFlushCount++
			}
			require.GreaterOrEqual(t, len(f.commitSizes), index-int(interval/gap), name)
		}
		require.InEpsilon(t, test.batchCount*intervalCount, proposingFlushCount, 0.15, name)
		require.False(t, f.Deadline().After(f.now.Add(interval)), name)
		f.Flush(f.now.Add(interval))
		require.Len(t, f.commitSizes, 2*pushCount, name)
	}
}
