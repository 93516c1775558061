package node_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
)

func appendToReplicas(t *testing.T, c *testcluster.Cluster, storeID, eventID string, replicaIndexes ...int) {
	c.WaitUntil(func(ctx context.Context) error {
		_, _, err := tryAppend(ctx, c.Node(0), storeID, eventID)
		return err
	})
	readAgreedLog(t, c, storeID, replicaIndexes...)
}

// loseMajority wipes node 1, applies damageDisks while all nodes are stopped, and lets node 2 find its damage.
// Node 3 has only the event "first" of the stores "intact" and "damaged". Node 2 also has "second", there and in "added".
func loseMajority(t *testing.T, c *testcluster.Cluster, damageDisks func()) {
	appendToReplicas(t, c, "intact", "first", 0, 1, 2)
	appendToReplicas(t, c, "damaged", "first", 0, 1, 2)
	c.Stop(2)
	for _, storeID := range []string{"intact", "damaged", "added"} {
		appendToReplicas(t, c, storeID, "second", 0, 1)
	}
	c.Stop(0)
	c.Stop(1)
	require.NoError(t, os.RemoveAll(c.DataDirectory(0)))
	damageDisks()
	c.Restart(1)
	require.ErrorIs(t, c.Node(1).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	c.Restart(0)
	c.Restart(2)
	waitForProblem(c, 2, "The nodes [1 2] have lost their data")
}

func TestAcceptedLossKeepsTheReadableStoresOfAMoreRecentDamagedReplica(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	loseMajority(t, c, func() {
		damageHead(t, c.DataDirectory(1), "damaged")
		damageHead(t, c.DataDirectory(1), "added")
	})
	acceptDataLoss(c, 0)

	appendToReplicas(t, c, "intact", "second", 0)
	appendToReplicas(t, c, "intact", "third", 0)
	for storeID, expected := range map[string][]string{"intact": {"first", "second", "third"}, "added": {"second"}, "damaged": {"first", "second"}} {
		require.Equal(t, expected, readAgreedLog(t, c, storeID, 0, 1, 2), storeID)
	}
}

func TestAcceptedLossMergesTwoDamagedReplicasOnAnEmptyOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	loseMajority(t, c, func() {
		damageHead(t, c.DataDirectory(1), "damaged")
		damageHead(t, c.DataDirectory(2), "intact")
	})
	require.ErrorIs(t, c.Node(2).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	waitForProblem(c, 0, "The nodes [1 2 3] have lost their data")
	acceptDataLoss(c, 0)
	for storeID, expected := range map[string][]string{"intact": {"first", "second"}, "added": {"second"}, "damaged": {"first", "second"}} {
		require.Equal(t, expected, readAgreedLog(t, c, storeID, 0, 1, 2), storeID)
	}
}

// writePayloadToTables returns the payload of an event that nodes 2 and 3 hold in a table.
func writePayloadToTables(t *testing.T, c *testcluster.Cluster) string {
	payload := buildRandomText(100 << 10)
	// The two outer stores keep the keys of all others out of the payload's block.
	for storeID, text := range map[string]string{"payload-1": buildRandomText(50 << 10), "payload-2": payload, "payload-3": buildRandomText(50 << 10)} {
		record := eventlog.NewRecord(&eventlog.Event{ClientID: "writer", ID: "first", Type: "note", Data: []byte(`"` + text + `"`)})
		c.WaitUntil(func(ctx context.Context) error {
			_, err := c.Node(0).Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{Records: record.Bytes})()
			return err
		})
		require.Len(t, readAgreedLog(t, c, storeID, 0, 1, 2), 1)
	}
	for _, index := range []int{1, 2} {
		c.Restart(index)
		c.WaitUntilReady()
	}
	return payload
}

// requireLossKeepsIntactStore accepts the loss. It allows a node with a damaged file to stop for its repair afterwards.
func requireLossKeepsIntactStore(t *testing.T, c *testcluster.Cluster) {
	c.WaitUntil(func(ctx context.Context) error {
		lossErr := confirmDataLoss(ctx, c.Node(0))
		head, err := c.Node(0).Backend.ReadHead(ctx, "intact")
		if err != nil {
			return errors.Join(lossErr, err)
		}
		require.EqualValues(t, 2, head.Seq)
		return nil
	})
	for index := range 3 {
		if err := c.TryStop(index); err != nil {
			require.ErrorIs(t, err, datadir.ErrRestartNeeded)
		}
	}
}

func TestAcceptedLossKeepsTheMoreRecentReplicaIfTheMergeFindsItsSourceDamaged(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	payload := writePayloadToTables(t, c)
	loseMajority(t, c, func() {
		flipPayloadBit(t, c.DataDirectory(1), payload)
		flipPayloadBit(t, c.DataDirectory(2), payload)
	})
	requireLossKeepsIntactStore(t, c)
}

func TestAcceptedLossWaitsForASlowReadOfADonor(t *testing.T) {
	t.Parallel()
	var slowDirectory atomic.Pointer[string]
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if directory := slowDirectory.Load(); directory != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, *directory) {
				time.Sleep(2500 * time.Millisecond)
			}
			return nil
		}))
	}})
	payload := writePayloadToTables(t, c)
	loseMajority(t, c, func() { flipPayloadBit(t, c.DataDirectory(1), payload) })
	slowDirectory.Store(new(c.DataDirectory(1)))
	requireLossKeepsIntactStore(t, c)
}

// lowSpaceFS reports 100 MiB of free space while isLow is set.
type lowSpaceFS struct {
	vfs.FS
	isLow *atomic.Bool
}

func (f lowSpaceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isLow.Load() {
		return vfs.DiskUsage{AvailBytes: 100 << 20}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestMergeFailsUntilItsSourceHasFreeSpace(t *testing.T) {
	t.Parallel()
	var isLow atomic.Bool
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
		if config.NodeID == 3 {
			config.FileSystem = lowSpaceFS{vfs.Default, &isLow}
		}
	}})
	loseMajority(t, c, func() { damageHead(t, c.DataDirectory(1), "damaged") })
	isLow.Store(true)
	c.WaitUntil(func(ctx context.Context) error {
		err := confirmDataLoss(ctx, c.Node(2))
		if require.Error(t, err); strings.Contains(err.Error(), "node 3 has 100 MiB of free disk space") {
			return nil
		}
		return err
	})
	isLow.Store(false)
	requireLossKeepsIntactStore(t, c)
}
