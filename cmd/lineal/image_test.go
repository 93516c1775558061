package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without a container engine, the test repeats the Dockerfile's steps that create directories.
func TestImageHasADirectoryForALargePipe(t *testing.T) {
	f, buildRoot, imageRoot := startClientFixture(t, nil), t.TempDir(), t.TempDir()
	dockerfile, err := os.ReadFile("../../Dockerfile")
	require.NoError(t, err)
	runCommand := func(arguments ...string) {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	for _, step := range regexp.MustCompile(`(mkdir(?: -m \d+)?)((?: /\S+)+)`).FindAllStringSubmatch(string(dockerfile), -1) {
		for path := range strings.FieldsSeq(step[2]) {
			runCommand(append(strings.Fields(step[1]), buildRoot+path)...)
		}
	}
	for _, step := range regexp.MustCompile(`(?m)^COPY --from=build (/\S+/) (/\S*)$`).FindAllStringSubmatch(string(dockerfile), -1) {
		runCommand("cp", "-Rp", buildRoot+step[1]+".", imageRoot+step[2])
	}
	info, err := os.Stat(filepath.Join(imageRoot, "tmp"))
	require.NoError(t, err)
	require.EqualValues(t, 0o777, info.Mode().Perm(), "the image's user does not own /tmp")

	f.variables = []string{"TMPDIR=" + filepath.Join(imageRoot, "tmp")}
	padding := strings.Repeat(strings.Repeat(" ", 1<<16)+"\n", maxBufferedInputSize>>16)
	f.mustRun(padding+formatLines(1, 2), "push", "crew")
	f.requireStored("crew", formatLines(1, 2))
}
