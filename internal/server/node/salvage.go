package node

import (
	"context"
	"errors"
	"strings"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

// A damaged block stays unreadable even if its keys are written again, so the database must be replaced.
// The replacement keeps the intact groups, because a peer may have a damaged replica of one of them.

// salvageNote is in the damage marker of a node that has stopped for a salvage. After
// any other stop, the old database may be unable to open, and is replaced by an empty one.
const salvageNote = "the repair keeps the intact replicas"

func (d dataDirectory) isSalvagePlanned(damage error) bool {
	_, err := d.files.Stat(d.getPath(databaseName))
	return err == nil && strings.Contains(damage.Error(), salvageNote)
}

func (d dataDirectory) removeSalvage() error { return d.files.RemoveAll(d.getPath(salvageName)) }

// installSalvage follows quarantineDatabase. Without salvage, it deletes the remains of a failed copy.
func (d dataDirectory) installSalvage(salvage *outage.Salvage) error {
	if salvage == nil {
		return d.removeSalvage()
	}
	return d.files.Rename(d.getPath(salvageName), d.getPath(databaseName))
}

// findSalvage returns nil if no group of the open database can be kept.
func (d *disk) findSalvage() *outage.Salvage {
	lostGroups, err := d.db.ListDamagedGroups(d.ctx)
	if err != nil {
		return nil
	}
	return &outage.Salvage{LostGroups: lostGroups}
}

// copyIntactGroups opens the database, which the caller must close, and creates salvageName.
func (d *disk) copyIntactGroups(ctx context.Context) (*outage.Salvage, error) {
	d.beforeCopy()
	if _, err := d.openDatabase(); err != nil {
		return nil, err
	}
	if err := d.directory.removeSalvage(); err != nil {
		return nil, err
	}
	target, err := d.openEngine(salvageName)
	if err != nil {
		return nil, err
	}
	d.logger.Warn("copying the intact replicas out of the damaged database", "directory", d.config.DataDirectory)
	var copied *storage.DB
	lostGroups, err := d.db.CopyIntactGroups(ctx, target)
	if err == nil {
		copied, err = storage.Open(target, d.config.Storage)
	}
	if err != nil {
		return nil, errors.Join(err, target.Close())
	}
	if err := errors.Join(replication.NewDisk(copied).MarkGroupsLost(lostGroups...), copied.Close()); err != nil {
		return nil, err
	}
	return &outage.Salvage{LostGroups: lostGroups}, nil
}
