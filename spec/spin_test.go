// Package spec checks the Spin models in this directory at small bounds.
package spec

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueModel(t *testing.T) {
	t.Parallel()
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, "queue.pml", "CHANGE_LIMIT=2") })
	t.Run("with probes", func(t *testing.T) { requireModelHolds(t, "queue.pml", "PROBES=1") })
	t.Run("with a reconnect", func(t *testing.T) { requireModelHolds(t, "queue.pml", "RECONNECT=1") })
	t.Run("without ADOPTED_VERSION", func(t *testing.T) { requireModelFails(t, "queue.pml", "RECONNECT=1", "IGNORE_ADOPTED_VERSION") })
	for _, rule := range []string{"REVISION", "WIDENING", "SPECULATION", "DUPLICATES", "HORIZON", "LOG_ONLY", "REMOVAL", "UNQUEUED_WRITES"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, "queue.pml", "IGNORE_"+rule) })
	}
}

func TestChainModel(t *testing.T) {
	t.Parallel()
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, "chain.pml", "CHANGE_LIMIT=2") })
	for _, rule := range []string{"CONTENT", "HIDDEN_WRITES", "REPLAY_BASE"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, "chain.pml", "IGNORE_"+rule) })
	}
}

func TestLazyPublicationModel(t *testing.T) {
	t.Parallel()
	const threeChains, longChain = "CHAIN_STARTS=13", "CHAIN_STARTS=9"
	t.Run("three chains", func(t *testing.T) { requireModelHolds(t, "lazy.pml", threeChains) })
	t.Run("long chain", func(t *testing.T) { requireModelHolds(t, "lazy.pml", longChain) })
	for _, rule := range []string{"DEPENDENCIES", "INDIRECT_DEPENDENCIES", "LAZY_CHANGE", "LAZY_ORDER", "PASSING", "WHOLE_STORE_ORDER", "WHOLE_STORE_SEQ", "WIDENING"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, "lazy.pml", threeChains, "IGNORE_"+rule) })
	}
}

func TestTopicsModel(t *testing.T) {
	t.Parallel()
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, "topics.pml") })
	for _, rule := range []string{"BACKFILL", "POSITION", "QUEUED_DEPENDENCIES", "REPLAY_BASE", "SCOPE"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, "topics.pml", "IGNORE_"+rule) })
	}
}

func requireModelHolds(t *testing.T, model string, macros ...string) {
	output := searchModel(t, model, macros)
	require.Contains(t, output, "errors: 0")
	require.NotContains(t, output, "Search not completed")
	require.NotContains(t, output, "max search depth too small")
}

func requireModelFails(t *testing.T, model string, macros ...string) {
	require.Contains(t, searchModel(t, model, macros), "assertion violated")
}

// searchModel runs an exhaustive safety search, in parallel with other tests.
func searchModel(t *testing.T, model string, macros []string) string {
	t.Parallel()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
			t.Skipf("install %s to check the models: %v", program, err)
		}
	}
	directory := t.TempDir()
	for _, name := range []string{model, "history.pml"} {
		source, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), source, 0o600))
	}
	generate := []string{"spin"}
	for _, macro := range macros {
		generate = append(generate, "-D"+macro)
	}
	var output []byte
	for _, arguments := range [][]string{
		slices.Concat(generate, []string{"-a", model}),
		{"gcc", "-O1", "-DSAFETY", "-o", "pan", "pan.c"},
		{"./pan", "-m1000000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%s: %s", strings.Join(arguments, " "), output)
	}
	return string(output)
}
