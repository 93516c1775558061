// Package datadir opens the database in the data directory of a node, replaces a damaged one, and measures the disk.
// Each step of a replacement is durable, and the next start completes an interrupted one.
package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The entries of a data directory.
const (
	databaseName  = "db"
	snapshotsName = "snapshots"
	// damageMarkerName holds the error with which a running node stopped, because
	// opening the database again would not find it.
	damageMarkerName = "DAMAGED"
	// quarantineName is the last database that was replaced for damage.
	quarantineName = "db.damaged"
	// salvageName is the copy of the intact groups while it may be incomplete, or a database that is being deleted.
	salvageName = "db.salvage"
	// repairedName is that copy once it is complete and the other nodes have approved it.
	repairedName = "db.repaired"
)

// ErrRestartNeeded means that the node found damage that a new process can repair. This one
// cannot, because a failed storage engine may still touch its files.
var ErrRestartNeeded = errors.New("the repair needs a new process")

// Directory manages the files beside the database.
type Directory struct {
	files vfs.FS
	path  string
}

func (d Directory) Path() string { return d.path }

// GetSnapshotsPath returns the directory of the view snapshots.
func (d Directory) GetSnapshotsPath() string { return d.getPath(snapshotsName) }

// GetDiskUsage describes the volume.
func (d Directory) GetDiskUsage() (vfs.DiskUsage, error) { return d.files.GetDiskUsage(d.path) }

func (d Directory) getPath(name string) string {
	return d.files.PathJoin(d.path, name)
}

// renameEntry is durable on return, so that a power loss keeps the order of the steps of a repair.
func (d Directory) renameEntry(oldName, newName string) error {
	if err := d.files.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	directory, err := d.files.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d Directory) quarantineDatabase() error {
	if _, err := d.files.Stat(d.getPath(databaseName)); !errors.Is(err, fs.ErrNotExist) {
		if err := d.rotateDamagedCopy(); err != nil {
			return err
		}
		if err := d.renameEntry(databaseName, quarantineName); err != nil {
			return err
		}
	}
	return d.files.RemoveAll(d.getPath(damageMarkerName))
}

// rotateDamagedCopy appends an unused number to quarantineName, if that exists. It may be the last copy of some events.
func (d Directory) rotateDamagedCopy() error {
	names, err := d.files.List(d.path)
	if err != nil || !slices.Contains(names, quarantineName) {
		return err
	}
	for number := 1; ; number++ {
		if name := fmt.Sprintf("%s.%d", quarantineName, number); !slices.Contains(names, name) {
			return d.renameEntry(quarantineName, name)
		}
	}
}

// FindDamagedCopy returns the path of quarantineName, or else of a rotated copy, or "" if there is none.
func (d Directory) FindDamagedCopy() string {
	names, _ := d.files.List(d.path) // The storage engine reports an unreadable directory.
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantineName) }); len(names) == 0 {
		return ""
	}
	return d.getPath(slices.Min(names))
}

// ExplainFullDisk names the damaged copy if err is a lack of space.
func (d Directory) ExplainFullDisk(err error) error {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	damagedCopy := d.FindDamagedCopy()
	if damagedCopy == "" {
		return err
	}
	return fmt.Errorf("%w; enlarge the volume, or delete %s if lineal status shows no unavailable partition", err, damagedCopy)
}

// WriteDamageMarker returns damage, together with ErrRestartNeeded if the next start will
// find the marker. It needs no sync: without the marker, the damage is found again.
func (d Directory) WriteDamageMarker(damage error) error {
	marker, err := d.files.Create(d.getPath(damageMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(marker, damage)
		err = errors.Join(err, marker.Close())
	}
	return fmt.Errorf("%w: %w", damage, cmp.Or(err, ErrRestartNeeded))
}

func (d Directory) readDamageMarker() error {
	marker, err := d.files.Open(d.getPath(damageMarkerName))
	if err != nil {
		return nil
	}
	defer marker.Close()
	reason, _ := io.ReadAll(marker) // The marker counts even without its text.
	return fmt.Errorf("the file %s recorded %q: %w", d.getPath(damageMarkerName), bytes.TrimSpace(reason), eventlog.ErrCorrupt)
}
