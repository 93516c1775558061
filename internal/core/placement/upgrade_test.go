package placement_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage/kv"
)

// The only replica of a partition starts on an unmounted volume at the upgrade, and later on its disk.
func TestEmptyDirectoryDoesNotDisplaceTheDiskFromBeforeTheUpgrade(t *testing.T) {
	c := startClusterWithReplicaCount(t, 1, clusterSize{nodeCount: 3, partitionCount: 6}, 1)
	earlier := *getManager(c.GetNode(1)).Map()
	earlier.ClusterID, earlier.Version = "digest-of-flags", earlier.Version+1
	data, err := json.Marshal(&earlier)
	require.NoError(t, err)
	for _, n := range c.Nodes {
		require.NoError(t, n.DB.WriteNodeValue("map", data))
		n.Crash(true)
		c.startMaps[n.ID] = &earlier
	}
	unmounted := c.GetNode(1)
	for slices.Contains(earlier.Replicas(replication.MetadataGroup), unmounted.ID) && unmounted.ID < 3 {
		unmounted = c.GetNode(unmounted.ID + 1)
	}
	disk := unmounted.Engine
	unmounted.Engine = kv.NewMemory()
	for _, n := range c.Nodes {
		n.Start()
	}
	requireUpgradeIDs := func(isMounted bool) {
		c.Run(10 * time.Second)
		for _, node := range getManager(unmounted).Map().Nodes() {
			require.Equal(t, isMounted || node.ID != unmounted.ID, node.HasUpgradeID, "node %d", node.ID)
		}
	}
	requireUpgradeIDs(false)

	unmounted.Crash(true)
	unmounted.Engine = disk
	unmounted.Start()
	requireUpgradeIDs(true)
}
