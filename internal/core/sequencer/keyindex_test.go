package sequencer

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestKeyIndexesShareOneLimit(t *testing.T) {
	config := DefaultConfig()
	config.MaxKeyIndexSize = 4 << 20
	startSize := measureHeap()
	small := New(config, 1, eventlog.Cursor{}, nil)
	small.recordWrite(1, noChain, eventlog.Scope{"written"})
	large := make([]*Sequencer, 20)
	for index := range large {
		large[index] = New(config, 1, eventlog.Cursor{}, nil)
		for seq := uint64(1); seq <= 30_000; seq++ {
			large[index].recordWrite(seq, noChain, eventlog.Scope{fmt.Sprint(seq)})
		}
		require.Less(t, measureHeap()-startSize, config.MaxKeyIndexSize)
	}

	require.False(t, small.history.hasConflict(eventlog.Scope{"other"}, 0, noChain), "a store within its share lost keys")
	for _, store := range large {
		for seq := uint64(1); seq <= 30_000; seq += 97 {
			require.True(t, store.history.hasConflict(eventlog.Scope{fmt.Sprint(seq)}, seq-1, noChain))
		}
		store.Close()
	}
	small.Close()
	require.Zero(t, config.Counters.keys.keyCount)
	require.Empty(t, config.Counters.keys.indexes)
}
