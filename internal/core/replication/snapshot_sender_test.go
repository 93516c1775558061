package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

func TestSnapshotsToAFullDiskBackOff(t *testing.T) {
	c, groups := startIdleCluster(t, 1, 1)
	writeEvents(c, groups, 3, 1<<10)
	c.Run(time.Minute)
	wiped := crashUntilExcluded(t, c, groups)
	refusalCount := 0
	wiped.Engine = kv.NewMemory()
	wiped.Engine.BeforeBulkWrite = func() error {
		refusalCount++
		return errors.New("too little free disk space")
	}
	wiped.Start()
	c.Run(2 * time.Minute)
	require.Greater(t, refusalCount, 2)
	require.Less(t, refusalCount, 20)
	wiped.Engine.BeforeBulkWrite = nil
	c.RunUntil(35*time.Second, func() error { return c.CheckConvergence(groups...) })
}
