package node_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

func waitForStatus(c *testcluster.Cluster, index int, isExpected func(inspection.Status) bool) {
	c.WaitUntil(func(ctx context.Context) error {
		status, err := c.Node(index).Status.DescribeNode(ctx)
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// connectDevice returns a device that knows all nodes, and the index of the one that it uses.
func connectDevice(t *testing.T, c *testcluster.Cluster) (device *client.Store, index int) {
	device = openDevice(t, testStoreID, c.URLs()...)
	_, err := commitEvent(t.Context(), device)
	require.NoError(t, err)
	for url := device.Status().URL; c.URL(index) != url; {
		index++
	}
	return device, index
}

func TestNodeWithASlowDiskGivesUpItsWorkAndSaysWhy(t *testing.T) {
	t.Parallel()
	requireSlowDiskIsEvicted(t, "disk", selectKinds(errorfs.OpFileSync, errorfs.OpFileSyncData), func(*testcluster.Cluster) {})
}

func TestNodeWithSlowReadsGivesUpItsWorkAndSaysWhy(t *testing.T) {
	t.Parallel()
	requireSlowDiskIsEvicted(t, "read", selectKinds(errorfs.OpFileReadAt), func(c *testcluster.Cluster) {
		// A restart writes the first table.
		for index := range 3 {
			c.Restart(index)
			c.WaitUntilReady()
		}
	})
}

func requireSlowDiskIsEvicted(t *testing.T, resourceName string, isSlow func(errorfs.Op) bool, prepareCluster func(*testcluster.Cluster)) {
	var slowID atomic.Uint64
	c, writes := testcluster.Start(t, testcluster.Options{Configure: func(config *node.Config) {
		config.MinOutlierDelay = 300 * time.Millisecond
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow(operation) && slowID.Load() == config.NodeID {
				time.Sleep(800 * time.Millisecond)
			}
			return nil
		}))
	}}), newLoad()
	prepareCluster(c)
	device, slowIndex := connectDevice(t, c)
	otherIndex := (slowIndex + 1) % 3
	writes.start(t, c.Node(otherIndex))
	slowID.Store(uint64(slowIndex + 1))
	waitForStatus(c, slowIndex, func(status inspection.Status) bool {
		return status.Health.State == health.Evicted && status.Disk.IsSlow && status.ConnectionCount+len(status.LedPartitions) == 0
	})
	_, err := commitEvent(t.Context(), device)
	require.NoError(t, err)

	code, body := sendRequest(t, http.MethodGet, c.URL(slowIndex)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, code)
	require.Contains(t, body, "a "+resourceName+" delay of")
	_, body = sendRequest(t, http.MethodGet, c.URL(slowIndex)+"/metrics", "")
	require.Contains(t, body, `lineal_health_slow_resource{resource="`+resourceName+`"} 1`)
	waitForProblem(c, otherIndex, fmt.Sprintf("Node %d has a %s delay of", slowIndex+1, resourceName))

	slowID.Store(0)
	writes.stop()
	writes.verify(t, c, 0, 1, 2)
}

func TestDevicesLeaveANodeThatCannotSend(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	device, cutIndex := connectDevice(t, c)
	c.Cut(cutIndex, (cutIndex+1)%3)
	c.Cut(cutIndex, (cutIndex+2)%3)
	waitForStatus(c, cutIndex, func(status inspection.Status) bool {
		return status.Health.State == health.CutOff && status.ConnectionCount == 0
	})
	require.ErrorContains(t, c.Node(cutIndex).Status.CheckReadiness(t.Context()), "is cut off from the nodes")
	_, err := commitEvent(t.Context(), device)
	require.NoError(t, err)
	c.Heal()
	c.WaitUntil(c.Node(cutIndex).Status.CheckReadiness)
}

func TestAllStoresWorkThroughBothEndsOfACutLink(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 16})
	c.Cut(0, 1)
	c.Cut(1, 0)
	for index := range 2 {
		for storeIndex := range 40 {
			c.WaitUntil(func(ctx context.Context) error {
				_, _, err := tryAppend(ctx, c.Node(index), fmt.Sprint("store-", storeIndex), fmt.Sprint("event-", index))
				return err
			})
		}
	}
	// The first node learns this by a call that takes the detour itself.
	waitForProblem(c, 0, "Node 2 cannot reach node 1 directly, and sends through node 3.")
	c.Heal()
	waitForStatus(c, 0, func(status inspection.Status) bool { return len(status.Health.Detours) == 0 })
}

// Of 12 nodes, 5 and 8 are no neighbors and hold no replica, so they exchange nothing but calls.
func TestCallsTakeADetourBetweenNodesThatAreNoNeighbors(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 12, PartitionCount: 1, IsInMemory: true})
	// After the start, all nodes ping each other for about 10 s, which would reveal the cut.
	time.Sleep(14 * time.Second)
	c.Cut(4, 7)
	c.Cut(7, 4)
	// Node 8 learns this by a call, whose reply needs a detour too.
	waitForProblem(c, 7, "Node 5 cannot reach node 8 directly")
}

func TestJoinedNodeIsNotReadyUntilItsPeersReachIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1})
	for index := range 3 {
		c.Cut(index, 3)
	}
	c.Restart(3)
	waitForStatus(c, 3, func(status inspection.Status) bool {
		require.False(t, status.IsReady)
		return status.UptimeSeconds >= 2
	})
	statusCode, body := sendRequest(t, http.MethodGet, c.URL(3)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "dial its peer address")
	c.Heal()
	c.WaitUntil(c.Node(3).Status.CheckReadiness)
}
