package app

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestReplayChainEqualsAViewWithRollbacks(t *testing.T) {
	store := loadStore(t, "smoke.json", StoreScope)
	plain, confirmedView := newTestDevice(store, store.PreloadCount)
	shared := store.NewSharedDevice(store.PreloadCount, plain.actor)
	shared.ListReplays()
	shared.view.overlay = mapView{}
	random, confirmedSeq := rand.New(rand.NewPCG(1, 2)), uint64(store.PreloadCount)
	var queue []*eventlog.Event
	for _, source := range store.LiveEvents() {
		if random.IntN(60) == 0 {
			queue = queue[:random.IntN(len(queue)+1)]
		}
		if random.IntN(40) == 0 {
			confirmedCount := random.IntN(len(queue) + 1)
			for _, queued := range queue[:confirmedCount] {
				confirmed := *queued
				confirmedSeq++
				confirmed.Seq = confirmedSeq
				require.NoError(t, plain.Reduce(confirmedView, &confirmed))
				require.NoError(t, shared.Reduce(mapView{}, &confirmed))
			}
			queue = queue[confirmedCount:]
		}
		queue = append(queue, new(plain.NewEvent(confirmedView, &source)))
		shared.chain.addEvent(confirmedSeq+uint64(len(queue)), queue[len(queue)-1])
		if random.IntN(10) > 0 {
			continue
		}
		expected, appliedCount := maps.Clone(confirmedView), random.IntN(len(queue)+1)
		for _, queued := range queue[:appliedCount] {
			require.NoError(t, plain.Reduce(expected, queued))
		}
		shared.chain.beginReplay(confirmedSeq + uint64(appliedCount) + 1)
		expectedPosition, expectedDigest := plain.witness.Observe(expected, nil)
		position, digest := plain.witness.Observe(shared.chain, nil)
		require.Equal(t, []any{expectedPosition, expectedDigest}, []any{position, digest})
		for _, job := range store.jobs {
			require.Equal(t, plain.getRevision(expected, &job), plain.getRevision(shared.chain, &job))
		}
	}
	require.Greater(t, len(shared.chain.events), 4*minChainSize)
}
