package linklimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

func TestLimitFollowsRoundTripsAndBandwidth(t *testing.T) {
	load, err := workload.Load("../../../workloads/lan.json")
	require.NoError(t, err)
	load.Duration, load.Warmup, load.Groups[0].EventRate = 10*time.Second, 0, 100
	load.Networks[0].RoundTripMs, load.Networks[0].DownMbitRate = workload.NewConstant(200), 1
	computeMedianMs := func(usesKeys bool, eventSize float64) float64 {
		var latencies report.Distribution
		for sample := range ListSamples(workload.NewGenerator(load).NewStore(0, 0), usesKeys, eventSize) {
			latencies.Add(float64(sample.Latency.Milliseconds()))
		}
		return latencies.Quantile(0.5)
	}
	require.InDelta(t, 200, computeMedianMs(true, 10), 15)
	require.InDelta(t, 400, computeMedianMs(false, 10), 25)
	// At twice the link's rate, the event of second 5 arrives at second 10.
	require.InDelta(t, 5200, computeMedianMs(true, 2500), 500)
}
