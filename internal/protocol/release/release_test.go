package release

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherFilesNameTheVersion(t *testing.T) {
	for prefix, paths := range map[string][]string{
		`"version": "`:        {"package.json", "sdk/client/package.json", "sdk/livestore/package.json"},
		`"@lineal/client": "`: {"sdk/livestore/package.json", "examples/dispatch-board/package.json"},
		"lineal:":             {"deploy/kubernetes.yaml", "deploy/kubernetes-init.yaml", "deploy/kubernetes-growth.yaml", "docs/deployment.md"},
		"lineal-client-":      {"docs/typescript-sdk.md", "docs/livestore.md"},
		"\n## ":               {"CHANGELOG.md"},
	} {
		for _, path := range paths {
			content, err := os.ReadFile("../../../" + path)
			require.NoError(t, err)
			require.True(t, strings.Contains(string(content), prefix+Version), "%s lacks %q", path, prefix+Version)
		}
	}
}

func TestCommitIsFoundForEachKindOfBuild(t *testing.T) {
	revision, modified := debug.BuildSetting{Key: "vcs.revision", Value: "abc"}, debug.BuildSetting{Key: "vcs.modified", Value: "true"}
	for expected, build := range map[string]*debug.BuildInfo{
		"abc":            {Settings: []debug.BuildSetting{revision}},
		"abc (modified)": {Settings: []debug.BuildSetting{revision, modified}},
		"4a471a4c0ffe":   {Main: debug.Module{Version: "v0.0.0-20270108000000-4a471a4c0ffe"}},
		"tag v1.2.3":     {Main: debug.Module{Version: "v1.2.3"}},
		"unknown":        {Main: debug.Module{Version: "(devel)"}},
	} {
		require.Equal(t, expected, findCommit(build))
	}
}
