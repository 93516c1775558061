package client_test

import (
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestReducerMayLoopUpToSeqWithoutTheView(t *testing.T) {
	const maxIterationCount = 1 << 25 // It keeps the test from hanging.
	var hasReachedLimit atomic.Bool
	store := openStore(t, startCluster(t).URLs(), client.Options{Reduce: func(transaction client.Transaction, event *client.Event) error {
		if event.Seq > maxIterationCount {
			hasReachedLimit.Store(true)
		}
		value := 1.0
		for range min(event.Seq, maxIterationCount) {
			value = math.Sin(value)
		}
		transaction.Set("value", strconv.AppendFloat(nil, value, 'g', -1, 64))
		return nil
	}})
	receipt := commit(t, store, client.Event{Type: "note", Data: []byte("1"), ConflictKeys: eventlog.Scope{"job"}})
	require.Equal(t, client.Confirmed, waitForOutcome(t, receipt).Kind)
	require.False(t, hasReachedLimit.Load())
}
