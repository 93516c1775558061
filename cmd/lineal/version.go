package main

import (
	"fmt"
	"runtime"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/release"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/peer"
	"github.com/wistera/lineal/internal/storage"
)

type versionCommand struct{}

func (*versionCommand) Run() error {
	_, err := fmt.Printf(`lineal %s
commit: %s
build: %s %s/%s
node data format: %d
backup format: %d
cursor format: %d
snapshot format: %d
peer protocol: %d
device protocol: %s
`, release.Version, release.GetCommit(), runtime.Version(), runtime.GOOS, runtime.GOARCH,
		storage.FormatVersion, archive.FormatVersion, eventlog.CursorFormatVersion, viewsnapshot.FormatVersion, peer.ProtocolVersion, wire.Subprotocol)
	return err
}
