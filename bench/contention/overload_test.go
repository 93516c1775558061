package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// Of the seeds 1 to 12, only this one exceeds the limit.
func TestKnownBugOverloadedDepotAnswersEveryDeviceWithin15Seconds(t *testing.T) {
	m, err := loadModel(options{
		Workload: "../../workloads/depot.json", Settings: "{}", ConflictScope: "store", Duration: 30 * time.Second, BurstFactor: 4,
		FlushInterval: 20 * time.Millisecond, CompressionRatio: 5.2, EventCost: 5 * time.Microsecond,
	}, 9)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "K18", `is not less than "15s"`)
	m.run()
	require.Less(t, m.latencies.maxConnectedGap, 15*time.Second)
}
