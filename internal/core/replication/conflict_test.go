package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// Nodes 1 and 2 return to old disks, elect a leader in a term that the lost history also had, and exclude node 3.
// That node has an event at the index of the joint configuration, so it receives only the entry that leaves it.
func TestMembershipChangeOfAnotherHistoryStopsTheReplica(t *testing.T) {
	conflictCount := 0
	for seed := range uint64(6) {
		for lostCount := range 4 {
			c := startCluster(t, 3, 3, 1, replicationtest.Options{Seed: seed})
			waitForConvergence(t, c, 0)
			var disks []*kv.Memory
			for _, n := range c.Nodes {
				n.Crash(true)
				disks = append(disks, n.Engine.Clone())
			}
			for _, n := range c.Nodes {
				n.Start()
			}
			waitForConvergence(t, c, 0)
			for range lostCount {
				c.Write(0)
				c.Run(100 * time.Millisecond)
			}
			returning := c.GetNode(3)
			require.NoError(t, returning.DB.Sync())
			c.Isolate(returning.ID, true, true)
			c.ResetHistory(0, 0)
			for index, n := range c.Nodes[:2] {
				restartWithDisk(n, disks[index])
			}
			c.Run(time.Second)
			for _, n := range c.Nodes[:2] {
				n.Host.AssertDiskIsCurrent(true)
				n.Wake()
			}
			c.Run(10 * time.Second)
			c.HealLinks()
			c.Run(5 * time.Second)
			if returning.Host.IsDiverged(0) {
				conflictCount++
				restartNode(returning)
				c.Run(time.Second)
				require.True(t, returning.Host.IsDiverged(0))
			}
		}
	}
	require.Positive(t, conflictCount)
}
