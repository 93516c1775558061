package main

import (
	"os"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseEqualsPackageVersions(t *testing.T) {
	for _, directory := range []string{".", "sdk/client", "sdk/livestore"} {
		manifest, err := os.ReadFile("../../" + directory + "/package.json")
		require.NoError(t, err)
		require.Contains(t, string(manifest), `"version": "`+release+`"`, directory)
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
