package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
)

// newBitFlip returns a function that flips a bit at a share of a file's length.
func newBitFlip(share float64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[int(share*float64(len(data)))] ^= 0x10
		return data
	}
}

func truncateHalf(data []byte) []byte { return data[:len(data)/2] }

// damageLargestFile changes or, if damage is nil, deletes the largest file of a stopped node that matches pattern, and returns its name.
func damageLargestFile(t *testing.T, directory, pattern string, damage func([]byte) []byte) string {
	paths, err := filepath.Glob(filepath.Join(directory, "db", pattern))
	require.NoError(t, err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if filepath.Ext(path) == ".wal" {
			data = bytes.TrimRight(data, "\x00") // A segment is filled with zeros before its use.
		}
		if len(data) >= len(largest) {
			largestPath, largest = path, data
		}
	}
	require.NotEmpty(t, largest, "no file matches %s", pattern)
	if damage == nil {
		require.NoError(t, os.Remove(largestPath))
	} else {
		require.NoError(t, os.WriteFile(largestPath, damage(largest), 0o600))
	}
	return filepath.Base(largestPath)
}

// startWrittenCluster returns a cluster whose nodes have events both in tables and in their write-ahead logs.
func startWrittenCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *load) {
	c, writes := testcluster.Start(t, options), newLoad()
	writes.start(t, c.Node(0))
	writes.waitForProgress(c)
	writes.stop()
	for index := range cmp.Or(options.NodeCount, 3) {
		c.Restart(index)
	}
	c.WaitUntilReady()
	writes.start(t, c.Node(0))
	for range 4 {
		writes.waitForProgress(c)
	}
	writes.stop()
	return c, writes
}

func TestDamagedFileIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.wal", "*.sst", "MANIFEST-*", "OPTIONS-*"} {
		for name, damage := range map[string]func([]byte) []byte{
			"flip early": newBitFlip(0.1), "flip": newBitFlip(0.5), "flip late": newBitFlip(0.8), "truncate": truncateHalf, "delete": nil,
		} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				t.Parallel()
				c, writes := startWrittenCluster(t, testcluster.Options{})
				c.Stop(1)
				damageLargestFile(t, c.DataDirectory(1), pattern, damage)
				c.Restart(1)
				// Damage in a table may surface only now, and stop the node once.
				c.WaitUntil(func(ctx context.Context) error {
					select {
					case <-c.Node(1).Done():
						require.ErrorIs(t, c.TryStop(1), datadir.ErrRestartNeeded)
						c.Restart(1)
					default:
					}
					verifyErr := c.Node(1).Maintenance.VerifyReplicas(ctx)
					status, err := c.Node(1).Status.DescribeNode(ctx)
					if status.Disk.Damage != "" {
						return errors.New(status.Disk.Damage)
					}
					return errors.Join(verifyErr, err, status.Replicas.CheckSettled())
				})
				moveLeadership(c, "store-0", 1)
				writes.verify(t, c, 1, 0, 2)
			})
		}
	}
}

func TestDamageWithoutIntactPeersIsRefused(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{"only node": 1, "two of three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startWrittenCluster(t, testcluster.Options{NodeCount: nodeCount, Configure: func(config *node.Config) { config.RebuildTimeout = time.Second }})
			damagedCount := min(nodeCount, 2)
			for index := range damagedCount {
				c.Stop(index)
			}
			for index := range damagedCount {
				fileName := damageLargestFile(t, c.DataDirectory(index), "*.wal", newBitFlip(0.5))
				err := c.TryRestart(index)
				require.ErrorIs(t, err, eventlog.ErrCorrupt)
				require.ErrorContains(t, err, fileName)
				require.FileExists(t, filepath.Join(c.DataDirectory(index), "db", fileName))
			}
		})
	}
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	var modify func(*node.Config)
	c := testcluster.Start(t, testcluster.Options{Configure: func(config *node.Config) {
		if modify != nil {
			modify(config)
		}
	}})
	c.Stop(1)
	modify = func(config *node.Config) { config.DataDirectory = c.DataDirectory(1) }
	require.ErrorContains(t, c.TryRestart(0), "but --node-id is 1")
	modify = func(config *node.Config) {
		config.InitialNodes = append(slices.Clone(config.InitialNodes), placement.Node{ID: 4})
	}
	require.ErrorContains(t, c.TryRestart(0), "has no node 4, but --peers names one")
}

func TestFailedDiskNeverAcknowledges(t *testing.T) {
	t.Parallel()
	syncs := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	for name, fault := range map[string]struct {
		operations []errorfs.OpKind
		err        error
	}{
		"failed fsync": {syncs, syscall.EIO},
		"full disk":    {[]errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpCreate}, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFailing [3]atomic.Bool
			c := testcluster.Start(t, testcluster.Options{IsInMemory: true, Configure: func(config *node.Config) {
				index := config.NodeID - 1
				config.FileSystem = errorfs.Wrap(config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFailing[index].Load() && slices.Contains(fault.operations, operation.Kind) {
						return fault.err
					}
					return nil
				}))
			}})
			writes := newLoad()
			writes.start(t, c.Node(2))
			writes.waitForProgress(c)

			isFailing[0].Store(true)
			<-c.Node(0).Done()
			require.ErrorIs(t, c.TryStop(0), fault.err)
			writes.waitForProgress(c)
			writes.stop()

			isFailing[1].Store(true)
			_, _, err := tryAppend(t.Context(), c.Node(2), "store-0", "unsynced")
			require.Error(t, err, "only one disk works")
			<-c.Node(1).Done()
			require.ErrorIs(t, c.TryStop(1), fault.err)

			c.CutPower(0, 1, 2)
			for index := range 3 {
				isFailing[index].Store(false)
				c.Restart(index)
			}
			writes.verify(t, c, 0, 1, 2)
		})
	}
}
