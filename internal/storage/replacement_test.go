package storage

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/storage/kv"
)

// interruptedEngine calls interrupt before read number remainingCount of a state machine, counted from 1.
type interruptedEngine struct {
	kv.Engine
	remainingCount atomic.Int64
	interrupt      func()
}

func (e *interruptedEngine) countRead(key []byte) {
	if bytes.HasPrefix(key, []byte{spaceState}) && e.remainingCount.Add(-1) == 0 {
		e.interrupt()
	}
}

func (e *interruptedEngine) Get(key []byte) ([]byte, bool, error) {
	e.countRead(key)
	return e.Engine.Get(key)
}

func (e *interruptedEngine) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	e.countRead(start)
	return e.Engine.Scan(start, end, visit)
}

func TestReplacementOfAReplicaWaitsForNoRead(t *testing.T) {
	source, original := newPopulatedDB(t)
	chunks := readChunks(t, source)
	expectedHead, err := source.ReadHead(testGroup, "store")
	require.NoError(t, err)
	for name, read := range map[string]func(*testing.T, *DB){
		"head": func(t *testing.T, db *DB) {
			head, err := db.ReadHead(testGroup, "store")
			require.NoError(t, err)
			require.Equal(t, expectedHead, head)
		},
		"blocks": func(t *testing.T, db *DB) {
			blocks, err := db.ReadBlocks(testGroup, "store", 0, 1)
			require.NoError(t, err)
			require.NotEmpty(t, blocks)
		},
		"lookup": func(t *testing.T, db *DB) {
			outcome, _, err := findOutcome(db, testGroup, "store", buildCounterKey(1))
			require.NoError(t, err)
			require.EqualValues(t, 1, outcome.Seq)
		},
		"maintenance": func(t *testing.T, db *DB) {
			_, _, err := db.rewriteTail(db.active.activate(space{group: testGroup}, "store"), false)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for readNumber, wasInterrupted := int64(1), true; wasInterrupted; readNumber++ {
				engine := &interruptedEngine{Engine: original.Clone()}
				db := openDB(t, engine, smallOptions)
				update := RaftUpdate{Group: testGroup, Install: stageChunks(t, db, chunks)}
				wasInterrupted = false
				engine.interrupt = func() {
					wasInterrupted = true
					results := make(chan error, 1)
					go func() { results <- db.WriteRaft([]RaftUpdate{update}, true) }()
					select {
					case err := <-results:
						require.NoError(t, err)
					case <-time.After(30 * time.Second):
						t.Fatalf("the installation waits for read %d", readNumber)
					}
				}
				engine.remainingCount.Store(readNumber)
				read(t, db)
				require.True(t, wasInterrupted || readNumber > 1)
			}
		})
	}
}
