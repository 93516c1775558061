package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// The entries of a data directory.
const (
	databaseName = "db"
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

// dataDirectory manages the files beside the database.
type dataDirectory struct {
	files vfs.FS
	path  string
}

func (d dataDirectory) getPath(name string) string {
	return d.files.PathJoin(d.path, name)
}

// renameEntry is durable on return, so that a power loss keeps the order of the steps of a repair.
func (d dataDirectory) renameEntry(oldName, newName string) error {
	if err := d.files.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	directory, err := d.files.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d dataDirectory) quarantineDatabase() error {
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
func (d dataDirectory) rotateDamagedCopy() error {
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

// findDamagedCopy returns the path of quarantineName, or else of a rotated copy, or "" if there is none.
func (d dataDirectory) findDamagedCopy() string {
	names, _ := d.files.List(d.path) // The storage engine reports an unreadable directory.
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantineName) }); len(names) == 0 {
		return ""
	}
	return d.getPath(slices.Min(names))
}

// explainFullDisk names the damaged copy if err is a lack of space.
func (d dataDirectory) explainFullDisk(err error) error {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	damagedCopy := d.findDamagedCopy()
	if damagedCopy == "" {
		return err
	}
	return fmt.Errorf("%w; enlarge the volume, or delete %s if lineal status shows no unavailable partition", err, damagedCopy)
}

// writeDamageMarker returns damage, together with ErrRestartNeeded if the next start will
// find the marker. It needs no sync: without the marker, the damage is found again.
func (d dataDirectory) writeDamageMarker(damage error) error {
	marker, err := d.files.Create(d.getPath(damageMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(marker, damage)
		err = errors.Join(err, marker.Close())
	}
	return fmt.Errorf("%w: %w", damage, cmp.Or(err, ErrRestartNeeded))
}

func (d dataDirectory) readDamageMarker() error {
	marker, err := d.files.Open(d.getPath(damageMarkerName))
	if err != nil {
		return nil
	}
	defer marker.Close()
	reason, _ := io.ReadAll(marker) // The marker counts even without its text.
	return fmt.Errorf("the file %s recorded %q: %w", d.getPath(damageMarkerName), bytes.TrimSpace(reason), eventlog.ErrCorrupt)
}

// disk holds the database of a node. pebble and db are nil before open.
type disk struct {
	*environment
	directory dataDirectory
	pebble    *pebblekv.Pebble
	db        *storage.DB
	// identity is that of the last database that was opened, as far as it was readable.
	identity storage.Identity
	// beforeCopy precedes a salvage, whose duration grows with the size of the database.
	beforeCopy func()
}

// open opens or creates the database. A damaged one is replaced by a copy of its intact groups,
// or else by an empty one, if requestRebuild confirms that the other nodes can refill that.
func (d *disk) open(ctx context.Context, requestRebuild func(storage.Identity, *outage.Salvage) error) (startup.Stored, error) {
	var (
		salvage          *outage.Salvage
		isSalvagePlanned bool
		err              error
	)
	if err := d.directory.installRepairedDatabase(); err != nil {
		return startup.Stored{}, fmt.Errorf("data directory %s: %w", d.config.DataDirectory, err)
	}
	damage := d.directory.readDamageMarker()
	if damage == nil {
		var stored startup.Stored
		if stored, err = d.openDatabase(); err == nil {
			return stored, d.directory.removeSalvage()
		} else if !errors.Is(err, eventlog.ErrCorrupt) {
			return stored, err
		}
		damage = err
	} else if isSalvagePlanned = d.directory.isSalvagePlanned(damage); isSalvagePlanned {
		// Without room for the copy too, because the database names the cluster that may approve its deletion.
		d.beforeCopy()
		if _, err = d.openDatabase(); errors.Is(err, syscall.EAGAIN) {
			return startup.Stored{}, err
		}
	}
	// The partial copy of an interrupted repair must not count as used space.
	if removeErr := d.directory.removeSalvage(); removeErr != nil {
		return startup.Stored{}, fmt.Errorf("data directory %s: %w", d.config.DataDirectory, removeErr)
	}
	if !d.directory.hasRoomForCopy() {
		salvage = &outage.Salvage{DeletesDatabase: true}
	} else if isSalvagePlanned && err == nil {
		salvage, err = d.copyIntactGroups(ctx)
	}
	if isSalvagePlanned && err != nil {
		d.logger.Error("cannot keep the intact replicas", "directory", d.config.DataDirectory, "error", err)
	}
	closeErr := d.close()
	if d.pebble, d.db = nil, nil; errors.Is(err, kv.ErrFailed) || errors.Is(closeErr, kv.ErrFailed) {
		return startup.Stored{}, d.directory.writeDamageMarker(cmp.Or(err, closeErr)) // It has no salvageNote, so the copy is not repeated.
	}
	d.logger.Error("the data directory is damaged", "directory", d.config.DataDirectory, "error", damage)
	if err := requestRebuild(d.identity, salvage); err != nil {
		// A read error may pass, so the next start tries the database again.
		err = errors.Join(err, d.directory.removeSalvage(), d.config.FileSystem.RemoveAll(d.directory.getPath(damageMarkerName)))
		return startup.Stored{}, fmt.Errorf("data directory %s is damaged (%w), and it is left unchanged because it cannot be rebuilt from other nodes: %w",
			d.config.DataDirectory, damage, err)
	}
	if err := d.directory.replaceDatabase(salvage); err != nil {
		return startup.Stored{}, fmt.Errorf("replace the damaged database in %s: %w", d.config.DataDirectory, err)
	}
	if salvage != nil && salvage.DeletesDatabase {
		d.logger.Warn("rebuilding the data directory from other nodes; the damaged database is deleted, because the volume cannot hold both")
	} else {
		d.logger.Warn("rebuilding the data directory from other nodes; delete the damaged copy afterwards", "damaged_copy", d.directory.getPath(quarantineName))
	}
	return d.openDatabase()
}

func (d *disk) openEngine(name string) (*pebblekv.Pebble, error) {
	config := &d.config
	return pebblekv.Open(d.directory.getPath(name), pebblekv.Options{
		Logger: d.logger, FS: config.FileSystem,
		CacheSize: config.MemoryBudget / storageCacheDivisor, MemTableSize: uint64(config.getMemTableSize()),
		PauseCompaction: func(workDuration time.Duration) { d.admission.Charge(d.ctx, "compaction", workDuration) },
	})
}

func (d *disk) openDatabase() (stored startup.Stored, err error) {
	config := &d.config
	d.pebble, err = d.openEngine(databaseName)
	if errors.Is(err, syscall.EAGAIN) {
		return stored, fmt.Errorf("data directory %s is in use by another process: %w", config.DataDirectory, err)
	}
	if err != nil {
		return stored, d.directory.explainFullDisk(err)
	}
	if d.db, err = storage.Open(d.pebble, config.Storage); err != nil {
		return stored, fmt.Errorf("data directory %s: %w", config.DataDirectory, err)
	}
	stored, err = startup.Load(d.db)
	d.identity = stored.Identity
	return stored, err
}

func (d *disk) close() error {
	switch {
	case d.db != nil:
		return d.db.Close()
	case d.pebble != nil:
		return d.pebble.Close()
	}
	return nil
}
