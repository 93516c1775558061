package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/report"
)

const smokePath = "../../workloads/smoke.json"

var binaryDirectory string

// buildBinaries builds both commands once, as "make build" does.
var buildBinaries = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binaryDirectory, "../lineal", ".").CombinedOutput()
})

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "lineal-binaries-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

func runHarness(t *testing.T, arguments ...string) (output string, err error) {
	buildOutput, err := buildBinaries()
	require.NoError(t, err, "%s", buildOutput)
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "lineal-harness"), arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	data, err := command.CombinedOutput()
	return string(data), err
}

// runExpectingPass requires exit code 0 and returns the report.
func runExpectingPass(t *testing.T, arguments ...string) *report.Report {
	path := filepath.Join(t.TempDir(), "report.json")
	output, err := runHarness(t, append(arguments, "--report", path)...)
	require.NoError(t, err, output)
	result, err := report.ReadFile(path)
	require.NoError(t, err)
	require.True(t, result.OK, output)
	return result
}

func requireSmokeResults(t *testing.T, result *report.Report) {
	require.Equal(t, []int{11, 42}, []int{result.Run.StoreCount, result.Run.DeviceCount})
	for _, group := range result.Groups {
		require.Positive(t, group.ConfirmedCount)
		require.Equal(t, group.ScheduledCount, group.ConfirmedCount+group.DroppedCount)
		require.Positive(t, group.BytesPerDelivery)
		require.Positive(t, group.LatencyMs.Count())
		require.Less(t, group.ExcessMs.Quantile(0.5), group.LatencyMs.Quantile(0.5))
	}
	depot := result.Groups["depot"]
	require.Zero(t, depot.LimitMs.Count(), "the model of the limit has no bursts")
	require.Positive(t, result.Groups["crew"].LimitMs.Count())
	require.Greater(t, depot.Slowest.MeanMs, depot.LatencyMs.Quantile(0.5))
	require.NotEmpty(t, result.Server.Windows)
	require.Positive(t, depot.DroppedCount)
	require.Positive(t, depot.RewrittenCount)
	require.EqualValues(t, 4, depot.CatchUpS.Count())
	require.Equal(t, 4, depot.Readers.ReaderCount)
	require.Positive(t, depot.Readers.RollbackCount)
	require.Positive(t, depot.Readers.ConfirmedCount)
	for _, rule := range []string{"P1", "P2", "P3", "P4", "P6", "P7", "conflict_rule"} {
		require.Positive(t, result.Verdicts[rule].CheckCount, rule)
	}
	require.Positive(t, result.Server.CPUCores)
	require.Positive(t, result.Server.DiskBytes)
}

func TestSmokePassesAndCheckRepeatsItsReport(t *testing.T) {
	t.Parallel()
	historyPath := filepath.Join(t.TempDir(), "history")
	result := runExpectingPass(t, "run", smokePath, "--history", historyPath, "--private-decoders")
	requireSmokeResults(t, result)
	checked := runExpectingPass(t, "check", historyPath)
	require.Equal(t, result.Verdicts, checked.Verdicts)
	require.Equal(t, result.Groups, checked.Groups)

	output, err := runHarness(t, "check", historyPath, historyPath)
	require.Error(t, err)
	require.Contains(t, output, "also from generator 0")
}

func TestSmokePassesWithKeysTLSAndSeveralGenerators(t *testing.T) {
	t.Parallel()
	result := runExpectingPass(t, "run", smokePath, "--conflict-scope", "keys", "--secure", "--generator-count", "3")
	requireSmokeResults(t, result)
	require.Len(t, result.Generator.Shares, 3)
}

func TestMergeCombinesReportsOfGroups(t *testing.T) {
	t.Parallel()
	var paths []string
	for _, group := range []string{"depot", "crew"} {
		paths = append(paths, filepath.Join(t.TempDir(), "report.json"))
		output, err := runHarness(t, "run", smokePath, "--groups", group, "--report", paths[len(paths)-1])
		require.NoError(t, err, output)
		require.Contains(t, output, "of the workload's 11 stores")
	}
	result := runExpectingPass(t, "merge", paths[0], paths[1])
	requireSmokeResults(t, result)
	require.NotContains(t, strings.Join(result.Notes, " "), "covers only")

	output, err := runHarness(t, "merge", paths[0], paths[1], paths[1])
	require.Error(t, err)
	require.Contains(t, output, "also from generator 0 of 1 for crew")
}

func TestShortChaosPasses(t *testing.T) {
	faults := []string{
		`"at_s": 2, "for_s": 1.5, "action": "kill", "targets": ["leader"]`,
		`"at_s": 5, "for_s": 2, "action": "pause", "targets": ["leader"]`,
		`"at_s": 8, "for_s": 2, "action": "partition", "targets": ["leader"]`,
		`"at_s": 11, "for_s": 2, "action": "partition_outbound", "targets": ["most_connected"]`,
		`"at_s": 14, "for_s": 1, "action": "wipe_disk", "targets": ["follower_2"]`,
		`"at_s": 21, "for_s": 1, "action": "restore_disk", "targets": ["leader"], "resolve_at_s": 19`,
		`"at_s": 25, "for_s": 1, "action": "kill", "targets": ["leader", "follower_1"]`,
		`"at_s": 28, "for_s": 1, "action": "power_loss", "targets": ["all"]`,
	}
	t.Parallel()
	for _, scope := range []string{"store", "keys"} {
		t.Run(scope, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"run", smokePath, "--conflict-scope", scope, "--duration", "30s", "--drain-timeout", "60s", "--server-count", "4"}
			for _, fault := range faults {
				arguments = append(arguments, "--fault", fmt.Sprintf("{%s}", fault))
			}
			result := runExpectingPass(t, arguments...)
			require.Len(t, result.Faults, len(faults))
			require.Len(t, result.Faults[6].Nodes, 2)
			// No event can be confirmed while all nodes are down.
			require.Greater(t, result.Faults[7].LongestAckGapMs, 500.0)
			require.Contains(t, strings.Join(result.Notes, " "), "power_loss ran as kill")
		})
	}
}

func TestLeanDevicesPassFaultsBesideSDKDevices(t *testing.T) {
	t.Parallel()
	for scope, arguments := range map[string][]string{"store": {"--sdk-share", "0.3"}, "keys": {"--sdk-share", "0", "--secure"}} {
		t.Run(scope, func(t *testing.T) {
			t.Parallel()
			// With four nodes, one of them redirects a store's devices.
			result := runExpectingPass(t, append([]string{
				"run", smokePath, "--conflict-scope", scope, "--drain-timeout", "60s", "--server-count", "4",
				"--fault", `{"at_s": 2, "for_s": 1, "action": "kill", "targets": ["leader"]}`,
				"--fault", `{"at_s": 6, "for_s": 3, "action": "pause", "targets": ["most_connected"]}`,
			}, arguments...)...)
			requireSmokeResults(t, result)
			require.Len(t, result.Faults, 2)
		})
	}
}

func TestDegradedNodesDelayDevices(t *testing.T) {
	// Each fault hits all nodes, so that the cluster cannot avoid it.
	faults := []string{`"isolate"`, `"delay", "delay_ms": 600`, `"limit_bandwidth", "mbit_s": 0.02`, `"limit_cpu", "cpu_share": 0`}
	if runtime.GOOS == "linux" {
		faults = append(faults, `"slow_disk", "delay_ms": 600`)
	}
	t.Parallel()
	arguments := []string{"run", smokePath, "--conflict-scope", "keys", "--duration", "30s", "--drain-timeout", "60s"}
	for index, fault := range faults {
		arguments = append(arguments, "--fault", fmt.Sprintf(`{"at_s": %d, "for_s": 2, "targets": ["all"], "action": %s}`, 3+6*index, fault))
	}
	result := runExpectingPass(t, arguments...)
	require.Len(t, result.Faults, len(faults))
	for _, fault := range result.Faults {
		require.Greater(t, fault.LongestAckGapMs, 90.0, fault.Action)
		require.Greater(t, fault.WorstWindow.ExcessP99Ms, 90.0, fault.Action)
	}
}

func TestRunFailsIfItDoesNotDrain(t *testing.T) {
	t.Parallel()
	output, err := runHarness(t, "run", smokePath, "--duration", "2s", "--drain-timeout", "0s")
	require.Error(t, err)
	require.Contains(t, output, "did not drain")
	require.Contains(t, output, "FAILED")
}

func TestRunEndsAndStopsNodesIfMemoryRunsOut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the memory limits are read from /proc")
	}
	for _, generatorCount := range []string{"1", "2"} {
		startTime := time.Now()
		output, err := runHarness(t, "run", smokePath, "--rate", "1000000", "--duration", "3s", "--drain-timeout", "10m",
			"--max-memory-mib", "256", "--generator-count", generatorCount)
		require.Error(t, err)
		require.Regexp(t, `out of memory: this process uses .* of 256 MiB.* events/s in 11 stores.*--rate \(which is for each store\)`, output)
		require.Less(t, time.Since(startTime), 5*time.Minute, "the run waited for the drain")
		addresses := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(output, 3)
		require.Len(t, addresses, 3)
		for _, address := range addresses {
			listener, err := net.Listen("tcp", address)
			require.NoError(t, err, "the node still holds its port")
			require.NoError(t, listener.Close())
		}
	}
}

func TestRunNamesCauseOfBadInput(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"no such file":                      {"run", "missing.json"},
		"directory of missing/report.json":  {"run", smokePath, "--report", "missing/report.json"},
		"scale is -1":                       {"run", smokePath, "--scale=-1"},
		`names "wifi"`:                      {"run", smokePath, "--report-networks", "lte,wifi"},
		`names "office"`:                    {"run", smokePath, "--groups", "office"},
		`missing key "at_s"`:                {"run", smokePath, "--fault", "{}"},
		"--generator-index requires --urls": {"run", smokePath, "--generator-index", "0"},
		"requires https URLs":               {"run", smokePath, "--secure", "--urls", "http://127.0.0.1:1", "--jwt-secret", "s"},
		"--sdk-share is 1.5":                {"run", smokePath, "--sdk-share", "1.5"},
		"exited by itself":                  {"run", smokePath, "--server-flag=--unknown-flag"},
		"expected \"lineal-history\"":       {"check", smokePath},
	} {
		output, err := runHarness(t, arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
}
