package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// About one seed in twelve exceeds the limit, and any change to the queue moves it to other seeds.
func TestKnownBugOverloadedDepotAnswersEveryDeviceWithin15Seconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K18", `is not less than "15s"`)
	for seed := int64(1); seed <= 36; seed++ {
		m, err := loadModel(options{
			Workload: "../../workloads/depot.json", Settings: "{}", ConflictScope: "store", Duration: 30 * time.Second, BurstFactor: 4,
			FlushInterval: 20 * time.Millisecond, CompressionRatio: 5.2, EventCost: 5 * time.Microsecond,
		}, seed)
		require.NoError(t, err)
		m.run()
		require.Less(t, m.latencies.maxConnectedGap, 15*time.Second, "seed %d", seed)
	}
}
