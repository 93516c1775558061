package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/storage"
)

// release equals the version of the npm packages.
const release = "0.1.0"

type versionCommand struct{}

func (*versionCommand) Run() error {
	commit := "unknown"
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		commit = findCommit(build)
	}
	_, err := fmt.Printf(`lineal %s
commit: %s
build: %s %s/%s
node data format: %d
backup format: %d
cursor format: %d
snapshot format: %d
peer protocol: %d
device protocol: %s
`, release, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH,
		storage.FormatVersion, backup.FormatVersion, eventlog.CursorFormatVersion, viewsnapshot.FormatVersion, peer.ProtocolVersion, wire.Subprotocol)
	return err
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
