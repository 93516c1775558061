package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/core/replication/replicationtest"
	"github.com/wistera/lineal/internal/storage/kv"
)

// In each case a majority of the replicas runs. journal/k020-running-majority-waits.md says why it waits.
func TestKnownBugRunningMajorityWaits(t *testing.T) {
	type cluster = replicationtest.Cluster
	startThree := func(t *testing.T) *cluster {
		c, _ := startIdleCluster(t, 1, 1)
		commitEvents(t, c)
		return c
	}
	for name, start := range map[string]func(t *testing.T) *cluster{
		"restart before the exclusion": func(t *testing.T) *cluster {
			c := startThree(t)
			c.GetNode(3).Crash(true)
			c.Run(time.Second)
			restartNode(c.GetNode(2))
			return c
		},
		"two of three return from a power loss": func(t *testing.T) *cluster {
			c := startThree(t)
			for _, n := range c.Nodes {
				n.Crash(false)
			}
			c.GetNode(1).Start()
			c.GetNode(2).Start()
			return c
		},
		"voter fails before the readmission": func(t *testing.T) *cluster { return failVoterBeforeReadmission(t, 1) },
		"one voter restarts and the other is wiped": func(t *testing.T) *cluster {
			c := excludeThirdNode(t, 1)
			restartWithDisk(c.GetNode(1), kv.NewMemory())
			restartNode(c.GetNode(2))
			return c
		},
		"restart with two of five down": func(t *testing.T) *cluster {
			c := startCluster(t, 5, 5, 1, replicationtest.Options{Seed: 1})
			waitForConvergence(t, c, 0)
			c.GetNode(5).Crash(true)
			c.GetNode(4).Crash(true)
			c.Run(exclusionTime)
			commitEvents(t, c)
			restartNode(c.GetNode(3))
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "K20", "the running majority has no leader")
			c := start(t)
			c.Run(time.Minute)
			require.NotNil(t, c.FindLeader(0), "the running majority has no leader")
			commitEvents(t, c)
		})
	}
}
