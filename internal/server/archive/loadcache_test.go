package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPrefetchesAtMostDoubleTheLoadsOfManyReaders(t *testing.T) {
	const cacheSize, keyCount = 16, 100
	for _, readerCount := range []int{1, 3, 40} {
		synctest.Test(t, func(t *testing.T) {
			tasks := newTaskGroup()
			defer tasks.stopTasks()
			var loadCount atomic.Int64
			load := func(context.Context) (int64, error) { return loadCount.Add(1), nil }
			cache, missCount := newLoadCache[[2]int, int64](tasks, cacheSize), 0
			for position := range keyCount {
				for reader := range readerCount {
					if !cache.entries.Contains([2]int{reader, position}) {
						missCount++
					}
					cache.startLoad([2]int{reader, position}, 1, nil, load)
					for distance := range maxPrefetchCount {
						cache.startPrefetch([2]int{reader, position + 1 + distance}, 1, load)
					}
					synctest.Wait()
				}
			}
			require.LessOrEqual(t, loadCount.Load(), int64(2*readerCount*keyCount+cacheSize))
			require.True(t, readerCount > 1 || missCount < keyCount/10, "%d misses", missCount)
			require.LessOrEqual(t, cache.size, cacheSize)
		})
	}
}
