package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func (d dataDirectory) quarantineDatabase() error {
	if _, err := d.files.Stat(d.getPath(databaseName)); !errors.Is(err, fs.ErrNotExist) {
		if previous := d.getPath(quarantineName); d.files.RemoveAll(previous) != nil {
			// An unreadable file or directory may be impossible to delete.
			if err := d.files.Rename(previous, previous+"."+rand.Text()); err != nil {
				return err
			}
		}
		if err := d.files.Rename(d.getPath(databaseName), d.getPath(quarantineName)); err != nil {
			return err
		}
	}
	return d.files.RemoveAll(d.getPath(damageMarkerName))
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

// openStorage opens or creates the database. A damaged one is replaced by an empty
// one if the other nodes can refill it.
func (n *Node) openStorage(ctx context.Context, rebuildRequest startup.Request) (startup.Stored, error) {
	damage := n.directory.readDamageMarker()
	if damage == nil {
		stored, err := n.openDatabase()
		if !errors.Is(err, eventlog.ErrCorrupt) {
			return stored, err
		}
		closeErr := n.closeStorage()
		n.pebble, n.db, damage = nil, nil, err
		if errors.Is(err, kv.ErrFailed) || errors.Is(closeErr, kv.ErrFailed) {
			return startup.Stored{}, n.directory.writeDamageMarker(damage)
		}
	}
	n.logger.Error("the data directory is damaged", "directory", n.config.DataDirectory, "error", damage)
	if _, err := n.askCluster(ctx, rebuildRequest); err != nil {
		// A read error may pass, so the next start tries the database again.
		err = errors.Join(err, n.config.FileSystem.RemoveAll(n.directory.getPath(damageMarkerName)))
		return startup.Stored{}, fmt.Errorf("data directory %s is damaged (%w), and it is left unchanged because it cannot be rebuilt from other nodes: %w",
			n.config.DataDirectory, damage, err)
	}
	if err := n.directory.quarantineDatabase(); err != nil {
		return startup.Stored{}, fmt.Errorf("move the damaged database in %s aside: %w", n.config.DataDirectory, err)
	}
	n.logger.Warn("rebuilding the data directory from other nodes; delete the damaged copy afterwards", "damaged_copy", n.directory.getPath(quarantineName))
	return n.openDatabase()
}

func (n *Node) openDatabase() (stored startup.Stored, err error) {
	config := &n.config
	n.pebble, err = pebblekv.Open(n.directory.getPath(databaseName), pebblekv.Options{
		Logger: n.logger, FS: config.FileSystem,
		CacheSize: config.MemoryBudget / storageCacheDivisor, MemTableSize: uint64(config.getMemTableSize()),
	})
	if errors.Is(err, syscall.EAGAIN) {
		return stored, fmt.Errorf("data directory %s is in use by another process: %w", config.DataDirectory, err)
	}
	if err != nil {
		return stored, err
	}
	if n.db, err = storage.Open(n.pebble, config.Storage); err != nil {
		return stored, fmt.Errorf("data directory %s: %w", config.DataDirectory, err)
	}
	return startup.Load(n.db)
}

func (n *Node) closeStorage() error {
	switch {
	case n.db != nil:
		return n.db.Close()
	case n.pebble != nil:
		return n.pebble.Close()
	}
	return nil
}
