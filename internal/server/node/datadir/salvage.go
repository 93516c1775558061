package datadir

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// A damaged block stays unreadable even if its keys are written again, so the database must be replaced.
// The replacement keeps the intact groups, because a peer may have a damaged replica of one of them.

// SalvageNote is in the damage marker of a node that has stopped for a salvage. After
// any other stop, the old database may be unable to open, and is replaced by an empty one.
const SalvageNote = "the repair keeps the intact replicas"

func (d Directory) isSalvagePlanned(damage error) bool {
	_, err := d.files.Stat(d.getPath(databaseName))
	return err == nil && strings.Contains(damage.Error(), SalvageNote)
}

func (d Directory) removeSalvage() error { return d.files.RemoveAll(d.getPath(salvageName)) }

// replaceDatabase quarantines the database, and installs the copy if there is a salvage.
func (d Directory) replaceDatabase(salvage *outage.Salvage) error {
	if salvage == nil {
		if err := d.removeSalvage(); err != nil {
			return err
		}
		return d.quarantineDatabase()
	}
	if salvage.DeletesDatabase {
		return d.deleteDatabase()
	}
	// This rename commits the repair: after a crash, the next start completes it.
	if err := d.renameEntry(salvageName, repairedName); err != nil {
		return err
	}
	return d.installRepairedDatabase()
}

// HasRoomForCopy reports whether the volume can hold a second database of the same size above its reserve, or cannot tell.
func (d Directory) HasRoomForCopy() bool {
	volume, err := d.files.GetDiskUsage(d.path)
	names, _ := d.files.List(d.getPath(databaseName))
	requiredSize := pebblekv.ComputeReserve(volume.TotalBytes)
	for _, name := range names {
		if info, err := d.files.Stat(d.files.PathJoin(d.getPath(databaseName), name)); err == nil {
			requiredSize += uint64(info.Size())
		}
	}
	return err != nil || len(names) == 0 || volume.AvailBytes >= requiredSize
}

// deleteDatabase must directly follow the approval of the other nodes. Later they may have lost data, which only this copy would have.
func (d Directory) deleteDatabase() error {
	if err := d.removeSalvage(); err != nil {
		return err
	}
	// Without the rename, a crash could leave a part of the files, which might pass for a database.
	if err := d.renameEntry(databaseName, salvageName); err != nil {
		return err
	}
	return errors.Join(d.files.RemoveAll(d.getPath(damageMarkerName)), d.removeSalvage())
}

// installRepairedDatabase does nothing without repairedName, and may be repeated after a crash at any step.
func (d Directory) installRepairedDatabase() error {
	if _, err := d.files.Stat(d.getPath(repairedName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := d.quarantineDatabase(); err != nil {
		return err
	}
	return d.renameEntry(repairedName, databaseName)
}

// FindSalvage returns nil if no group of the open database can be kept.
func (d *Disk) FindSalvage() *outage.Salvage {
	// The copy follows a restart, so it cannot use cached blocks.
	d.Pebble.ClearBlockCache()
	lostGroups, err := d.DB.ListDamagedGroups(d.env.Context)
	if err != nil {
		return nil
	}
	return &outage.Salvage{LostGroups: lostGroups}
}

// copyIntactGroups creates salvageName from the open database.
func (d *Disk) copyIntactGroups(ctx context.Context) (*outage.Salvage, error) {
	target, err := d.openEngine(salvageName)
	if err != nil {
		return nil, err
	}
	d.env.Logger.Warn("copying the intact replicas out of the damaged database", "directory", d.Directory.path)
	var copied *storage.DB
	lostGroups, err := d.DB.CopyIntactGroups(ctx, target)
	if err == nil {
		copied, err = storage.Open(target, d.options.Storage)
	}
	if err != nil {
		return nil, errors.Join(err, target.Close())
	}
	if err := copied.Close(); err != nil {
		return nil, err
	}
	return &outage.Salvage{LostGroups: lostGroups}, nil
}
