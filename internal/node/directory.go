package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/placement"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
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

func (n *Node) getPath(name string) string {
	return n.config.FileSystem.PathJoin(n.config.DataDirectory, name)
}

// openStorage opens or creates the database and checks that it belongs to this node.
// A damaged database is replaced by an empty one if the other nodes can refill it.
func (n *Node) openStorage(ctx context.Context, cluster *placement.Map) error {
	identity := storage.Identity{ClusterID: cluster.ClusterID, NodeID: n.config.NodeID}
	damage := n.readDamageMarker()
	if damage == nil {
		if damage = n.openDatabase(identity); !errors.Is(damage, eventlog.ErrCorrupt) {
			return damage
		}
		_ = n.closeStorage() // It can only repeat the damage.
		n.pebble, n.db = nil, nil
	}
	n.logger.Error("the data directory is damaged", "directory", n.config.DataDirectory, "error", damage)
	request := startRequest{Kind: requestRebuild, ClusterID: identity.ClusterID, Node: placement.Node{ID: identity.NodeID}}
	if _, err := n.askCluster(ctx, request); err != nil {
		return fmt.Errorf("data directory %s is damaged (%w), and it is left unchanged because it cannot be rebuilt from other nodes: %w",
			n.config.DataDirectory, damage, err)
	}
	if err := n.quarantineDatabase(); err != nil {
		return fmt.Errorf("move the damaged database in %s aside: %w", n.config.DataDirectory, err)
	}
	n.logger.Warn("rebuilding the data directory from other nodes; delete the damaged copy afterwards", "damaged_copy", n.getPath(quarantineName))
	return n.openDatabase(identity)
}

func (n *Node) quarantineDatabase() error {
	files := n.config.FileSystem
	if _, err := files.Stat(n.getPath(databaseName)); !errors.Is(err, fs.ErrNotExist) {
		if err := files.RemoveAll(n.getPath(quarantineName)); err != nil {
			return err
		}
		if err := files.Rename(n.getPath(databaseName), n.getPath(quarantineName)); err != nil {
			return err
		}
	}
	return files.RemoveAll(n.getPath(damageMarkerName))
}

// writeDamageMarker needs no sync: without the marker, the damage is found again.
func (n *Node) writeDamageMarker(damage error) error {
	marker, err := n.config.FileSystem.Create(n.getPath(damageMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(marker, damage)
	return errors.Join(err, marker.Close())
}

func (n *Node) readDamageMarker() error {
	marker, err := n.config.FileSystem.Open(n.getPath(damageMarkerName))
	if err != nil {
		return nil
	}
	defer marker.Close()
	reason, _ := io.ReadAll(marker) // The marker counts even without its text.
	return fmt.Errorf("the file %s, whose deletion makes the node try the database again, records %q: %w", n.getPath(damageMarkerName), bytes.TrimSpace(reason), eventlog.ErrCorrupt)
}

func (n *Node) openDatabase(expected storage.Identity) (err error) {
	config := &n.config
	n.pebble, err = kv.OpenPebble(n.getPath(databaseName), kv.PebbleOptions{
		Logger: n.logger, FS: config.FileSystem,
		CacheSize: config.MemoryBudget / storageCacheDivisor, MemTableSize: uint64(min(config.MemoryBudget/memTableDivisor, 128<<20)),
	})
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("data directory %s is in use by another process: %w", config.DataDirectory, err)
	}
	if err != nil {
		return err
	}
	if n.db, err = storage.Open(n.pebble, config.Storage); err != nil {
		return fmt.Errorf("data directory %s: %w", config.DataDirectory, err)
	}
	stored, isFound, err := n.db.ReadIdentity()
	switch {
	case err != nil:
		return err
	case !isFound:
		return n.db.WriteIdentity(expected)
	case stored.NodeID != expected.NodeID:
		return fmt.Errorf("data directory %s belongs to node %d, but the node ID is %d", config.DataDirectory, stored.NodeID, expected.NodeID)
	case stored.ClusterID != expected.ClusterID:
		return fmt.Errorf("data directory %s belongs to cluster %s, but the initial nodes, partition count and replica count describe cluster %s; these must never change",
			config.DataDirectory, stored.ClusterID, expected.ClusterID)
	}
	return nil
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
