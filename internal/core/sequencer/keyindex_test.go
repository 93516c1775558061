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

func mayConflict(s *Sequencer, key string, baseSeq uint64) bool {
	seq, _ := s.index.findConflict(eventlog.Scope{key}, baseSeq, nil, &logCheck{})
	return seq > 0
}

func TestKeyIndexesShareOneLimit(t *testing.T) {
	config := DefaultConfig()
	config.MaxKeyIndexSize = 4 << 20
	startSize := measureHeap()
	small := New(config, 1, eventlog.Cursor{})
	small.index.recordWrite(1, noChain, eventlog.Scope{"written"}, false)
	large := make([]*Sequencer, 20)
	for index := range large {
		large[index] = New(config, 1, eventlog.Cursor{})
		for seq := uint64(1); seq <= 30_000; seq++ {
			large[index].index.recordWrite(seq, noChain, eventlog.Scope{fmt.Sprint(seq)}, false)
		}
		require.Less(t, measureHeap()-startSize, config.MaxKeyIndexSize)
	}

	require.False(t, mayConflict(small, "other", 0), "a store within its share lost keys")
	for _, store := range large {
		for seq := uint64(1); seq <= 30_000; seq += 97 {
			require.True(t, mayConflict(store, fmt.Sprint(seq), seq-1))
		}
		store.Close()
	}
	small.Close()
	require.Zero(t, config.Counters.keys.size)
	require.Empty(t, config.Counters.keys.indexes)
}
