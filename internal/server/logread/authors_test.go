package logread

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// topicSource has one sealed block, whose authors name its generation.
type topicSource struct{ Source }

func (topicSource) ReadBlocks(_ context.Context, log eventlog.LogID, _ uint64, _ int) ([]eventlog.Block, error) {
	var records []byte
	var metadata eventlog.MetadataBuilder
	for index := range 100 {
		clientID := fmt.Sprint(uint64(log.Generation), "-", index%2)
		records = eventlog.AppendRecord(records, &eventlog.Event{ClientID: clientID, ID: fmt.Sprint(index), Type: "note", Data: []byte("1")})
		metadata.AddEvent(1, []string{"topic"})
	}
	block := eventlog.NewBlock(eventlog.StartCursor(storeID), records, 100).Compress()
	block.IsSealed, block.Metadata = true, metadata.Build()
	return []eventlog.Block{block}, nil
}

func TestAuthorsOfBlockAreDecodedOnceInEachGeneration(t *testing.T) {
	reader := New(topicSource{}, nil, memory.NewAccount(1<<30), 1<<20)
	for generation := range uint64(2) {
		log, expectedAuthors := eventlog.LogID{StoreID: storeID, Generation: eventlog.StoreGeneration(generation)}, []string{fmt.Sprint(generation, "-0"), fmt.Sprint(generation, "-1")}
		block, err := reader.ReadAfter(t.Context(), log, 0)
		require.NoError(t, err)
		blockCacheSize := reader.cache.size
		for _, expectedCost := range []int{len(block.Metadata) + block.PlainSize, len(block.Metadata)} {
			_, authors, cost, err := reader.ReadAuthors(t.Context(), log, 0)
			require.NoError(t, err)
			require.Equal(t, expectedAuthors, authors[98:])
			require.Equal(t, expectedCost, cost)
		}
		require.Greater(t, reader.cache.size, blockCacheSize)
	}
	reader.Evict(storeID)
	require.Zero(t, reader.cache.size)
}
