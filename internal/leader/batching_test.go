package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestedLeaderCollectsPushesUntilBatchIsFullOrDue(t *testing.T) {
	now, l := time.Unix(1, 0), New(Config{})
	l.Flush(now)
	newStore := func() *store { return &store{partition: &partition{}, pacer: pacer{gap: maxBatchDelay / 2}} }
	l.flushAfterPush(now, newStore())
	require.Len(t, l.dirtyStores, 1, "without congestion")

	l.load = loadMeter{sampleTime: now, delay: maxDelaySample}
	full, neighbor := newStore(), newStore()
	neighbor.partition = full.partition
	for range targetBatchCount - 1 {
		l.flushAfterPush(now, full)
	}
	require.False(t, full.isDirty)
	require.Zero(t, l.GetTurnInterval(), "one store is not the cause")
	l.flushAfterPush(now, neighbor)
	require.True(t, full.isDirty && neighbor.isDirty)

	l.dirtyStores = nil
	for range minSpacedBatchCount {
		l.flushAfterPush(now, newStore())
	}
	require.Positive(t, l.GetTurnInterval())
	require.Equal(t, now.Add(maxBatchDelay), l.Deadline())
	l.releaseDueBatches(l.Deadline().Add(-1))
	require.Empty(t, l.dirtyStores)
	l.releaseDueBatches(l.Deadline())
	require.Len(t, l.dirtyStores, minSpacedBatchCount)
	require.Zero(t, l.GetTurnInterval())
}

func TestTurnIntervalDoesNotSustainCongestion(t *testing.T) {
	now := time.Unix(1, 0)
	meter := loadMeter{sampleTime: now, baseline: time.Millisecond, delay: maxDelaySample}
	for range 5000 {
		now = now.Add(time.Millisecond)
		interval := meter.getLoad(now).batchDelay / turnsPerBatch
		meter.recordEntry(now, time.Millisecond+5*interval/2, turnsPerRound*interval)
	}
	require.Zero(t, meter.getLoad(now).batchDelay)
}
