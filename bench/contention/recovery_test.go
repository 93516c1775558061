package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureBacklog runs a depot with disturb applied for 6 s. It returns the
// unresolved events before, at the end, and 12 s after the end of the disturbance.
func measureBacklog(t *testing.T, disturb func(*options)) (before, peak, after int) {
	const startTime, endTime, duration = 4 * time.Second, 10 * time.Second, 22 * time.Second
	healthy := options{
		Workload: "../../workloads/depot.json", Settings: "{}", ConflictScope: "store", Duration: duration,
		FlushInterval: 20 * time.Millisecond, CompressionRatio: 5.2, EventCost: 5 * time.Microsecond,
	}
	m, err := loadModel(healthy, 1)
	require.NoError(t, err)
	m.schedule(startTime, func() {
		before = m.scheduledCount - m.resolvedCount
		disturb(&m.options)
	})
	m.schedule(endTime, func() { peak, m.options = m.scheduledCount-m.resolvedCount, healthy })
	m.schedule(duration, func() { after = m.scheduledCount - m.resolvedCount })
	m.run()
	return before, peak, after
}

func TestBacklogShrinksUnderLoadAfterADisturbance(t *testing.T) {
	for name, disturb := range map[string]func(*options){
		"delayed nodes": func(o *options) { o.ServerDelay = 600 * time.Millisecond },
		"slow devices":  func(o *options) { o.EventCost = time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before, peak, after := measureBacklog(t, disturb)
			require.Greater(t, peak, 10*before, "the disturbance must cause a backlog")
			// The healthy backlog varies by a factor of two with the poor links' outages.
			require.Less(t, after, 2*before)
		})
	}
}

// Stalling nodes and slow devices lengthen every round, so the store keeps up only with a larger window.
func TestDepotKeepsUpWithLongRounds(t *testing.T) {
	t.Parallel()
	m, err := loadModel(options{
		Workload: "../../workloads/depot.json", Settings: "{}", ConflictScope: "store", Duration: 40 * time.Second,
		FlushInterval: 32 * time.Millisecond, ServerDelay: 30 * time.Millisecond, CompressionRatio: 5.2, EventCost: 60 * time.Microsecond,
		stallOptions: stallOptions{StallShare: []float64{0.2, 0.2, 0.2}, MinStall: 50 * time.Millisecond, MaxStall: 700 * time.Millisecond},
	}, 1)
	require.NoError(t, err)
	m.run()
	require.Less(t, m.latencies.fastLinks.Quantile(0.99), toMilliseconds(14*time.Second))
}
