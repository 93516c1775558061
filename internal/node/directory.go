package node

import (
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/placement"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const databaseName = "db"

// openStorage opens or creates the database and checks that it belongs to this node.
func (n *Node) openStorage(cluster *placement.Map) error {
	err := n.openDatabase(storage.Identity{ClusterID: cluster.ClusterID, NodeID: n.config.NodeID})
	if errors.Is(err, eventlog.ErrCorrupt) {
		return fmt.Errorf("data directory %s is damaged: %w", n.config.DataDirectory, err)
	}
	return err
}

func (n *Node) openDatabase(expected storage.Identity) (err error) {
	config := &n.config
	n.pebble, err = kv.OpenPebble(config.FileSystem.PathJoin(config.DataDirectory, databaseName), kv.PebbleOptions{
		Logger: n.logger, FS: config.FileSystem,
		CacheSize: config.MemoryBudget / storageCacheDivisor, MemTableSize: uint64(min(config.MemoryBudget/memTableDivisor, 128<<20)),
	})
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
