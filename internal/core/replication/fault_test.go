package replication_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

var seedCount = flag.Uint64("seeds", 16, "number of seeds for TestRandomFaults; TestFailoverGap uses an eighth")

// smallTuning reaches truncation, snapshots, fetches and checkpoints with little data.
var smallTuning = replication.Tuning{
	IdleHeartbeatInterval: 3 * time.Second, CheckpointInterval: 2 * time.Second,
	CacheSize: 4 << 10, RetainedLogSize: 16 << 10, TruncationEntryCount: 4,
}

func listRange[T int | uint64](first T, count int) []T {
	values := make([]T, count)
	for index := range values {
		values[index] = first + T(index)
	}
	return values
}

// startCluster places groups 0 to groupCount-1 on nodes 1 to replicaCount.
func startCluster(t testing.TB, nodeCount, replicaCount, groupCount int, options replicationtest.Options) *replicationtest.Cluster {
	options.ListInitialGroups = func(nodeID uint64) (groups []replication.Group) {
		for _, group := range listRange(uint64(0), groupCount) {
			if nodeID <= uint64(replicaCount) {
				groups = append(groups, replication.Group{ID: group, Nodes: listRange(uint64(1), replicaCount)})
			}
		}
		return groups
	}
	if options.CreateExtension == nil {
		options.CreateExtension = createTargetSetter(slices.Repeat([][]uint64{listRange(uint64(1), replicaCount)}, groupCount))
	}
	return replicationtest.NewCluster(t, nodeCount, options)
}

func waitForConvergence(t testing.TB, c *replicationtest.Cluster, groups ...uint64) time.Duration {
	t.Helper()
	return c.RunUntil(time.Minute, func() error { return c.CheckConvergence(groups...) })
}

// targetSetter stands in for the placement layer.
type targetSetter struct {
	host    *replication.Host
	targets [][]uint64
}

func (s targetSetter) HandleOutput(time.Time, *replication.Output) {
	for group, target := range s.targets {
		s.host.SetTarget(uint64(group), target, true)
	}
}

func createTargetSetter(targets [][]uint64) func(*replicationtest.Node) replicationtest.Extension {
	return func(n *replicationtest.Node) replicationtest.Extension { return targetSetter{n.Host, targets} }
}

func waitForTargets(t testing.TB, c *replicationtest.Cluster, targets [][]uint64) {
	t.Helper()
	c.RunUntil(2*time.Minute, func() error {
		if err := c.CheckConvergence(listRange(uint64(0), len(targets))...); err != nil {
			return err
		}
		for group, target := range targets {
			if status := getGroupStatus(c.FindLeader(uint64(group)), uint64(group)); !slices.Equal(status.Voters, target) || len(status.Learners) > 0 {
				return fmt.Errorf("group is %+v, expected voters %v and no learner", status, target)
			}
		}
		return nil
	})
}

func getGroupStatus(n *replicationtest.Node, group uint64) replication.GroupStatus {
	for _, status := range n.Host.Status().Groups {
		if status.Group == group {
			return status
		}
	}
	return replication.GroupStatus{}
}

// assertLastOfTwoDisks is the operator's step for a group that has lost a disk while it had only two replicas.
func assertLastOfTwoDisks(c *replicationtest.Cluster) {
	isWaiting := func(n *replicationtest.Node) bool {
		return slices.ContainsFunc(n.Host.Status().Groups, func(group replication.GroupStatus) bool {
			return group.HasLostData && group.State == replication.StateComparing && len(group.Voters)+len(group.Learners) == 2
		})
	}
	c.Run(3 * time.Second)
	if slices.ContainsFunc(c.Nodes, isWaiting) {
		c.Run(time.Minute)
	}
	for _, n := range c.Nodes {
		if isWaiting(n) {
			n.Host.AssertDiskIsCurrent(true)
			n.Wake()
		}
	}
}

// runRandomFaults writes, reads and moves replicas under random faults, and returns the trace hash.
func runRandomFaults(t *testing.T, seed uint64, tuning replication.Tuning) uint64 {
	const groupCount = 3
	replicaCount := []int{3, 3, 3, 5}[seed%4]
	nodeCount := replicaCount + int(seed/4%4)
	groups, targets := listRange(uint64(0), groupCount), make([][]uint64, groupCount)
	for group := range targets {
		targets[group] = listRange(uint64(1), replicaCount)
	}
	c := startCluster(t, nodeCount, replicaCount, groupCount, replicationtest.Options{Seed: seed, Tuning: tuning, CreateExtension: createTargetSetter(targets)})
	// Reads send heartbeats, which would hide a missing retransmission.
	c.ReadRate *= float64(seed % 3)
	backups := map[uint64][]*kv.Memory{}
	for range 3 {
		stopWrites := c.StartWrites(20*time.Millisecond, groups...)
		for range 4 {
			c.Schedule(c.DrawDuration(10*time.Second), func() {
				var target []uint64
				for _, index := range c.Random.Perm(nodeCount)[:replicaCount] {
					target = append(target, uint64(index+1))
				}
				slices.Sort(target)
				targets[c.Random.IntN(groupCount)] = target
			})
		}
		c.InjectFaults(10*time.Second, backups)
		c.Run(time.Second)
		stopWrites()
		assertLastOfTwoDisks(c)
		waitForTargets(t, c, targets)
	}
	for _, group := range groups {
		commitCount := c.CountCommits(group)
		c.RunUntil(time.Minute, func() error {
			if c.Write(group); c.CountCommits(group) == commitCount {
				return fmt.Errorf("group %d commits nothing after the faults", group)
			}
			return nil
		})
	}
	for _, n := range c.Nodes {
		require.Zero(t, n.Host.Counters().DamageCount+n.Host.Counters().DigestMismatchCount, "node %d", n.ID)
	}
	return c.TraceHash
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, smallTuning)
			frequentExclusions := smallTuning
			frequentExclusions.ExclusionDelay = 100 * time.Millisecond
			runRandomFaults(t, seed, frequentExclusions)
		})
	}
}

func TestSeedReproducesTrace(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 9, smallTuning), runRandomFaults(t, 9, smallTuning))
}
