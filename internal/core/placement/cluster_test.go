package placement_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
)

const rebuildDelay = 30 * time.Second

// testCluster runs a Manager beside every simulated Host.
type testCluster struct {
	*replicationtest.Cluster
	t *testing.T
	// startMaps holds the map with which a node starts on an empty disk.
	startMaps     map[uint64]*placement.Map
	minMapVersion uint64
	hasSeeds      bool
	diskEpochs    map[uint64]uint64
	rebuildDelay  time.Duration
	domainCount   int
	groups        []uint64
	requestID     uint64
	results       map[uint64]placement.Result
	// hasInitialDomains means that no group starts with two replicas in one failure domain.
	hasInitialDomains bool
	// editOutput, if not nil, sees each output of a Host before its Manager does.
	editOutput func(nodeID uint64, output *replication.Output)
}

type extension struct {
	*placement.Manager
	cluster *testCluster
	node    *replicationtest.Node
	// changeCount is the Host's count of membership changes at the last check of the domains.
	changeCount *uint64
}

func (e extension) HandleOutput(now time.Time, output *replication.Output) {
	if e.cluster.editOutput != nil {
		e.cluster.editOutput(e.node.ID, output)
	}
	if changeCount := e.node.Host.Counters().MembershipChangeCount; e.cluster.hasInitialDomains && changeCount != *e.changeCount {
		*e.changeCount = changeCount
		e.cluster.requireSeparateDomains(e.node)
	}
	effects := e.Manager.HandleOutput(now, output)
	// Large clusters skip this; it would dominate their running time.
	if effects.Map != nil && len(e.cluster.Nodes) < 20 {
		data, err := json.Marshal(effects.Map)
		require.NoError(e.cluster.t, err)
		require.NoError(e.cluster.t, e.node.DB.WriteNodeValue("map", data))
		e.ReportMapStored(effects.Map)
	}
	for _, result := range effects.Results {
		e.cluster.results[result.RequestID] = result
	}
}

// describeNode spreads the nodes over the failure domains. A domainCount of 0 names none.
func (c *testCluster) describeNode(nodeID uint64) placement.Node {
	node := placement.Node{ID: nodeID, PeerAddress: fmt.Sprintf("node%d.test:7001", nodeID)}
	if c.domainCount > 0 {
		node.FailureDomain = fmt.Sprint("domain", nodeID%uint64(c.domainCount))
	}
	return node
}

type clusterSize struct{ nodeCount, partitionCount, domainCount int }

func startCluster(t *testing.T, seed uint64, size clusterSize) *testCluster {
	return startClusterWithReplicaCount(t, seed, size, placement.DefaultReplicaCount)
}

func startClusterWithReplicaCount(t *testing.T, seed uint64, size clusterSize, replicaCount int) *testCluster {
	c := &testCluster{t: t, startMaps: map[uint64]*placement.Map{}, domainCount: size.domainCount, results: map[uint64]placement.Result{}}
	c.hasInitialDomains, c.rebuildDelay = size.domainCount > 0, rebuildDelay
	var nodes []placement.Node
	for nodeID := range uint64(size.nodeCount) {
		nodes = append(nodes, c.describeNode(nodeID+1))
	}
	initial, err := placement.NewInitialMap(nodes, size.partitionCount, replicaCount)
	require.NoError(t, err)
	for group := range uint64(size.partitionCount) {
		c.groups = append(c.groups, group)
	}
	for _, node := range nodes {
		c.startMaps[node.ID] = initial
	}
	c.Cluster = replicationtest.NewCluster(t, size.nodeCount, replicationtest.Options{
		Seed: seed, ListInitialGroups: initial.ListGroups,
		CreateExtension: func(n *replicationtest.Node) replicationtest.Extension {
			config := placement.Config{Map: c.startMaps[n.ID], Self: c.describeNode(n.ID), RebuildDelay: c.rebuildDelay, MinMapVersion: c.minMapVersion}
			config.HasUnknownSeeds, config.Self.DiskEpoch = c.hasSeeds, c.diskEpochs[n.ID]
			data, err := n.DB.ReadNodeValue("map")
			require.NoError(t, err)
			if data != nil {
				config.Map = &placement.Map{}
				require.NoError(t, json.Unmarshal(data, config.Map))
			}
			return extension{placement.NewManager(n.Now(), n.Host, config), c, n, new(uint64)}
		},
	})
	c.RunUntil(10*time.Second, func() error { return c.CheckConvergence(c.listAllGroups()...) })
	return c
}

func (c *testCluster) listAllGroups() []uint64 {
	return append(slices.Clone(c.groups), replication.MetadataGroup)
}

func getManager(n *replicationtest.Node) *placement.Manager { return n.Extension.(extension).Manager }

func (c *testCluster) drawRunningNode() *replicationtest.Node {
	for {
		if n := c.Nodes[c.Random.IntN(len(c.Nodes))]; n.Host != nil {
			return n
		}
	}
}

// submitAll sends requests through random nodes and returns their results.
func (c *testCluster) submitAll(requests ...placement.Request) (results []placement.Result) {
	firstID := c.requestID
	for _, request := range requests {
		n := c.drawRunningNode()
		getManager(n).Submit(c.requestID, request)
		n.Wake()
		c.requestID++
	}
	for requestID := firstID; requestID < c.requestID; requestID++ {
		c.RunUntil(time.Minute, func() error {
			if _, isDone := c.results[requestID]; !isDone {
				return fmt.Errorf("request %d has no result", requestID)
			}
			return nil
		})
		results = append(results, c.results[requestID])
	}
	return results
}

func (c *testCluster) submit(action placement.Action, nodeID uint64) placement.Result {
	return c.submitAll(placement.Request{Action: action, Node: placement.Node{ID: nodeID}})[0]
}

func (c *testCluster) joinNodes(nodeCount int) {
	var requests []placement.Request
	for range nodeCount {
		requests = append(requests, placement.Request{Action: placement.ActionJoin, Node: c.describeNode(c.AddNode().ID)})
	}
	for _, result := range c.submitAll(requests...) {
		require.NoError(c.t, result.Err)
		c.startMaps[result.NodeID] = result.Map
		c.GetNode(result.NodeID).Start()
	}
}

// waitUntilSettled waits until the map has not changed for a while and nothing is left to repair.
// It returns the status and the time until the last change.
func (c *testCluster) waitUntilSettled() (*placement.ClusterStatus, time.Duration) {
	c.t.Helper()
	start, changeTime := c.Elapsed(), c.Elapsed()
	// Large clusters report less often, and a new controller first waits for several reports.
	quietDuration := max(15*time.Second, time.Duration(len(c.Nodes))*40*time.Millisecond)
	var status *placement.ClusterStatus
	c.RunUntil(10*time.Minute, func() error {
		c.Run(time.Second)
		result := c.submit(placement.ActionDescribe, 0)
		if result.Err != nil {
			return result.Err
		}
		if status == nil || status.MapVersion != result.Status.MapVersion {
			changeTime = c.Elapsed()
		}
		status = result.Status
		if c.Elapsed()-changeTime < quietDuration ||
			status.MovingGroupCount+status.MisplacedGroupCount+status.LeaderlessGroupCount+status.DegradedGroupCount > 0 {
			return fmt.Errorf("placement has not settled: %+v", *status)
		}
		return nil
	})
	return status, changeTime - start
}

// requirePlacementHolds compares the map with the Raft groups, which must have converged.
func (c *testCluster) requirePlacementHolds() {
	c.t.Helper()
	c.RunUntil(time.Minute, func() error { return c.CheckConvergence(c.listAllGroups()...) })
	m := getManager(c.FindLeader(replication.MetadataGroup)).Map()
	for _, n := range c.Nodes {
		if n.Host == nil {
			continue
		}
		require.Equal(c.t, m.Version, getManager(n).Map().Version, "map of node %d", n.ID)
		for _, leader := range n.Host.ListLeaderReports() {
			require.Equal(c.t, m.Replicas(leader.Group), leader.Voters, "group %d", leader.Group)
			domains := map[string]bool{}
			for _, nodeID := range leader.Voters {
				domains[c.describeNode(nodeID).FailureDomain] = true
			}
			if c.domainCount > 0 {
				require.Len(c.t, domains, m.ReplicaCount, "group %d on %v", leader.Group, leader.Voters)
			}
		}
	}
}

// findRange returns the lowest and highest value among the active, live nodes.
func findRange(status *placement.ClusterStatus, getValue func(placement.NodeStatus) int) (low, high int) {
	var values []int
	for _, node := range status.Nodes {
		if node.IsLive && node.State == placement.NodeActive {
			values = append(values, getValue(node))
		}
	}
	return slices.Min(values), slices.Max(values)
}

func getReplicaCount(node placement.NodeStatus) int { return node.ReplicaCount }
func getLeaderCount(node placement.NodeStatus) int  { return node.LeaderCount }
