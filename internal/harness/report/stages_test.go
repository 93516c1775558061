package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttributionCoversOnlyTheSlowestSamples(t *testing.T) {
	var fast, slow Attribution
	for range 990 {
		fast.Add(10, &StageTimes{Replication: 5}, &StageTimes{Flush: 5})
	}
	for range 5 {
		slow.Add(4000, &StageTimes{Queue: 4000}, &StageTimes{})
		slow.Add(2000, &StageTimes{}, &StageTimes{Detection: 2000})
	}
	fast.Merge(&slow)
	fast.computeMeans()
	require.Equal(t, "mean 3000 ms; writer: queue 2000; receiver: detection 1000", fast.String())
}

func TestFaultReportsTheWindowsUntilTheNextOne(t *testing.T) {
	result := Report{Faults: []Fault{{Group: "g", AtS: 10.01, ForS: 10}, {Group: "g", AtS: 45.01, ForS: 5}}}
	for index, excessMs := range []float64{8000, 16, 1024, 64, 32, 16, 16, 128, 16, 4096} {
		result.GetGroup("g").GetWindow(time.Duration(index) * WindowDuration).ExcessMs.Add(excessMs)
	}
	result.Finish()
	require.Equal(t, []float64{1024, 128}, []float64{result.Faults[0].WorstWindow.ExcessP99Ms, result.Faults[0].SettledWindow.ExcessP99Ms})
}

func TestFaultReportsTheDevicesOfOtherNodesForEachGroup(t *testing.T) {
	result := Report{Faults: []Fault{{Group: "first", AtS: 5.01, ForS: 5}}}
	for name, excessMs := range map[string]float64{"first": 1024, "second": 2048} {
		window := result.GetGroup(name).GetWindow(WindowDuration)
		window.ExcessMs.Add(excessMs)
		window.OtherNodesExcessMs.Add(excessMs / 8)
	}
	var merged Report
	merged.Merge(&result)
	merged.Finish()
	require.Equal(t, map[string]FaultExcess{"first": {1024, 128}, "second": {2048, 256}}, merged.Faults[0].Groups)
}
