package report

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/checker"
)

func TestQuantilesOfMergedDistributions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [3]Distribution
	var samples []float64
	for index := range 30_000 {
		value := math.Exp(random.NormFloat64() + float64(index%3))
		parts[2-index%3].Add(value)
		samples = append(samples, value)
	}
	var total Distribution
	for _, part := range parts {
		data, err := json.Marshal(part)
		require.NoError(t, err)
		var decoded Distribution
		require.NoError(t, json.Unmarshal(data, &decoded))
		total.Merge(&decoded)
	}
	slices.Sort(samples)
	require.EqualValues(t, len(samples), total.Count())
	require.InEpsilon(t, samples[14_999], total.Quantile(0.5), 0.008)
	require.InEpsilon(t, samples[29_699], total.Quantile(0.99), 0.008)
	require.InDelta(t, samples[29_999], total.Max(), 0.01)
	require.Error(t, json.Unmarshal([]byte(`{"buckets": "AQE="}`), &total))
	require.Error(t, json.Unmarshal([]byte(`{"first_bucket": 65644, "deltas": "AQ=="}`), &total), "a negative count")

	require.NoError(t, json.Unmarshal([]byte(`{"max": 9, "buckets": "7IAEAQsBBAELAQEB"}`), &total), "format 2")
	require.EqualValues(t, 5, total.Count())
}

func buildReport() *Report {
	report := &Report{Run: Run{Workload: "sample", Scale: 1, ConflictScope: "store", DurationS: 60, WarmupS: 10, StoreCount: 1}}
	report.Faults = []Fault{{AtS: 20, ForS: 10, Action: "kill", Targets: []string{"leader"}, Nodes: []int{2}}}
	group := report.GetGroup("depot")
	group.Counts, group.LinkBytes, group.DeliveryCount = Counts{ScheduledCount: 1000, ConfirmedCount: 900}, 1400, 10
	for index := range 12 {
		window := group.GetWindow(time.Duration(index) * WindowDuration)
		window.ScheduledCount, window.AcknowledgedCount = 100, int64(90+index)
		window.LatencyMs.AddRepeated(50, 90)
		window.LatencyMs.AddRepeated(float64(200+100*index), 10)
		group.Latencies.Merge(&window.Latencies)
		group.GetNetworkPair("office", "lte").Merge(&window.Latencies)
	}
	return report
}

func TestMergeReportFiles(t *testing.T) {
	path, failed := filepath.Join(t.TempDir(), "report.json"), buildReport()
	for range 25 {
		failed.AddViolation(checker.Violation{Rule: checker.P2})
	}
	require.NoError(t, failed.WriteFile(path))
	decoded, err := ReadFile(path)
	require.NoError(t, err)
	total := buildReport()
	total.Finish()
	require.True(t, total.OK)

	total.Merge(decoded)
	total.Finish()
	group := total.Groups["depot"]
	require.False(t, total.OK)
	require.EqualValues(t, 25, total.Verdicts[checker.P2].ViolationCount)
	require.Equal(t, 2, total.Run.StoreCount)
	require.Equal(t, []float64{40, 36, 140}, []float64{group.ScheduledPerS, group.ConfirmedPerS, group.BytesPerDelivery})
	require.EqualValues(t, 200, group.Windows[11].LatencyMs.Count())
	require.EqualValues(t, 2400, group.Networks["office>lte"].LatencyMs.Count())
}

func TestMergeListsAnExternalFaultOnce(t *testing.T) {
	for isExternal, expectedCount := range map[bool]int{true: 1, false: 2} {
		total, other := buildReport(), buildReport()
		total.Faults[0].IsExternal, other.Faults[0].IsExternal = isExternal, isExternal
		total.Merge(other)
		require.Len(t, total.Faults, expectedCount, "IsExternal=%v", isExternal)
	}
}

func TestWindowSummariesExcludeWarmupFaultsAndCatchUp(t *testing.T) {
	report := buildReport()
	depot := report.Groups["depot"]
	for index, excessMs := range []float64{900, 900, 10, 50, 400, 50, 50, 12, 50, 50, 50, 14} {
		depot.Windows[index].ExcessMs.Add(excessMs)
	}
	report.GetGroup("regional").CatchUpPeriod = Period{StartS: 45, EndS: 52}
	report.Finish()
	require.InDelta(t, 20, depot.WorstWindow.StartS, 0)
	require.InEpsilon(t, 400, depot.WorstWindow.ExcessP99Ms, 0.01)
	require.EqualValues(t, 3, depot.SteadyExcessMs.Count())
	require.InDelta(t, 14, depot.SteadyExcessMs.Max(), 0)
}

func TestHTMLShowsVerdictsFaultsAndEscapedEvents(t *testing.T) {
	path, report := filepath.Join(t.ArtifactDir(), "report.html"), buildReport()
	report.AddViolation(checker.Violation{Rule: checker.P6, StoreID: "depot-0", Seq: 7, TimeS: 24, Message: "stale replay",
		Context: []checker.ContextEvent{{Seq: 6, Event: "tablet/6"}, {Seq: 7, Event: "<script>/7"}}})
	require.NoError(t, report.WriteHTMLFile(path))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, expected := range []string{"violated&nbsp;(1)", "stale replay", "&lt;script&gt;/7", `<rect x="157" width="78"`, "p99 from 55 s: 1,3"} {
		require.Contains(t, string(page), expected)
	}
	require.NotRegexp(t, `<script|src=|href=|NaN|ZgotmplZ`, string(page))
}
