package placement

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
)

func buildNode(nodeID uint64, domainCount int) Node {
	return Node{ID: nodeID, PeerAddress: fmt.Sprintf("node%d.test:7001", nodeID), FailureDomain: fmt.Sprint("domain", nodeID%uint64(domainCount))}
}

func buildMap(t testing.TB, nodeCount, domainCount, partitionCount int) *Map {
	var nodes []Node
	for nodeID := range uint64(nodeCount) {
		nodes = append(nodes, buildNode(nodeID+1, domainCount))
	}
	m, err := NewInitialMap(nodes, cmp.Or(partitionCount, MaxDefaultPartitionCount), 0)
	require.NoError(t, err)
	return m
}

// A change to this value would move the stores of existing clusters.
func TestPartitionVector(t *testing.T) {
	require.EqualValues(t, 502, buildMap(t, 7, 4, 0).FindPartition("depot"))
}

func TestInitialMapIsBalanced(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5, 32, 300} {
		m := buildMap(t, nodeCount, nodeCount, 0)
		mean := float64(min(nodeCount, DefaultReplicaCount)*(MaxDefaultPartitionCount+1)) / float64(nodeCount)
		for _, node := range m.Nodes() {
			require.InDelta(t, mean, len(m.ListGroups(node.ID)), 1, "node %d of %d", node.ID, nodeCount)
		}
	}
}

func TestInitialMapRefusals(t *testing.T) {
	for expected, test := range map[string]struct {
		nodes                        []Node
		partitionCount, replicaCount int
	}{
		"at least one node":        {},
		"node ID 1 is repeated":    {nodes: []Node{{ID: 1}, {ID: 1}}},
		"node ID 0 is repeated or": {nodes: []Node{{}}},
		"partition count -1":       {nodes: []Node{{ID: 1}}, partitionCount: -1},
		"replica count 8":          {nodes: []Node{{ID: 1}}, replicaCount: 8},
		"the nodes are in 2":       {nodes: []Node{buildNode(1, 2), buildNode(2, 2), buildNode(3, 2)}},
	} {
		_, err := NewInitialMap(test.nodes, test.partitionCount, test.replicaCount)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestDeltaUpdatesAnyEarlierMap(t *testing.T) {
	random, versions := rand.New(rand.NewPCG(1, 0)), []*Map{buildMap(t, 5, 5, 16)}
	for range 20 {
		latest := versions[len(versions)-1]
		next := latest.clone(latest.Version + 1)
		nodeID := 1 + random.Uint64N(12)
		next.updateNode(buildNode(nodeID, 3))
		next.updateGroup(random.IntN(len(next.groups)), []uint64{1, 2, 3}, []uint64{nodeID})
		require.Len(t, next.buildDelta(latest.Version).Groups, 1)
		versions = append(versions, next)
	}
	latest := versions[len(versions)-1]
	for _, base := range versions[:len(versions)-1] {
		for _, receiver := range versions {
			updated, err := receiver.applyDelta(latest.buildDelta(base.Version))
			require.NoError(t, err)
			if receiver.Version < base.Version {
				require.Same(t, receiver, updated)
			} else {
				require.Equal(t, latest, updated)
			}
		}
	}
}

func FuzzUnmarshalMap(f *testing.F) {
	f.Add(mustMarshal(buildMap(f, 3, 3, 2)))
	f.Add([]byte(`{"format_version":1,"content":{"version":1,"nodes":[{"id":1}],"groups":[{"i":0,"r":[1]},{"i":0,"r":[2]}]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := &Map{}
		if json.Unmarshal(data, m) != nil {
			return
		}
		for _, group := range []uint64{m.FindPartition("store"), replication.MetadataGroup} {
			_, isFound := m.FindNode(m.Replicas(group)[0])
			require.True(t, isFound)
		}
	})
}

func TestDeltaAfterAResetDropsALostJoin(t *testing.T) {
	initial := buildMap(t, 3, 3, 1)
	joined, reset := initial.clone(initial.Version+1), initial.renumber(initial.Version+replication.ResetGap)
	joined.updateNode(buildNode(4, 3))
	updated, err := joined.applyDelta(reset.buildDelta(joined.Version))
	require.NoError(t, err)
	require.Equal(t, reset, updated)
}
