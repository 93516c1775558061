package node_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// damageHead gives the head of a store a wrong checksum on a stopped node.
func damageHead(t *testing.T, directory, storeID string) {
	engine, err := pebblekv.Open(filepath.Join(directory, "db"), pebblekv.Options{})
	require.NoError(t, err)
	var batch kv.Batch
	require.NoError(t, engine.Scan([]byte("s"), []byte("t"), func(key, _ []byte) (bool, error) {
		if bytes.HasSuffix(key, []byte("h"+storeID+"\x00")) {
			batch.Set(key, []byte("damaged"))
		}
		return true, nil
	}))
	require.False(t, batch.IsEmpty())
	require.NoError(t, engine.Write(&batch, true))
	require.NoError(t, engine.Close())
}

func TestDamagedStoreOfASingleNodeCostsNoOtherStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1})
	appendToIntactStore := func(eventID string) {
		c.WaitUntil(func(ctx context.Context) error {
			_, _, err := tryAppend(ctx, c.Node(0), "intact", eventID)
			return err
		})
	}
	appendToIntactStore("first")
	_, _, err := tryAppend(t.Context(), c.Node(0), "damaged", "first")
	require.NoError(t, err)
	c.Stop(0)
	damageHead(t, c.DataDirectory(0), "damaged")
	c.Restart(0)
	c.WaitUntilReady()

	_, err = c.Node(0).Backend.ReadHead(t.Context(), "damaged")
	require.ErrorIs(t, err, backend.ErrUnavailable)
	require.ErrorContains(t, err, "its only replica is damaged")
	_, _, err = tryAppend(t.Context(), c.Node(0), "damaged", "second")
	require.ErrorContains(t, err, "its only replica is damaged")
	appendToIntactStore("second")
	status := c.Node(0).Cluster.DescribeCluster(t.Context())
	require.Empty(t, status.UnavailablePartitions)
	require.Equal(t, []uint64{0}, status.PartitionsAtRisk)
	require.Contains(t, strings.Join(status.Problems, " "), "has damage in 1 partitions that have no other replica")

	require.NoError(t, c.Node(0).Backend.DeleteStore(t.Context(), "damaged"))
	c.Restart(0)
	appendToIntactStore("third")
	head, err := c.Node(0).Backend.ReadHead(t.Context(), "intact")
	require.NoError(t, err)
	require.EqualValues(t, 3, head.Seq)
	require.NoError(t, c.Node(0).Maintenance.VerifyReplicas(t.Context()))
}

func TestEntryThatStorageRefusesIsNoDamage(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		c := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, PartitionCount: 1})
		// The HTTP API and the gateway refuse this name, so it stands for any mistake of a leader.
		request := sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, eventlog.EventKey{ClientID: "zero\x00", ID: "e"})}
		_, err := c.Node(0).Backend.StartAppend(t.Context(), "crew", request)()
		require.ErrorIs(t, err, backend.ErrUnavailable)
		c.WaitUntil(func(ctx context.Context) error {
			_, _, err := tryAppend(ctx, c.Node(0), "crew", "valid")
			return err
		})
		for index := range nodeCount {
			status, err := c.Node(index).Status.DescribeNode(t.Context())
			require.NoError(t, err)
			require.Zero(t, status.Counters.DamageCount)
		}
	}
}

func TestStoreThatIsDamagedOnEveryReplicaCostsNoOtherStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	appendEvent(c, 0, "first")
	c.WaitUntil(func(ctx context.Context) error {
		_, _, err := tryAppend(ctx, c.Node(0), "damaged", "first")
		for _, replica := range c.Node(0).Cluster.DescribeStore(ctx, "damaged").Copies {
			if replica.HeadSeq == 0 {
				return fmt.Errorf("node %d lacks the event", replica.NodeID)
			}
		}
		return err
	})
	for index := range 3 {
		c.Stop(index)
		damageHead(t, c.DataDirectory(index), "damaged")
	}
	for index := range 3 {
		c.Restart(index)
	}
	for index := range 3 {
		require.ErrorIs(t, c.Node(index).Maintenance.VerifyReplicas(t.Context()), eventlog.ErrCorrupt)
	}
	waitForProblem(c, 0, "have lost their data")
	acceptDataLoss(c, 0)
	seq, _ := appendEvent(c, 0, "second")
	require.EqualValues(t, 2, seq)

	c.WaitUntil(func(ctx context.Context) error { return c.Node(0).Backend.DeleteStore(ctx, "damaged") })
	c.WaitUntil(func(ctx context.Context) error {
		if status := c.Node(0).Cluster.DescribeCluster(ctx); len(status.UnavailablePartitions)+len(status.PartitionsAtRisk) > 0 {
			return fmt.Errorf("the partition lacks replicas: %v", status.Problems)
		}
		return nil
	})
	require.Equal(t, []string{"first", "second"}, readAgreedLog(t, c, testStoreID, 0, 1, 2))
}
