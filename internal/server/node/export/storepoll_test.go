package export

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

// newTestPoll returns a poll of a cluster that has one partition on three nodes.
func newTestPoll(t *testing.T, isFeed bool, readStores rpc.Procedure[storeCall, storeResult]) *storePoll {
	var nodes []placement.Node
	for id := uint64(1); id <= 3; id++ {
		nodes = append(nodes, placement.Node{ID: id, PeerAddress: fmt.Sprintf("node-%d:1", id)})
	}
	current, err := placement.NewInitialMap(nodes, 1, 3)
	require.NoError(t, err)
	env := &nodeenv.Environment{Health: nodeenv.NewHealthState()}
	env.Placement.Store(current)
	return &storePoll{storeLister: &storeLister{env: env, readStores: readStores}, cursor: &storeCursor{IsFeed: isFeed, Partitions: make([]partitionPosition, 1)}}
}

var listedResult = storeResult{Stores: []apiwire.StoreHead{{StoreID: "crew", HeadSeq: 1}}, Positions: map[uint64]partitionPosition{0: {IsListed: true}}}

func TestListTakesOneAnswerForAPartitionWithTwoLeaders(t *testing.T) {
	poll := newTestPoll(t, false, func(context.Context, uint64, storeCall) (storeResult, error) { return listedResult, nil })
	page, err := poll.readPage(t.Context(), defaultStoreLimit)
	require.NoError(t, err)
	assert.Equal(t, apiwire.StorePage{Stores: listedResult.Stores}, page)
}

func TestFeedDoesNotWaitForASilentFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poll := newTestPoll(t, true, func(ctx context.Context, nodeID uint64, _ storeCall) (storeResult, error) {
			if nodeID != 2 {
				<-ctx.Done()
				return storeResult{}, ctx.Err()
			}
			return listedResult, nil
		})
		poll.cursor.Partitions[0].IsListed = true
		startTime := time.Now()
		page, err := poll.readPage(t.Context(), defaultStoreLimit)
		require.NoError(t, err)
		assert.Equal(t, listedResult.Stores, page.Stores)
		assert.Zero(t, time.Since(startTime))
	})
}
