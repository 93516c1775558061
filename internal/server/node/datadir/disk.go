package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// MaxMemTableSize bounds Options.MemTableSize.
const MaxMemTableSize = 128 << 20

// Options configures the database of a Disk.
type Options struct {
	Storage storage.Options
	// CacheSize and MemTableSize are those of the storage engine, in bytes.
	CacheSize, MemTableSize int64
	// BeforeCopy precedes a salvage, whose duration grows with the size of the database.
	BeforeCopy func()
}

// Disk holds the database of a node. Pebble and DB are nil before Open.
type Disk struct {
	Directory Directory
	Pebble    *pebblekv.Pebble
	DB        *storage.DB

	env     *nodeenv.Environment
	options Options
	// identity is that of the last database that was opened, as far as it was readable.
	identity storage.Identity
}

// NewDisk does not touch path.
func NewDisk(env *nodeenv.Environment, files vfs.FS, path string) *Disk {
	return &Disk{Directory: Directory{files: files, path: path}, env: env}
}

// Open opens or creates the database. A damaged one is replaced by a copy of its intact groups,
// or else by an empty one, if requestRebuild confirms that the other nodes can refill that.
func (d *Disk) Open(ctx context.Context, options Options, requestRebuild func(storage.Identity, *outage.Salvage) error) (startup.Stored, error) {
	var (
		salvage          *outage.Salvage
		isSalvagePlanned bool
		err              error
	)
	d.options = options
	if err := d.Directory.installRepairedDatabase(); err != nil {
		return startup.Stored{}, fmt.Errorf("data directory %s: %w", d.Directory.path, err)
	}
	damage := d.Directory.readDamageMarker()
	if damage == nil {
		var stored startup.Stored
		if stored, err = d.openDatabase(); err == nil {
			return stored, d.Directory.removeSalvage()
		} else if !errors.Is(err, eventlog.ErrCorrupt) {
			return stored, err
		}
		damage = err
	} else if isSalvagePlanned = d.Directory.isSalvagePlanned(damage); isSalvagePlanned {
		// Without room for the copy too, because the database names the cluster that may approve its deletion.
		d.options.BeforeCopy()
		if _, err = d.openDatabase(); errors.Is(err, syscall.EAGAIN) {
			return startup.Stored{}, err
		}
	}
	// The partial copy of an interrupted repair must not count as used space.
	if removeErr := d.Directory.removeSalvage(); removeErr != nil {
		return startup.Stored{}, fmt.Errorf("data directory %s: %w", d.Directory.path, removeErr)
	}
	if !d.Directory.HasRoomForCopy() {
		salvage = &outage.Salvage{DeletesDatabase: true}
	} else if isSalvagePlanned && err == nil {
		salvage, err = d.copyIntactGroups(ctx)
	}
	if isSalvagePlanned && err != nil {
		d.env.Logger.Error("cannot keep the intact replicas", "directory", d.Directory.path, "error", err)
	}
	closeErr := d.Close()
	if d.Pebble, d.DB = nil, nil; errors.Is(err, kv.ErrFailed) || errors.Is(closeErr, kv.ErrFailed) {
		return startup.Stored{}, d.Directory.WriteDamageMarker(cmp.Or(err, closeErr)) // It has no SalvageNote, so the copy is not repeated.
	}
	d.env.Logger.Error("the data directory is damaged", "directory", d.Directory.path, "error", damage)
	if err := requestRebuild(d.identity, salvage); err != nil {
		// A read error may pass, so the next start tries the database again.
		err = errors.Join(err, d.Directory.removeSalvage(), d.Directory.files.RemoveAll(d.Directory.getPath(damageMarkerName)))
		return startup.Stored{}, fmt.Errorf("data directory %s is damaged (%w), and it is left unchanged because it cannot be rebuilt from other nodes: %w",
			d.Directory.path, damage, err)
	}
	if err := d.Directory.replaceDatabase(salvage); err != nil {
		return startup.Stored{}, fmt.Errorf("replace the damaged database in %s: %w", d.Directory.path, err)
	}
	if salvage != nil && salvage.DeletesDatabase {
		d.env.Logger.Warn("rebuilding the data directory from other nodes; the damaged database is deleted, because the volume cannot hold both")
	} else {
		d.env.Logger.Warn("rebuilding the data directory from other nodes; delete the damaged copy afterwards", "damaged_copy", d.Directory.getPath(quarantineName))
	}
	return d.openDatabase()
}

func (d *Disk) openEngine(name string) (*pebblekv.Pebble, error) {
	return pebblekv.Open(d.Directory.getPath(name), pebblekv.Options{
		Logger: d.env.Logger, FS: d.Directory.files,
		CacheSize: d.options.CacheSize, MemTableSize: uint64(d.options.MemTableSize),
		PauseCompaction: func(workDuration time.Duration) { d.env.Admission.Charge(d.env.Context, "compaction", workDuration) },
	})
}

func (d *Disk) openDatabase() (stored startup.Stored, err error) {
	d.Pebble, err = d.openEngine(databaseName)
	if errors.Is(err, syscall.EAGAIN) {
		return stored, fmt.Errorf("data directory %s is in use by another process: %w", d.Directory.path, err)
	}
	if err != nil {
		return stored, d.Directory.ExplainFullDisk(err)
	}
	if d.DB, err = storage.Open(d.Pebble, d.options.Storage); err != nil {
		return stored, fmt.Errorf("data directory %s: %w", d.Directory.path, err)
	}
	stored, err = startup.Load(d.DB)
	d.identity = stored.Identity
	return stored, err
}

func (d *Disk) Close() error {
	switch {
	case d.DB != nil:
		return d.DB.Close()
	case d.Pebble != nil:
		return d.Pebble.Close()
	}
	return nil
}
