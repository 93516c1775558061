package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	manifestCheckInterval = 5 * time.Second
	pageSize              = 4 << 10
)

// monitorManifest records damage that only the next start would find, because Pebble does not read its manifest while it runs.
func (p *Pebble) monitorManifest(ctx context.Context) {
	for sleep(ctx, manifestCheckInterval) && p.Damage() == nil {
		_ = p.verifyManifest() // The next check repeats one that could not read.
	}
}

func (p *Pebble) verifyManifest() (err error) {
	// A listing can miss both markers while Pebble replaces its manifest.
	for range 2 {
		if err = p.checkManifestFiles(); !errors.Is(err, eventlog.ErrCorrupt) {
			return err
		}
	}
	return p.recordDamage(err)
}

// checkManifestFiles returns an error that wraps eventlog.ErrCorrupt if Open could not find or read the manifest.
func (p *Pebble) checkManifestFiles() error {
	files, directory := p.space.files, p.space.directory
	description, err := pebble.Peek(directory, files)
	switch {
	case err != nil:
		return err
	case !description.Exists:
		return newMissingFileError(files.PathJoin(directory, "marker.manifest.*"))
	case description.FormatMajorVersion == pebble.FormatDefault:
		return newMissingFileError(files.PathJoin(directory, "marker.format-version.*"))
	}
	file, err := files.Open(description.ManifestFilename)
	if errors.Is(err, fs.ErrNotExist) {
		return newMissingFileError(description.ManifestFilename)
	} else if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	for reader := record.NewReader(bytes.NewReader(content), 0); err == nil; {
		var edit io.Reader
		if edit, err = reader.Next(); err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
	}
	// The reader cannot tell damage from an edit that is being written, but such a file ends with a full page.
	if errors.Is(err, io.EOF) || len(content)%pageSize == 0 {
		return nil
	}
	return fmt.Errorf("file %s is damaged (%w): %w", description.ManifestFilename, err, eventlog.ErrCorrupt)
}

func newMissingFileError(path string) error {
	return fmt.Errorf("file %s is missing: %w", path, eventlog.ErrCorrupt)
}
