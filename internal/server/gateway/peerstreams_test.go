package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

func TestFetchedStreamIsUsedOnlyIfItIsOfTheSameHistory(t *testing.T) {
	f, target := startFixture(t, Config{}), blockstream.Range{EndSeq: 160}
	records := f.backend.newRecords(200, 10)
	f.backend.commit(true, records...)
	own := f.gateway.acquireFeed(testStoreID)
	defer f.gateway.releaseFeed(own)

	for isSameHistory, ownerRecords := range map[bool][][]byte{true: records, false: f.backend.newRecords(200, 10)} {
		ownerBackend := &testBackend{blockEventCount: f.backend.blockEventCount, cursors: []eventlog.Cursor{startCursor}}
		ownerBackend.commit(true, ownerRecords...)
		owner := New(ownerBackend, Config{})
		defer owner.Close()
		f.gateway.config.FetchStream = func(_ context.Context, request StreamRequest) ([]byte, error) {
			return owner.ExportStream(1, request)
		}
		ownerFeed := owner.acquireFeed(testStoreID)
		require.Nil(t, own.fetchStream(f.ctx, target, 0), "the owner has no reader")
		defer owner.log.Streams.NewReader(ownerFeed).Close()
		require.Equal(t, isSameHistory, own.fetchStream(f.ctx, target, 0) != nil)
	}
}

func TestIdleReplicaEncodesTheStreamsThatWaitOnTheirOwner(t *testing.T) {
	const ownerID, helperID = 1, 2
	synctest.Test(t, func(t *testing.T) {
		target, gateways := blockstream.Range{EndSeq: 160}, map[uint64]*Gateway{}
		records := (&testBackend{random: rand.NewChaCha8([32]byte{})}).newRecords(200, 10)
		readers := map[uint64]*blockstream.Reader{}
		for _, nodeID := range []uint64{ownerID, helperID} {
			store := &testBackend{blockEventCount: 16, cursors: []eventlog.Cursor{startCursor}}
			store.commit(true, records...)
			g := New(store, Config{FetchStream: func(_ context.Context, request StreamRequest) ([]byte, error) {
				return gateways[cmp.Or(request.NodeID, ownerID)].ExportStream(nodeID, request)
			}})
			defer g.Close()
			gateways[nodeID], readers[nodeID] = g, g.log.Streams.NewReader(g.acquireFeed(testStoreID))
			defer readers[nodeID].Close()
		}
		owner, helper := gateways[ownerID], gateways[helperID]
		for owner.log.Encoders.TryAcquire(1) {
			continue
		}

		ctx, cancel := context.WithTimeout(t.Context(), peerStreamTimeout/2)
		defer cancel()
		require.Equal(t, &target, readers[helperID].Plan(time.Now(), 0, target.EndSeq, true).Target)
		helperFeed := helper.acquireFeed(testStoreID)
		require.Nil(t, helperFeed.fetchStream(ctx, target, 0))
		require.NoError(t, ctx.Err(), "the owner did not accept the offer")
		readers[helperID].FinishEncoding(helperFeed.encodeStream(ctx, target, false))

		// The owner's readers, and those of a third replica, get the stream although the owner has no encoder.
		for !readers[ownerID].Join(0) {
			require.NoError(t, sleep(ctx, minPeerStreamDelay))
		}
	})
}
