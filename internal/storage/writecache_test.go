package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
	"github.com/wistera/lineal/internal/storage/lookup"
)

type scanCountingEngine struct {
	kv.Engine
	scanCount int
}

func (e *scanCountingEngine) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	e.scanCount++
	return e.Engine.Scan(start, end, visit)
}

func TestRepeatedConflictSearchReadsNoSealedBlock(t *testing.T) {
	engine := &scanCountingEngine{Engine: kv.NewMemory()}
	db := openDB(t, engine, Options{BlockSize: 2000})
	appendEvents(t, db, "store", 500)
	maintainFully(t, db, startTime)
	countScans := func(untilSeq uint64) int {
		engine.scanCount = 0
		batch := lookup.Batch{Conflicts: []lookup.ConflictQuery{{Keys: []string{"key"}, UntilSeq: untilSeq}}}
		require.NoError(t, db.RunLookup(testGroup, "store", &batch))
		require.Equal(t, untilSeq, batch.Conflicts[0].ConflictSeq)
		return engine.scanCount
	}
	require.Positive(t, countScans(400))
	require.Zero(t, countScans(333))

	releaseStores(t, db)
	require.Zero(t, db.active.size)
	require.Positive(t, countScans(333))
}
