package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParallelTasksRunOnceAndOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runCounts, startTime := make([]int, 5), time.Now()
		savedTime := runInParallel(len(runCounts), func(index int) {
			time.Sleep(time.Duration(1+index) * time.Second)
			runCounts[index]++
		})
		require.Equal(t, []int{1, 1, 1, 1, 1}, runCounts)
		require.Equal(t, 5*time.Second, time.Since(startTime))
		require.Equal(t, 10*time.Second, savedTime)
	})
}
