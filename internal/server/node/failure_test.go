package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/recovery"
)

func TestPushToIsolatedLeaderIsStoredOnce(t *testing.T) {
	t.Parallel()
	for _, reachesMajority := range []bool{false, true} {
		t.Run(fmt.Sprintf("reachesMajority=%v", reachesMajority), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{})
			oldLeader := c.FindLeader(testStoreID)
			first, second := (oldLeader+1)%3, (oldLeader+2)%3
			appendEvent(c, oldLeader, "before")
			if reachesMajority {
				c.Cut(first, oldLeader)
				c.Cut(second, oldLeader)
			} else {
				c.Isolate(oldLeader)
			}
			_, _, err := tryAppend(t.Context(), c.Node(oldLeader), testStoreID, "contested")
			require.ErrorIs(t, err, backend.ErrUnavailable)
			_, _, err = tryAppend(t.Context(), c.Node(oldLeader), testStoreID, "contested")
			require.ErrorIs(t, err, backend.ErrUnavailable, "an uncommitted event must not count as a duplicate")

			c.Isolate(oldLeader)
			appendEvent(c, first, "meanwhile")
			eventIDs := readAgreedLog(t, c, testStoreID, first, second)
			c.Heal()
			moveLeadership(c, testStoreID, oldLeader)

			seq, isDuplicate := appendEvent(c, oldLeader, "contested")
			require.Equal(t, reachesMajority, isDuplicate)
			if reachesMajority {
				require.Equal(t, []string{"before", "contested", "meanwhile"}, eventIDs)
			} else {
				eventIDs = append(eventIDs, "contested")
			}
			require.Equal(t, eventIDs, readAgreedLog(t, c, testStoreID, 0, 1, 2))
			require.Equal(t, "contested", eventIDs[seq-1])
		})
	}
}

func moveLeadership(c *testcluster.Cluster, storeID string, index int) {
	c.WaitUntil(func(ctx context.Context) error {
		if leader := c.FindLeader(storeID); leader != index {
			return errors.Join(fmt.Errorf("node %d leads", leader+1), c.Node(leader).Leadership.TransferLeadership(ctx, storeID, uint64(index+1)))
		}
		return nil
	})
}

func TestPowerLossOfAllNodesLosesNothing(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{IsInMemory: true}), newLoad()
	for range 3 {
		writes.start(t, listNodes(c, 0, 1, 2)...)
		writes.waitForProgress(c)
		c.CutPower(0, 1, 2)
		writes.stop()
		for index := range 3 {
			c.Restart(index)
		}
	}
	writes.verify(t, c, 0, 1, 2)
}

// disableExclusion keeps an isolated node a voter, however long the test's load takes.
func disableExclusion(config *node.Config) { config.Replication.ExclusionDelay = time.Hour }

// runWithLaggingNode calls check while node 3 is isolated and the others commit writes. With the default settings,
// the node's exclusion is then either complete or at an arbitrary stage. A third run rules it out.
func runWithLaggingNode(t *testing.T, isInMemory bool, check func(t *testing.T, c *testcluster.Cluster, writes *load, mayBeExcluded bool)) {
	for _, stage := range []string{"any", "excluded", "voter"} {
		t.Run(stage, func(t *testing.T) {
			t.Parallel()
			options := testcluster.Options{IsInMemory: isInMemory}
			if stage == "voter" {
				options.Configure = disableExclusion
			}
			c, writes := testcluster.Start(t, options), newLoad()
			c.Isolate(2)
			writes.start(t, listNodes(c, 0, 1)...)
			if stage == "excluded" {
				waitForExclusion(c, 0)
			}
			writes.waitForProgress(c)
			check(t, c, writes, stage != "voter")
		})
	}
}

func TestMajorityOfLaggingAndPowerCutNodesLosesNothing(t *testing.T) {
	t.Parallel()
	runWithLaggingNode(t, true, checkPowerCutBesideLaggingNode)
}

func checkPowerCutBesideLaggingNode(t *testing.T, c *testcluster.Cluster, writes *load, mayBeExcluded bool) {
	c.CutPower(1)
	writes.stop()
	c.Stop(0)
	c.Heal()
	c.Restart(1)

	// Node 2 cannot know that its disk is current, and node 3 lacks the events.
	_, err := c.Node(2).Backend.ReadHead(t.Context(), "store-0")
	require.ErrorIs(t, err, backend.ErrUnavailable)
	status := c.Node(2).Cluster.DescribeCluster(t.Context())
	require.Len(t, status.UnavailablePartitions, status.PartitionCount)
	require.Contains(t, strings.Join(status.Problems, "\n"), "lineal admin assert-disk-current")
	require.Contains(t, strings.Join(status.Problems, "\n"), "Node 2 has restarted")

	assertionURL := c.URL(2) + "/v1/admin/nodes/2/assert-disk-current"
	response, err := http.Post(assertionURL, "application/json", strings.NewReader(encodeAssertion(t, status))) //nolint:noctx // The node has a timeout.
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	if mayBeExcluded {
		// An excluded replica also has to be promoted, which the command orders until the partitions are available.
		c.WaitUntil(func(ctx context.Context) error {
			_, err := assertDisks(ctx, c.Node(2))
			return errors.Join(err, c.Node(2).Status.CheckReadiness(ctx), c.Node(2).Cluster.DescribeCluster(ctx).Nodes[2].Replicas.CheckSettled())
		})
	}
	writes.verify(t, c, 1, 2)
}

func TestWipedReplicaDoesNotElectLaggingOne(t *testing.T) {
	t.Parallel()
	runWithLaggingNode(t, false, checkWipeBesideLaggingNode)
}

func checkWipeBesideLaggingNode(t *testing.T, c *testcluster.Cluster, writes *load, _ bool) {
	writes.stop()
	c.Stop(1)
	require.NoError(t, os.RemoveAll(c.DataDirectory(1)))
	c.Stop(0)
	c.Heal()
	c.Restart(1)

	result, err := assertDisks(t.Context(), c.Node(1))
	require.NoError(t, err)
	require.Zero(t, result.ResumedReplicaCount, "an empty disk cannot be current")
	_, _, err = tryAppend(t.Context(), c.Node(2), "store-0", "early")
	require.ErrorIs(t, err, backend.ErrUnavailable)
	_, err = c.Node(1).Backend.ReadHead(t.Context(), "store-1")
	require.ErrorIs(t, err, backend.ErrUnavailable)
	code, _ := sendRequest(t, http.MethodGet, c.URL(1)+"/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, code)

	c.Restart(0)
	writes.verify(t, c, 0, 1, 2)
}

func TestStopOfEachNodeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{}), newLoad()
	for index := range 3 {
		writes.start(t, listNodes(c, 0, 1, 2)...)
		writes.waitForProgress(c)
		c.Stop(index)
		writes.waitForProgress(c)
		writes.stop()
		c.Restart(index)
		c.WaitUntilReady()
	}
	writes.verify(t, c, 0, 1, 2)
}

// tolerateStalls keeps a busy machine from causing elections in a test without faults.
func tolerateStalls(config *node.Config) {
	config.Replication.PeerTimeout = 10 * time.Second
}

func TestShutdownHandsOverEveryLeadership(t *testing.T) {
	c, writes := testcluster.Start(t, testcluster.Options{PartitionCount: 32, Configure: tolerateStalls}), newLoad()
	for index := range 3 {
		writes.start(t, listNodes(c, (index+1)%3, (index+2)%3)...)
		writes.waitForProgress(c)
		c.ShutDown(index)
		writes.waitForProgress(c)
		writes.stop()
		c.Restart(index)
		c.WaitUntilReady()
	}
	require.Empty(t, writes.failures)
	writes.verify(t, c, 0, 1, 2)
}

func TestIsolatedLeaderServesNoStaleHead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	oldLeader := c.FindLeader(testStoreID)
	appendEvent(c, oldLeader, "first")
	c.Isolate(oldLeader)
	seq, _ := appendEvent(c, (oldLeader+1)%3, "second")

	_, err := c.Node(oldLeader).Backend.ReadHead(t.Context(), testStoreID)
	require.ErrorIs(t, err, backend.ErrUnavailable)
	c.Heal()
	c.WaitUntil(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		head, err := c.Node(oldLeader).Backend.ReadHead(ctx, testStoreID)
		if err == nil {
			require.Equal(t, seq, head.Seq)
		}
		return err
	})
}

func TestLeadershipTransfersFailNoAppend(t *testing.T) {
	c, writes := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: tolerateStalls}), newLoad()
	writes.start(t, listNodes(c, 0, 1, 2)...)
	for transferIndex := range 12 {
		writes.waitForProgress(c)
		moveLeadership(c, "store-0", transferIndex%3)
	}
	writes.verify(t, c, 0, 1, 2)
	require.Zero(t, len(writes.failures), "failures among %d appends: %v", writes.eventCount, errors.Join(writes.failures...))
}

func encodeAssertion(t *testing.T, status inspection.ClusterStatus) string {
	body, err := json.Marshal(adminapi.AssertionRequest{StartIDs: status.GetStartIDs()})
	require.NoError(t, err)
	return string(body)
}

// assertDisks executes one step of lineal admin assert-disk-current.
func assertDisks(ctx context.Context, via *node.Node) (recovery.AssertionResult, error) {
	status := via.Cluster.DescribeCluster(ctx)
	return via.Recovery.AssertDisksAreCurrent(ctx, status.GetStartIDs())
}

// confirmDataLoss executes lineal admin accept-data-loss --yes.
func confirmDataLoss(ctx context.Context, via *node.Node, goneNodes ...uint64) error {
	result, err := via.Recovery.AcceptDataLoss(ctx, recovery.LossRequest{GoneNodes: goneNodes})
	if err != nil {
		return err
	}
	_, err = via.Recovery.AcceptDataLoss(ctx, recovery.LossRequest{GoneNodes: goneNodes, IsConfirmed: true, StartIDs: result.StartIDs, LossID: result.LossID})
	return err
}

func TestHandoverWaitsForAGrantedTurn(t *testing.T) {
	t.Parallel()
	const turnTimeout = time.Second
	c := testcluster.Start(t, testcluster.Options{Configure: tolerateStalls})
	appendEvent(c, 0, "first")
	stale := eventlog.Event{ClientID: "holder", ID: "stale", Type: "note", Data: []byte("1")}
	request := sequencer.AppendRequest{Records: eventlog.AppendRecord(nil, &stale), WaitForTurn: true}
	leader, requestTime := c.FindLeader(testStoreID), time.Now()
	result, err := c.Node(leader).Backend.StartAppend(t.Context(), testStoreID, request)()
	require.NoError(t, err)
	require.NotEmpty(t, result.Turn)
	moveLeadership(c, testStoreID, (leader+1)%3)
	require.GreaterOrEqual(t, time.Since(requestTime), turnTimeout, "the leadership has moved before the turn has expired")
}
