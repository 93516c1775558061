package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/cadence"
)

// pacedLoad is a store that gets one push in each gap.
type pacedLoad struct{ gap, roundTrip, flushInterval, batchDelay time.Duration }

const pacedPushCount = 2000

func (l pacedLoad) measure(t *testing.T) (proposalCount int, maxDelay time.Duration) {
	var paced pacer
	var previous time.Time
	now := time.Unix(1, 0)
	for range pacedPushCount {
		now = now.Add(l.gap)
		paced.recordInput(now, l.roundTrip, l.flushInterval)
		load, dueTime := nodeLoad{entryGap: maxEntryGap, batchDelay: l.batchDelay}, previous
		if delay := paced.chooseBatchDelay(load); delay == 0 {
			dueTime = paced.scheduleCommit(now, load)
		} else if previous.Before(now) {
			dueTime = now.Add(delay)
		}
		require.False(t, dueTime.Before(now))
		if dueTime != previous {
			proposalCount++
		}
		previous, maxDelay = dueTime, max(maxDelay, dueTime.Sub(now))
	}
	return proposalCount, maxDelay
}

func TestPacerDelaysOnlyCommitsThatCanShareAProposal(t *testing.T) {
	const busyGap = 500 * time.Microsecond
	for name, test := range map[string]struct {
		load             pacedLoad
		maxProposalCount int
		maxDelay         time.Duration
	}{
		"distant writers":             {pacedLoad{gap: busyGap, roundTrip: time.Second}, 200, cadence.MaxHiddenDelay},
		"near writers":                {pacedLoad{gap: busyGap, roundTrip: time.Millisecond}, pacedPushCount, 0},
		"costly flushes":              {pacedLoad{gap: busyGap, flushInterval: 4 * time.Millisecond}, 350, 4 * time.Millisecond},
		"quiet store":                 {pacedLoad{gap: time.Second, roundTrip: time.Second, flushInterval: time.Second}, pacedPushCount, 0},
		"small store, congested node": {pacedLoad{gap: 15 * time.Millisecond, batchDelay: maxBatchDelay}, 700, maxBatchDelay},
		"quiet store, congested node": {pacedLoad{gap: time.Second, batchDelay: maxBatchDelay}, pacedPushCount, 0},
	} {
		proposalCount, maxDelay := test.load.measure(t)
		require.LessOrEqual(t, proposalCount, test.maxProposalCount, name)
		require.LessOrEqual(t, maxDelay, test.maxDelay, name)
	}
	proposalCount, _ := pacedLoad{gap: busyGap, roundTrip: time.Second, batchDelay: maxBatchDelay}.measure(t)
	require.Greater(t, proposalCount, 75, "a busy store keeps its interval on a congested node")
}

func TestQuietStoresOfABusyNodeProposeTogether(t *testing.T) {
	const storeCount, entryGap = 1200, 100 * time.Microsecond
	countProposalTimes := func(roundTrip time.Duration, load nodeLoad) int {
		dueTimes := map[time.Time]bool{}
		for index := range storeCount {
			var paced pacer
			now := time.Unix(1, 0).Add(time.Duration(index) * entryGap)
			paced.recordInput(now, roundTrip, 0)
			dueTime := paced.scheduleCommit(now, load)
			require.WithinRange(t, dueTime, now, now.Add(cadence.GetHiddenDelay(roundTrip)))
			dueTimes[dueTime] = true
		}
		return len(dueTimes)
	}
	require.LessOrEqual(t, countProposalTimes(60*time.Millisecond, nodeLoad{entryGap: entryGap}), int(storeCount*entryGap/cadence.MaxHiddenDelay)+1)
	require.LessOrEqual(t, countProposalTimes(15*time.Millisecond, nodeLoad{entryGap: entryGap}), int(4*storeCount*entryGap/cadence.MaxHiddenDelay)+1)
	require.Equal(t, storeCount, countProposalTimes(0, nodeLoad{entryGap: entryGap}), "near writers")
	require.Equal(t, storeCount, countProposalTimes(60*time.Millisecond, nodeLoad{entryGap: maxEntryGap}), "idle node")
}

func TestLoadMeterReportsOnlyLastingQueues(t *testing.T) {
	const baseline = 30 * time.Millisecond
	var meter loadMeter
	now := time.Unix(1, 0)
	record := func(entryCount int, latency time.Duration) time.Duration {
		for range entryCount {
			now = now.Add(time.Millisecond)
			meter.recordEntry(now, latency, 0)
		}
		return meter.getLoad(now).batchDelay
	}
	require.Zero(t, record(2000, baseline), "distant replicas")
	require.Zero(t, record(10, time.Second), "one stall")
	require.Equal(t, maxBatchDelay, record(2000, 2*baseline))
	require.Zero(t, record(2000, baseline))
	require.InEpsilon(t, time.Millisecond, meter.getLoad(now).entryGap, 0.01)
	require.Equal(t, nodeLoad{entryGap: maxEntryGap}, meter.getLoad(now.Add(time.Minute)), "the load has ended")
}
