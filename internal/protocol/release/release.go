// Package release identifies the build of the running program.
package release

import (
	"runtime/debug"
	"strings"
)

// Version is the release. A test requires that the npm packages and the deployment files name the same.
const Version = "0.4.0"

// GetCommit returns the commit that the program was built from, or "unknown".
func GetCommit() string {
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return findCommit(build)
	}
	return "unknown"
}

func findCommit(build *debug.BuildInfo) string {
	settings := map[string]string{}
	for _, setting := range build.Settings {
		settings[setting.Key] = setting.Value
	}
	switch revision, version := settings["vcs.revision"], build.Main.Version; {
	case settings["vcs.modified"] == "true":
		return revision + " (modified)"
	case revision != "":
		return revision
	case strings.HasPrefix(version, "v0.0.0-") || strings.Contains(version, "-0."):
		// "go install" records only a pseudo-version, which ends with the commit.
		return version[strings.LastIndex(version, "-")+1:]
	case strings.HasPrefix(version, "v"):
		return "tag " + version
	}
	return "unknown"
}
