package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The TypeScript operations are left out, because they need a build of that SDK's benchmark.
func TestEveryInputGetsTheExpectedAnswers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the benchmark reads /proc")
	}
	executable := filepath.Join(t.TempDir(), "lineal")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../cmd/lineal").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, runBenchmark(t.Context(), flags{
		Inputs: regexp.MustCompile("random|large|stores"), Operations: regexp.MustCompile("^(export|tail|http-|go-|restart|backup)"),
		Scale: 0.01, Directory: t.TempDir(), Executable: executable,
	}))
}
