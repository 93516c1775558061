package runner

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestFilteredDevicesAreChecked(t *testing.T) {
	text, err := os.ReadFile("../../../workloads/technicians.json")
	require.NoError(t, err)
	shrinker := strings.NewReplacer(`count": 300`, `count": 8`, `count": 280`, `count": 6`, `count": 20000`, `count": 40`, `stride": 100`, `stride": 4`,
		`"lte": 70, "poor": 10`, `"lte": 0`)
	config := Config{
		WorkloadPath: filepath.Join(t.TempDir(), "workload.json"), Scale: 1, ConflictScope: app.KeyScope, Share: Share{GeneratorCount: 1},
		Target:    Target{URLs: testcluster.Start(t, testcluster.Options{NodeCount: 1, IsFaultFree: true, IsInMemory: true}).URLs()},
		Overrides: Overrides{Duration: new(time.Second), Warmup: new(time.Duration(0)), DrainTimeout: new(testcluster.Timeout), EventRate: new(200.0)},
	}
	require.NoError(t, os.WriteFile(config.WorkloadPath, []byte(shrinker.Replace(string(text))), 0o600))
	result, err := Run(t.Context(), config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Positive(t, result.Verdicts[checker.Topics].CheckCount)
	require.Positive(t, result.Groups["depot"].Filtered.LatencyMs.Count())
}
