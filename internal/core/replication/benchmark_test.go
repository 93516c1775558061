package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/replication/replicationtest"
)

// BenchmarkCommit measures one entry on all three replicas, with in-memory storage,
// at 10,000 entries per simulated second.
func BenchmarkCommit(b *testing.B) {
	const interval = 100 * time.Microsecond
	for _, groupCount := range []int{1, 1024} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			c, groups := startCluster(b, 3, 3, groupCount, replicationtest.Options{}), listRange(uint64(0), groupCount)
			waitForConvergence(b, c, groups...)
			c.ReadRate = 0
			byteCount := c.ByteCount
			b.ReportAllocs()
			for b.Loop() {
				c.Write(groups[c.Random.IntN(groupCount)])
				c.Run(interval)
			}
			b.ReportMetric(float64(c.ByteCount-byteCount)/float64(b.N), "sent-B/op")
			waitForConvergence(b, c, groups...)
			commitCount := uint64(0)
			for _, group := range groups {
				commitCount += c.CountCommits(group)
			}
			require.EqualValues(b, b.N, commitCount)
		})
	}
}
